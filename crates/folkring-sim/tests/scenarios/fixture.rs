//! A running cluster with offers on each shard and a loop over them that is not yet submitted.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use folkring_book::{Commit, Effect, Offer, Operation, RejectionReason, Revision, WriteRequest, WriteResult};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{
    CrashKind, Envelope, MessageFate, Microseconds, RequestIndex, Simulation, SimulationConfig, Workload,
};
use folkring_storage::FileSystem;
use folkring_wire::{MachineId, Message, NodeId, Role};

pub struct Fixture {
    simulation: Simulation,
    pub offers: Vec<Offer>,
    pub proposal: WriteRequest,
    pub gateways: Vec<NodeId>,
}

thread_local! {
    /// The counts of stripes and cache partitions for every fixture of this thread, such as `FOLKRING_WIDTH=2,2`.
    static FORCED_COUNTS: Cell<Option<[usize; 2]>> = Cell::new(std::env::var("FOLKRING_WIDTH").ok().map(|text| {
        let (stripes, partitions) = text.split_once(',').expect("FOLKRING_WIDTH is STRIPES,PARTITIONS");
        [stripes, partitions].map(|count| count.parse().expect("FOLKRING_WIDTH has two counts"))
    }));
}

/// Gives the fixtures of `scenario` two stripes and two cache partitions.
pub fn force_wide_layout(scenario: impl FnOnce()) {
    // With one test thread, later tests run on this thread too, also after a panic.
    let previous_counts = FORCED_COUNTS.replace(Some([2, 2]));
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(scenario));
    FORCED_COUNTS.set(previous_counts);
    result.unwrap_or_else(|payload| std::panic::resume_unwind(payload));
}

/// Runs `scenario` on three machines with three shards, for several seeds.
pub fn run_scenario(scenario: impl FnMut(&mut Fixture)) {
    run_configured_scenario(|_| {}, scenario);
}

pub fn run_configured_scenario(
    configure: impl Fn(&mut SimulationConfig),
    mut scenario: impl FnMut(&mut Fixture),
) {
    for seed in 0..4 {
        let mut config = SimulationConfig::new(seed, 3, 3);
        configure(&mut config);
        let mut fixture = Fixture::new(config);
        // A shard checks every text id, so only this run validates from the proxies' caches alone.
        if seed == 3 {
            fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
            fixture.proposal = fixture.simulation.workload.create_request(fixture.proposal.operation);
        }
        scenario(&mut fixture);
        fixture.recover_and_verify();
    }
}

#[track_caller]
pub fn expect_commit(result: WriteResult) -> Commit {
    match result {
        WriteResult::Committed(commit) => commit,
        result => panic!("expected COMMITTED, got {result:?}"),
    }
}

#[track_caller]
pub fn expect_rejection(result: WriteResult) -> RejectionReason {
    match result {
        WriteResult::Rejected(rejection) => rejection.reason(),
        result => panic!("expected REJECTED, got {result:?}"),
    }
}

pub fn read_file(disk: &impl FileSystem, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut contents = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut contents).unwrap();
    contents
}

pub fn carries_log(message: &Message) -> bool {
    matches!(message, Message::FromPublisher(_) | Message::FetchedLog { .. })
}

pub fn carries_candidates(envelope: &Envelope) -> bool {
    match &envelope.message {
        Message::Certify { candidates, .. } => !candidates.is_empty(),
        message => matches!(message, Message::CertifyKeys { .. }),
    }
}

impl Fixture {
    /// Set the environment variable `FOLKRING_TRACE` to print every event.
    pub fn new(mut config: SimulationConfig) -> Self {
        if let Some([stripe_count, partition_count]) = FORCED_COUNTS.get() {
            config.set_wide_layout(stripe_count, partition_count);
        }
        let is_traced = std::env::var_os("FOLKRING_TRACE").is_some();
        let mut simulation = Simulation::new(SimulationConfig { is_traced, ..config });
        simulation.wait_until_healthy();
        let offers = simulation.post_offers(simulation.cluster.map.shards.len().clamp(3, 8));
        let proposal =
            simulation.workload.create_request(Operation::Propose(Workload::create_proposal(&offers, 10)));
        Self { gateways: simulation.cluster.list_nodes(Role::Gateway), simulation, offers, proposal }
    }

    pub fn submit_proposal(&mut self, fixed_gateway: Option<NodeId>) -> RequestIndex {
        self.simulation.submit_write(&self.proposal, fixed_gateway)
    }

    pub fn execute_proposal(&mut self, fixed_gateway: Option<NodeId>) -> WriteResult {
        self.simulation.execute_write(&self.proposal, fixed_gateway)
    }

    pub fn build_cancel(&self) -> Operation {
        Operation::Cancel { member_id: self.offers[0].member_id, offer_id: self.offers[0].offer_id }
    }

    pub fn build_fill(&self, quantity: u64) -> Operation {
        Operation::Fill { member_id: self.offers[0].member_id, offer_id: self.offers[0].offer_id, quantity }
    }

    pub fn cancel_first_offer(&mut self) -> Effect {
        self.simulation.commit_operation(self.build_cancel())
    }

    /// Returns how long a client that retries every 100 ms waits for a post.
    pub fn measure_write_latency(&mut self) -> Microseconds {
        let start = self.cluster.now;
        self.clients.retry_policy.attempt_timeout_us = 100_000;
        self.clients.retry_policy.max_backoff_us = 0;
        self.post_offers(1);
        self.clients.retry_policy = Default::default();
        self.cluster.now - start
    }

    pub fn build_read(&self, revision: Option<Revision>) -> ReadRequest {
        ReadRequest::Offers { offer_ids: self.offers.iter().map(|offer| offer.offer_id).collect(), revision }
    }

    #[track_caller]
    pub fn assert_loop_cleared_once(&mut self) {
        expect_commit(self.execute_proposal(None));
        let result = self.simulation.execute_read(self.build_read(None), None);
        let Ok(ReadResponse::Offers { offers, .. }) = result else { panic!("the read returned {result:?}") };
        let filled_quantities: Vec<_> = offers.iter().map(|offer| offer.filled_quantity).collect();
        assert_eq!(filled_quantities, vec![10; self.offers.len()]);
    }

    /// Returns the replicas of the first offer's shard.
    pub fn get_replicas(&self) -> [NodeId; 3] {
        *self.cluster.map.get_replicas(self.cluster.map.get_slot_owner(self.offers[0].offer_id.slot()))
    }

    pub fn list_machine_logs(&self) -> Vec<NodeId> {
        self.cluster.list_nodes(Role::MachineLog)
    }

    /// Afterwards a replica counts only with its own disk, which it syncs within 200 ms.
    pub fn stall_machine_logs(&mut self) {
        self.list_machine_logs().into_iter().for_each(|node_id| self.cluster.set_disk_stalled(node_id, true));
    }

    /// Returns the leader and then the other sequencers.
    pub fn list_sequencers(&self) -> Vec<NodeId> {
        let leader = self.cluster.find_leader().expect("the cluster has a leader");
        let mut sequencers = self.cluster.list_nodes(Role::Sequencer);
        sequencers.sort_by_key(|&node_id| node_id != leader);
        sequencers
    }

    pub fn get_machine(&self, node_id: NodeId) -> MachineId {
        self.cluster.hosts[&node_id].machine_id
    }

    /// Drops every message from or to `node_id`, in place of any earlier filter.
    pub fn isolate_node(&mut self, node_id: NodeId) {
        self.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.from == node_id || envelope.to == node_id
        });
    }

    pub fn intercept_messages(&mut self, fate: MessageFate, predicate: impl Fn(&Envelope) -> bool + 'static) {
        self.cluster.network.intercept_messages(fate, predicate);
    }

    pub fn run_events(&mut self, event_count: u64) {
        let last_event_count = self.cluster.event_count + event_count;
        while self.cluster.event_count < last_event_count {
            self.run_next_event(Microseconds::MAX);
        }
    }

    pub fn cycle_power(&mut self, node_ids: impl IntoIterator<Item = NodeId>) {
        for node_id in node_ids {
            self.cluster.crash_node(node_id, CrashKind::PowerLoss);
            self.cluster.restart_node(node_id);
        }
    }

    pub fn cycle_cluster_power(&mut self) {
        self.cycle_power(self.cluster.hosts.keys().copied().collect::<Vec<_>>());
    }

    /// Crashes the leader, waits for its successor, restarts the former and returns the latter.
    pub fn change_leader(&mut self) -> NodeId {
        let old_leader = self.list_sequencers()[0];
        self.cluster.crash_node(old_leader, CrashKind::PowerLoss);
        self.wait_until("a leader is elected", |simulation| simulation.cluster.find_leader().is_some());
        self.cluster.restart_node(old_leader);
        self.list_sequencers()[0]
    }

    /// Requires that the branch with the counter `name` ran, which shows that the scenario had its effect.
    #[track_caller]
    pub fn assert_branch_reached(&self, name: &str) {
        let counters = self.cluster.collect_counters();
        assert!(counters.get(name).is_some_and(|count| *count > 0), "counter {name} is zero: {counters:?}");
    }
}

impl Deref for Fixture {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl DerefMut for Fixture {
    fn deref_mut(&mut self) -> &mut Simulation {
        &mut self.simulation
    }
}

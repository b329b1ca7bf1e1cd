//! Advances a cluster and its clients, and ends a run by requiring recovery and checking the history.

use folkring_book::{Effect, MemberId, Offer, Operation, UnknownCause, WriteRequest, WriteResult};
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_wire::query::{Scan, ScanTable};
use folkring_wire::{NodeId, ShardId};
use rand::RngExt;

use crate::controls::ControlPeriod;
use crate::{Clients, Cluster, MILLISECOND, Microseconds, RequestIndex, SECOND, SimulationConfig, Workload};

/// The virtual time after which [`Simulation::wait_until`] fails.
const PROGRESS_TIMEOUT: Microseconds = 60 * SECOND;

pub struct Simulation {
    pub cluster: Cluster,
    pub clients: Clients,
    pub workload: Workload,
    pub(crate) control_period: Option<ControlPeriod>,
}

impl Simulation {
    /// Creates a cluster whose processes are about to start.
    pub fn new(config: SimulationConfig) -> Self {
        let mut cluster = Cluster::new(config);
        let mut clients = Clients::default();
        clients.add_subscriber(&mut cluster);
        Self { workload: Workload::new(cluster.random.random()), cluster, clients, control_period: None }
    }

    /// Runs the next event, unless it is later than `deadline`. Returns whether it ran.
    pub fn run_next_event(&mut self, deadline: Microseconds) -> bool {
        let (cluster_time, client_time) = (self.cluster.get_next_time(), self.clients.get_next_time());
        self.cluster.now = cluster_time.min(client_time).min(deadline);
        self.workload.id_time_ms = self.workload.id_time_ms.and(Some(self.cluster.get_true_time()));
        if cluster_time == self.cluster.now {
            self.cluster.run_next_event();
        } else if client_time == self.cluster.now {
            self.clients.run_next_timer(&mut self.cluster);
        } else {
            return false;
        }
        while let Some((gateway, output)) = self.cluster.gateway_outputs.pop_front() {
            self.clients.handle_output(&mut self.cluster, gateway, output);
            self.advance_control();
        }
        true
    }

    pub fn run_for(&mut self, duration: Microseconds) {
        let deadline = self.cluster.now + duration;
        while self.run_next_event(deadline) {}
        self.advance_control();
    }

    /// Submits `request_count` random requests, one per `interval`.
    pub fn run_workload(&mut self, request_count: usize, interval: Microseconds) {
        for _ in 0..request_count {
            self.workload.submit_random_request(&mut self.cluster, &mut self.clients);
            self.run_for(interval);
        }
    }

    /// Runs until `condition` holds, and returns the elapsed time with an error of at most 5% or 1 ms.
    pub fn wait_until(
        &mut self,
        description: &str,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Microseconds {
        let start = self.cluster.now;
        while !condition(self) {
            let elapsed = self.cluster.now - start;
            assert!(
                elapsed < PROGRESS_TIMEOUT,
                "timeout waiting until {description}: {}",
                self.cluster.describe_nodes()
            );
            self.run_for((elapsed / 20).max(MILLISECOND));
        }
        self.cluster.now - start
    }

    pub fn wait_until_healthy(&mut self) -> Microseconds {
        let elapsed = self.wait_until("all nodes are healthy", |simulation| simulation.cluster.is_healthy());
        self.cluster.log.follow_generation(self.cluster.now);
        elapsed
    }

    /// See [`Clients::submit_write`].
    pub fn submit_write(&mut self, request: &WriteRequest, fixed_gateway: Option<NodeId>) -> RequestIndex {
        self.clients.submit_write(&mut self.cluster, request, fixed_gateway)
    }

    pub fn wait_for_result(&mut self, request_index: RequestIndex) -> WriteResult {
        self.wait_until("a write has a result", |simulation| {
            simulation.clients.get_result(request_index).is_some()
        });
        self.clients.get_result(request_index).expect("the wait has ended").clone()
    }

    pub fn execute_write(&mut self, request: &WriteRequest, fixed_gateway: Option<NodeId>) -> WriteResult {
        let request_index = self.submit_write(request, fixed_gateway);
        self.wait_for_result(request_index)
    }

    /// Executes `operation` under a new id, with retries, and requires that it commits.
    pub fn commit_operation(&mut self, operation: Operation) -> Effect {
        self.try_commit_operation(operation).unwrap_or_else(|message| panic!("{message}"))
    }

    fn try_commit_operation(&mut self, operation: Operation) -> Result<Effect, String> {
        let request = self.workload.create_request(operation);
        match self.execute_write(&request, None) {
            WriteResult::Committed(commit) => Ok(commit.effect),
            result @ (WriteResult::Refused(_) | WriteResult::Unknown(UnknownCause::Timeout)) => {
                Err(format!("a valid write returned {result:?}: {}", self.cluster.describe_nodes()))
            }
            result => panic!("a valid write returned {result:?}"),
        }
    }

    /// Posts one offer on each of the first `offer_count` shards that own slots, repeating them if necessary.
    pub fn post_offers(&mut self, offer_count: usize) -> Vec<Offer> {
        self.try_post_offers(offer_count).unwrap_or_else(|message| panic!("{message}"))
    }

    /// Submits the posts of a bulk expiry that starts after `delay` and is spread over `duration`.
    pub fn submit_expiring_offers(
        &mut self,
        offer_count: u64,
        delay: Microseconds,
        duration: Microseconds,
    ) -> Vec<RequestIndex> {
        let now_ms = self.cluster.get_true_time();
        let submit_post = |index| {
            let mut terms = Workload::create_terms(MemberId(1_000_000 + index), 100);
            terms.expires_at = Some(now_ms + (delay + duration * index / offer_count) / MILLISECOND);
            let request = self.workload.create_request(Operation::Post(terms));
            self.submit_write(&request, None)
        };
        (0..offer_count).map(submit_post).collect()
    }

    pub(crate) fn try_post_offers(&mut self, offer_count: usize) -> Result<Vec<Offer>, String> {
        let map = self.cluster.map.clone();
        let shard_ids =
            (0..map.shards.len() as u16).map(ShardId).filter(|shard_id| map.slot_owners.contains(shard_id));
        let mut member_ids = (1_000..).map(MemberId);
        let post_offer = |shard_id| {
            let member_id = member_ids.find(|member_id| map.get_slot_owner(member_id.slot()) == shard_id);
            let terms = Workload::create_terms(member_id.expect("the shard owns a slot"), 100);
            let Effect::Offer(offer) = self.try_commit_operation(Operation::Post(terms))? else {
                panic!("a post returned no offer")
            };
            Ok(offer)
        };
        shard_ids.cycle().take(offer_count).map(post_offer).collect()
    }

    /// A read whose gateway exits is reported as unavailable.
    pub fn execute_read(
        &mut self,
        request: ReadRequest,
        gateway: Option<NodeId>,
    ) -> Result<ReadResponse, ReadError> {
        let read_id = self.clients.submit_read(&mut self.cluster, request, gateway);
        self.wait_until("a read has a result", |Self { clients, cluster, .. }| {
            clients.get_read_result(read_id).is_some() || clients.are_calls_complete(cluster)
        });
        self.clients.get_read_result(read_id).cloned().unwrap_or(Err(ReadError::Unavailable))
    }

    /// Ends all faults, and requires that every node recovers and every request resolves.
    pub(crate) fn recover_cluster(&mut self) {
        self.cluster.clear_faults();
        (self.clients.response_loss_probability, self.clients.request_delay_probability) = (0.0, 0.0);
        self.recover_sequencers();
        self.wait_until_healthy();
        self.wait_until("slot moves are complete", |simulation| simulation.cluster.map.slot_moves.is_empty());
        self.clients.retry_policy = Default::default();
        self.lift_control();
        // These posts also pass every future revision that the workload has named.
        self.post_offers(self.cluster.map.shards.len().max(4));
        // Below a log server, a replica can be healthy for a moment before it learns of a new generation.
        self.cluster.log.follow_generation(self.cluster.now);
        self.resolve_requests();
    }

    /// Ends all faults, requires recovery, and checks the run.
    pub fn recover_and_verify(&mut self) {
        self.recover_cluster();
        self.wait_for_scan(ScanTable::Offers);
        self.wait_for_scan(ScanTable::Fills { fill_horizon: 0 });
        let revision = self.cluster.log.get_last_revision();
        self.wait_until("subscribers are current", |simulation| {
            simulation.clients.have_subscribers_reached(revision)
        });
        self.wait_until("every submission has a result", |Self { clients, cluster, .. }| {
            clients.are_calls_complete(cluster)
        });
        self.verify_replicas();
        self.verify_history();
    }

    /// Starts a scan every second until one succeeds, because a gateway may be paused or cut off.
    pub(crate) fn wait_for_scan(&mut self, table: ScanTable) {
        let request = ReadRequest::Scan { scan: Scan::new(table, 500), revision: None };
        let (mut read_ids, mut retry_time) = (Vec::new(), 0);
        self.wait_until("a scan succeeds", |Self { clients, cluster, .. }| {
            if cluster.now >= retry_time {
                retry_time = cluster.now + SECOND;
                read_ids.push(clients.submit_read(cluster, request.clone(), None));
            }
            read_ids.iter().any(|&read_id| matches!(clients.get_read_result(read_id), Some(Ok(_))))
        });
    }

    /// Waits for the running requests, and then repeats each one whose client gave up.
    fn resolve_requests(&mut self) {
        let is_unresolved = |result: &Option<WriteResult>| match result {
            Some(WriteResult::Refused(_)) => true,
            result => *result == Some(WriteResult::Unknown(UnknownCause::Timeout)),
        };
        let mut first_index = 0;
        for is_repetition in [false, true] {
            self.wait_until("all writes have results", |simulation| {
                simulation.clients.requests.iter().all(|state| state.result.is_some())
            });
            let states =
                self.clients.requests[first_index..].iter().filter(|state| is_unresolved(&state.result));
            // That refusal outlasts the faults. After an earlier attempt without a result, the client reports `UNKNOWN`.
            let states = states.filter(|state| {
                let is_expiry_unconfirmed = matches!(
                    state.final_failure,
                    Some(WriteResult::Refused(folkring_book::Refusal::ExpiryUnconfirmed { .. }))
                );
                // A front end would refuse the token.
                let is_revoked =
                    self.cluster.map.is_authorization_outdated(Default::default(), &state.request.subject);
                !is_repetition || !(is_revoked || is_expiry_unconfirmed && self.cluster.may_have_time_jump())
            });
            let unresolved: Vec<_> =
                states.map(|state| (state.result.clone(), state.request.clone())).collect();
            first_index = self.clients.requests.len();
            for (result, request) in unresolved {
                assert!(!is_repetition, "a write returned {result:?} after recovery\n{request:?}");
                self.submit_write(&request, None);
                self.run_for(100);
            }
        }
    }
}

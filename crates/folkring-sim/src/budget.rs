//! Counts each machine's messages and bytes in a large cluster under a production-like request mix.
//!
//! The counts are exact for the encoded messages between nodes. They exclude transport framing, TLS and
//! client connections, and they say nothing about CPU time: simulated nodes are infinitely fast.

use std::{collections::BTreeMap, fmt, sync::Arc};

use folkring_book::{Edit, MemberId, Offer, OfferChange, OfferId, Operation, StateEdit};
use folkring_topology::TopologyOptions;
use folkring_wire::map::Load;
use folkring_wire::{MachineId, Role, Settings};
use rand::{RngExt, seq::IndexedRandom};

use crate::{CrashKind, MILLISECOND, Microseconds, SECOND, Simulation, SimulationConfig, Workload};

/// At scale 1: 25,000 trader writes, 6,000 new loops and 9,000 stale proposals that pass the filter.
const REQUESTS_PER_MILLISECOND: f64 = 40.0;

/// The highest value of any machine with one job. Rates count both directions.
#[derive(Clone, Debug, Default)]
pub struct MachineLoad {
    pub machine_count: usize,
    pub messages_per_second: u64,
    /// The parts of `messages_per_second`, largest first.
    pub message_rates: Vec<(u64, Arc<str>)>,
    /// With TCP's acknowledgements.
    pub packets_per_second: u64,
    pub bytes_per_second: u64,
    pub peer_count: usize,
}

#[derive(Debug)]
pub struct TrafficReport {
    /// By job.
    pub loads: BTreeMap<&'static str, MachineLoad>,
    pub transactions_per_second: u64,
    /// Of the requests that got their result during the measurement, in ascending order.
    pub latencies: Vec<Microseconds>,
}

pub struct BudgetRun {
    pub simulation: Simulation,
    /// Otherwise each request is attempted once, on a random write gateway.
    pub uses_client_library: bool,
    /// The share of the requests whose id no cache can check, as for a retry. The others have UUIDv7 ids.
    pub id_miss_share: f64,
    scale: f64,
    offer_ids: Vec<OfferId>,
    indexed_transaction_count: usize,
}

impl BudgetRun {
    /// Starts a cluster with the production topology and intervals, and posts a book.
    pub fn new(machine_count: usize, scale: f64) -> Self {
        Self::from_simulation(Simulation::new(Self::build_config(machine_count)), scale)
    }

    /// The cluster is inline, and planned for scale 1, or from 300 machines on for scale 10.
    pub fn build_config(machine_count: usize) -> SimulationConfig {
        let mut topology = TopologyOptions::default();
        topology.plan.load = Load::from_scale(if machine_count < 300 { 1 } else { 10 });
        (topology.wide_plan.stripe_count, topology.wide_plan.cache_partition_count) = (Some(0), Some(0));
        SimulationConfig {
            topology,
            // The nodes have no CPU load from which to derive a tick. Latency limits must hold at these long ones.
            settings: Settings {
                stale_filter_entries: 0,
                batch_interval_us: if machine_count < 300 { 10_000 } else { 14_000 },
                ..Settings::for_network()
            },
            counts_traffic: true,
            ..SimulationConfig::new(0, machine_count, 1)
        }
    }

    /// The cluster has the layout that `cluster init` derives for `planned_scale`.
    pub fn build_planned_config(machine_count: usize, planned_scale: u64) -> SimulationConfig {
        let mut topology = TopologyOptions::default();
        topology.plan.load = Load::from_scale(planned_scale);
        SimulationConfig { topology, ..Self::build_config(machine_count) }
    }

    pub fn from_simulation(simulation: Simulation, scale: f64) -> Self {
        let mut run = Self {
            simulation,
            uses_client_library: false,
            id_miss_share: 1.0,
            scale,
            offer_ids: Vec::new(),
            indexed_transaction_count: 0,
        };
        run.simulation.wait_until_healthy();
        run.submit_load(500 * MILLISECOND, Self::generate_post);
        run.simulation.run_for(200 * MILLISECOND);
        run.submit_requests(50 * MILLISECOND);
        run
    }

    /// Cuts the power of the leader's machine and of 5% of the others, all in the leader's zone.
    pub fn crash_machines(&mut self) {
        let cluster = &mut self.simulation.cluster;
        let leader_machine =
            cluster.hosts[&cluster.find_leader().expect("the cluster has a leader")].machine_id;
        let zone = cluster.map.machines[&leader_machine].zone;
        for (&machine_id, machine) in &cluster.map.clone().machines {
            if machine_id == leader_machine || (machine.zone == zone && cluster.random.random_bool(0.15)) {
                cluster
                    .list_machine_nodes(machine_id)
                    .into_iter()
                    .for_each(|id| cluster.crash_node(id, CrashKind::PowerLoss));
            }
        }
    }

    pub fn measure_traffic(&mut self, duration: Microseconds) -> TrafficReport {
        self.simulation.cluster.network.traffic.clear();
        let first_revision = self.simulation.cluster.log.get_last_revision();
        self.submit_requests(duration);
        let cluster = &self.simulation.cluster;
        let convert_to_rate = |count: u64| count * SECOND / duration;
        let leader = cluster.find_leader();
        let describe_job = |node_id, role| match role {
            Role::Sequencer if leader == Some(node_id) => "leader",
            Role::Sequencer => "follower",
            Role::Shard(_) => "storage",
            _ if cluster.map.nodes.contains_key(&node_id) => cluster.map.describe_job(node_id),
            _ => role.as_str(),
        };
        // A storage machine's shards have higher node ids than its machine log.
        let machine_jobs: BTreeMap<MachineId, &str> = (cluster.hosts.iter())
            .map(|(&node_id, host)| (host.machine_id, describe_job(node_id, host.role)))
            .collect();
        let mut loads: BTreeMap<&str, MachineLoad> = BTreeMap::new();
        for (machine_id, traffic) in &cluster.network.traffic {
            let load = loads.entry(machine_jobs[machine_id]).or_default();
            load.machine_count += 1;
            let messages_per_second = convert_to_rate(traffic.message_counts.values().sum());
            if messages_per_second > load.messages_per_second {
                load.messages_per_second = messages_per_second;
                load.message_rates = traffic
                    .message_counts
                    .iter()
                    .map(|(name, count)| (convert_to_rate(*count), name.clone()))
                    .collect();
                load.message_rates.sort_by(|left, right| right.cmp(left));
            }
            load.packets_per_second =
                load.packets_per_second.max(convert_to_rate(traffic.estimate_packet_count()));
            load.bytes_per_second = load.bytes_per_second.max(convert_to_rate(traffic.byte_count));
            load.peer_count = load.peer_count.max(traffic.peers.len());
        }
        let mut latencies: Vec<_> = (self.simulation.clients.requests.iter())
            .filter_map(|request| {
                let received_at =
                    request.attempts.iter().filter_map(|attempt| Some(attempt.result.as_ref()?.1)).min()?;
                (received_at + duration > cluster.now).then(|| received_at - request.attempts[0].sent_at)
            })
            .collect();
        latencies.sort_unstable();
        TrafficReport {
            loads,
            latencies,
            transactions_per_second: convert_to_rate(cluster.log.get_last_revision().0 - first_revision.0),
        }
    }

    pub fn submit_requests(&mut self, duration: Microseconds) {
        self.submit_load(duration, Self::generate_operation);
    }

    fn submit_load(&mut self, duration: Microseconds, generate: fn(&mut Self) -> Operation) {
        self.simulation.clients.prefers_write_gateways = self.uses_client_library;
        let mut gateways = self.simulation.cluster.map.list_write_gateways();
        gateways.retain(|&gateway| self.simulation.cluster.is_running(gateway));
        for _ in 0..duration / MILLISECOND {
            self.index_new_offers();
            for _ in 0..(REQUESTS_PER_MILLISECOND * self.scale).ceil() as usize {
                let operation = generate(self);
                let Simulation { cluster, workload, .. } = &mut self.simulation;
                if self.id_miss_share < 1.0 {
                    let is_timed = !cluster.random.random_bool(self.id_miss_share);
                    workload.id_time_ms = is_timed.then(|| cluster.get_true_time());
                }
                let request = self.simulation.workload.create_request(operation);
                let gateway = gateways.choose(&mut self.simulation.cluster.random).copied();
                self.simulation.submit_write(&request, gateway.filter(|_| !self.uses_client_library));
            }
            self.simulation.run_for(MILLISECOND);
        }
    }

    fn index_new_offers(&mut self) {
        let transactions = &self.simulation.cluster.log.transactions;
        for transaction in &transactions[self.indexed_transaction_count..] {
            let changed_ids = transaction.changes.iter().map(OfferChange::offer_id);
            self.offer_ids
                .extend(changed_ids.filter(|offer_id| offer_id.post_revision() == transaction.revision));
        }
        self.indexed_transaction_count = transactions.len();
    }

    fn generate_post(&mut self) -> Operation {
        let mut terms = Workload::create_terms(
            MemberId(self.simulation.cluster.random.random_range(1..3_000_000)),
            1_000,
        );
        terms.wants.truncate(1);
        Operation::Post(terms)
    }

    fn generate_operation(&mut self) -> Operation {
        let cluster = &mut self.simulation.cluster;
        let (kind, leg_count) = (cluster.random.random_range(0..40), cluster.random.random_range(3..=6));
        let offer_ids = self.offer_ids.sample(&mut cluster.random, if kind < 25 { 1 } else { leg_count });
        let mut offers: Vec<Offer> =
            offer_ids.filter_map(|&id| cluster.log.find_offer(id).cloned()).collect();
        let (member_id, offer_id) = (offers[0].member_id, offers[0].offer_id);
        match kind {
            0..10 => self.generate_post(),
            10..18 => {
                let edit = Edit {
                    state: StateEdit { quantity: Some(2_000), ..StateEdit::default() },
                    ..Edit::default()
                };
                Operation::Edit { member_id, offer_id, edit }
            }
            // A fill has the size of a cancel, and keeps the small book open.
            18..25 => Operation::Fill { member_id, offer_id, quantity: 1 },
            _ => {
                offers[0].version.0 -= u64::from(kind >= 31);
                Operation::Propose(Workload::create_proposal(&offers, 1))
            }
        }
    }
}

impl fmt::Display for TrafficReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99] = [50, 99].map(|percent| {
            self.latencies
                .get(self.latencies.len() * percent / 100)
                .map_or(0, |latency| latency / MILLISECOND)
        });
        let rate = self.transactions_per_second;
        writeln!(
            formatter,
            "{rate} transactions/s, p50 {p50} ms, p99 {p99} ms; the busiest machine of each job:"
        )?;
        writeln!(formatter, "job            machines  messages/s  packets/s    MB/s  peers  most frequent")?;
        for (job, load) in &self.loads {
            let MachineLoad { machine_count, messages_per_second, packets_per_second, peer_count, .. } = load;
            let megabytes = load.bytes_per_second as f64 / 1e6;
            let rates: String =
                load.message_rates.iter().take(6).map(|(rate, name)| format!(" {name} {rate}")).collect();
            writeln!(
                formatter,
                "{job:14} {machine_count:8} {messages_per_second:11} {packets_per_second:10} {megabytes:7.1} \
                 {peer_count:6} {rates}"
            )?;
        }
        Ok(())
    }
}

//! Gateways that exchange statistics in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use folkring_api::v1::Reason;
use folkring_topology::plan_cluster;
use folkring_wire::codec::encode_value;
use folkring_wire::{ClusterMap, NodeId, Role};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;

use super::StatisticsMessage;
use super::exchange::Exchange;
use super::totals::Ledger;
use crate::Statistics;

const STEP: Duration = Duration::from_millis(40);

struct Cluster {
    map: ClusterMap,
    now: Instant,
    random: StdRng,
    gateways: BTreeMap<NodeId, (Exchange, Arc<Mutex<Statistics>>)>,
    /// Arrival time, sender, recipient and message.
    messages: Vec<(Instant, NodeId, NodeId, StatisticsMessage)>,
    /// Messages are lost, repeated, and delayed by up to 5 s.
    has_network_faults: bool,
    /// Messages and bytes that each gateway has sent or received.
    traffic: BTreeMap<NodeId, (usize, usize)>,
}

impl Cluster {
    fn new(machine_count: usize, seed: u64) -> Self {
        let map = plan_cluster(vec![Default::default(); machine_count], &Default::default()).unwrap();
        let mut cluster = Self {
            map: map.clone(),
            now: Instant::now(),
            random: StdRng::seed_from_u64(seed),
            gateways: BTreeMap::new(),
            messages: Vec::new(),
            has_network_faults: false,
            traffic: BTreeMap::new(),
        };
        map.list_nodes(Role::Gateway).for_each(|node_id| cluster.start_gateway(node_id, Ledger::default()));
        cluster
    }

    fn start_gateway(&mut self, node_id: NodeId, ledger: Ledger) {
        let statistics = Arc::<Mutex<Statistics>>::default();
        let read_statistics = {
            let statistics = statistics.clone();
            move || statistics.lock().clone()
        };
        let mut exchange = Exchange::new(self.now, node_id, self.random.random(), read_statistics, ledger);
        exchange.update_map(&self.map);
        self.gateways.insert(node_id, (exchange, statistics));
    }

    fn select_gateway(&mut self) -> NodeId {
        *self.gateways.keys().choose(&mut self.random).unwrap()
    }

    fn count_proposal(&self, node_id: NodeId, subject: &str) {
        let fleets = &mut self.gateways[&node_id].1.lock().totals.fleets;
        fleets.entry(subject.into()).or_default().proposal_counts[Reason::StaleVersion as usize] += 1;
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.now += STEP;
            for (_, sender, recipient, message) in self.messages.extract_if(.., |entry| entry.0 <= self.now) {
                if let Some((exchange, _)) = self.gateways.get_mut(&recipient) {
                    exchange.handle_message(self.now, sender, message);
                }
            }
            let outboxes =
                self.gateways.iter_mut().map(|(&sender, gateway)| (sender, gateway.0.poll(self.now).0));
            for (sender, outbox) in Vec::from_iter(outboxes) {
                outbox
                    .into_iter()
                    .for_each(|(recipient, message)| self.send_message(sender, recipient, message));
            }
        }
    }

    fn send_message(&mut self, sender: NodeId, recipient: NodeId, message: StatisticsMessage) {
        for node_id in [sender, recipient] {
            let (message_count, byte_count) = self.traffic.entry(node_id).or_default();
            *message_count += 1;
            *byte_count += encode_value(&message).len();
        }
        let is_faulty = self.has_network_faults && self.random.random_bool(0.3);
        for _ in 0..if is_faulty { self.random.random_range(0..3) } else { 1 } {
            let delay = Duration::from_millis(if is_faulty { self.random.random_range(0..5000) } else { 0 });
            self.messages.push((self.now + delay, sender, recipient, message.clone()));
        }
    }

    /// Asks a random gateway.
    fn query_proposal_count(&mut self, subject: Option<&str>) -> u64 {
        let ((sender, mut receiver), node_id) = (oneshot::channel(), self.select_gateway());
        self.gateways.get_mut(&node_id).unwrap().0.submit_query(subject.map(Into::into), sender);
        loop {
            match receiver.try_recv() {
                Err(oneshot::error::TryRecvError::Empty) => self.run_for(STEP),
                result => {
                    return result.unwrap().list_fleets().iter().map(|fleet| fleet.proposal_count).sum();
                }
            }
        }
    }
}

#[test]
fn counts_each_proposal_once_despite_lost_late_and_repeated_messages() {
    for seed in 0..30 {
        let mut cluster = Cluster::new(6, seed);
        cluster.has_network_faults = true;
        for proposal_count in 1..=300 {
            let node_id = cluster.select_gateway();
            cluster.count_proposal(node_id, "fleet");
            cluster.gateways.get_mut(&node_id).unwrap().0.submit_query(None, oneshot::channel().0);
            cluster.run_for(STEP * 10);
            let mut ledgers = cluster.gateways.values().map(|(exchange, _)| exchange.completed_ledger());
            assert!(ledgers.all(|ledger| ledger.event_count <= proposal_count), "seed {seed}");
        }
        cluster.has_network_faults = false;
        cluster.run_for(Duration::from_secs(20));
        assert_eq!(cluster.query_proposal_count(None), 300, "seed {seed}");
    }
}

#[test]
fn keeps_reported_counts_while_any_gateway_is_down_or_returns_with_an_empty_disk() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(4, seed);
        for proposal_count in 1..=20 {
            let (node_id, stopped_node_id) = (cluster.select_gateway(), cluster.select_gateway());
            ["fleet", "other"].iter().for_each(|subject| cluster.count_proposal(node_id, subject));
            assert_eq!(cluster.query_proposal_count(Some("fleet")), proposal_count, "seed {seed}");
            cluster.gateways.remove(&stopped_node_id);
            if cluster.random.random() {
                assert_eq!(cluster.query_proposal_count(Some("fleet")), proposal_count, "seed {seed}");
            }
            cluster.start_gateway(stopped_node_id, Ledger::default());
            assert_eq!(cluster.query_proposal_count(None), 2 * proposal_count, "seed {seed}");
            cluster.run_for(Duration::from_secs(1));
        }
    }
}

#[test]
fn keeps_counts_while_every_disk_of_an_idle_cluster_is_replaced_in_turn() {
    let mut cluster = Cluster::new(3, 0);
    let node_ids = Vec::from_iter(cluster.gateways.keys().copied());
    cluster.count_proposal(node_ids[0], "fleet");
    for &node_id in node_ids.iter().rev().chain(&node_ids) {
        cluster.run_for(Duration::from_secs(3));
        cluster.start_gateway(node_id, Ledger::default());
    }
    assert_eq!(cluster.query_proposal_count(None), 1);
}

/// Run it with `--nocapture` for the collector's traffic.
#[test]
fn bounds_the_messages_of_a_large_cluster() {
    const DURATION_S: usize = 30;
    let mut cluster = Cluster::new(1000, 0);
    for _ in 0..DURATION_S {
        for index in 0..1200 {
            let node_id = cluster.select_gateway();
            cluster.count_proposal(node_id, &format!("fleet-{}", index % 300));
        }
        cluster.run_for(Duration::from_secs(1));
    }
    let mut traffic = Vec::from_iter(cluster.traffic.values().copied());
    traffic.sort_unstable();
    let [.., second, first] = traffic[..] else { unreachable!() };
    println!("{} gateways; the busiest two had {first:?} and {second:?} in {DURATION_S} s", traffic.len());
    assert!(first.0 <= 200 * DURATION_S && second.0 <= DURATION_S, "{first:?}, {second:?}");
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.query_proposal_count(Some("fleet-7")), 4 * DURATION_S as u64);
}

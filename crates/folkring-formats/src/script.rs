//! A simulated cluster executes every kind of request, one at a time and with clocks that move only between requests.
//!
//! The payloads of its messages, its results, its state hashes and the files of its restored backup then depend on the formats
//! and the rules, but not on batching or scheduling. Two seeds must agree, which shows that.

mod requests;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use folkring_book::{Operation, Revision, UnixMillis, WriteRequest, WriteResult};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_shard::ShardMessage;
use folkring_shard::restore::ClusterRestore;
use folkring_sim::{Envelope, MILLISECOND, Simulation, SimulationConfig};
use folkring_storage::{FileSystem, MemoryFileSystem};
use folkring_wire::codec::encode_value;
use folkring_wire::map::Load;
use folkring_wire::order::Order;
use folkring_wire::query::{Scan, ScanItems, ScanTable};
use folkring_wire::{ClusterMap, Message, NodeId, Role};

use crate::golden::{Golden, describe_difference, format_bytes};
use crate::payloads::{list_payloads, record_messages};

/// The ends of the paths whose payloads contain times, indexes or counters. Each is a serde type, or its other parts are also in
/// another payload.
const TIMING_DEPENDENT_PATHS: &[&str] =
    &["encoded_status", "entries.header", "responses", "Shard", "StoreBody.body"];
/// A leader extrapolates the clocks of its followers. If half are this far behind and half ahead, its own clock is the log time.
const FOLLOWER_OFFSET_MS: i64 = 3_000;
/// Within this time, every node has received what a request has caused.
const STEP_DURATION_MS: u64 = 400;

struct Script {
    simulation: Simulation,
    envelopes: Rc<RefCell<Vec<Envelope>>>,
    /// The log time.
    wall_clock: UnixMillis,
    leader: Option<NodeId>,
    request_count: u64,
    /// By shard.
    state_hashes: BTreeMap<Role, u64>,
    text: String,
}

impl Script {
    fn start(config: SimulationConfig) -> Self {
        let mut simulation = Simulation::new(config);
        let (envelopes, wall_clock) = (record_messages(&mut simulation), simulation.cluster.get_true_time());
        let mut script = Self {
            simulation,
            envelopes,
            wall_clock,
            leader: None,
            request_count: 0,
            state_hashes: BTreeMap::new(),
            text: String::new(),
        };
        script.run_for(3_000);
        script.leader = script.simulation.cluster.find_leader();
        script.advance_clocks(5_000);
        assert!(script.simulation.cluster.is_healthy(), "{}", script.simulation.cluster.describe_nodes());
        script.text.clear();
        script
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            let cluster = &mut self.simulation.cluster;
            let (next_ms, true_time) = (cluster.now / MILLISECOND + 1, cluster.get_true_time());
            let offset_ms = self.wall_clock as i64 - (true_time + 1) as i64;
            cluster.clock_offsets_ms =
                cluster.map.machines.keys().map(|&machine_id| (machine_id, offset_ms)).collect();
            let followers = cluster
                .list_nodes(Role::Sequencer)
                .into_iter()
                .filter(|&node_id| self.leader.is_some_and(|leader| leader != node_id));
            for (follower, sign) in followers.zip([-1, 1, -1, 1]) {
                cluster
                    .clock_offsets_ms
                    .insert(cluster.hosts[&follower].machine_id, offset_ms + sign * FOLLOWER_OFFSET_MS);
            }
            while self.simulation.run_next_event(next_ms * MILLISECOND + MILLISECOND - 1) {}
        }
    }

    /// Appends the distinct payloads since the last call.
    fn record_payloads(&mut self, title: &str) {
        let mut payloads = BTreeSet::new();
        for Envelope { from, message, .. } in self.envelopes.take() {
            if let Message::Shard(bytes) = &message
                && let ShardMessage::StateHash { hash, .. } = ShardMessage::decode(bytes)
            {
                self.state_hashes.insert(self.simulation.cluster.map.nodes[&from].role, hash);
            }
            for (path, bytes) in list_payloads(&message) {
                // The same bytes can travel in several variants. An order is a serde type, with the hashes of whole bodies.
                let field_name = path.rsplit('.').next().unwrap_or_default().to_owned();
                if !(TIMING_DEPENDENT_PATHS.iter().any(|end| path.ends_with(end))
                    || field_name == "transactions" && Order::is_order(&bytes))
                {
                    payloads.insert((field_name, bytes));
                }
            }
        }
        payloads
            .iter()
            .for_each(|(field_name, bytes)| self.record_value(&format!("{title}, {field_name}"), bytes));
    }

    fn record_value(&mut self, title: &str, bytes: &[u8]) {
        self.text += &format!("{title}: {}\n", format_bytes(bytes));
    }

    /// The log time follows a step no faster than the elapsed time.
    fn advance_clocks(&mut self, duration_ms: u64) {
        self.wall_clock += duration_ms;
        self.run_for(duration_ms + 2_000);
        self.record_payloads(&format!("time {}", self.wall_clock));
    }

    /// Every third request has a text id, which a shard must check. The others have a UUIDv7.
    fn execute_operation(&mut self, title: &str, operation: Operation) -> WriteResult {
        self.request_count += 1;
        let request_id = match self.request_count % 3 {
            0 => title.into(),
            _ => uuid::Builder::from_unix_timestamp_millis(self.wall_clock, &[self.request_count as u8; 10])
                .into_uuid()
                .into(),
        };
        self.execute_request(title, &WriteRequest { subject: "subject".into(), request_id, operation })
    }

    fn execute_request(&mut self, title: &str, request: &WriteRequest) -> WriteResult {
        let gateway = self.simulation.cluster.map.list_write_gateways()[0];
        let request_index = self.simulation.submit_write(request, Some(gateway));
        self.run_for(STEP_DURATION_MS);
        let result =
            self.simulation.clients.get_result(request_index).expect("the request has a result").clone();
        self.record_payloads(title);
        self.record_value(&format!("{title}, result"), &encode_value(&result));
        result
    }

    fn scan_table(&mut self, table: ScanTable) -> (Revision, Vec<ScanItems>) {
        let (mut scan, mut pages) = (Scan::new(table, 10_000), Vec::new());
        // A submission begins with the gateway's count of tasks, so the golden bytes need one that has executed no write.
        let gateway = self.simulation.cluster.map.list_write_gateways()[1];
        loop {
            let Simulation { clients, cluster, .. } = &mut self.simulation;
            let read_id =
                clients.submit_read(cluster, ReadRequest::Scan { scan, revision: None }, Some(gateway));
            self.run_for(STEP_DURATION_MS);
            let result = self.simulation.clients.get_read_result(read_id).cloned();
            let Some(Ok(ReadResponse::Scan { revision, items, next_cursor })) = result else {
                panic!("{result:?}")
            };
            pages.push(items);
            let Some(cursor) = next_cursor else { return (revision, pages) };
            scan.cursor = cursor;
        }
    }

    fn record_final_state(&mut self) {
        self.scan_table(ScanTable::OfferColumns);
        self.record_payloads("snapshot");
        assert_eq!(self.state_hashes.len(), self.simulation.cluster.map.shards.len());
        self.record_value("state hashes", &encode_value(&Vec::from_iter(self.state_hashes.values())));

        let (revision, pages) = self.scan_table(ScanTable::Backup);
        let map =
            Arc::new(ClusterMap { epoch: 1, ..ClusterMap::clone(&self.simulation.cluster.get_first_map()) });
        let disks = Vec::from_iter(
            map.shards.iter().map(|_| Arc::new(MemoryFileSystem::new(0)) as Arc<dyn FileSystem>),
        );
        let mut restore =
            ClusterRestore::new(map, &self.simulation.cluster.config.settings, disks.clone()).unwrap();
        let mut chunks_by_slot = BTreeMap::<_, Vec<u8>>::new();
        for page in pages {
            let ScanItems::Backup(chunks) = page else { panic!("{page:?} is no page of a backup") };
            for (slot, chunk) in chunks {
                restore.import_chunk(slot, &chunk).unwrap();
                chunks_by_slot.entry(slot).or_default().extend_from_slice(&chunk);
            }
        }
        self.record_value("backup", &Vec::from_iter(chunks_by_slot.into_values()).concat());
        self.record_value("backup digest", &encode_value(&restore.compute_digest()));
        restore.write_checkpoints(revision).unwrap();
        for (shard_index, disk) in disks.iter().enumerate() {
            for name in disk.list_files().unwrap() {
                let file = disk.open_file(&name).unwrap();
                let mut contents = vec![0; file.get_length().unwrap() as usize];
                file.read_at(0, &mut contents).unwrap();
                self.record_value(&format!("restored shard {shard_index}, {name}"), &contents);
            }
        }
    }
}

fn run_script(golden: &Golden, seed: u64, is_wide: bool) -> String {
    let mut config =
        SimulationConfig { initial_build: golden.get_build(), ..SimulationConfig::new(seed, 3, 2) };
    config.settings.hash_comparison_interval_ms = 200;
    if is_wide {
        // Enough machines for a frame relay.
        config.machine_count = 48;
        config.set_wide_layout(1, 1);
        config.topology.core_counts.clear();
        let plan = &mut config.topology.plan;
        (plan.write_gateway_count, plan.storage_group_count, plan.load) =
            (Some(3), Some(1), Load::from_scale(0));
        config.settings.min_projected_bytes = 0;
    }
    let mut script = Script::start(config);
    let map = &script.simulation.cluster.map;
    assert_eq!(map.nodes.keys().any(|&node_id| map.is_below_frame_relay(node_id)), is_wide);
    requests::execute_requests(&mut script);
    script.record_final_state();
    script.text
}

fn check_script(name: &str, is_wide: bool) {
    for golden in Golden::list_supported() {
        let [first, second] = [1, 2].map(|seed| run_script(&golden, seed, is_wide));
        assert!(
            first == second,
            "these payloads depend on the seed, so they belong in TIMING_DEPENDENT_PATHS:\n{}",
            describe_difference(&first, &second)
        );
        golden.assert_known_lines(name, &first);
    }
}

#[test]
fn inline_cluster_produces_the_same_bytes() {
    check_script("inline.txt", false);
}

#[test]
fn wide_cluster_produces_the_same_bytes() {
    check_script("wide.txt", true);
}

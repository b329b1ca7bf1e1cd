//! Measures one replica of each shard: memory per offer, and CPU time per transaction, check and scanned offer. The
//! replicas and their disk jobs take turns on the calling thread, against real files. Linux only.
//!
//! `cargo run --release -p folkring-protocol --example shard_benchmark -- [OFFER_COUNT [REFERENCE_BYTES [WANT_COUNT [SHARD_COUNT]]]]`

#[path = "../../folkring-node/src/huge_pages.rs"]
mod huge_pages;

#[path = "../tests/shard/generator.rs"]
mod generator;

use std::collections::BTreeMap;
use std::sync::Arc;

use folkring_book::Slot;
use folkring_protocol::Node;
use folkring_role::*;
use folkring_storage::RealFileSystem;
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::batch::{CommittedBatch, Control, slice_batch};
use folkring_wire::codec::append_value;
use folkring_wire::query::{Scan, ScanTable, ShardQuery, ShardReply};
use folkring_wire::stream::{PublisherMessage, SubscriberMessage};
use folkring_wire::validation::{BatchName, Check, ValidationPart};
use folkring_wire::*;
use rand::RngExt;

use generator::Generator;

/// The allocator of the `folkring` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One batch per simulated 2 ms is 100,000 transactions/s.
const BATCH_SIZE: usize = 200;
const BATCH_INTERVAL_MS: u64 = 2;
/// For each offer. A replica must apply about a million to include a spill.
const MIXED_COUNT_PER_OFFER: usize = 2;
const CHECKED_LOOP_COUNT: usize = 400_000;

fn read_cpu_ns() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn read_resident_bytes() -> usize {
    let fields = std::fs::read_to_string("/proc/self/statm").unwrap();
    fields.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

struct Driver {
    node: Node,
    subscription: (NodeId, u64),
    last_reply: Option<ShardReply>,
    times: Times,
}

#[derive(Default)]
struct Times {
    /// By disk lane, and `None` for the role's own thread.
    cpu_ns: BTreeMap<Option<DiskLane>, u64>,
    poll_ns: Vec<u64>,
}

impl Driver {
    fn run_until_idle(&mut self) {
        let mut completions = Vec::new();
        loop {
            let start_ns = read_cpu_ns();
            completions.drain(..).for_each(|completion| self.node.handle_disk_completion(completion));
            let deadline = self.node.poll();
            self.times.poll_ns.push(read_cpu_ns() - start_ns);
            *self.times.cpu_ns.entry(None).or_default() += self.times.poll_ns.last().unwrap();
            for action in self.node.context.drain_actions() {
                match action {
                    Action::RunDiskJob { lane, job } => {
                        let start_ns = read_cpu_ns();
                        completions.push(job());
                        *self.times.cpu_ns.entry(Some(lane)).or_default() += read_cpu_ns() - start_ns;
                    }
                    Action::Send {
                        to,
                        message: Message::FromSubscriber(SubscriberMessage::Subscribe { subscription_id, .. }),
                    } => {
                        self.subscription = (to, subscription_id);
                    }
                    Action::Send { message: Message::QueryReply { reply, .. }, .. } => {
                        self.last_reply = Some(reply)
                    }
                    Action::Send { message: Message::Validated { replies, .. }, .. } => {
                        assert!(replies[0].answers.is_some())
                    }
                    Action::Stop { reason } => panic!("{reason}"),
                    _ => {}
                }
            }
            if completions.is_empty() && deadline > self.node.context.now {
                return;
            }
        }
    }

    fn send_message(&mut self, message: Message) {
        self.node.handle_message(self.subscription.0, message);
        self.run_until_idle();
    }

    fn send_slice(&mut self, slice: &CommittedBatch) {
        self.node.set_time(Instant(self.node.context.now.0 + BATCH_INTERVAL_MS * 1000), slice.log_time);
        let (subscription_id, end, batches) = (self.subscription.1, slice.position, vec![slice.clone()]);
        self.send_message(Message::FromPublisher(PublisherMessage::Batches {
            subscription_id,
            batches,
            sent_index: end.index,
            end,
            map_version: 1,
            stable_revision: end.revision,
            depth: 1,
            clock: Default::default(),
        }));
    }
}

impl Times {
    fn merge(&mut self, other: Self) {
        other.cpu_ns.into_iter().for_each(|(lane, cpu_ns)| *self.cpu_ns.entry(lane).or_default() += cpu_ns);
        self.poll_ns.extend(other.poll_ns);
    }

    fn print_phase(&mut self, name: &str, item_count: usize) {
        print!("{name}:");
        for (lane, cpu_ns) in std::mem::take(&mut self.cpu_ns) {
            print!(
                " {} {} ns,",
                lane.map_or("Role".into(), |lane| format!("{lane:?}")),
                cpu_ns / item_count as u64
            );
        }
        self.poll_ns.sort_unstable();
        let get_quantile_us =
            |quantile: f64| self.poll_ns[((self.poll_ns.len() - 1) as f64 * quantile) as usize] / 1000;
        println!(" poll p99.9 {} us, max {} us", get_quantile_us(0.999), get_quantile_us(1.0));
        self.poll_ns.clear();
    }
}

fn generate_batches(
    generator: &mut Generator,
    transaction_count: usize,
    post_share: f64,
) -> Vec<CommittedBatch> {
    generator.post_share = post_share;
    let generate_batch = |_| {
        generator.log_time += BATCH_INTERVAL_MS;
        generator.generate_batch(BATCH_SIZE, None)
    };
    (0..transaction_count / BATCH_SIZE).map(generate_batch).collect()
}

fn measure_reads(driver: &mut Driver, generator: &mut Generator) {
    let (replica, revision) = (driver.node.context.node_id, generator.position.revision);
    for _ in 0..CHECKED_LOOP_COUNT / 40 {
        let mut checks = Vec::new();
        for _ in 0..40 {
            append_value(&mut checks, &Check::Id(generator.generate_key(Slot(0))));
            for _ in 0..5 {
                let offer_id = generator.open_offers
                    [generator.random.random_range(0..generator.open_offers.len())]
                .offer_id;
                append_value(&mut checks, &Check::Leg { offer_id, want_index: 0 });
            }
        }
        let parts = vec![ValidationPart {
            replica,
            min_revision: revision,
            checks: checks.into(),
            want_limits: Vec::new(),
        }];
        driver.send_message(Message::Validate {
            round: BatchName { proxy: replica, incarnation: 0, sequence: 0 },
            parts,
        });
    }
    driver.times.print_phase("check", 6 * CHECKED_LOOP_COUNT);
    let mut scan = Scan::new(ScanTable::Offers, u32::MAX);
    while scan.cursor.slot < scan.end_slot {
        driver.send_message(Message::Query {
            tag: 0,
            generation: Default::default(),
            may_read_archive: true,
            revision,
            query: ShardQuery::Scan(scan),
        });
        // A bulk read waits for the background budget.
        while driver.last_reply.is_none() {
            driver.node.set_time(Instant(driver.node.context.now.0 + 1_000), generator.log_time);
            driver.run_until_idle();
        }
        let Some(ShardReply::Scan { next_cursor, .. }) = driver.last_reply.take() else {
            panic!("expected a page")
        };
        scan.cursor = next_cursor;
    }
    driver.times.print_phase("scanned offer", generator.open_offers.len());
}

fn main() {
    let parse_argument =
        |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().unwrap());
    let (offer_count, shard_count) = (parse_argument(1, 3_000_000), parse_argument(4, 1));
    let options = TopologyOptions { shard_count: Some(shard_count), ..TopologyOptions::default() };
    let map = Arc::new(plan_cluster(vec![Default::default(); 3], &options).unwrap());
    let mut generator = Generator::new(1);
    (generator.model, generator.member_count, generator.permanent_id_share) = (None, 3_000_000, 0.0);
    generator.reference_length = parse_argument(2, 0);
    generator.want_counts = vec![parse_argument(3, 1) as u32];
    let first_batch = generator.generate_batch(0, Some(Control::Map(map.clone())));
    let posts = generate_batches(&mut generator, offer_count, 1.0);
    let mixed = generate_batches(&mut generator, MIXED_COUNT_PER_OFFER * offer_count, 0.37);

    let directory = tempfile::tempdir().unwrap();
    let open_driver = |shard_index: usize| {
        // The short retention makes the run include version collection and checkpoints.
        let settings = Arc::new(Settings { revision_retention_ms: 5_000, ..Settings::default() });
        let file_system =
            Arc::new(RealFileSystem::open(directory.path().join(shard_index.to_string())).unwrap());
        let (node_id, map) = (map.shards[shard_index].replicas[0], map.clone());
        let config = NodeConfig { node_id, map, settings, file_system, seed: 1, is_first_start: false };
        let mut node = Node::open(config).unwrap();
        node.context.advise_huge_pages = Some(huge_pages::advise_huge_pages);
        let (subscription, last_reply, times) = Default::default();
        let mut driver = Driver { node, subscription, last_reply, times };
        driver.run_until_idle();
        driver
    };
    let slot_sets =
        Vec::from_iter((0..).map(ShardId).take(shard_count).map(|id| map.collect_stored_slots(id)));
    let initial_bytes = read_resident_bytes();
    let mut drivers = Vec::from_iter((0..shard_count).map(open_driver));
    drivers.iter_mut().for_each(|driver| driver.send_slice(&first_batch));
    for (name, batches, open_count) in
        [("post", &posts, offer_count), ("mixed transaction", &mixed, generator.open_offers.len())]
    {
        for batch in batches {
            for (driver, slots) in drivers.iter_mut().zip(&slot_sets) {
                driver.send_slice(&slice_batch(batch, slots));
            }
        }
        let mut times = Times::default();
        for driver in &mut drivers {
            assert_eq!(driver.node.get_status().role.revision, batches.last().unwrap().position.revision);
            times.merge(std::mem::take(&mut driver.times));
        }
        times.print_phase(name, batches.len() * BATCH_SIZE);
        println!(
            "  {} resident bytes for each of {open_count} open offers",
            (read_resident_bytes() - initial_bytes) / open_count
        );
    }
    if let [driver] = &mut drivers[..] {
        measure_reads(driver, &mut generator);
    }
    println!("{:?}", drivers[0].node.context.counters());
    drop(drivers);
    let start_ns = read_cpu_ns();
    // The log is written behind, so it lacks the last slices.
    assert!(open_driver(0).node.get_status().role.revision >= mixed[mixed.len() - 200].position.revision);
    println!("recovery: {} ms", (read_cpu_ns() - start_ns) / 1_000_000);
}

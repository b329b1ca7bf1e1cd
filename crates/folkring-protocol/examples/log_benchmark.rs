//! Measures what following the log costs a gateway or a relay at scale 10: 330,000 transactions/s.
//!
//! `cargo run --release -p folkring-protocol --example log_benchmark`
//!
//! Offers are drawn uniformly, so every filter update misses the cache. Receiving and sending are not included.

use std::hint::black_box;

use folkring_book::{
    Good, MemberId, OfferId, OfferIdentity, OfferStatus, RequestKey, Revision, SLOT_COUNT, Slot, Want,
};
use folkring_compact::Encoder;
use folkring_gateway::StaleFilter;
use folkring_wire::Settings;
use folkring_wire::batch::{
    Change, CommittedBatch, Detail, LoggedRequest, LoggedTerms, Position, Projection, RequestDigest,
    SliceIndex, Transaction, TransactionWriter,
};
use folkring_wire::codec::encode_value;
use folkring_wire::map::SlotSet;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTIONS_PER_S: f64 = 330_000.0;
/// One entry per 8 ms.
const BATCH_SIZE: u64 = 2_640;
const BATCH_COUNT: u64 = 500;
const SLICE_COUNT: usize = 24;
const TIME_S: u64 = 1_800_000_000;
const START: u64 = 100_000_000;

fn append_transaction(writer: &mut TransactionWriter, random: &mut ChaCha8Rng, revision: u64) {
    let mut draw_below = |limit: u64| random.random_range(0..limit);
    let identity = encode_value(&OfferIdentity {
        member_id: MemberId(draw_below(30_000_000)),
        give_good: Good(draw_below(100).pow(2) as u32),
        ..Default::default()
    });
    let good = Good(draw_below(100).pow(2) as u32);
    let wants =
        encode_value(&vec![Want { good, limit_give: draw_below(40_000), limit_receive: draw_below(40_000) }]);
    let terms =
        LoggedTerms { lot_size: 0, minimum_fill: 0, expires_at: None, identity: &identity, wants: &wants };
    let (kind, leg_count) = (draw_below(33), 3 + draw_below(6));
    let (detail, change_count) = match kind {
        0..19 => (Detail::Terms(terms), 1),
        19..21 => (Detail::OwnerFill, 1),
        21..25 => {
            (Detail::Cancel { offer_id: OfferId(START << 12), is_reopenable: false, is_late: false }, 1)
        }
        _ => (Detail::Loop { body: &[1; 96][..28 + 6 * leg_count as usize] }, leg_count),
    };
    let is_post = kind < 13;
    let [high, low, body_hash] = [u64::MAX; 3].map(&mut draw_below);
    let key = RequestKey { high, low, slot: Slot::from_hash(high), time_s: Some(TIME_S) };
    let changes = (0..change_count).map(|_| {
        let post_revision = revision - if is_post { 0 } else { 2 + draw_below(60_000_000) };
        let was_changed = !is_post && draw_below(4) == 0;
        let version = post_revision + if was_changed { draw_below(revision - post_revision) } else { 0 };
        let fill_quantity = if matches!(kind, 19..21 | 25..) { 100 * (1 + draw_below(6) / 5) } else { 0 };
        let filled_quantity = fill_quantity + if was_changed { 100 * draw_below(4) } else { 0 };
        let is_filled = fill_quantity != 0 && draw_below(4) == 0;
        Change {
            offer_id: OfferId::new(
                Revision(post_revision),
                if change_count == 1 { key.slot } else { Slot::from_hash(draw_below(u64::MAX)) },
            ),
            previous_version: Revision(if is_post { 0 } else { version }),
            quantity: filled_quantity + if is_filled { 0 } else { 100 << draw_below(6) },
            filled_quantity,
            fill_quantity,
            status: if is_filled { OfferStatus::Filled } else { OfferStatus::Open },
        }
    });
    let mut request = LoggedRequest::from(RequestDigest { key, body_hash });
    request.key_suffix.take_if(|_| matches!(detail, Detail::Loop { .. }));
    request.body_hash.take_if(|_| matches!(detail, Detail::Loop { .. } | Detail::Terms(_)));
    let (revision, request) = (Revision(revision), Some(request));
    writer.append_transaction(&Transaction { revision, request, changes: changes.collect(), detail }, TIME_S);
}

fn build_batch(index: u64) -> CommittedBatch {
    let [previous, position] = [index, index + 1].map(|index| Position {
        index,
        revision: Revision(START + index * BATCH_SIZE),
        hash: 0,
    });
    let (mut transactions, random) = (TransactionWriter::default(), &mut ChaCha8Rng::seed_from_u64(index));
    (previous.revision.0 + 1..=position.revision.0)
        .for_each(|revision| append_transaction(&mut transactions, random, revision));
    CommittedBatch { previous, position, log_time: 0, control: None, transactions: transactions.into_bytes() }
}

fn get_cpu_time_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// Prints the median and the range of five passes.
fn measure_stage(name: &str, batches: &[CommittedBatch], mut handle_batch: impl FnMut(&CommittedBatch)) {
    let mut durations_ns = [(); 5].map(|()| {
        let start_ns = get_cpu_time_ns();
        batches.iter().for_each(&mut handle_batch);
        (get_cpu_time_ns() - start_ns) / (BATCH_COUNT * BATCH_SIZE) as f64
    });
    durations_ns.sort_by(f64::total_cmp);
    let [min_ns, _, median_ns, _, max_ns] = durations_ns;
    let core_count = median_ns * TRANSACTIONS_PER_S / 1e9;
    println!("{name}: {median_ns:.0} ns per transaction ({min_ns:.0}-{max_ns:.0}), {core_count:.3} core");
}

fn main() {
    let batches: Vec<_> = (0..BATCH_COUNT).map(build_batch).collect();
    let byte_count: usize = batches.iter().map(|batch| batch.transactions.len()).sum();
    println!("{} bytes per transaction", byte_count as u64 / (BATCH_COUNT * BATCH_SIZE));
    measure_stage("decoding", &batches, |batch| {
        batch.visit_transactions(|transaction| _ = black_box(transaction))
    });
    let mut filter = StaleFilter::new(Settings::for_network().stale_filter_entries, Revision(START));
    measure_stage("decoding and stale filter", &batches, |batch| _ = black_box(filter.apply_batch(batch)));
    for projection in [Projection::ForProxies, Projection::ForGateways, Projection::Frames] {
        let byte_count = projection.project_batch(&batches[0]).transactions.len() as f64 / BATCH_SIZE as f64;
        measure_stage(&format!("projection {projection:?} with {byte_count:.1} bytes"), &batches, |batch| {
            black_box(projection.project_batch(batch));
        });
    }
    let mut slot_sets = vec![SlotSet::default(); SLICE_COUNT];
    (0..SLOT_COUNT).for_each(|slot| slot_sets[slot % SLICE_COUNT].insert(Slot(slot as u16)));
    measure_stage("slice index", &batches, |batch| _ = black_box(SliceIndex::new(batch)));
    measure_stage("slice index and one slice per storage group", &batches, |batch| {
        let index = SliceIndex::new(batch);
        slot_sets.iter().for_each(|slots| _ = black_box(index.build_slice(batch, slots)));
    });
    let encoder = &mut Encoder::default();
    measure_stage("decoding and feed frames", &batches, |batch| {
        batch.visit_transactions(|transaction| transaction.encode_changes(encoder));
        black_box(encoder.take_block());
    });
}

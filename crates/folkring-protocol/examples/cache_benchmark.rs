//! Measures what following the log and answering lookups cost a cache, and its memory, while the book keeps its size.
//!
//! `cargo run --release -p folkring-protocol --example cache_benchmark -- [SCALE [WANT_COUNT]]`

use std::time::Duration;

use folkring_book::{
    Good, MemberId, OfferId, OfferIdentity, OfferStatus, RequestKey, Revision, SLOT_COUNT, Slot, Want,
};
use folkring_cache::{Cache, CheckWriter, LookupCounts};
use folkring_role::Context;
use folkring_topology::plan_cluster;
use folkring_wire::batch::{
    Change, CommittedBatch, Detail, LoggedRequest, LoggedTerms, Position, TransactionWriter,
};
use folkring_wire::codec::append_value;
use folkring_wire::validation::{CachePage, Check};
use folkring_wire::{NodeId, Settings};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

#[path = "../../folkring-node/src/huge_pages.rs"]
mod huge_pages;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TICK_MS: u64 = 16;
/// At scale 1.
const TRANSACTIONS_PER_TICK: u64 = 34 * TICK_MS;
const LOOPS_PER_PART: u64 = 150;
const OFFER_COUNT: usize = 6_000_000;
/// The first third is not measured, because no closed offer is dropped in it.
const TICK_COUNT: u64 = 45_000 / TICK_MS;

struct Generator {
    random: ChaCha8Rng,
    position: Position,
    /// The id, the version and the filled quantity of each. The first 3% are in 60% of the legs.
    open_offers: Vec<(OfferId, Revision, u64)>,
    want_count: usize,
    change_count: u32,
}

impl Generator {
    fn change_offer(
        &mut self,
        revision: Revision,
        fill_quantity: u64,
        status: OfferStatus,
    ) -> Option<Change> {
        let percent = if fill_quantity > 0 && self.random.random_bool(0.6) { 3 } else { 100 };
        let index = self.random.random_range(0..self.open_offers.len() * percent / 100);
        let (offer_id, previous_version, filled_quantity) = self.open_offers[index];
        if previous_version == revision {
            return None;
        }
        let filled_quantity = filled_quantity + fill_quantity;
        self.open_offers[index] = (offer_id, revision, filled_quantity);
        if status != OfferStatus::Open {
            self.open_offers.swap_remove(index);
        }
        let quantity = filled_quantity + if status == OfferStatus::Filled { 0 } else { 1_200 };
        Some(Change { offer_id, previous_version, quantity, filled_quantity, fill_quantity, status })
    }

    /// The checks of `loop_count` proposals with five legs.
    fn build_checks(&mut self, loop_count: u64, time_s: u64) -> Vec<u8> {
        let mut writer = CheckWriter::default();
        for _ in 0..loop_count {
            let (low, time_s) = (self.random.random(), Some(time_s));
            writer.append_check(
                &Check::Id(RequestKey { high: 0, low, slot: Slot::from_hash(low >> 32), time_s }),
                0,
            );
            for _ in 0..5 {
                let percent = if self.random.random_bool(0.6) { 3 } else { 100 };
                let offer_id =
                    self.open_offers[self.random.random_range(0..self.open_offers.len() * percent / 100)].0;
                writer.append_check(&Check::Leg { offer_id, want_index: self.want_count as u32 - 1 }, 0);
            }
        }
        writer.into_bytes()
    }

    fn build_batch(&mut self, transaction_count: u64, has_only_posts: bool) -> CommittedBatch {
        let (previous, mut writer) = (self.position, TransactionWriter::default());
        let log_time = 1_800_000_000_000 + previous.index * TICK_MS;
        let (identity, wants, mut changes) = (&mut Vec::new(), &mut Vec::new(), Vec::new());
        let (member_id, good) = (MemberId(20_000_000), Good(9_999));
        append_value(identity, &OfferIdentity { member_id, give_good: good, ..Default::default() });
        append_value(wants, &vec![Want { good, limit_give: 40_000, limit_receive: 9_000 }; self.want_count]);
        let terms = LoggedTerms { lot_size: 0, minimum_fill: 0, expires_at: None, identity, wants };
        for revision in (1..=transaction_count).map(|offset| Revision(previous.revision.0 + offset)) {
            let kind = if has_only_posts { 0 } else { self.random.random_range(0..100) };
            let (detail, change_count) = match kind {
                0..37 => (Detail::Terms(terms), 0),
                37..56 => (Detail::Terms(terms), 1),
                56..67 => (Detail::Cancel { offer_id: OfferId(0), is_reopenable: false, is_late: false }, 1),
                67..75 => (Detail::OwnerFill, 1),
                _ => (Detail::Loop { body: &[] }, self.random.random_range(3..8)),
            };
            for _ in 0..change_count {
                let (fill_quantity, status) = match kind {
                    0..56 => (0, OfferStatus::Open),
                    56..67 => (0, OfferStatus::Cancelled),
                    _ if self.random.random_bool(0.2) => (100, OfferStatus::Filled),
                    _ => (100, OfferStatus::Open),
                };
                changes.extend(self.change_offer(revision, fill_quantity, status));
            }
            if change_count == 0 {
                let offer_id = OfferId::new(revision, Slot::from_hash(self.random.random()));
                self.open_offers.push((offer_id, revision, 0));
                let (previous_version, status) = (Revision(0), OfferStatus::Open);
                changes.push(Change {
                    offer_id,
                    previous_version,
                    quantity: 1_200,
                    filled_quantity: 0,
                    fill_quantity: 0,
                    status,
                });
            }
            let request = LoggedRequest {
                slot: changes[0].offer_id.slot(),
                fingerprint: self.random.random(),
                key_suffix: None,
                time_s: Some(log_time / 1_000),
                body_hash: None,
            };
            writer.append_fields(
                revision,
                log_time / 1_000,
                Some(&request),
                changes.iter().copied(),
                &detail,
            );
            self.change_count += changes.drain(..).len() as u32;
            self.position = Position { index: previous.index + 1, revision, hash: 0 };
        }
        CommittedBatch {
            previous,
            position: self.position,
            log_time,
            control: None,
            transactions: writer.into_bytes(),
        }
    }
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the time is positive")
}

/// A profiler can tell this from the loading of the book.
#[inline(never)]
fn measure_batch(cache: &mut Cache, batch: &CommittedBatch) -> Duration {
    let start = read_thread_time();
    cache.apply_batch(batch);
    read_thread_time() - start
}

fn main() {
    let scale = std::env::args().nth(1).map_or(10, |text| text.parse().expect("SCALE is an integer"));
    let map = plan_cluster(vec![Default::default(); 3], &Default::default()).expect("the size is valid");
    let context = &mut Context::new(NodeId(1), 1, map.into(), Settings::default().into());
    let (position, max_bytes) = (Position::default(), context.settings.proxy_cache_bytes as usize);
    let mut cache =
        Cache::new(folkring_cache::ALL_SLOTS, position, context.map(), &context.settings, max_bytes);
    cache.use_huge_pages(Some(huge_pages::advise_huge_pages));
    let mut generator = Generator {
        random: ChaCha8Rng::seed_from_u64(1),
        position,
        open_offers: Vec::new(),
        want_count: std::env::args().nth(2).map_or(1, |text| text.parse().expect("WANT_COUNT is an integer")),
        change_count: 0,
    };
    while generator.open_offers.len() < OFFER_COUNT * scale as usize {
        cache.apply_batch(&generator.build_batch(TRANSACTIONS_PER_TICK * scale, true));
    }
    // The ids of all slots become known.
    let page = CachePage { served_slots: (0..SLOT_COUNT as u16).map(Slot).collect(), ..Default::default() };
    let cursor = cache.begin_page().expect("the cache has no page");
    cache.install_page(cursor, &page, cache.position(), 0);
    for _ in 0..TICK_COUNT / 3 {
        cache.apply_batch(&generator.build_batch(TRANSACTIONS_PER_TICK * scale, false));
    }
    generator.change_count = 0;
    let (mut durations, mut lookup_time, mut counts) = (Vec::new(), Duration::ZERO, LookupCounts::default());
    for _ in TICK_COUNT / 3..TICK_COUNT {
        durations
            .push(measure_batch(&mut cache, &generator.build_batch(TRANSACTIONS_PER_TICK * scale, false)));
        let (checks, start) =
            (generator.build_checks(LOOPS_PER_PART, cache.log_time() / 1_000), read_thread_time());
        cache.answer_checks(&checks, &mut counts);
        lookup_time += read_thread_time() - start;
    }
    println!(
        "{:?} and {} bytes per check",
        lookup_time / counts.check_count as u32,
        counts.byte_count / counts.check_count
    );
    durations.sort_unstable();
    let total: Duration = durations.iter().sum();
    println!(
        "{:?} per change, {:.3} core; an entry takes {:.1?} at p99",
        total / generator.change_count,
        total.as_millis() as f64 / (durations.len() as u64 * TICK_MS) as f64,
        durations[durations.len() * 99 / 100]
    );
    cache.publish_counters(context);
    println!("{} open offers; {:?}", generator.open_offers.len(), context.counters());
}

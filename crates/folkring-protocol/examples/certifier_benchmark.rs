//! Measures the certifier alone at the load of scale 20: 900,000 candidates/s, of which 24% are loops that lose.
//! It runs once with whole batches and once with keys, and also times what a log server and a proxy do for the certifier.
//!
//! `cargo run --release -p folkring-protocol --example certifier_benchmark [WINDOW_ENTRIES [LAG_MS [same-terms]]]`

#[path = "../../folkring-node/src/huge_pages.rs"]
mod huge_pages;

use std::collections::{BTreeMap, VecDeque};
use std::hint::black_box;
use std::time::{Duration, Instant};

use folkring_book::{
    OfferId, OfferState, RequestKey, Revision, SLOT_COUNT, Slot, StateEdit, StateOperation, VersionCheck,
};
use folkring_certifier::{Certifier, Conditions};
use folkring_keys::{append_transactions, extract_keys, resolve_verdicts};
use folkring_wire::batch::{LoggedRequest, RequestDigest, TransactionWriter};
use folkring_wire::certification::{CandidateKind, CandidateOffer, CandidateWriter};
use folkring_wire::{Settings, ShardId};

const CANDIDATES_PER_S: u64 = 900_000;
/// One of 50 proxies at an interval of 20 ms.
const BATCH_SIZE: u64 = 360;
const BATCH_COUNT: u64 = 10_000;
const OFFER_COUNT: u64 = 120_000_000;
/// In loops.
const RIVAL_DISTANCE: u64 = 2_000;
const SHARD_COUNT: usize = 96;
const LOG_TIME: u64 = 1_800_000_000_000;
const START: Revision = Revision(1_000_000_000);

struct Generator {
    draw_count: u64,
    /// The number of distinct loops so far.
    loop_count: u64,
    version_check: VersionCheck,
}

fn hash_below(value: u64, limit: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes()) % limit
}

impl Generator {
    fn draw_below(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        hash_below(self.draw_count, limit)
    }

    fn append_candidate(&mut self, writer: &mut CandidateWriter, validated_at: Revision) {
        let (identity, wants, body) = (&[1; 10][..], &[1; 8][..], &[1; 96]);
        let kind_index = self.draw_below(46);
        self.loop_count += u64::from(kind_index < 10);
        // The last kinds repeat the legs of a recent loop, and so lose with `EXACT`.
        let loop_seed =
            (self.loop_count - if kind_index < 35 { 0 } else { self.draw_below(RIVAL_DISTANCE) }) << 40;
        let leg_count = 3 + hash_below(loop_seed, 6);
        let (kind, operation) = match kind_index {
            0..10 | 35.. => (CandidateKind::Loop { body: &body[..28 + 6 * leg_count as usize] }, None),
            10..22 => (CandidateKind::Post { identity, wants }, Some(StateOperation::Post)),
            22..29 => (
                CandidateKind::Edit { identity, wants, replaces_identity: false, replaces_wants: true },
                Some(StateOperation::Edit(StateEdit::default())),
            ),
            29..32 => (CandidateKind::OwnerFill, Some(StateOperation::OwnerFill { quantity: 5 })),
            _ => (CandidateKind::Cancel { min_close_time: LOG_TIME }, Some(StateOperation::Cancel)),
        };
        let [high, low, body_hash] = [u64::MAX; 3].map(|limit| self.draw_below(limit));
        let key = RequestKey { high, low, slot: Slot::from_hash(high), time_s: Some(1_800_000_000) };
        let mut request = LoggedRequest::from(RequestDigest { key, body_hash });
        request.key_suffix.take_if(|_| operation.is_none());
        request
            .body_hash
            .take_if(|_| !matches!(kind, CandidateKind::OwnerFill | CandidateKind::Cancel { .. }));
        let offer_count = if operation.is_some() { 1 } else { leg_count };
        let offers = (1..=offer_count).map(|index| {
            let seed = if operation.is_some() { high } else { loop_seed + index };
            let version = Revision(START.0 - hash_below(seed, OFFER_COUNT));
            let state =
                OfferState { version, terms_version: version, quantity: 1_000, ..OfferState::default() };
            let operation = operation.unwrap_or(StateOperation::Spend {
                version,
                version_check: self.version_check,
                quantity: 200,
            });
            let offer_id = OfferId::new(
                version,
                if offer_count == 1 { key.slot } else { Slot::from_hash(version.0 * 31) },
            );
            CandidateOffer { offer_id, validated_at, state, operation }
        });
        writer.append_candidate(Some((request, validated_at)), kind, offers.collect::<Vec<_>>());
    }
}

#[derive(Default)]
struct Timer(BTreeMap<&'static str, Vec<Duration>>);

impl Timer {
    fn measure_call<T>(&mut self, stage: &'static str, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        self.0.entry(stage).or_default().push(start.elapsed());
        result
    }

    /// The median ignores the batches during which the thread was descheduled.
    fn print_medians(self) {
        for (stage, mut durations) in self.0 {
            durations.sort_unstable();
            let median_ns = durations[durations.len() / 2].as_nanos() / u128::from(BATCH_SIZE);
            println!("  {stage}: {median_ns} ns per candidate");
        }
    }
}

fn main() -> Result<(), std::num::ParseIntError> {
    let parse_argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let window_entries = parse_argument(1, 3 * Settings::for_network().window_entries)?;
    let lag_ms = parse_argument(2, 50)? as u64;
    let has_same_terms = std::env::args().nth(3).is_some_and(|text| text == "same-terms");
    let version_check = if has_same_terms { VersionCheck::SameTerms } else { VersionCheck::Exact };
    let slot_owners: Vec<_> = (0..SLOT_COUNT).map(|slot| ShardId((slot % SHARD_COUNT) as u16)).collect();
    let conditions = Conditions::new(LOG_TIME, &slot_owners, &[None; SHARD_COUNT]);
    for uses_keys in [false, true] {
        let mut certifier = Certifier::new(0, START);
        certifier.grow_window(window_entries, Some(huge_pages::advise_huge_pages));
        let (mut generator, mut timer) =
            (Generator { draw_count: 0, loop_count: RIVAL_DISTANCE, version_check }, Timer::default());
        let (mut writer, mut transactions) = (CandidateWriter::default(), TransactionWriter::default());
        let (mut byte_counts, mut revalidation_count) = ([0; 4], 0);
        // A cache is always at the end of a batch.
        let mut revisions =
            VecDeque::from(vec![START; (1 + lag_ms * CANDIDATES_PER_S / 1_000 / BATCH_SIZE) as usize]);
        for _ in 0..BATCH_COUNT {
            let validated_at = revisions.pop_front().expect("each batch appends a revision");
            (0..BATCH_SIZE).for_each(|_| generator.append_candidate(&mut writer, validated_at));
            let candidates = writer.take_bytes();
            let (input, batch) = if uses_keys {
                let keys = timer.measure_call("log server, keys", || extract_keys(&candidates, LOG_TIME));
                let batch = timer.measure_call("leader", || certifier.certify_keys(&keys, &conditions));
                timer.measure_call("log server, transactions", || {
                    append_transactions(&mut transactions, &candidates, &batch.outcomes)
                });
                (keys, batch)
            } else {
                let certify = || certifier.certify_candidates(&candidates, &conditions, &mut transactions);
                (candidates.clone(), timer.measure_call("leader", certify))
            };
            timer.measure_call("proxy", || {
                resolve_verdicts(&candidates, &batch.outcomes).map(black_box).count()
            });
            revisions.push_back(certifier.revision());
            revalidation_count += batch.revalidation_count;
            let lengths = [
                input.len(),
                transactions.take_bytes().len(),
                batch.outcomes.count_bytes(),
                batch.outcomes.exceptions.len(),
            ];
            byte_counts.iter_mut().zip(lengths).for_each(|(count, length)| *count += length as u64);
        }
        let divide = |count: u64| count as f64 / (BATCH_COUNT * BATCH_SIZE) as f64;
        let [input, log, outcomes, order] = byte_counts.map(divide);
        println!(
            "{}, window_entries {window_entries}, lag_ms {lag_ms}: {:.2}% committed, {:.3}% revalidated",
            if uses_keys { "keys" } else { "inline" },
            100.0 * divide(certifier.revision().0 - START.0),
            100.0 * divide(revalidation_count),
        );
        println!(
            "  bytes per candidate: {input:.1} to the leader, {log:.1} of log, {outcomes:.1} of outcomes, {order:.1} in an order"
        );
        timer.print_medians();
    }
    Ok(())
}

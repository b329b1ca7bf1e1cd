//! Measures the bytes and the CPU time per candidate of the thin certifier, on copies of a recorded history.
//!
//! Each copy has its own offers, so contention per offer stays that of the recording. A first pass validates the requests
//! against lagging partitions and checks every decision. Further passes replay its key batches and are timed.
//!
//! Usage: `certifier_benchmark HISTORY COPY_COUNT LAG_MS [WINDOW_ENTRIES]`

use std::collections::VecDeque;

use anyhow::{Context, Result};
use folkring_book::{OfferId, Revision, SLOT_COUNT, Slot, StateOperation, VersionCheck};
use folkring_wide_path::candidate::{Candidate, CandidateOffer, IdKey, Kind, Terms};
use folkring_wide_path::certifier::{Certifier, Conditions};
use folkring_wide_path::keys::{KeyBatch, encode_keys};
use folkring_wide_path::outcome::Decision;
use folkring_wide_path::serial_book::SerialBook;
use folkring_wide_path::trace::{Trace, Write};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use smallvec::smallvec;

const PARTITION_COUNT: usize = 5;
const SHARD_COUNT: usize = 44;
/// Fifty proxies send one batch per tick of 20 ms.
const BATCH_INTERVAL_US: u64 = 400;
const REPLAYED_US: u64 = 3_000_000;
const TIMED_PASS_COUNT: usize = 5;
/// The body's name, the revision, the deadline, the highest offer id and the lengths of the columns.
const BATCH_HEADER_BYTES: usize = 72;

fn read_cpu_time_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// The writes without the proposals that were stale for more than `lag_us` when they were sent. Caches reject those.
fn list_fresh_writes(trace: &Trace, lag_us: u64) -> Vec<&Write> {
    let mut changes = FxHashMap::<OfferId, Vec<(Revision, &Write)>>::default();
    for (revision, write) in trace.list_commits() {
        write
            .operations
            .iter()
            .for_each(|(offer_id, _)| changes.entry(*offer_id).or_default().push((revision, write)));
    }
    let is_stale = |write: &Write, (offer_id, operation): &(OfferId, StateOperation)| {
        let (&StateOperation::Spend { version, version_check, .. }, Some(changes)) =
            (operation, changes.get(offer_id))
        else {
            return false;
        };
        let mut later =
            changes[changes.partition_point(|change| change.0 <= version)..].iter().map(|change| change.1);
        let cause = later.find(|other| version_check == VersionCheck::Exact || other.wants.is_some());
        cause.is_some_and(|other| other.sent_at_us + lag_us < write.sent_at_us)
    };
    let end_us = trace.writes[0].sent_at_us + REPLAYED_US;
    let writes = trace.writes.iter().take_while(|write| write.sent_at_us < end_us);
    writes.filter(|write| !write.operations.iter().any(|leg| is_stale(write, leg))).collect()
}

struct Replay<'a> {
    trace: &'a Trace,
    copy_count: u64,
    /// The last revision of the recording's initial book.
    initial_revision: Revision,
    book: SerialBook,
    /// By copy and recorded id: the id of an offer that the replay has posted.
    posted_ids: FxHashMap<(u64, OfferId), OfferId>,
    random: ChaCha8Rng,
}

impl Replay<'_> {
    fn find_offer(&mut self, copy: u64, recorded_id: OfferId) -> Option<OfferId> {
        if recorded_id.post_revision() > self.initial_revision {
            return self.posted_ids.get(&(copy, recorded_id)).copied();
        }
        let post_revision = Revision(recorded_id.post_revision().0 * self.copy_count - copy);
        let offer_id = OfferId::new(post_revision, Slot::from_hash(recorded_id.0 + 211 * copy));
        self.book.insert_offer(offer_id, *self.trace.posts.get(&recorded_id)?);
        Some(offer_id)
    }

    /// Returns `None` if the proxy would reject the write. A leg names the version of the oldest partition's revision.
    fn build_candidate(
        &mut self,
        write: &Write,
        copy: u64,
        revisions: [Revision; PARTITION_COUNT],
    ) -> Option<Candidate> {
        let (validated_at, mut slot) = (revisions.into_iter().min()?, Slot::from_hash(self.random.random()));
        let mut offers = smallvec![];
        for &(recorded_id, mut operation) in write.operations.iter().filter(|_| !write.is_post()) {
            let offer_id = self.find_offer(copy, recorded_id)?;
            let state = self
                .book
                .get_state(offer_id, revisions[offer_id.slot().index() * PARTITION_COUNT / SLOT_COUNT])?;
            match &mut operation {
                StateOperation::Spend { version, .. } => {
                    *version = self.book.get_state(offer_id, validated_at)?.version
                }
                _ => slot = offer_id.slot(),
            }
            state.apply_operation(&operation, Revision(u64::MAX), 0).ok()?;
            if offers.iter().any(|other: &CandidateOffer| other.offer_id == offer_id) {
                return None;
            }
            offers.push(CandidateOffer { offer_id, state, operation });
        }
        let replaced_terms = Terms([write.wants.as_deref().map(Into::into), None]);
        let id_keys = smallvec![IdKey::new(slot, self.random.random())];
        Some(Candidate {
            kind: Kind::Write,
            validated_at,
            id_keys,
            recorded_id_count: 1,
            offers,
            replaced_terms,
        })
    }
}

#[derive(Default)]
struct Totals {
    batches: Vec<KeyBatch>,
    decision_counts: [usize; 6],
    offer_count: usize,
    outcome_bytes: usize,
    encoding_ns: f64,
    resolution_ns: f64,
}

fn run_checked_pass(
    replay: &mut Replay,
    lag_us: u64,
    mut certifier: Certifier,
    conditions: &Conditions,
) -> Totals {
    let (writes, mut totals) = (list_fresh_writes(replay.trace, lag_us), Totals::default());
    let mut past_revisions =
        VecDeque::from(vec![replay.book.revision(); (lag_us / BATCH_INTERVAL_US).max(2) as usize]);
    let mut next_us = writes[0].sent_at_us;
    let mut remaining = &writes[..];
    while !remaining.is_empty() {
        next_us += BATCH_INTERVAL_US;
        let writes = remaining
            .split_off(..remaining.partition_point(|write| write.sent_at_us < next_us))
            .expect("a partition point is in range");
        // One partition lags by `lag_us`, and the others by at least half of that.
        let mut revisions = [(); PARTITION_COUNT]
            .map(|()| past_revisions[replay.random.random_range(0..past_revisions.len() / 2)]);
        revisions[replay.random.random_range(0..PARTITION_COUNT)] = past_revisions[0];
        let mut copies = Vec::from_iter(
            writes.iter().flat_map(|&write| (0..replay.copy_count).map(move |copy| (write, copy))),
        );
        // Otherwise the copies of one write would follow each other, and the branch predictor would learn them.
        copies.shuffle(&mut replay.random);
        let build_candidate =
            |(write, copy)| Some(((write, copy), replay.build_candidate(write, copy, revisions)?));
        let (sources, candidates): (Vec<_>, Vec<_>) = copies.into_iter().filter_map(build_candidate).unzip();

        let start_ns = read_cpu_time_ns();
        let batch = encode_keys(&candidates, u64::MAX);
        totals.encoding_ns += read_cpu_time_ns() - start_ns;
        let outcomes = certifier.certify_batch(&batch, conditions);
        let start_ns = read_cpu_time_ns();
        let resolutions = outcomes.resolve_candidates(&candidates, conditions.log_time);
        totals.resolution_ns += read_cpu_time_ns() - start_ns;

        for ((candidate, resolution), (write, copy)) in candidates.iter().zip(&resolutions).zip(sources) {
            replay.book.verify_resolution(candidate, resolution, conditions.log_time);
            totals.decision_counts[resolution.decision as usize] += 1;
            totals.offer_count += candidate.offers.len();
            if write.is_post() && resolution.decision == Decision::Commit {
                let (recorded_id, offer_id) =
                    (write.operations[0].0, OfferId::new(resolution.revision, candidate.id_keys[0].slot()));
                replay.book.insert_offer(offer_id, replay.trace.posts[&recorded_id]);
                replay.posted_ids.insert((copy, recorded_id), offer_id);
            }
        }
        totals.outcome_bytes += outcomes.exceptions.count_bytes();
        totals.batches.push(batch);
        past_revisions.pop_front();
        past_revisions.push_back(replay.book.revision());
    }
    totals
}

fn count_candidates(batches: &[KeyBatch]) -> f64 {
    batches.iter().map(KeyBatch::count_candidates).sum::<usize>() as f64
}

/// Returns the nanoseconds per candidate. The first quarter of the batches fills the window.
fn run_timed_pass(batches: &[KeyBatch], mut certifier: Certifier, conditions: &Conditions) -> f64 {
    let (warmup, timed) = batches.split_at(batches.len() / 4);
    let mut certify_batches = |batches: &[KeyBatch]| {
        batches
            .iter()
            .for_each(|batch| drop(std::hint::black_box(certifier.certify_batch(batch, conditions))));
    };
    certify_batches(warmup);
    let start_ns = read_cpu_time_ns();
    certify_batches(timed);
    (read_cpu_time_ns() - start_ns) / count_candidates(timed)
}

fn print_totals(totals: &Totals) {
    let candidate_count = count_candidates(&totals.batches);
    let compute_mean = |total: usize| total as f64 / candidate_count;
    let [commits, _, rejections, _, revalidations, _] =
        totals.decision_counts.map(|count| 100.0 * compute_mean(count));
    println!(
        "{:.0} candidates/s with {:.2} offers each: {commits:.1}% committed, {rejections:.1}% rejected, {revalidations:.3}% validated again",
        candidate_count * 1e6 / (totals.batches.len() as u64 * BATCH_INTERVAL_US) as f64,
        compute_mean(totals.offer_count),
    );
    let columns = [0, 1, 2, 3].map(|index| {
        compute_mean(totals.batches.iter().map(|batch| batch.count_column_bytes()[index]).sum())
    });
    println!(
        "bytes per candidate: {:.1} in, of which tags, id keys, offer ids and values {columns:.1?}; {:.1} out",
        columns.iter().sum::<f64>() + compute_mean(totals.batches.len() * BATCH_HEADER_BYTES),
        compute_mean(totals.outcome_bytes),
    );
    let [encoding_ns, resolution_ns] =
        [totals.encoding_ns, totals.resolution_ns].map(|total| total / candidate_count);
    println!(
        "ns per candidate on a log server: {encoding_ns:.0} for the keys, {resolution_ns:.0} for the outcomes"
    );
}

fn main() -> Result<()> {
    const USAGE: &str = "usage: certifier_benchmark HISTORY COPY_COUNT LAG_MS [WINDOW_ENTRIES]";
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let parse_number = |index: usize| arguments.get(index).context(USAGE)?.parse::<u64>().context(USAGE);
    let (copy_count, lag_ms) = (parse_number(1)?, parse_number(2)?);
    let window_entry_count = if arguments.len() > 3 { parse_number(3)? as usize } else { 1 << 19 };
    let trace = Trace::load(arguments[0].as_ref())?;
    let initial_revision =
        Revision(trace.list_commits().first().context("the history has no commit")?.0.0 - 1);
    let start_revision = Revision(initial_revision.0 * copy_count);
    let (book, random) = (SerialBook::new(start_revision), ChaCha8Rng::seed_from_u64(1));
    let mut replay = Replay {
        trace: &trace,
        copy_count,
        initial_revision,
        book,
        posted_ids: FxHashMap::default(),
        random,
    };
    let slot_owners = std::array::from_fn(|slot| (slot * SHARD_COUNT / SLOT_COUNT) as u16);
    let conditions = Conditions { log_time: 0, slot_owners: &slot_owners, is_fenced: &[false; SHARD_COUNT] };
    let create_certifier = || Certifier::new(window_entry_count, SHARD_COUNT, start_revision);

    let totals = run_checked_pass(&mut replay, lag_ms * 1_000, create_certifier(), &conditions);
    print_totals(&totals);
    let times_ns =
        [(); TIMED_PASS_COUNT].map(|()| run_timed_pass(&totals.batches, create_certifier(), &conditions));
    println!("ns per candidate on the leader: {times_ns:.0?}");
    Ok(())
}

//! The certifier reaches the decisions of a serial book, for whole batches and for keys, whatever its window has lost.

mod book;
mod requests;

use std::collections::BTreeMap;

use folkring_book::{Refusal, Revision, SLOT_COUNT, StateOperation};
use folkring_certifier::{Certifier, Conditions};
use folkring_keys::{Patch, Verdict, append_transactions, extract_keys, resolve_verdicts};
use folkring_wire::ShardId;
use folkring_wire::batch::{Detail, TransactionReader, TransactionWriter};
use folkring_wire::certification::CandidateWriter;
use rand::RngExt;

use self::book::{Kind, Request};
use self::requests::Generator;

const SHARD_COUNT: usize = 4;
const BATCH_COUNT: usize = 300;
const MAX_LAG_BATCH_COUNT: usize = 5;

/// Checks every verdict and transaction, and passes each verdict to `visit_verdict`. The faults are elections, retries,
/// refusing shards, lookups inside a batch, and keys that arrive after an offer has expired.
fn run_batches(
    seed: u64,
    window_entry_count: usize,
    has_faults: bool,
    mut visit_verdict: impl FnMut(&Generator, &Request, &Verdict),
) {
    let (mut generator, mut requests) = (Generator::new(seed), Vec::new());
    let mut certifier = Certifier::new(window_entry_count, generator.book.revision);
    let slot_owners = Vec::from_iter((0..SLOT_COUNT).map(|slot| ShardId((slot % SHARD_COUNT) as u16)));
    let mut batch_ends = vec![generator.book.revision];
    generator.retry_probability = if has_faults { 0.05 } else { 0.0 };
    for _ in 0..BATCH_COUNT {
        let [is_elected, is_fenced, is_full, is_late, is_inside_batch] =
            [0.02, 0.03, 0.03, 0.01, 0.1].map(|share| has_faults && generator.random.random_bool(share));
        let lag = generator.random.random_range(1..=MAX_LAG_BATCH_COUNT);
        generator.lookup_revisions = batch_ends[batch_ends.len().saturating_sub(lag)..].to_vec();
        if is_inside_batch {
            generator.lookup_revisions.push(Revision(generator.book.revision.0 - 1));
        }
        let (first_index, mut writer) = (requests.len(), CandidateWriter::default());
        for _ in 0..generator.random.random_range(0..6) {
            requests.push(generator.draw_request_or_retry(&requests));
            generator.append_candidate(&mut writer, requests.last().unwrap());
        }
        let candidates = writer.take_bytes();
        let keys = generator.random.random_bool(0.7).then(|| extract_keys(&candidates, generator.log_time));
        if is_elected {
            certifier = Certifier::new(window_entry_count, generator.book.revision);
        }
        generator.log_time += if is_late { 13_000 } else { generator.random.random_range(0..200) };
        let refusals =
            [is_fenced.then_some(Refusal::Unavailable), is_full.then_some(Refusal::DiskFull), None, None];
        let conditions = Conditions::new(generator.log_time, &slot_owners, &refusals);
        let (mut transactions, mut repeated) = (TransactionWriter::default(), TransactionWriter::default());
        let batch = match &keys {
            Some(keys) => certifier.certify_keys(keys, &conditions),
            None => certifier.certify_candidates(&candidates, &conditions, &mut transactions),
        };
        append_transactions(&mut repeated, &candidates, &batch.outcomes.without_failures());
        assert!(keys.is_some() || transactions.as_bytes() == repeated.as_bytes(), "seed {seed}");

        let (mut reader, mut shard_revisions) =
            (TransactionReader::new(repeated.as_bytes()), [Revision(0); SHARD_COUNT]);
        let mut log = std::iter::from_fn(|| Some(reader.take_transaction()?.0)).inspect(|transaction| {
            let closes_offers = matches!(transaction.detail, Detail::Cancel { .. } | Detail::CloseOffers);
            for shard_index in transaction.list_slots().map(|slot| slot_owners[slot.index()].index()) {
                assert!(
                    refusals[shard_index].is_none_or(|refusal| closes_offers && refusal == Refusal::DiskFull)
                );
                shard_revisions[shard_index] = transaction.revision;
            }
        });
        let verdicts = Vec::from_iter(resolve_verdicts(&candidates, &batch.outcomes));
        assert_eq!(verdicts.len(), requests.len() - first_index);
        for (request, verdict) in requests[first_index..].iter().zip(&verdicts) {
            visit_verdict(&generator, request, verdict);
            let _report = FailureReport(seed, request, verdict);
            generator.book.verify_verdict(request, verdict, &mut log, generator.log_time);
        }
        assert_eq!((log.next(), certifier.revision()), (None, generator.book.revision), "seed {seed}");
        assert_eq!(batch.shard_revisions, shard_revisions, "seed {seed}");
        batch_ends.push(generator.book.revision);
    }
}

/// Names the input of a failed assertion.
struct FailureReport<'a>(u64, &'a Request, &'a Verdict<'a>);

impl Drop for FailureReport<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {}: {:?} has the verdict {:?}", self.0, self.1, self.2);
        }
    }
}

fn describe_verdict(generator: &Generator, verdict: &Verdict) -> &'static str {
    match verdict {
        Verdict::Committed { patch: Patch::None, .. } => "commit",
        Verdict::Committed { patch: Patch::Offer { terms, .. }, .. } if !terms.is_empty() => {
            "inherited terms"
        }
        Verdict::Committed { .. } => "commit on a busy offer",
        Verdict::Rejected(_) => "rejection",
        Verdict::Revalidate { min_revision } if *min_revision > generator.book.revision => "expiry",
        Verdict::Revalidate { .. } => "another validation",
        _ => "refusal",
    }
}

#[test]
fn decisions_are_serial_with_evictions_and_faults() {
    for window_entry_count in [16, 64, 256, 4_096] {
        let mut counts = BTreeMap::<_, usize>::new();
        for seed in 0..100 {
            run_batches(seed, window_entry_count, true, |generator, _, verdict| {
                *counts.entry(describe_verdict(generator, verdict)).or_default() += 1;
            });
        }
        assert!(
            counts.len() == 7 && counts.values().all(|&count| count > 20),
            "a verdict is rare with window_entry_count {window_entry_count}: {counts:?}"
        );
    }
}

#[test]
fn write_on_a_busy_offer_needs_no_second_validation() {
    let mut busy_commit_count = 0;
    for seed in 0..100 {
        run_batches(seed, 1 << 14, false, |generator, request, verdict| {
            let description = describe_verdict(generator, verdict);
            busy_commit_count += usize::from(description == "commit on a busy offer");
            let names_newer_version = request.offers.iter().any(|offer| {
                matches!(offer.operation, StateOperation::Spend { version, .. } if version > offer.state.version)
            });
            // The key may have another offer by now.
            let is_outdated_put = matches!(request.kind, Kind::Put { key, .. } if {
                let offer_id = generator.book.find_keyed_offer(key, generator.book.revision);
                offer_id.is_some_and(|offer_id| {
                    let version = generator.book.offers[&offer_id].last().unwrap().state;
                    let validated_at = request.offers[0].validated_at.min(request.id.unwrap().1);
                    offer_id.post_revision() > validated_at || !version.is_open() && version.version > validated_at
                })
            });
            assert!(
                description != "another validation" || names_newer_version || is_outdated_put,
                "seed {seed}: {request:?}"
            );
        });
    }
    assert!(busy_commit_count > 1_000, "only {busy_commit_count} commits had a busy offer");
}

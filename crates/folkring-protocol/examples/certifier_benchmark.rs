//! Measures the certifier alone at the load of scale 10: 350,000 candidates/s with 800,000 offer keys/s.
//!
//! `cargo run --release -p folkring-protocol --example certifier_benchmark [WINDOW_ENTRIES [LAG_MS]]`

use std::time::Instant;

use folkring_book::{
    OfferId, OfferState, RequestKey, Revision, SLOT_COUNT, Slot, StateEdit, StateOperation, VersionCheck,
};
use folkring_certifier::{Certifier, Conditions, Output};
use folkring_wire::batch::{LoggedRequest, RequestDigest, TransactionWriter};
use folkring_wire::certification::{
    CandidateKind, CandidateOffer, CandidateWriter, Durability, VerdictWriter,
};
use folkring_wire::{Settings, ShardId};

const CANDIDATES_PER_S: u64 = 350_000;
/// One of 12 proxies at an interval of 8 ms.
const BATCH_SIZE: u64 = 233;
const BATCH_COUNT: u64 = 15_000;
const OFFER_COUNT: u64 = 60_000_000;
const SHARD_COUNT: usize = 96;
const START: Revision = Revision(1_000_000_000);

struct Generator {
    draw_count: u64,
}

impl Generator {
    fn draw_below(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        xxhash_rust::xxh3::xxh3_64(&self.draw_count.to_le_bytes()) % limit
    }

    fn append_candidate(&mut self, writer: &mut CandidateWriter, validated_at: Revision) {
        let (identity, wants, body) = (&[1; 10][..], &[1; 8][..], &[1; 96]);
        let leg_count = 3 + self.draw_below(6) as u32;
        let (kind, operation) = match self.draw_below(35) {
            0..10 => (CandidateKind::Loop { body: &body[..28 + 6 * leg_count as usize] }, None),
            10..22 => (CandidateKind::Post { identity, wants }, Some(StateOperation::Post)),
            22..29 => (
                CandidateKind::Edit { identity, wants, replaces_identity: false, replaces_wants: true },
                Some(StateOperation::Edit(StateEdit::default())),
            ),
            29..32 => (CandidateKind::OwnerFill, Some(StateOperation::OwnerFill { quantity: 5 })),
            _ => (CandidateKind::Cancel { min_close_time: 0 }, Some(StateOperation::Cancel)),
        };
        let [high, low, body_hash] = [u64::MAX; 3].map(|limit| self.draw_below(limit));
        let key = RequestKey { high, low, slot: Slot::from_hash(high), time_s: Some(1_800_000_000) };
        let mut request = LoggedRequest::from(RequestDigest { key, body_hash });
        request.key_suffix.take_if(|_| operation.is_none());
        request
            .body_hash
            .take_if(|_| !matches!(kind, CandidateKind::OwnerFill | CandidateKind::Cancel { .. }));
        let offer_count = if operation.is_some() { 1 } else { leg_count };
        let offers = (0..offer_count).map(|_| {
            let version = Revision(START.0 - self.draw_below(OFFER_COUNT));
            let state =
                OfferState { version, terms_version: version, quantity: 1_000, ..OfferState::default() };
            let operation = operation.unwrap_or(StateOperation::Spend {
                version,
                version_check: VersionCheck::Exact,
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

fn main() -> Result<(), std::num::ParseIntError> {
    let parse_argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let window_entries = parse_argument(1, Settings::for_network().window_entries)?;
    let lag_ms = parse_argument(2, 30)? as u64;
    let slot_owners: Vec<_> = (0..SLOT_COUNT).map(|slot| ShardId((slot % SHARD_COUNT) as u16)).collect();
    let conditions = Conditions {
        times: folkring_wire::map::ExpiryTimes::new(1_800_000_000_000, None),
        id_horizon: 0,
        fill_horizon: 0,
        slot_owners: &slot_owners,
        shard_refusals: &[None; SHARD_COUNT],
        durability: &Durability { stable_revision: Revision(u64::MAX), ..Default::default() },
    };
    let allocation_start = Instant::now();
    let mut certifier = Certifier::new(window_entries, START);
    let allocation_time = allocation_start.elapsed();
    let (mut generator, mut durations, mut revalidation_count) = (Generator { draw_count: 0 }, Vec::new(), 0);
    let (mut writer, mut transactions) = (CandidateWriter::default(), TransactionWriter::default());
    let mut byte_counts = [0; 3];
    for _ in 0..BATCH_COUNT {
        let validated_at = START.max(Revision(certifier.revision().0 - lag_ms * CANDIDATES_PER_S / 1_000));
        (0..BATCH_SIZE).for_each(|_| generator.append_candidate(&mut writer, validated_at));
        let (batch, mut verdicts) = (writer.take_bytes(), VerdictWriter::default());
        let mut output = Output {
            transactions: &mut transactions,
            verdicts: &mut verdicts,
            shard_revisions: &mut [START; SHARD_COUNT],
        };
        let start = Instant::now();
        revalidation_count += certifier.certify_batch(&batch, &conditions, &mut output).1;
        durations.push(start.elapsed());
        for (count, bytes) in
            byte_counts.iter_mut().zip([batch, transactions.take_bytes(), verdicts.into_bytes()])
        {
            *count += bytes.len() as u64;
        }
    }
    // The median ignores the batches during which the thread was descheduled.
    durations.sort_unstable();
    let candidate_s = durations[durations.len() / 2].as_secs_f64() / BATCH_SIZE as f64;
    let to_percent = |count: u64| 100.0 * count as f64 / (BATCH_COUNT * BATCH_SIZE) as f64;
    println!(
        "window_entries {window_entries}, lag_ms {lag_ms}: {:.0} ns per candidate, {:.3} core, {:.2}% committed, {:.3}% revalidated, allocated in {allocation_time:.0?}",
        candidate_s * 1e9,
        candidate_s * CANDIDATES_PER_S as f64,
        to_percent(certifier.revision().0 - START.0),
        to_percent(revalidation_count),
    );
    let [candidate, transaction, verdict] = byte_counts.map(|count| count / (BATCH_COUNT * BATCH_SIZE));
    println!("bytes per candidate: {candidate}, of log: {transaction}, of verdicts: {verdict}");
    Ok(())
}

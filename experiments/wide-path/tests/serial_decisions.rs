//! The thin certifier reaches the decisions of a serial book, whatever its window has lost.

use folkring_book::{
    OfferId, OfferState, Revision, SLOT_COUNT, Slot, StateEdit, StateOperation, VersionCheck,
};
use folkring_wide_path::candidate::{Candidate, CandidateOffer, IdKey, Kind, Terms};
use folkring_wide_path::certifier::{Certifier, Conditions};
use folkring_wide_path::keys::encode_keys;
use folkring_wide_path::outcome::Decision;
use folkring_wide_path::serial_book::SerialBook;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use smallvec::smallvec;

const SHARD_COUNT: usize = 4;
const LIVE_OFFER_COUNT: usize = 20;
const MAX_LAG: u64 = 12;
const BATCH_COUNT: usize = 400;

struct Run {
    random: ChaCha8Rng,
    book: SerialBook,
    /// The newest posts.
    offer_ids: Vec<OfferId>,
    /// Few bits make the keys repeat, as for retries and collisions.
    id_mask: u64,
    log_time: u64,
    /// In revisions, for the current batch.
    max_lag: u64,
    start_revision: Revision,
}

impl Run {
    fn draw_option<T>(&mut self, probability: f64, draw: impl FnOnce(&mut ChaCha8Rng) -> T) -> Option<T> {
        self.random.random_bool(probability).then(|| draw(&mut self.random))
    }

    fn draw_revision(&mut self) -> Revision {
        Revision(self.book.revision().0 - self.random.random_range(0..=self.max_lag)).max(self.start_revision)
    }

    fn draw_terms(&mut self) -> OfferState {
        let log_time = self.log_time;
        OfferState {
            quantity: *[3, 40, 40, 1 << 62].choose(&mut self.random).unwrap(),
            lot_size: self.draw_option(0.1, |_| 2).unwrap_or(0),
            minimum_fill: self.draw_option(0.1, |_| 2).unwrap_or(0),
            expires_at: self.draw_option(0.3, |random| log_time + random.random_range(1..40)),
            ..OfferState::default()
        }
    }

    fn draw_offers(
        &mut self,
        count: usize,
        candidate: &mut Candidate,
        draw: impl Fn(&mut Self, OfferId, OfferState) -> StateOperation,
    ) {
        for offer_id in Vec::from_iter(self.offer_ids.sample(&mut self.random, count).copied()) {
            let revision = self.draw_revision().max(offer_id.post_revision());
            let state = self.book.get_state(offer_id, revision).unwrap();
            candidate.validated_at = candidate.validated_at.min(revision);
            candidate.offers.push(CandidateOffer { offer_id, state, operation: draw(self, offer_id, state) });
        }
    }

    fn draw_edit(&mut self, state: OfferState) -> StateOperation {
        let log_time = self.log_time;
        StateOperation::Edit(StateEdit {
            expected_version: self.draw_option(0.1, |_| state.version),
            quantity: self.draw_option(0.3, |random| random.random_range(1..60)),
            lot_size: self.draw_option(0.05, |random| random.random_range(0..3)),
            expires_at: self.draw_option(0.1, |random| random.random_bool(0.5).then_some(log_time + 5)),
            ..StateEdit::default()
        })
    }

    /// Most legs name the validated version. The others name an older or a newer one.
    fn draw_spend(
        &mut self,
        offer_id: OfferId,
        state: OfferState,
        version_check: VersionCheck,
    ) -> StateOperation {
        let revision = self.draw_revision();
        let other = self.book.get_state(offer_id, revision).filter(|_| self.random.random_bool(0.1));
        StateOperation::Spend {
            version: other.unwrap_or(state).version,
            version_check,
            quantity: self.random.random_range(1..=2),
        }
    }

    fn draw_id_key(&mut self) -> IdKey {
        let hash = self.random.random::<u64>() & self.id_mask;
        IdKey::new(Slot::from_hash(hash >> 20), hash)
    }

    fn draw_candidate(&mut self) -> Candidate {
        let (validated_at, id_keys) = (self.draw_revision(), smallvec![self.draw_id_key()]);
        let mut candidate = Candidate {
            kind: Kind::Write,
            validated_at,
            id_keys,
            recorded_id_count: 1,
            offers: smallvec![],
            replaced_terms: Terms::default(),
        };
        if self.random.random_bool(0.05) {
            candidate.id_keys.push(self.draw_id_key());
            candidate.recorded_id_count = self.random.random_range(1..=2);
        }
        match self.random.random_range(0..100) {
            0..12 => {}
            12..14 => candidate.kind = Kind::CheckId,
            14..55 => self.draw_offers(2, &mut candidate, |run, id, state| {
                run.draw_spend(id, state, VersionCheck::Exact)
            }),
            55..70 => self.draw_offers(3, &mut candidate, |run, id, state| {
                run.draw_spend(id, state, VersionCheck::SameTerms)
            }),
            70..85 => {
                self.draw_offers(1, &mut candidate, |run, _, state| run.draw_edit(state));
                let draw_bytes = |random: &mut ChaCha8Rng| {
                    (0..random.random_range(0..20)).map(|_| random.random::<u8>()).collect()
                };
                candidate.replaced_terms =
                    Terms([self.draw_option(0.6, draw_bytes), self.draw_option(0.3, draw_bytes)]);
            }
            85..94 => self.draw_offers(1, &mut candidate, |run, _, _| StateOperation::OwnerFill {
                quantity: run.random.random_range(1..5),
            }),
            94..97 => self.draw_offers(1, &mut candidate, |_, _, _| StateOperation::Cancel),
            97 => self.draw_offers(2, &mut candidate, |_, _, _| StateOperation::Cancel),
            _ => {
                self.draw_offers(LIVE_OFFER_COUNT, &mut candidate, |_, _, _| StateOperation::Expire);
                (candidate.id_keys, candidate.recorded_id_count) = (smallvec![], 0);
            }
        }
        candidate
    }

    fn post_offer(&mut self, offer_id: OfferId) {
        let terms = self.draw_terms();
        self.book.insert_offer(offer_id, terms);
        self.offer_ids.push(offer_id);
        if self.offer_ids.len() > LIVE_OFFER_COUNT {
            let is_closed = |id: &OfferId| !self.book.get_state(*id, Revision(u64::MAX)).unwrap().is_open();
            let index = self.offer_ids.iter().position(is_closed).unwrap_or(0);
            self.offer_ids.remove(index);
        }
    }
}

#[derive(Clone, Copy)]
struct Options {
    window_entry_count: usize,
    id_mask: u64,
    /// Elections, fenced shards, and batches that arrive after their deadline.
    has_faults: bool,
}

/// Checks every decision, and calls `visit` with the book before it. Returns the count of each decision.
fn run_batches(
    seed: u64,
    options: Options,
    mut visit: impl FnMut(&SerialBook, &Candidate, Revision, Decision),
) -> [usize; 6] {
    // The distances between offer ids then have every width.
    let start_revision = Revision(100 + (1 << (seed % 44)));
    let (random, book) = (ChaCha8Rng::seed_from_u64(seed), SerialBook::new(start_revision));
    let mut run = Run {
        random,
        book,
        offer_ids: Vec::new(),
        id_mask: options.id_mask,
        log_time: 0,
        max_lag: 0,
        start_revision,
    };
    (1..=LIVE_OFFER_COUNT as u64)
        .for_each(|index| run.post_offer(OfferId::new(Revision(index), Slot::from_hash(index * 997))));
    let slot_owners = std::array::from_fn(|slot| (slot * SHARD_COUNT / SLOT_COUNT) as u16);
    let (mut certifier, mut counts) =
        (Certifier::new(options.window_entry_count, SHARD_COUNT, start_revision), [0; 6]);
    for _ in 0..BATCH_COUNT {
        run.max_lag = run.random.random_range(0..=MAX_LAG);
        let candidates = Vec::from_iter((0..run.random.random_range(0..6)).map(|_| run.draw_candidate()));
        let batch = encode_keys(&candidates, run.log_time + 2);
        let [is_elected, is_fenced, is_late] =
            [(); 3].map(|()| options.has_faults && run.random.random_bool(0.03));
        if is_elected {
            certifier = Certifier::new(options.window_entry_count, SHARD_COUNT, run.book.revision());
        }
        run.log_time += if is_late { 8 } else { run.random.random_range(0..=2) };
        let conditions = Conditions {
            log_time: run.log_time,
            slot_owners: &slot_owners,
            is_fenced: &[is_fenced, false, false, false],
        };
        let resolutions =
            certifier.certify_batch(&batch, &conditions).resolve_candidates(&candidates, run.log_time);
        for (candidate, resolution) in candidates.iter().zip(&resolutions) {
            visit(&run.book, candidate, batch.validated_at, resolution.decision);
            run.book.verify_resolution(candidate, resolution, run.log_time);
            counts[resolution.decision as usize] += 1;
            if resolution.decision == Decision::Commit {
                let slots = resolution
                    .changes
                    .iter()
                    .map(|change| change.0.slot())
                    .chain(candidate.id_keys.first().map(|key| key.slot()));
                for shard_index in slots.map(|slot| usize::from(slot_owners[slot.index()])) {
                    assert!(
                        !conditions.is_fenced[shard_index]
                            && certifier.shard_revisions[shard_index] >= resolution.revision
                    );
                }
                if candidate.offers.is_empty() {
                    run.post_offer(OfferId::new(resolution.revision, candidate.id_keys[0].slot()));
                }
            }
        }
    }
    counts
}

#[test]
fn decisions_are_serial_with_evictions_collisions_and_faults() {
    for window_entry_count in [16, 64, 256, 4_096] {
        let mut totals = [0; 6];
        for seed in 0..200 {
            let options = Options { window_entry_count, id_mask: 0xc000_001f, has_faults: true };
            let counts = run_batches(seed, options, |_, _, _, _| {});
            totals = std::array::from_fn(|index| totals[index] + counts[index]);
        }
        assert!(
            totals.iter().all(|&count| count > 50),
            "a decision is rare with {window_entry_count} entries: {totals:?}"
        );
    }
}

#[test]
fn write_on_a_busy_offer_needs_no_second_validation() {
    let mut busy_commit_count = 0;
    for seed in 0..200 {
        let options = Options { window_entry_count: 1 << 16, id_mask: u64::MAX, has_faults: false };
        run_batches(seed, options, |book, candidate, validated_at, decision| {
            let names_newer_version = candidate.offers.iter().any(|offer| {
                matches!(offer.operation, StateOperation::Spend { version, .. } if version > offer.state.version)
            });
            assert!(decision != Decision::Revalidate || names_newer_version, "seed {seed}: {candidate:?}");
            busy_commit_count +=
                usize::from(decision == Decision::Commit && book.has_writes_after(candidate, validated_at).1);
        });
    }
    assert!(busy_commit_count > 10_000, "only {busy_commit_count} commits had a busy offer");
}

#[test]
fn inherited_terms_of_one_batch_are_bounded() {
    let (offer_id, version) = (OfferId::new(Revision(1), Slot(0)), Revision(1));
    let state = OfferState { version, terms_version: version, quantity: 1_000, ..OfferState::default() };
    let create_candidate = |index, operation, replaced_terms| Candidate {
        kind: Kind::Write,
        validated_at: version,
        id_keys: smallvec![IdKey(index)],
        recorded_id_count: 1,
        offers: smallvec![CandidateOffer { offer_id, state, operation }],
        replaced_terms,
    };
    let edit = create_candidate(
        1,
        StateOperation::Edit(StateEdit::default()),
        Terms([Some(smallvec![7; 16 << 10]), None]),
    );
    let fills = (2..100)
        .map(|index| create_candidate(index, StateOperation::OwnerFill { quantity: 1 }, Terms::default()));
    let candidates = Vec::from_iter([edit].into_iter().chain(fills));
    let conditions = Conditions { log_time: 0, slot_owners: &[0; SLOT_COUNT], is_fenced: &[false] };
    let outcomes =
        Certifier::new(1 << 16, 1, version).certify_batch(&encode_keys(&candidates, 0), &conditions);
    let resolutions = outcomes.resolve_candidates(&candidates, 0);
    assert_eq!(
        resolutions.iter().filter(|resolution| resolution.decision == Decision::Commit).count(),
        1 + 16
    );
    assert!(
        outcomes.exceptions.count_bytes() < 260 << 10,
        "the exceptions have {} bytes",
        outcomes.exceptions.count_bytes()
    );
}

#[test]
fn offer_key_conflicts_only_with_a_put_that_has_recorded_it() {
    let create_candidate = |(index, recorded_id_count)| Candidate {
        kind: Kind::Write,
        validated_at: Revision(1),
        id_keys: smallvec![IdKey(index), IdKey(100)],
        recorded_id_count,
        offers: smallvec![],
        replaced_terms: Terms::default(),
    };
    let candidates = [(1, 1), (2, 2), (3, 1)].map(create_candidate);
    let conditions = Conditions { log_time: 0, slot_owners: &[0; SLOT_COUNT], is_fenced: &[false] };
    let outcomes =
        Certifier::new(1 << 10, 1, Revision(1)).certify_batch(&encode_keys(&candidates, 0), &conditions);
    let decisions =
        outcomes.resolve_candidates(&candidates, 0).into_iter().map(|resolution| resolution.decision);
    assert_eq!(Vec::from_iter(decisions), [Decision::Commit, Decision::Commit, Decision::Revalidate]);
}

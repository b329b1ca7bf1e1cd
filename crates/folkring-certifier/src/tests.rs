//! The verdict for each kind of conflict.

mod puts;
mod times;

use folkring_book::{
    OfferId, OfferStatus, Refusal, Rejection, RejectionCause, Revision, SLOT_COUNT, Slot, StateEdit,
    StateOperation, VersionCheck,
};
use folkring_keys::{PartialTerms, Patch, Verdict, append_transactions, extract_keys, resolve_verdicts};
use folkring_test_support::candidates::{
    build_offer, build_request, encode_cancel, encode_candidate, encode_post,
};
use folkring_wire::ShardId;
use folkring_wire::batch::{Detail, Transaction, TransactionReader, TransactionWriter};
use folkring_wire::certification::{CandidateKind, CandidateWriter, EncodedTerms};
use folkring_wire::map::{ExpiryTimes, TimeJump};
use folkring_wire::order::Outcomes;

use crate::{Certifier, Conditions};

/// The revision at which the term starts, and at which every candidate is validated.
const START: Revision = Revision(100);
const LOG_TIME: u64 = 9_000;

/// Certifies each batch both whole and as keys, and checks that the verdicts and the transactions are equal.
struct Fixture {
    certifier: Certifier,
    key_certifier: Certifier,
    refusal: Option<Refusal>,
    fill_horizon: u64,
    time_jump: Option<TimeJump>,
    transactions: TransactionWriter,
    key_transactions: TransactionWriter,
    last_batch: (Vec<u8>, Outcomes),
}

impl Fixture {
    fn new(window_entry_count: usize) -> Self {
        Self {
            certifier: Certifier::new(window_entry_count, START),
            key_certifier: Certifier::new(window_entry_count, START),
            refusal: None,
            fill_horizon: 0,
            time_jump: None,
            transactions: TransactionWriter::default(),
            key_transactions: TransactionWriter::default(),
            last_batch: Default::default(),
        }
    }

    fn list_certifiers(&mut self) -> [&mut Certifier; 2] {
        [&mut self.certifier, &mut self.key_certifier]
    }

    #[track_caller]
    fn certify_batch(&mut self, candidates: &[u8]) -> Vec<Verdict<'_>> {
        let refusals = [self.refusal];
        let conditions = Conditions {
            times: ExpiryTimes::new(LOG_TIME, self.time_jump),
            id_horizon: 5_000,
            fill_horizon: self.fill_horizon,
            ..Conditions::new(LOG_TIME, &[ShardId(0); SLOT_COUNT], &refusals)
        };
        let whole = self.certifier.certify_candidates(candidates, &conditions, &mut self.transactions);
        let keyed = self
            .key_certifier
            .certify_keys(&extract_keys(candidates, conditions.times.clock_time), &conditions);
        append_transactions(&mut self.key_transactions, candidates, &keyed.outcomes.without_failures());
        assert_eq!(self.key_transactions.as_bytes(), self.transactions.as_bytes());
        assert_eq!(keyed.shard_revisions, whole.shard_revisions);
        self.last_batch = (candidates.to_vec(), whole.outcomes);
        let verdicts = Vec::from_iter(resolve_verdicts(&self.last_batch.0, &self.last_batch.1));
        assert_eq!(Vec::from_iter(resolve_verdicts(candidates, &keyed.outcomes)), verdicts);
        verdicts
    }

    #[track_caller]
    fn certify_candidate(&mut self, candidate: &[u8]) -> Verdict<'_> {
        self.certify_batch(candidate).remove(0)
    }

    #[track_caller]
    fn commit_candidate(&mut self, candidate: &[u8]) -> Patch<'_> {
        match self.certify_candidate(candidate) {
            Verdict::Committed { patch, .. } => patch,
            verdict => panic!("expected Committed, got {verdict:?}"),
        }
    }

    fn list_transactions(&self) -> Vec<Transaction<'_>> {
        let mut reader = TransactionReader::new(self.transactions.as_bytes());
        std::iter::from_fn(|| Some(reader.take_transaction()?.0)).collect()
    }
}

fn encode_loop(id: u64, versions: [u64; 3], version_check: VersionCheck) -> Vec<u8> {
    let offers = versions.map(|version| {
        build_offer(
            version,
            START,
            StateOperation::Spend { version: Revision(version), version_check, quantity: 4 },
        )
    });
    encode_candidate(build_request(id, 0, START), CandidateKind::Loop { body: b"body" }, &offers)
}

/// Replaces either the wants or the identity with `value`.
fn encode_edit(id: u64, version: u64, value: &[u8], replaces_wants: bool) -> Vec<u8> {
    let offer = build_offer(version, START, StateOperation::Edit(StateEdit::default()));
    encode_candidate(
        build_request(id, 0, START),
        CandidateKind::Edit {
            identity: value,
            wants: value,
            replaces_identity: !replaces_wants,
            replaces_wants,
        },
        &[offer],
    )
}

fn build_revalidate(min_revision: u64) -> Verdict<'static> {
    Verdict::Revalidate { min_revision: Revision(min_revision) }
}

#[test]
fn first_loop_wins_and_the_loser_blocks_no_other() {
    let mut fixture = Fixture::new(1_024);
    assert_eq!(fixture.commit_candidate(&encode_loop(1, [1, 2, 3], VersionCheck::Exact)), Patch::None);
    let expected = Rejection {
        cause: RejectionCause::StaleVersion { version: Revision(3) },
        leg_index: Some(2),
        offer_id: Some(OfferId::new(Revision(3), Slot(0))),
        current: Some((Revision(101), 6)),
    };
    assert_eq!(
        fixture.certify_candidate(&encode_loop(2, [4, 5, 3], VersionCheck::Exact)),
        Verdict::Rejected(expected)
    );
    fixture.commit_candidate(&encode_loop(3, [4, 5, 6], VersionCheck::Exact));
    assert_eq!(fixture.list_transactions().len(), 2);
}

#[test]
fn retry_of_a_cleared_loop_is_revalidated_rather_than_stale() {
    let mut fixture = Fixture::new(1_024);
    fixture.commit_candidate(&encode_loop(1, [1, 2, 3], VersionCheck::Exact));
    fixture.refusal = Some(Refusal::Unavailable);
    for versions in [[1, 2, 3], [4, 5, 6]] {
        assert_eq!(
            fixture.certify_candidate(&encode_loop(1, versions, VersionCheck::Exact)),
            build_revalidate(101)
        );
    }
}

#[test]
fn same_terms_legs_and_cancels_resolve_against_the_window() {
    let mut fixture = Fixture::new(1_024);
    fixture.commit_candidate(&encode_loop(1, [1, 2, 3], VersionCheck::SameTerms));
    let expected = Patch::Versions([101, 4, 5].map(Revision).into_iter().collect());
    assert_eq!(fixture.commit_candidate(&encode_loop(2, [1, 4, 5], VersionCheck::SameTerms)), expected);
    let verdict = fixture.certify_candidate(&encode_loop(3, [1, 6, 7], VersionCheck::SameTerms));
    assert!(matches!(
        verdict,
        Verdict::Rejected(Rejection { cause: RejectionCause::QuantityExceeded { .. }, .. })
    ));
    let Patch::Offer { state, .. } = fixture.commit_candidate(&encode_cancel(4, 1, START)) else {
        panic!("a cancel returns its offer")
    };
    assert_eq!((state.filled_quantity, state.status), (8, OfferStatus::Cancelled));
}

#[test]
fn validation_from_before_the_term_is_repeated() {
    let mut fixture = Fixture::new(1_024);
    assert_eq!(fixture.certify_candidate(&encode_post(1, 0, Revision(99))), build_revalidate(100));
    let offer = build_offer(1, Revision(99), StateOperation::Cancel);
    let candidate =
        encode_candidate(build_request(1, 0, START), CandidateKind::Cancel { min_close_time: 0 }, &[offer]);
    assert_eq!(fixture.certify_candidate(&candidate), build_revalidate(100));
}

#[test]
fn evicted_write_is_never_missed() {
    let mut fixture = Fixture::new(8);
    fixture.commit_candidate(&encode_cancel(1, 1, START));
    for id in 2..50 {
        fixture.commit_candidate(&encode_cancel(id, id, fixture.certifier.revision()));
    }
    // A candidate without a request shows that the window of offers causes the verdict.
    let offer = build_offer(1, START, StateOperation::Cancel);
    for candidate in [encode_candidate(None, CandidateKind::CloseOffers, &[offer]), encode_post(1, 0, START)]
    {
        assert!(
            matches!(fixture.certify_candidate(&candidate), Verdict::Revalidate { min_revision } if min_revision > START)
        );
    }
}

#[test]
fn write_from_before_the_window_grew_is_never_missed() {
    let mut fixture = Fixture::new(8);
    fixture.commit_candidate(&encode_cancel(1, 1, START));
    fixture.list_certifiers().into_iter().for_each(|certifier| certifier.grow_window(1_024, None));
    assert_eq!(
        fixture.certify_candidate(&encode_loop(2, [1, 2, 3], VersionCheck::Exact)),
        build_revalidate(101)
    );
    for id in 3..50 {
        fixture.commit_candidate(&encode_cancel(id, id, Revision(101)));
    }
}

#[test]
fn posts_evict_no_write_of_another_offer() {
    let mut fixture = Fixture::new(8);
    for id in 1..50 {
        fixture.commit_candidate(&encode_post(id, 0, fixture.certifier.revision()));
    }
    assert_eq!(
        fixture.commit_candidate(&encode_candidate(
            None,
            CandidateKind::CloseOffers,
            &[build_offer(1, START, StateOperation::Cancel)]
        )),
        Patch::None
    );
    assert_eq!(fixture.list_transactions().len(), 50);
}

#[test]
fn trader_write_inherits_the_terms_of_a_concurrent_edit_or_is_revalidated() {
    let mut fixture = Fixture::new(1_024);
    fixture.commit_candidate(&encode_edit(1, 1, b"first", true));
    let offer = build_offer(1, START, StateOperation::OwnerFill { quantity: 1 });
    let fill = encode_candidate(build_request(3, 0, START), CandidateKind::OwnerFill, &[offer]);
    let both = PartialTerms::from(EncodedTerms { identity: b"second", wants: b"first" });
    let only_wants = PartialTerms { identity: None, ..both };
    for (candidate, expected) in
        [(encode_edit(2, 1, b"second", false), only_wants), (fill, both), (encode_cancel(4, 1, START), both)]
    {
        assert!(
            matches!(fixture.commit_candidate(&candidate), Patch::Offer { terms, .. } if terms == expected)
        );
    }
    assert!(matches!(fixture.list_transactions()[1].detail, Detail::Terms(terms) if terms.wants == b"first"));
    for id in 10..13 {
        fixture.commit_candidate(&encode_edit(id, id, &[0; 8_000], true));
    }
    assert_eq!(fixture.certify_candidate(&encode_cancel(5, 1, START)), build_revalidate(107));
}

#[test]
fn inherited_terms_do_not_multiply_the_size_of_a_batch() {
    let mut fixture = Fixture::new(1 << 19);
    let mut small_edits = CandidateWriter::default();
    for id in 2..3_000 {
        let kind = CandidateKind::Edit {
            identity: b"",
            wants: b"",
            replaces_identity: false,
            replaces_wants: false,
        };
        let offer = build_offer(1, START, StateOperation::Edit(StateEdit::default()));
        small_edits.append_candidate(build_request(id, 0, START), kind, [offer]);
    }
    fixture.commit_candidate(&encode_edit(1, 1, &[0; 23_000], true));
    let is_revalidated = |verdict: &Verdict| matches!(verdict, Verdict::Revalidate { .. });
    let verdicts = fixture.certify_batch(&small_edits.take_bytes());
    assert!(!is_revalidated(&verdicts[0]) && is_revalidated(verdicts.last().unwrap()));
    assert!(fixture.transactions.as_bytes().len() + fixture.last_batch.1.count_bytes() < 1 << 20);
}

#[test]
fn rejection_whose_cause_can_disappear_is_logged_under_its_id() {
    let mut fixture = Fixture::new(1_024);
    let offer = build_offer(1, START, StateOperation::OwnerFill { quantity: 11 });
    let candidate = encode_candidate(build_request(1, 0, START), CandidateKind::OwnerFill, &[offer]);
    fixture.refusal = Some(Refusal::Unavailable);
    assert_eq!(fixture.certify_candidate(&candidate), Verdict::Refused(Refusal::Unavailable));
    fixture.refusal = None;
    assert!(matches!(fixture.certify_candidate(&candidate), Verdict::Rejected(_)));
    assert_eq!(fixture.certify_candidate(&candidate), build_revalidate(101));
    assert!(
        matches!(&fixture.list_transactions()[..], [Transaction { detail: Detail::Rejection(_), changes, .. }] if changes.is_empty())
    );
}

#[test]
fn expiry_closes_each_due_offer_once_and_otherwise_takes_no_revision() {
    let mut fixture = Fixture::new(1_024);
    let offers = [(1, 9_000), (2, 9_001), (1, 9_000)].map(|(version, expires_at)| {
        let mut offer = build_offer(version, START, StateOperation::Expire);
        offer.state.expires_at = Some(expires_at);
        offer
    });
    for _ in 0..2 {
        fixture.commit_candidate(&encode_candidate(None, CandidateKind::CloseOffers, &offers));
    }
    assert_eq!(fixture.certifier.revision(), Revision(101));
    assert!(
        matches!(&fixture.list_transactions()[0].changes[..], [change] if change.offer_id == offers[0].offer_id)
    );
}

#[test]
fn id_older_than_the_horizon_is_not_executed() {
    let mut request = build_request(1, 0, START);
    request.as_mut().unwrap().0.time_s = Some(4);
    let candidate = encode_candidate(
        request,
        CandidateKind::Cancel { min_close_time: 0 },
        &[build_offer(1, START, StateOperation::Cancel)],
    );
    assert_eq!(Fixture::new(1_024).certify_candidate(&candidate), build_revalidate(100));
}

#[test]
fn member_key_conflicts_with_an_earlier_batch_but_not_with_its_own() {
    let encode_posts = |posts: &[(u64, u32, Revision)]| {
        let mut writer = CandidateWriter::default();
        for &(id, member_key, validated_at) in posts {
            let (kind, offer) = (
                CandidateKind::Post { identity: b"", wants: b"" },
                build_offer(0, START, StateOperation::Post),
            );
            writer.append_member_key(member_key);
            writer.append_candidate(build_request(id, 0, validated_at), kind, [offer]);
        }
        writer.take_bytes()
    };
    let mut fixture = Fixture::new(1_024);
    fixture.certify_batch(&encode_posts(&[(1, 70, START), (2, 70, START)]));
    let verdicts =
        fixture.certify_batch(&encode_posts(&[(3, 70, Revision(102)), (4, 70, START), (5, 71, START)]));
    assert!(
        matches!(
            verdicts[..],
            [Verdict::Committed { .. }, Verdict::Revalidate { .. }, Verdict::Committed { .. }]
        ),
        "{verdicts:?}"
    );
    assert_eq!(fixture.list_transactions().len(), 4);
}

#[test]
fn cancel_does_not_lose_against_a_busy_offer_with_the_same_tag() {
    let (table, get_key) =
        (crate::table::Table::new(8, None), |version| OfferId::new(Revision(version), Slot(0)).0);
    let other_version = (2..).find(|&version| table.shares_way(get_key(1), get_key(version))).unwrap();
    let start = Revision(other_version);
    let mut fixture = Fixture {
        certifier: Certifier::new(8, start),
        key_certifier: Certifier::new(8, start),
        ..Fixture::new(8)
    };
    let encode_fill = |id, version| {
        let offer = build_offer(version, start, StateOperation::OwnerFill { quantity: 1 });
        encode_candidate(build_request(id, 0, start), CandidateKind::OwnerFill, &[offer])
    };
    for (id, version) in [(1, 1), (2, other_version), (3, other_version)] {
        fixture.commit_candidate(&encode_fill(id, version));
    }
    let patch = fixture.commit_candidate(&encode_cancel(4, 1, start));
    assert!(matches!(patch, Patch::Offer { state, .. } if state.filled_quantity == 1), "{patch:?}");
}

#[test]
fn validation_beyond_the_log_is_repeated() {
    let candidate = encode_cancel(1, 150, Revision(200));
    assert_eq!(Fixture::new(1_024).certify_candidate(&candidate), build_revalidate(100));
}

//! The clearing rules, on single offers and on rings.

use folkring_book::limits::MAX_QUANTITY;
use folkring_book::*;

const NEXT: Revision = Revision(20);

fn build_state() -> OfferState {
    OfferState {
        version: Revision(9),
        terms_version: Revision(5),
        quantity: 10,
        filled_quantity: 4,
        ..Default::default()
    }
}

fn build_spend(version: u64, version_check: VersionCheck, quantity: u64) -> StateOperation {
    StateOperation::Spend { version: Revision(version), version_check, quantity }
}

/// Returns the rejection's reason and whether it is permanent.
fn classify_rejection(state: OfferState, operation: StateOperation) -> (RejectionReason, bool) {
    let cause = state.apply_operation(&operation, NEXT, 100).unwrap_err();
    (Rejection::new(cause.clone()).reason(), state.is_rejection_permanent(&operation, &cause))
}

fn apply_operation(state: OfferState, operation: StateOperation) -> OfferState {
    state.apply_operation(&operation, NEXT, 100).unwrap().unwrap()
}

#[test]
fn exact_needs_the_current_version_and_same_terms_any_since_the_last_edit() {
    use VersionCheck::{Exact, SameTerms};
    let stale = RejectionReason::StaleVersion;
    assert_eq!(apply_operation(build_state(), build_spend(9, Exact, 6)).status, OfferStatus::Filled);
    assert_eq!(classify_rejection(build_state(), build_spend(5, Exact, 1)), (stale, true));
    assert_eq!(apply_operation(build_state(), build_spend(5, SameTerms, 1)).filled_quantity, 5);
    assert_eq!(classify_rejection(build_state(), build_spend(4, SameTerms, 1)), (stale, true));
    assert_eq!(classify_rejection(build_state(), build_spend(12, SameTerms, 1)), (stale, false));
}

#[test]
fn a_cause_that_a_later_write_can_remove_is_not_permanent() {
    let exceeded = RejectionReason::QuantityExceeded;
    assert_eq!(
        classify_rejection(build_state(), StateOperation::OwnerFill { quantity: 7 }),
        (exceeded, false)
    );
    assert_eq!(
        classify_rejection(build_state(), build_spend(9, VersionCheck::SameTerms, 7)),
        (exceeded, true)
    );
    let state = OfferState { minimum_fill: 8, ..build_state() };
    let below = RejectionReason::BelowMinimumFill;
    assert_eq!(classify_rejection(state, build_spend(9, VersionCheck::SameTerms, 2)), (below, false));
    assert_eq!(classify_rejection(state, build_spend(9, VersionCheck::Exact, 2)), (below, true));
}

#[test]
fn the_whole_remainder_is_exempt_from_minimum_fill_but_not_from_lot_size() {
    let fill = StateOperation::OwnerFill { quantity: 6 };
    assert_eq!(
        apply_operation(OfferState { minimum_fill: 8, ..build_state() }, fill).status,
        OfferStatus::Filled
    );
    assert_eq!(
        classify_rejection(OfferState { lot_size: 4, ..build_state() }, fill).0,
        RejectionReason::LotSizeMismatch
    );
}

#[test]
fn an_edit_below_the_filled_quantity_closes_the_offer_at_that_quantity() {
    let state = apply_operation(
        build_state(),
        StateOperation::Edit(StateEdit { quantity: Some(2), ..Default::default() }),
    );
    assert_eq!((state.quantity, state.status, state.terms_version), (4, OfferStatus::Filled, NEXT));
}

#[test]
fn a_lapsed_offer_accepts_no_fill_or_edit_before_its_expiry_is_logged() {
    let state = OfferState { expires_at: Some(100), ..build_state() };
    let extension = StateOperation::Edit(StateEdit { expires_at: Some(None), ..Default::default() });
    for operation in [extension, build_spend(9, VersionCheck::Exact, 1)] {
        assert_eq!(classify_rejection(state, operation), (RejectionReason::OfferClosed, true));
    }
    assert_eq!(state.apply_operation(&StateOperation::Expire, NEXT, 99), Ok(None));
    let expired = apply_operation(state, StateOperation::Expire);
    assert_eq!(expired.status, OfferStatus::Expired);
    assert_eq!(expired.apply_operation(&StateOperation::Cancel, NEXT, 100), Ok(None));
}

#[test]
fn price_limit_is_inclusive_and_exact_at_63_bits() {
    let want = Want { good: Good(1), limit_give: MAX_QUANTITY, limit_receive: MAX_QUANTITY - 1 };
    assert!(want.accepts_price(MAX_QUANTITY, MAX_QUANTITY - 1));
    assert!(!want.accepts_price(MAX_QUANTITY - 1, MAX_QUANTITY - 2));
}

#[test]
fn ring_rejection_names_the_receiving_leg() {
    let check = |change: fn(&mut [Leg], &mut [LegTerms])| {
        let mut legs =
            [0, 1, 2].map(|index| Leg { offer_id: OfferId(index), quantity: 5, ..Default::default() });
        let mut terms = [0, 1, 2].map(|index| LegTerms {
            member_id: MemberId(index.into()),
            give_good: Good(index),
            want: Some(Want { good: Good((index + 2) % 3), limit_give: 1, limit_receive: 1 }),
        });
        change(&mut legs, &mut terms);
        check_ring(&legs, &terms).map_err(|rejection| (rejection.reason(), rejection.leg_index.unwrap()))
    };
    assert_eq!(check(|_, _| {}), Ok(()));
    assert_eq!(check(|legs, _| legs[2].quantity = 4), Err((RejectionReason::PriceLimitExceeded, 0)));
    assert_eq!(check(|_, terms| terms[0].give_good = Good(7)), Err((RejectionReason::GoodsMismatch, 1)));
    assert_eq!(check(|_, terms| terms[2].want = None), Err((RejectionReason::GoodsMismatch, 2)));
    assert_eq!(
        check(|_, terms| terms[0].member_id = MemberId(2)),
        Err((RejectionReason::DuplicateMember, 2))
    );
}

#[test]
fn request_ids_keep_their_spelling_and_scope() {
    let lowercase = "0190a5e2-7b00-7abc-8def-0123456789ab";
    let uppercase = lowercase.to_uppercase();
    let compute_key = |subject, member_id: Option<u64>, id: &str| {
        RequestKey::new(subject, member_id.map(MemberId), &id.into())
    };
    for text in [lowercase, &uppercase, "é"] {
        assert_eq!(RequestId::from(text).to_string(), text);
    }
    assert_eq!(compute_key("a", None, lowercase).time_s, Some(0x0190_a5e2_7b00 / 1000));
    let keys = [
        compute_key("a", None, lowercase),
        compute_key("a", None, &uppercase),
        compute_key("a", None, "bc"),
        compute_key("ab", None, "c"),
        compute_key("a", Some(0), "bc"),
        compute_key("a", Some(1), "bc"),
    ];
    assert_eq!(keys.iter().map(|key| key.high).collect::<std::collections::HashSet<_>>().len(), keys.len());
}

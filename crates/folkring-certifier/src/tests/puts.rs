//! The verdict of a put after each write that its validation has not seen.

use folkring_book::{OfferState, StatePut};
use folkring_wire::certification::CandidateOffer;

use super::*;

const KEY: u32 = 1_000;
const EQUAL_PUT: StatePut = StatePut {
    quantity: 10,
    quantity_is_remaining: false,
    lot_size: 0,
    minimum_fill: 0,
    expires_at: None,
    create_only: false,
    has_other_body: false,
    is_adoption: false,
};
const ADOPTION: StatePut = StatePut { is_adoption: true, ..EQUAL_PUT };

fn encode_put(id: u64, key_fingerprint: u32, body: &[u8], offer: CandidateOffer) -> Vec<u8> {
    let has_other_body = matches!(offer.operation, StateOperation::Put(put) if put.has_other_body);
    let terms = EncodedTerms { identity: body, wants: body };
    let kind = CandidateKind::Put {
        key_fingerprint,
        terms,
        has_other_identity: has_other_body,
        has_other_wants: has_other_body,
    };
    encode_candidate(build_request(id, 0, START), kind, &[offer])
}

fn encode_creation(id: u64, key_fingerprint: u32) -> Vec<u8> {
    encode_put(id, key_fingerprint, b"body", build_offer(0, START, StateOperation::Post))
}

/// Applies `put` to the offer of version 1.
fn encode_update(id: u64, body: &[u8], put: StatePut) -> Vec<u8> {
    encode_put(id, KEY, body, build_offer(1, START, StateOperation::Put(put)))
}

fn encode_fill(id: u64) -> Vec<u8> {
    let offer = build_offer(1, START, StateOperation::OwnerFill { quantity: 4 });
    encode_candidate(build_request(id, 0, START), CandidateKind::OwnerFill, &[offer])
}

fn build_closed_offer(put: StatePut) -> CandidateOffer {
    let offer = build_offer(2, START, StateOperation::Put(put));
    CandidateOffer { state: OfferState { status: OfferStatus::Cancelled, ..offer.state }, ..offer }
}

#[test]
fn put_is_revalidated_after_its_key_has_received_an_offer() {
    let closed_adoption = encode_put(1, KEY, b"body", build_closed_offer(ADOPTION));
    for first in [encode_creation(1, KEY), encode_update(1, b"body", ADOPTION), closed_adoption] {
        let mut fixture = Fixture::new(1_024);
        fixture.commit_candidate(&first);
        for second in [encode_creation(2, KEY), encode_put(2, KEY, b"body", build_closed_offer(EQUAL_PUT))] {
            assert_eq!(fixture.certify_candidate(&second), build_revalidate(101));
        }
        fixture.commit_candidate(&encode_creation(2, KEY + 1));
    }
}

#[test]
fn put_is_revalidated_after_its_offer_has_closed_or_become_due() {
    let mut fixture = Fixture::new(1_024);
    let mut due_offer = build_offer(1, START, StateOperation::Put(EQUAL_PUT));
    due_offer.state.expires_at = Some(1);
    assert!(matches!(
        fixture.certify_candidate(&encode_put(1, KEY, b"body", due_offer)),
        Verdict::Revalidate { .. }
    ));
    let mut fixture = Fixture::new(1_024);
    fixture.commit_candidate(&encode_cancel(1, 1, START));
    assert_eq!(fixture.certify_candidate(&encode_update(2, b"body", EQUAL_PUT)), build_revalidate(101));
}

#[test]
fn remaining_quantity_is_set_after_a_concurrent_fill() {
    let (mut fixture, put) = (Fixture::new(1_024), StatePut { quantity_is_remaining: true, ..EQUAL_PUT });
    fixture.commit_candidate(&encode_fill(1));
    let rejected = encode_update(2, b"body", StatePut { create_only: true, ..put });
    assert!(matches!(fixture.certify_candidate(&rejected), Verdict::Rejected(_)));
    assert!(matches!(fixture.list_transactions()[1].detail, Detail::Rejection(_)));
    let patch = fixture.commit_candidate(&encode_update(3, b"body", put));
    assert!(matches!(patch, Patch::Offer { state: OfferState { quantity: 14, filled_quantity: 4, .. }, .. }));
}

#[test]
fn terms_are_compared_with_those_of_a_concurrent_put() {
    let (mut fixture, other_put) = (Fixture::new(1_024), StatePut { has_other_body: true, ..EQUAL_PUT });
    for (id, body, put) in [(1, b"new", other_put), (2, b"new", other_put), (3, b"old", EQUAL_PUT)] {
        fixture.commit_candidate(&encode_update(id, body, put));
    }
    let change_counts = Vec::from_iter(fixture.list_transactions().iter().map(|logged| logged.changes.len()));
    assert_eq!(change_counts, [1, 0, 1]);
}

#[test]
fn concurrent_write_cannot_replace_the_key_of_an_adopted_offer() {
    let mut fixture = Fixture::new(1_024);
    fixture.commit_candidate(&encode_update(1, b"key", ADOPTION));
    let other_adoption =
        encode_put(2, KEY + 1, b"other key", build_offer(1, START, StateOperation::Put(ADOPTION)));
    for candidate in [other_adoption, encode_edit(2, 1, b"no key", false)] {
        assert_eq!(fixture.certify_candidate(&candidate), build_revalidate(101));
    }
}

//! Encoded candidates, as a proxy would send them.

use folkring_book::{OfferId, OfferState, RequestKey, Revision, Slot, StateOperation};
use folkring_wire::batch::{LoggedRequest, RequestDigest};
use folkring_wire::certification::{CandidateKind, CandidateOffer, CandidateWriter};

pub fn build_request(id: u64, slot: u16, validated_at: Revision) -> Option<(LoggedRequest, Revision)> {
    let key = RequestKey { high: id, low: id, slot: Slot(slot), time_s: None };
    Some((RequestDigest { key, body_hash: 0 }.into(), validated_at))
}

/// An offer in slot 0 with quantity 10 that has not changed since its post at revision `version`.
pub fn build_offer(version: u64, validated_at: Revision, operation: StateOperation) -> CandidateOffer {
    let version = Revision(version);
    let state = OfferState { version, terms_version: version, quantity: 10, ..OfferState::default() };
    CandidateOffer { offer_id: OfferId::new(version, Slot(0)), validated_at, state, operation }
}

pub fn encode_candidate(
    request: Option<(LoggedRequest, Revision)>,
    kind: CandidateKind,
    offers: &[CandidateOffer],
) -> Vec<u8> {
    let mut writer = CandidateWriter::default();
    writer.append_candidate(request, kind, offers.iter().copied());
    writer.take_bytes().into()
}

pub fn encode_post(id: u64, slot: u16, validated_at: Revision) -> Vec<u8> {
    let kind = CandidateKind::Post { identity: b"identity", wants: b"wants" };
    encode_candidate(
        build_request(id, slot, validated_at),
        kind,
        &[build_offer(0, validated_at, StateOperation::Post)],
    )
}

pub fn encode_cancel(id: u64, version: u64, validated_at: Revision) -> Vec<u8> {
    let offer = build_offer(version, validated_at, StateOperation::Cancel);
    encode_candidate(
        build_request(id, 0, validated_at),
        CandidateKind::Cancel { min_close_time: 0 },
        &[offer],
    )
}

//! Converts between the API's messages and the checker's types.

use anyhow::Result;
use folkring_api::Timestamp;
use folkring_api::columns::Decoder;
use folkring_api::v1::{self, tagged_write};
use folkring_book::{OfferChange, OfferStatus};
use folkring_checker::event::{
    Commit, Fill, Leg, OfferState, Operation, Outcome, Status, Terms, VersionCheck, Want, Wants,
};
use uuid::Uuid;

use crate::system::{Request, Response};

fn encode_wants(wants: &[Want]) -> Vec<v1::Want> {
    wants
        .iter()
        .map(|&Want { good, limit_give, limit_receive }| v1::Want { good, limit_give, limit_receive })
        .collect()
}

pub(crate) fn decode_wants(wants: &[v1::Want]) -> Wants {
    wants
        .iter()
        .map(|&v1::Want { good, limit_give, limit_receive }| Want { good, limit_give, limit_receive })
        .collect()
}

/// With `has_text_id`, the id is spelled so that the cluster does not recognize it as a UUID.
pub(crate) fn encode_request(request: &Request<'_>, has_text_id: bool) -> tagged_write::Operation {
    let request_id = if has_text_id {
        format!("order-{:x}", request.id)
    } else {
        Uuid::from_u128(request.id).hyphenated().encode_lower(&mut Uuid::encode_buffer()).to_owned()
    };
    match *request.operation {
        Operation::Post(Terms { member_id, give_good, quantity, ref wants, expires_at_ms, .. }) => {
            let wants = encode_wants(wants);
            tagged_write::Operation::Post(v1::PostOfferRequest {
                request_id,
                member_id,
                give_good,
                quantity,
                wants,
                expires_at: (expires_at_ms > 0).then(|| Timestamp::from_unix_ms(expires_at_ms)),
                ..Default::default()
            })
        }
        Operation::Edit(ref edit) => tagged_write::Operation::Edit(v1::EditOfferRequest {
            request_id,
            member_id: edit.member_id,
            offer_id: edit.offer_id,
            wants: encode_wants(edit.wants.as_deref().unwrap_or_default()),
            ..Default::default()
        }),
        Operation::Fill { offer_id, member_id, quantity } => {
            tagged_write::Operation::Fill(v1::FillOfferRequest { request_id, member_id, offer_id, quantity })
        }
        Operation::Cancel { offer_id, member_id } => {
            tagged_write::Operation::Cancel(v1::CancelOfferRequest {
                request_id,
                member_id,
                offer_id,
                allow_reopen: false,
            })
        }
        Operation::CancelAll { member_id } => {
            tagged_write::Operation::CancelAll(v1::CancelAllOffersRequest { request_id, member_id })
        }
        Operation::Put(_) | Operation::ReopenableCancel { .. } | Operation::SuspensionCancel { .. } => {
            unreachable!("the generator uses no keys and suspends no member")
        }
        Operation::Propose { ref legs, version_check } => tagged_write::Operation::Propose(v1::Proposal {
            proposal_id: request_id,
            legs: legs
                .iter()
                .map(|&Leg { offer_id, version, quantity, want_index }| v1::Leg {
                    offer_id,
                    version,
                    quantity,
                    want_index,
                })
                .collect(),
            version_check: match version_check {
                VersionCheck::Exact => v1::VersionCheck::Exact.into(),
                VersionCheck::SameTerms => v1::VersionCheck::SameTerms.into(),
            },
            dry_run: false,
        }),
    }
}

pub(crate) fn decode_result(tagged: v1::TaggedResult) -> Response {
    let result = tagged.result.unwrap_or_default();
    let reason = result.reason().as_str_name();
    let outcome = match result.outcome() {
        v1::Outcome::Committed => Outcome::Committed(Commit {
            revision: result.revision,
            offer: result.offer.as_deref().map(decode_offer),
            fills: result
                .receipt
                .map(|receipt| receipt.fills.into_iter().map(decode_fill).collect())
                .unwrap_or_default(),
        }),
        v1::Outcome::Rejected => Outcome::Rejected,
        v1::Outcome::Refused => Outcome::Refused,
        _ => Outcome::Unknown,
    };
    let leg_index = result.leg_index.and_then(|index| index.try_into().ok());
    Response {
        tag: tagged.tag,
        outcome,
        reason,
        leg_index,
        current_version: result.current_version.unwrap_or(0),
        server_name: None,
        stage_times: tagged
            .stage_times
            .into_iter()
            .map(|time| (time.stage, time.duration_us.into()))
            .collect(),
    }
}

fn decode_fill(fill: v1::Fill) -> Fill {
    let v1::Fill {
        offer_id,
        version,
        member_id,
        give_good,
        give_quantity,
        receive_good,
        receive_quantity,
        ..
    } = fill;
    Fill { offer_id, version, member_id, give_good, give_quantity, receive_good, receive_quantity }
}

/// Decodes the offer in a result.
fn decode_offer(offer: &v1::Offer) -> OfferState {
    let v1::Offer {
        offer_id,
        version,
        member_id,
        give_good,
        quantity,
        filled_quantity,
        lot_size,
        minimum_fill,
        ..
    } = *offer;
    let wants = decode_wants(&offer.wants);
    let status = match offer.status() {
        v1::OfferStatus::Open => Status::Open,
        v1::OfferStatus::Filled => Status::Filled,
        v1::OfferStatus::Cancelled => Status::Cancelled,
        _ => Status::Expired,
    };
    let expires_at_ms = offer.expires_at.and_then(Timestamp::to_unix_ms).unwrap_or(0);
    let terms = Terms { member_id, give_good, quantity, wants, lot_size, minimum_fill, expires_at_ms };
    OfferState { offer_id, version, filled_quantity, status, terms: Some(terms) }
}

#[inline(always)]
fn convert_change(change: OfferChange) -> OfferState {
    let (offer_id, version, filled_quantity, status, terms) = match change {
        OfferChange::Progress { offer_id, version, filled_quantity, status } => {
            (offer_id, version, filled_quantity, status, None)
        }
        OfferChange::Whole(offer) => {
            let convert_want = |want: &folkring_book::Want| Want {
                good: want.good.0,
                limit_give: want.limit_give,
                limit_receive: want.limit_receive,
            };
            let terms = Terms {
                member_id: offer.member_id.0,
                give_good: offer.give_good.0,
                quantity: offer.quantity,
                wants: match &offer.wants[..] {
                    [want] => [convert_want(want)].into(),
                    wants => wants.iter().map(convert_want).collect(),
                },
                lot_size: offer.lot_size,
                minimum_fill: offer.minimum_fill,
                expires_at_ms: offer.expires_at.unwrap_or(0),
            };
            (offer.offer_id, offer.version, offer.filled_quantity, offer.status, Some(terms))
        }
    };
    let status = match status {
        OfferStatus::Open => Status::Open,
        OfferStatus::Filled => Status::Filled,
        OfferStatus::Cancelled => Status::Cancelled,
        OfferStatus::Expired => Status::Expired,
    };
    OfferState { offer_id: offer_id.0, version: version.0, filled_quantity, status, terms }
}

/// Decodes the `columns` of a feed frame or snapshot chunk. Without a `decoder` the bytes are skipped.
pub(crate) fn decode_columns(
    decoder: Option<&mut Decoder>,
    columns: &[u8],
    entry_count: u32,
) -> Result<Vec<OfferState>> {
    let Some(decoder) = decoder else { return Ok(Vec::new()) };
    let mut offers = Vec::with_capacity(columns.len().min(entry_count as usize));
    decoder.visit_changes(columns, |change| offers.push(convert_change(change)))?;
    Ok(offers)
}

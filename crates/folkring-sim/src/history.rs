//! Converts the cluster's types to the checker's independent ones.

use folkring_book::{
    Effect, Fill, Offer, OfferChange, OfferStatus, Operation, Reopen, Revision, VersionCheck, Wants,
    WriteRequest, WriteResult,
};
use folkring_checker::event::{self, Event};

use crate::Microseconds;

/// `result` is `None` if no response arrived.
pub fn convert_attempt(
    request: &WriteRequest,
    result: Option<&WriteResult>,
    sent_at_us: Microseconds,
    received_at_us: Microseconds,
) -> Event {
    let scoped_id = format!("{} {:?} {}", request.subject, request.operation.member_id(), request.request_id);
    let request_key = event::RequestKey::from_scoped_id(0, scoped_id.as_bytes());
    let outcome = match result {
        Some(WriteResult::Committed(commit)) => {
            let mut converted = event::Commit { revision: commit.revision.0, ..Default::default() };
            match &commit.effect {
                Effect::Offer(offer) | Effect::Put(_, offer) => converted.offer = Some(convert_offer(offer)),
                Effect::Receipt(receipt) => {
                    converted.fills = receipt.fills.iter().map(convert_fill).collect()
                }
                Effect::CancelledAll => {}
            }
            event::Outcome::Committed(converted)
        }
        Some(WriteResult::Rejected(_)) => event::Outcome::Rejected,
        Some(WriteResult::Refused(_) | WriteResult::Valid { .. } | WriteResult::ValidPut { .. }) => {
            event::Outcome::Refused
        }
        Some(WriteResult::Unknown(_)) | None => event::Outcome::Unknown,
    };
    let operation = convert_operation(&request.operation);
    Event::Attempt(event::Attempt { request_key, sent_at_us, received_at_us, outcome, operation })
}

pub fn convert_transaction(
    subscriber_id: u32,
    received_at_us: Microseconds,
    revision: Revision,
    changes: &[OfferChange],
) -> Event {
    let offers = changes.iter().map(|change| match *change {
        OfferChange::Whole(ref offer) => convert_offer(offer),
        OfferChange::Progress { offer_id, version, filled_quantity, status } => event::OfferState {
            offer_id: offer_id.0,
            version: version.0,
            filled_quantity,
            status: convert_status(status),
            terms: None,
        },
    });
    let transaction =
        event::Transaction { subscriber_id, received_at_us, revision: revision.0, offers: offers.collect() };
    Event::Feed(event::FeedEvent::Transaction(transaction))
}

/// `Offer` and `OfferTerms` name these fields alike.
macro_rules! convert_terms {
    ($source:expr) => {
        event::Terms {
            member_id: $source.member_id.0,
            give_good: $source.give_good.0,
            quantity: $source.quantity,
            wants: convert_wants(&$source.wants),
            lot_size: $source.lot_size,
            minimum_fill: $source.minimum_fill,
            expires_at_ms: $source.expires_at.unwrap_or(0),
        }
    };
}

pub fn convert_offer(offer: &Offer) -> event::OfferState {
    event::OfferState {
        offer_id: offer.offer_id.0,
        version: offer.version.0,
        filled_quantity: offer.filled_quantity,
        status: convert_status(offer.status),
        // The result of a put has no terms of an offer that retention has deleted.
        terms: (!offer.wants.is_empty()).then(|| convert_terms!(offer)),
    }
}

fn convert_status(status: OfferStatus) -> event::Status {
    match status {
        OfferStatus::Open => event::Status::Open,
        OfferStatus::Filled => event::Status::Filled,
        OfferStatus::Cancelled => event::Status::Cancelled,
        OfferStatus::Expired => event::Status::Expired,
    }
}

fn convert_wants(wants: &Wants) -> event::Wants {
    wants
        .iter()
        .map(|want| event::Want {
            good: want.good.0,
            limit_give: want.limit_give,
            limit_receive: want.limit_receive,
        })
        .collect()
}

fn convert_fill(fill: &Fill) -> event::Fill {
    event::Fill {
        offer_id: fill.offer_id.0,
        version: fill.version.0,
        member_id: fill.member_id.0,
        give_good: fill.give_good.0,
        give_quantity: fill.give_quantity,
        receive_good: fill.receive_good.0,
        receive_quantity: fill.receive_quantity,
    }
}

fn convert_operation(operation: &Operation) -> event::Operation {
    match operation {
        Operation::Post(terms) => event::Operation::Post(convert_terms!(terms)),
        Operation::Edit { member_id, offer_id, edit } => event::Operation::Edit(event::Edit {
            offer_id: offer_id.0,
            member_id: member_id.0,
            expected_version: edit.state.expected_version.map(|version| version.0),
            quantity: edit.state.quantity,
            wants: edit.wants.as_ref().map(convert_wants),
            lot_size: edit.state.lot_size,
            minimum_fill: edit.state.minimum_fill,
            expires_at_ms: edit.state.expires_at.map(|time| time.unwrap_or(0)),
        }),
        Operation::Fill { member_id, offer_id, quantity } => {
            event::Operation::Fill { offer_id: offer_id.0, member_id: member_id.0, quantity: *quantity }
        }
        Operation::Cancel { member_id, offer_id } => {
            event::Operation::Cancel { offer_id: offer_id.0, member_id: member_id.0 }
        }
        Operation::ReopenableCancel { member_id, offer_id } => {
            event::Operation::ReopenableCancel { offer_id: offer_id.0, member_id: member_id.0 }
        }
        Operation::Put(put) => event::Operation::Put(Box::new(event::Put {
            offer_key: put.offer_key.to_string(),
            terms: convert_terms!(put.terms),
            reopen: match put.reopen {
                Reopen::Never => event::Reopen::Never,
                Reopen::UnlessCancelled => event::Reopen::UnlessCancelled,
                Reopen::Always => event::Reopen::Always,
            },
            quantity_is_remaining: put.quantity_is_remaining,
            create_only: put.create_only,
            adopt_offer_id: put.adopt_offer_id.map(|offer_id| offer_id.0),
        })),
        Operation::CancelAll { member_id } => event::Operation::CancelAll { member_id: member_id.0 },
        Operation::Propose(proposal) => {
            let legs = proposal.legs.iter().map(|leg| event::Leg {
                offer_id: leg.offer_id.0,
                version: leg.version.0,
                quantity: leg.quantity,
                want_index: leg.want_index,
            });
            let version_check = match proposal.version_check {
                VersionCheck::Exact => event::VersionCheck::Exact,
                VersionCheck::SameTerms => event::VersionCheck::SameTerms,
            };
            event::Operation::Propose { legs: legs.collect(), version_check }
        }
    }
}

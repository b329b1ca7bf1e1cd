//! Decides what the import does for each row, and builds its writes.

use folkring_api::Timestamp;
use folkring_book::{OfferId, OfferStatus, OfferTerms, UnixMillis};
use folkring_client::{Operation, v1};

use crate::header::{Column, Header};
use crate::known_offers::KnownOffer;
use crate::matching::{Match, have_equal_terms, resolve_terms};
use crate::offer_file::{format_cell, list_shared_cells};
use crate::reader::Row;
use crate::{ImportMode, Result};

#[derive(Debug)]
pub(crate) enum Action {
    /// Nothing is written.
    Keep,
    Create,
    /// Gives the key to an open offer that has the row's terms.
    Adopt(Box<KnownOffer>),
    /// Gives these terms to an open offer.
    Update(Box<(KnownOffer, OfferTerms)>),
    /// Cancels an open offer, and creates one that gives another good.
    Replace(Box<KnownOffer>),
    /// Cancels an open offer so that a later sync can reopen it.
    Cancel(Box<KnownOffer>),
    /// Creates an offer unless the owner has cancelled this closed one.
    Reopen(Box<KnownOffer>),
    /// The offer has closed. It is `None` if the cluster no longer has it.
    LeaveClosed(Option<Box<KnownOffer>>),
}

pub(crate) struct Step {
    /// For an offer that the file omits, a row with the number 0 and its key.
    pub row: Row,
    pub action: Action,
    /// The put may find its key closed. A listing shows neither who has cancelled an offer, nor an offer that the retention
    /// has removed, nor the key that an offer got after it had closed.
    pub is_uncertain: bool,
}

/// What every row of an import has in common.
pub(crate) struct StepRules<'a> {
    pub mode: ImportMode,
    pub header: &'a Header,
    pub start_time: UnixMillis,
}

impl StepRules<'_> {
    /// Fails for a row that no write can import.
    pub fn select_action(&self, row: &Row, found: Match) -> Result<Action> {
        let is_sync = self.mode == ImportMode::Sync;
        // An offer that has expired already would be reopened by every sync.
        let can_reopen = is_sync
            && row.terms.quantity > 0
            && row.terms.expires_at.is_none_or(|time| time > self.start_time);
        let (offer, key_owner) = match found {
            Match::Absent if row.terms.quantity == 0 => return Ok(Action::Keep),
            Match::Absent => return Ok(Action::Create),
            Match::Offer(offer) => (offer, None),
            Match::OtherKey(offer) if !offer.is_open() => {
                return Ok(match can_reopen && offer.status != OfferStatus::Cancelled {
                    true => Action::Create,
                    false => Action::LeaveClosed(Some(Box::new(offer.clone()))),
                });
            }
            Match::OtherKey(offer) => (offer, Some(offer.offer_id)),
            Match::KeyTaken(offer, key_owner) => (offer, Some(key_owner)),
        };
        let copy_offer = || Box::new(offer.clone());
        if !offer.is_open() {
            if can_reopen && offer.status == OfferStatus::Filled {
                check_absent_columns(row, offer, self.header)?;
            }
            return Ok(match can_reopen {
                true => Action::Reopen(copy_offer()),
                false => Action::LeaveClosed(Some(copy_offer())),
            });
        }
        let mut terms = resolve_terms(row, offer);
        if is_sync {
            terms.quantity = row.terms.quantity + offer.filled_quantity;
        }
        if have_equal_terms(&terms, &offer.terms) {
            return Ok(if offer.has_key || key_owner.is_some() {
                Action::Keep
            } else {
                Action::Adopt(copy_offer())
            });
        }
        if let Some(key_owner) = key_owner {
            return Err(build_taken_key_error(row, offer, key_owner));
        }
        if row.terms.quantity == 0 {
            return Ok(Action::Cancel(copy_offer()));
        }
        if terms.give_good != offer.terms.give_good {
            let cause = format!(
                "{} differs from {} in open offer {}, which also has offer_ref {:?}; give_good cannot be edited, so use \
                 another offer_ref, or pass --sync to replace that offer",
                terms.give_good, offer.terms.give_good, offer.offer_id, row.terms.client_reference
            );
            return is_sync
                .then(|| Action::Replace(copy_offer()))
                .ok_or_else(|| Column::GiveGood.build_error(row.number, cause));
        }
        if !is_sync {
            check_total_quantity(row, offer, &terms)?;
        }
        check_absent_columns(row, offer, self.header)?;
        let quantity = if is_sync { row.terms.quantity } else { terms.quantity };
        Ok(Action::Update(Box::new((offer.clone(), OfferTerms { quantity, ..terms }))))
    }
}

/// `key_owner` is `offer` itself if that has another key than the row.
fn build_taken_key_error(row: &Row, offer: &KnownOffer, key_owner: OfferId) -> crate::Error {
    let (reference, KnownOffer { offer_id, offer_ref, .. }) = (&row.terms.client_reference, offer);
    let cause = match key_owner == *offer_id {
        true => format!(
            "{reference:?} is or was the reference of open offer {offer_id}, which has other terms than this row and the key \
             {offer_ref:?}; write that key to correct the offer, or a new offer_ref for an additional one"
        ),
        false => format!(
            "{reference:?} is the key of offer {key_owner} and the reference of open offer {offer_id}, which has other terms \
             than this row; write another offer_ref and the offer_id {offer_id} to correct that offer, or cancel it"
        ),
    };
    Column::OfferRef.build_error(row.number, cause)
}

/// A file without a column does not say whether an edit should keep that term or clear it.
fn check_absent_columns(row: &Row, offer: &KnownOffer, header: &Header) -> Result<()> {
    let cells = list_shared_cells(&offer.terms).into_iter().zip(list_shared_cells(&row.terms));
    for ((column, old_value), (_, new_value)) in cells {
        if old_value != new_value && header.field_indexes[column as usize].is_none() {
            let cause = format!(
                "the file lacks this column, but offer {} has {}; add the column with that value to keep it, or \
                 with an empty cell to clear it",
                offer.offer_id,
                format_cell(column, old_value)
            );
            return Err(column.build_error(row.number, cause));
        }
    }
    Ok(())
}

/// An export states remainders, and an edit sets the lifetime total. Editing an offer to its exported quantity would
/// subtract its fills twice, and close it if at least half is filled. Nor can the row's `filled_quantity` be added, because
/// the offer may be a copy whose fills are others. So a remainder never changes the total of a partly filled offer.
fn check_total_quantity(row: &Row, offer: &KnownOffer, new_terms: &OfferTerms) -> Result<()> {
    // An export of release 0.1.0 has no `filled_quantity`.
    let is_remainder = row.filled_quantity > 0 || row.terms.quantity == offer.remaining_quantity();
    if !is_remainder || offer.filled_quantity == 0 || new_terms.quantity == offer.terms.quantity {
        return Ok(());
    }
    let cause = format!(
        "{} is a remainder of open offer {}, as an export states it, but an edit sets the total, which includes \
         filled_quantity {}; write {} and no filled_quantity to keep the total, or pass --sync to set the remainder",
        row.terms.quantity, offer.offer_id, offer.filled_quantity, offer.terms.quantity
    );
    Err(Column::Quantity.build_error(row.number, cause))
}

impl Step {
    pub fn for_omitted_offer(offer: &KnownOffer) -> Self {
        let terms = OfferTerms { client_reference: offer.offer_ref.clone(), ..offer.terms.clone() };
        let row = Row { number: 0, offer_id: offer.offer_id.0, filled_quantity: 0, terms };
        Self { row, action: Action::Cancel(Box::new(offer.clone())), is_uncertain: false }
    }

    fn build_put(&self, terms: &OfferTerms, offer: Option<&KnownOffer>) -> v1::PutOfferRequest {
        v1::PutOfferRequest {
            member_id: terms.member_id.0,
            offer_key: self.row.terms.client_reference.to_string(),
            give_good: terms.give_good.0,
            quantity: terms.quantity,
            wants: terms.wants.iter().map(Into::into).collect(),
            lot_size: terms.lot_size,
            minimum_fill: terms.minimum_fill,
            expires_at: terms.expires_at.map(Timestamp::from_unix_ms),
            client_reference: terms.client_reference.to_string(),
            adopt_offer_id: offer.filter(|offer| !offer.has_key).map(|offer| offer.offer_id.0),
            ..Default::default()
        }
    }

    /// The offer keeps its terms, also if its owner has edited them since the download.
    fn build_adoption(&self, offer: &KnownOffer) -> Operation {
        Operation::Put(v1::PutOfferRequest { create_only: true, ..self.build_put(&offer.terms, Some(offer)) })
    }

    fn build_cancel(offer: &KnownOffer) -> Operation {
        let (member_id, offer_id) = (offer.terms.member_id.0, offer.offer_id.0);
        Operation::Cancel(v1::CancelOfferRequest {
            member_id,
            offer_id,
            allow_reopen: true,
            ..Default::default()
        })
    }

    /// The writes that must commit in this order before [`Self::build_write`]. Only the cancel of a keyed offer allows a reopen.
    pub fn list_preceding_writes(&self) -> Vec<Operation> {
        let (Action::Replace(offer) | Action::Cancel(offer)) = &self.action else { return Vec::new() };
        let adoption = (!offer.has_key).then(|| self.build_adoption(offer));
        let cancel = matches!(self.action, Action::Replace(_)).then(|| Self::build_cancel(offer));
        adoption.into_iter().chain(cancel).collect()
    }

    pub fn build_write(&self, mode: ImportMode) -> Option<Operation> {
        let (terms, offer) = match &self.action {
            Action::Cancel(offer) => return Some(Self::build_cancel(offer)),
            Action::Adopt(offer) => return Some(self.build_adoption(offer)),
            // The key outlasts `fill_retention_ms`.
            Action::LeaveClosed(Some(offer)) if !offer.has_key => return Some(self.build_adoption(offer)),
            Action::Keep | Action::LeaveClosed(_) => return None,
            Action::Create | Action::Replace(_) => (&self.row.terms, None),
            Action::Reopen(offer) => (&self.row.terms, Some(&**offer)),
            Action::Update(update) => (&update.1, Some(&update.0)),
        };
        // If a closed offer already has the key, the open one stays without it, and a reopen would double that.
        let adopts_open_offer =
            offer.is_some_and(|offer| !offer.has_key && offer.status == OfferStatus::Open);
        Some(Operation::Put(v1::PutOfferRequest {
            create_only: mode == ImportMode::Add,
            quantity_is_remaining: mode == ImportMode::Sync,
            reopen_unless_cancelled: mode == ImportMode::Sync && !adopts_open_offer,
            ..self.build_put(terms, offer)
        }))
    }
}

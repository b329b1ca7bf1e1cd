//! The rules for changing one offer.
//!
//! [`OfferState`] holds every field that these rules read, in a fixed size. The proxy applies an
//! operation to the state that a shard reported, to reject early. The certifier applies it to the newest
//! state, and that result is what the log records.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_QUANTITY;
use crate::varint::append_varints;
use crate::{OfferStatus, OfferTerms, RejectionCause, Revision, UnixMillis, VersionCheck};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OfferState {
    pub version: Revision,
    /// The revision of the post or of the last edit.
    pub terms_version: Revision,
    pub quantity: u64,
    pub filled_quantity: u64,
    pub lot_size: u64,
    pub minimum_fill: u64,
    pub expires_at: Option<UnixMillis>,
    pub status: OfferStatus,
}

/// The part of an edit that changes [`OfferState`]. `None` leaves a field unchanged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateEdit {
    pub expected_version: Option<Revision>,
    /// The new lifetime total.
    pub quantity: Option<u64>,
    pub lot_size: Option<u64>,
    pub minimum_fill: Option<u64>,
    /// `Some(None)` removes the expiry.
    pub expires_at: Option<Option<UnixMillis>>,
}

/// The part of a put that changes the [`OfferState`] of an existing offer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatePut {
    pub quantity: u64,
    pub quantity_is_remaining: bool,
    pub lot_size: u64,
    pub minimum_fill: u64,
    pub expires_at: Option<UnixMillis>,
    pub create_only: bool,
    /// The put's wants or client reference differ from the offer's.
    pub has_other_body: bool,
    /// The offer receives the key, which changes it even if its terms are equal.
    pub is_adoption: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateOperation {
    /// Applies to the state from [`OfferState::from_terms`].
    Post,
    Edit(StateEdit),
    OwnerFill {
        quantity: u64,
    },
    /// One leg of a loop.
    Spend {
        version: Revision,
        version_check: VersionCheck,
        quantity: u64,
    },
    Cancel,
    Expire,
    ReopenableCancel,
    /// Leaves a closed offer unchanged.
    Put(StatePut),
    /// A `Cancel` of an offer with a key. If the offer is already closed, it is a *late cancel*, which keeps the key closed.
    KeyedCancel,
}

/// Appends the postcard encoding of the three values. Most offers need one byte for each.
#[inline]
pub fn append_constraints(
    buffer: &mut Vec<u8>,
    lot_size: u64,
    minimum_fill: u64,
    expires_at: Option<UnixMillis>,
) {
    if (lot_size | minimum_fill) < 0x80 {
        buffer.extend_from_slice(&[lot_size as u8, minimum_fill as u8, expires_at.is_some().into()]);
    } else {
        append_varints(buffer, [lot_size, minimum_fill, expires_at.is_some().into()]);
    }
    append_varints(buffer, expires_at);
}

impl OfferState {
    /// Appends the postcard encoding, several times faster than `Serialize`.
    #[inline]
    pub fn append_to(&self, buffer: &mut Vec<u8>) {
        append_varints(buffer, [self.version.0, self.terms_version.0, self.quantity, self.filled_quantity]);
        self.append_constraints(buffer);
        buffer.push(self.status as u8);
    }

    #[inline]
    pub(crate) fn append_constraints(&self, buffer: &mut Vec<u8>) {
        append_constraints(buffer, self.lot_size, self.minimum_fill, self.expires_at);
    }

    /// The state of an offer whose post has no revision yet.
    pub fn from_terms(terms: &OfferTerms) -> Self {
        Self {
            quantity: terms.quantity,
            lot_size: terms.lot_size,
            minimum_fill: terms.minimum_fill,
            expires_at: terms.expires_at,
            ..Self::default()
        }
    }

    /// The quantity that can still be given: 0 for a closed offer.
    pub fn remaining_quantity(&self) -> u64 {
        if self.is_open() { self.quantity - self.filled_quantity } else { 0 }
    }

    pub fn is_open(&self) -> bool {
        self.status == OfferStatus::Open
    }

    pub fn is_due_to_expire(&self, log_time: UnixMillis) -> bool {
        self.expires_at.is_some_and(|expires_at| expires_at <= log_time)
    }

    /// Returns the state after `operation` commits at `revision`, or `None` if it succeeds without a
    /// change, as the cancel of a closed offer does. `log_time` must come from the log.
    pub fn apply_operation(
        &self,
        operation: &StateOperation,
        revision: Revision,
        log_time: UnixMillis,
    ) -> Result<Option<Self>, RejectionCause> {
        let mut next = Self { version: revision, ..*self };
        match *operation {
            StateOperation::Post => next.terms_version = revision,
            StateOperation::Cancel
            | StateOperation::ReopenableCancel
            | StateOperation::KeyedCancel
            | StateOperation::Expire
            | StateOperation::Put(_)
                if !self.is_open() =>
            {
                return Ok(None);
            }
            StateOperation::Put(put) => {
                self.check_open(log_time)?;
                return self.apply_put(&put, revision);
            }
            StateOperation::Cancel | StateOperation::ReopenableCancel | StateOperation::KeyedCancel => {
                next.status = OfferStatus::Cancelled
            }
            StateOperation::Expire if self.is_due_to_expire(log_time) => next.status = OfferStatus::Expired,
            StateOperation::Expire => return Ok(None),
            StateOperation::Edit(edit) => {
                self.check_open(log_time)?;
                if let Some(version) = edit.expected_version {
                    self.check_version(version, VersionCheck::Exact)?;
                }
                next.apply_edit(&edit);
            }
            StateOperation::OwnerFill { quantity } => {
                self.check_open(log_time)?;
                next.apply_fill(quantity)?;
            }
            StateOperation::Spend { version, version_check, quantity } => {
                self.check_open(log_time)?;
                self.check_version(version, version_check)?;
                next.apply_fill(quantity)?;
            }
        }
        Ok(Some(next))
    }

    /// Whether `operation`, which failed on this state with `cause`, also fails on every later state.
    /// Any other rejection is final only after it has been committed under the request id.
    pub fn is_rejection_permanent(&self, operation: &StateOperation, cause: &RejectionCause) -> bool {
        match (cause, operation) {
            (RejectionCause::OfferClosed { .. }, _) => true,
            (RejectionCause::StaleVersion { version }, _) => *version < self.version,
            // Other fills can reduce the remainder to exactly this quantity.
            (RejectionCause::BelowMinimumFill { .. }, StateOperation::Spend { version_check, .. }) => {
                *version_check == VersionCheck::Exact
            }
            // An edit can make an owner's fill valid, but it supersedes a leg.
            (_, operation) => matches!(operation, StateOperation::Spend { .. }),
        }
    }

    fn check_open(&self, log_time: UnixMillis) -> Result<(), RejectionCause> {
        if !self.is_open() {
            return Err(RejectionCause::OfferClosed { status: self.status });
        }
        if self.is_due_to_expire(log_time) {
            return Err(RejectionCause::OfferClosed { status: OfferStatus::Expired });
        }
        Ok(())
    }

    fn check_version(&self, version: Revision, version_check: VersionCheck) -> Result<(), RejectionCause> {
        let oldest_version = version_check.select_oldest_version(self.version, self.terms_version);
        if !(oldest_version..=self.version).contains(&version) {
            return Err(RejectionCause::StaleVersion { version });
        }
        Ok(())
    }

    fn apply_edit(&mut self, edit: &StateEdit) {
        self.terms_version = self.version;
        self.quantity = edit.quantity.unwrap_or(self.quantity).max(self.filled_quantity);
        self.lot_size = edit.lot_size.unwrap_or(self.lot_size);
        self.minimum_fill = edit.minimum_fill.unwrap_or(self.minimum_fill);
        self.expires_at = edit.expires_at.unwrap_or(self.expires_at);
        self.close_if_exhausted();
    }

    fn apply_put(&self, put: &StatePut, revision: Revision) -> Result<Option<Self>, RejectionCause> {
        let quantity = put.quantity + if put.quantity_is_remaining { self.filled_quantity } else { 0 };
        if quantity > MAX_QUANTITY {
            let message = format!(
                "quantity {} plus filled_quantity {} exceeds {MAX_QUANTITY}",
                put.quantity, self.filled_quantity
            );
            return Err(RejectionCause::InvalidArgument { message });
        }
        let mut next = Self { version: revision, ..*self };
        next.apply_edit(&StateEdit {
            expected_version: None,
            quantity: Some(quantity),
            lot_size: Some(put.lot_size),
            minimum_fill: Some(put.minimum_fill),
            expires_at: Some(put.expires_at),
        });
        let has_other_terms = put.has_other_body
            || Self { version: self.version, terms_version: self.terms_version, ..next } != *self;
        if has_other_terms && put.create_only {
            return Err(RejectionCause::KeyHasOtherTerms);
        }
        Ok((has_other_terms || put.is_adoption).then_some(next))
    }

    fn apply_fill(&mut self, quantity: u64) -> Result<(), RejectionCause> {
        let remaining_quantity = self.remaining_quantity();
        if quantity > remaining_quantity {
            return Err(RejectionCause::QuantityExceeded { quantity });
        }
        if self.lot_size > 1 && !quantity.is_multiple_of(self.lot_size) {
            return Err(RejectionCause::LotSizeMismatch { quantity, lot_size: self.lot_size });
        }
        if quantity < self.minimum_fill && quantity != remaining_quantity {
            return Err(RejectionCause::BelowMinimumFill { quantity, minimum_fill: self.minimum_fill });
        }
        self.filled_quantity += quantity;
        self.close_if_exhausted();
        Ok(())
    }

    fn close_if_exhausted(&mut self) {
        if self.filled_quantity == self.quantity {
            self.status = OfferStatus::Filled;
        }
    }
}

//! Conversions of write results. A rejection's details travel as text, so only commits and reasons convert back.

use folkring_book::{
    Commit, Effect, PutResult, Refusal, RejectionCause, RejectionReason, Revision, UnknownCause, WriteResult,
};

use crate::v1::{Outcome, Reason};
use crate::{ConversionError, v1};

macro_rules! convert_rejection_reasons {
    ($($name:ident)*) => {
        impl From<RejectionReason> for Reason {
            fn from(reason: RejectionReason) -> Self {
                match reason {
                    $(RejectionReason::$name => Self::$name,)*
                }
            }
        }

        impl TryFrom<Reason> for RejectionReason {
            type Error = ConversionError;

            fn try_from(reason: Reason) -> Result<Self, ConversionError> {
                match reason {
                    $(Reason::$name => Ok(Self::$name),)*
                    _ => Err(ConversionError(format!("reason {} is not a rejection", reason.as_str_name()))),
                }
            }
        }
    };
}

convert_rejection_reasons! {
    StaleVersion OfferClosed OfferNotFound QuantityExceeded PriceLimitExceeded GoodsMismatch DuplicateOffer
    DuplicateMember LotSizeMismatch BelowMinimumFill InvalidArgument NotOwner IdConflict KeyConflict
}

impl From<PutResult> for v1::PutResult {
    fn from(put_result: PutResult) -> Self {
        match put_result {
            PutResult::Created => Self::Created,
            PutResult::Unchanged => Self::Unchanged,
            PutResult::Updated => Self::Updated,
            PutResult::Closed => Self::Closed,
        }
    }
}

pub fn classify_result(result: &WriteResult) -> (Outcome, Reason) {
    match result {
        WriteResult::Committed(_) => (Outcome::Committed, Reason::Unspecified),
        WriteResult::Valid { .. } | WriteResult::ValidPut { .. } => (Outcome::Valid, Reason::Unspecified),
        WriteResult::Rejected(rejection) => (Outcome::Rejected, rejection.reason().into()),
        WriteResult::Refused(Refusal::FutureVersion { .. }) => (Outcome::Refused, Reason::FutureVersion),
        WriteResult::Refused(Refusal::ExpiryUnconfirmed { .. }) => {
            (Outcome::Refused, Reason::ExpiryUnconfirmed)
        }
        WriteResult::Refused(Refusal::MarketHalted) => (Outcome::Refused, Reason::MarketHalted),
        WriteResult::Refused(Refusal::MemberSuspended { .. }) => (Outcome::Refused, Reason::MemberSuspended),
        WriteResult::Refused(
            Refusal::SubjectPaused | Refusal::WriteRateExceeded { .. } | Refusal::OpenOffersExceeded { .. },
        ) => (Outcome::Refused, Reason::QuotaExceeded),
        WriteResult::Refused(Refusal::Overloaded) => (Outcome::Refused, Reason::Overloaded),
        WriteResult::Refused(Refusal::Unavailable | Refusal::ArchiveUnavailable | Refusal::DiskFull) => {
            (Outcome::Refused, Reason::Unavailable)
        }
        WriteResult::Unknown(UnknownCause::Timeout) => (Outcome::Unknown, Reason::Timeout),
        WriteResult::Unknown(UnknownCause::IdExpired) => (Outcome::Unknown, Reason::IdExpired),
    }
}

/// Like `From`, but omits the message of a proposal that lost a race and of a refusal for overload. These are the most
/// frequent results, and their message would cost more than deciding them.
pub fn encode_compact_result(result: &WriteResult) -> v1::WriteResult {
    let (outcome, reason) = classify_result(result);
    let mut encoded =
        v1::WriteResult { outcome: outcome.into(), reason: reason.into(), ..Default::default() };
    match result {
        WriteResult::Committed(commit) => {
            encoded.revision = commit.revision.0;
            match &commit.effect {
                Effect::Offer(offer) => encoded.offer = Some(Box::new(offer.into())),
                Effect::Receipt(receipt) => encoded.receipt = Some(Box::new(receipt.into())),
                Effect::CancelledAll => {}
                Effect::Put(put_result, offer) => {
                    encoded.set_put_result((*put_result).into());
                    encoded.offer = Some(Box::new(offer.into()));
                }
            }
        }
        WriteResult::Valid { revision } => encoded.revision = revision.0,
        WriteResult::ValidPut { revision, put_result, offer } => {
            encoded.set_put_result((*put_result).into());
            (encoded.revision, encoded.offer) =
                (revision.0, offer.as_deref().map(|offer| Box::new(offer.into())));
        }
        WriteResult::Rejected(rejection) => {
            encoded.leg_index = rejection.leg_index.map(u32::from);
            encoded.current_version = rejection.current.map(|(version, _)| version.0);
            encoded.remaining_quantity = rejection.current.map(|(_, remaining_quantity)| remaining_quantity);
            if let RejectionCause::IdConflict { revision } = rejection.cause {
                encoded.conflicting_revision = Some(revision.0);
            }
            if matches!(reason, Reason::IdConflict | Reason::KeyConflict) {
                encoded.conflicting_offer_id = rejection.offer_id.map(|offer_id| offer_id.0);
            }
            let is_superseded = matches!(reason, Reason::StaleVersion | Reason::OfferClosed);
            if !is_superseded || rejection.leg_index.is_none() {
                encoded.message = rejection.to_string();
            }
        }
        WriteResult::Refused(Refusal::Overloaded) => {}
        WriteResult::Refused(refusal) => {
            encoded.message = refusal.to_string();
            match *refusal {
                Refusal::FutureVersion { leg_index, .. }
                | Refusal::ExpiryUnconfirmed { leg_index }
                | Refusal::MemberSuspended { leg_index, .. } => encoded.leg_index = leg_index.map(u32::from),
                Refusal::WriteRateExceeded { retry_after_s, .. } => {
                    encoded.retry_after_s = Some(retry_after_s)
                }
                _ => {}
            }
        }
        WriteResult::Unknown(cause) => encoded.message = cause.to_string(),
    }
    encoded
}

impl From<&WriteResult> for v1::WriteResult {
    fn from(result: &WriteResult) -> Self {
        let mut encoded = encode_compact_result(result);
        match result {
            _ if !encoded.message.is_empty() => {}
            WriteResult::Rejected(rejection) => encoded.message = rejection.to_string(),
            WriteResult::Refused(refusal) => encoded.message = refusal.to_string(),
            _ => {}
        }
        encoded
    }
}

impl TryFrom<v1::WriteResult> for Commit {
    type Error = ConversionError;

    fn try_from(result: v1::WriteResult) -> Result<Self, ConversionError> {
        if result.outcome() != Outcome::Committed {
            return Err(ConversionError(format!(
                "outcome {} is not COMMITTED",
                result.outcome().as_str_name()
            )));
        }
        let effect = match (result.offer, result.receipt) {
            (Some(offer), _) if result.put_result.is_some() => {
                let offer = (*offer).try_into()?;
                Effect::Put(PutResult::from_offer(Revision(result.revision), &offer), offer)
            }
            (Some(offer), _) => Effect::Offer((*offer).try_into()?),
            (None, Some(receipt)) => Effect::Receipt((*receipt).try_into()?),
            (None, None) => Effect::CancelledAll,
        };
        Ok(Self { revision: Revision(result.revision), effect })
    }
}

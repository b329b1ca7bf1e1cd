//! Read-only questions from a proxy to shard replicas. The replica reports facts; the proxy applies rules.

use bytes::Bytes;
use folkring_book::store::OfferRecord;
use folkring_book::{
    Effect, KeyHash, LegTerms, MemberId, OfferId, OfferIdentity, OfferState, Rejection, Reopen, RequestKey,
    Revision, Slot, UnixMillis, Wants,
};
use folkring_storage::TimeRanges;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::batch::Position;
use crate::codec::append_varints;
use crate::map::SlotSet;

/// Names a proxy's validation round or candidate batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchName {
    pub proxy: NodeId,
    pub incarnation: u64,
    pub sequence: u64,
}

/// One replica's share of a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValidationPart {
    pub replica: NodeId,
    /// The replica answers only after it has applied this revision.
    pub min_revision: Revision,
    /// Encoded [`Check`]s.
    pub checks: Bytes,
    /// In order, the index and the want limit of each check whose limit exceeds that of an ordinary write.
    pub want_limits: Vec<(usize, usize)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValidationReply {
    pub replica: NodeId,
    /// The applied position at which every answer holds.
    pub position: Position,
    /// The log time of the last applied batch.
    pub log_time: UnixMillis,
    /// One encoded [`Answer`] per check, or `None` if the replica is catching up.
    pub answers: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Check {
    /// Gives one of the `Id*` answers.
    Id(RequestKey),
    /// Gives `Leg` or `OfferMissing`.
    Leg { offer_id: OfferId, want_index: u32 },
    /// Gives `Offer` or `OfferMissing`.
    Offer(OfferId),
    /// Gives `OpenOffers`.
    OpenOffers { member_id: MemberId, limit: u32 },
    /// Gives `CachePage`.
    CachePage(PageCursor),
    /// Gives `Key` or `KeyAbsent`. `reopen` is that of a put, and `None` for a lookup.
    Key { key: KeyHash, reopen: Option<Reopen> },
    /// Gives `OpenOfferCount`.
    OpenOfferCount(MemberId),
}

/// Offers are reported in their current state, also when closed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The replica does not own the slot at this revision.
    SlotNotOwned,
    IdAbsent,
    /// The answer depends on archived history, and the replica could not read it.
    ArchiveUnavailable,
    /// Absent, and a UUIDv7 older than the id horizon.
    IdExpired,
    IdFound(Box<StoredResult>),
    OfferMissing,
    Leg {
        state: OfferState,
        terms: LegTerms,
    },
    Offer {
        state: OfferState,
        identity: OfferIdentity,
        wants: Wants,
        /// A log time. It is 0 for an open offer, and while no fill horizon is logged.
        closed_at: UnixMillis,
    },
    /// Fewer than `limit` entries means that the member has no other open offer.
    OpenOffers(Vec<(OfferId, OfferState)>),
    /// The answer is being read from disk. Repeat the check after a delay.
    Loading,
    CachePage(Box<CachePage>),
    /// Replaces an `Offer` or an `IdFound` that exceeds the want limit of its check.
    TooManyWants {
        want_count: u16,
    },
    KeyAbsent,
    Key(Box<KeyRecord>),
    OpenOfferCount(u64),
}

/// The latest offer of a key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyRecord {
    /// The offer's version, or the later revision at which a put adopted the closed offer or a late cancel named it.
    pub revision: Revision,
    pub offer_id: OfferId,
    /// Without `terms`, only its `version` and `status` count.
    pub state: OfferState,
    /// No cancel keeps the key closed. Late cancels count only in the answer for `Reopen::UnlessCancelled`.
    pub is_reopenable: bool,
    /// `None` for a lookup, for a closed offer that the put replaces, and for one that retention has deleted.
    pub terms: Option<(OfferIdentity, Wants)>,
}

/// The offers in the slot of `first_id` from that id on, and then those of the slots before `end_slot`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageCursor {
    pub first_id: OfferId,
    pub end_slot: Slot,
}

/// A superset of the times of some UUIDv7 ids, in Unix seconds.
pub type IdTimes = TimeRanges<16>;

/// A part of a replica's state, for a proxy whose cache started after that part was logged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CachePage {
    /// Encoded [`PageOffer`]s: the open ones and some recently closed ones.
    pub offers: Bytes,
    /// `None` if the page has reached the `end_slot` of its cursor.
    pub next_id: Option<OfferId>,
    /// All slots that the replica serves, in this page or not.
    pub served_slots: SlotSet,
    /// Of every id that has committed in `served_slots`, including those whose results were deleted.
    pub id_times_s: IdTimes,
    pub id_horizon: UnixMillis,
}

/// The last field is the encoded `OfferIdentity` and `Wants`.
pub type PageOffer<'a> = (OfferId, OfferState, &'a [u8]);

/// Appends the encoding of a [`PageOffer`].
pub fn append_page_offer(offers: &mut Vec<u8>, (offer_id, state, terms): PageOffer) {
    append_varints(offers, [offer_id.0]);
    state.append_to(offers);
    append_varints(offers, [terms.len() as u64]);
    offers.extend_from_slice(terms);
}

/// Appends the encoding of `Answer::Leg`, or of `Answer::Offer` with a `closed_at` of 0, without building it.
#[inline]
pub fn append_offer_answer(answers: &mut Vec<u8>, check: Check, record: &OfferRecord) {
    const LEG_VARIANT_INDEX: u8 = 6;
    const OFFER_VARIANT_INDEX: u8 = 7;
    answers.push(if matches!(check, Check::Leg { .. }) { LEG_VARIANT_INDEX } else { OFFER_VARIANT_INDEX });
    record.append_state(answers);
    if let Check::Leg { want_index, .. } = check {
        let LegTerms { member_id, give_good, want } = record.to_leg_terms(want_index);
        append_varints(answers, [member_id.0, give_good.0.into()]);
        answers.push(want.is_some().into());
        if let Some(want) = want {
            append_varints(answers, [want.good.0.into(), want.limit_give, want.limit_receive]);
        }
    } else {
        answers.extend_from_slice(record.get_encoded_terms());
        answers.push(0);
    }
}

/// What was committed under a request id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredResult {
    pub body_hash: u64,
    pub revision: Revision,
    pub result: Result<Effect, Rejection>,
}

impl Check {
    #[inline(always)]
    pub fn slot(&self) -> Slot {
        match self {
            Self::Id(key) => key.slot,
            Self::Key { key, .. } => key.slot,
            Self::Leg { offer_id, .. } | Self::Offer(offer_id) => offer_id.slot(),
            Self::OpenOffers { member_id, .. } | Self::OpenOfferCount(member_id) => member_id.slot(),
            Self::CachePage(cursor) => cursor.first_id.slot(),
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::store::StoredOffer;
    use folkring_book::{Good, Want};

    use super::*;
    use crate::codec::encode_value;

    #[test]
    fn offer_answers_equal_their_serialized_form() {
        let (offer_id, state) = (OfferId(70_000), OfferState { quantity: 300, ..OfferState::default() });
        let identity = OfferIdentity {
            member_id: MemberId(900),
            give_good: Good(4),
            client_reference: "a".into(),
            offer_key: "b".into(),
        };
        let wants = Wants::from_buf([Want { good: Good(500), limit_give: 2, limit_receive: 3 }]);
        let record = OfferRecord::new(StoredOffer {
            offer_id,
            state,
            identity: identity.clone(),
            wants: wants.clone(),
        });
        let build_leg = |want_index| {
            (
                Check::Leg { offer_id, want_index },
                Answer::Leg { state, terms: record.to_leg_terms(want_index) },
            )
        };
        let whole = (Check::Offer(offer_id), Answer::Offer { state, identity, wants, closed_at: 0 });
        for (check, expected) in [build_leg(0), build_leg(1), whole] {
            let mut encoded = Vec::new();
            append_offer_answer(&mut encoded, check, &record);
            assert_eq!(encoded, encode_value(&expected));
        }
    }
}

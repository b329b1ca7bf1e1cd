//! Reads the entries of [`crate::encoding`].

use folkring_book::store::StoredOffer;
use folkring_book::wants::{EncodedWants, take_want};
use folkring_book::{
    CompactString, Effect, Fill, Good, MemberFill, MemberId, Neighbours, OfferId, OfferIdentity, OfferState,
    OfferStatus, Operation, Receipt, RequestId, Revision, Slot, UnixMillis, Want,
};
use folkring_storage::HistoryEntry;
use folkring_wire::batch::{LoggedRequest, LoopBody, LoopLeg, Spend};
use folkring_wire::codec::{decode_value, take_slice, take_value};
use folkring_wire::validation::StoredResult;

use crate::encoding::*;
use crate::keys::{Table, parse_closed_offer_key, parse_key};

fn decode_distance(zigzag: u64, base: u64) -> u64 {
    base.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg())
}

fn decode_text(bytes: &[u8]) -> CompactString {
    CompactString::from_utf8(bytes).expect("the text was encoded from a string")
}

fn take_fields<const COUNT: usize>(entry: &mut HistoryEntry<'_>) -> [u64; COUNT] {
    let fields;
    (fields, entry.fields) = entry.fields.split_first_chunk().expect("the entry has the fields of its kind");
    *fields
}

fn subtract_age(entry: &HistoryEntry<'_>, age: u64) -> Revision {
    Revision(entry.revision.wrapping_sub(age))
}

fn decode_version(entry: &HistoryEntry<'_>, offer_id: OfferId, version_age: u64) -> Revision {
    version_age.checked_sub(1).map_or(offer_id.post_revision(), |age| subtract_age(entry, age))
}

/// Without `offer_id`, the entry states it.
fn take_offer(entry: &mut HistoryEntry<'_>, offer_id: Option<OfferId>) -> StoredOffer {
    let [age, terms_age, status, quantity, filled_quantity, member_id, give_good] = take_fields(entry);
    let [good, limit_give, limit_receive] = take_fields(entry);
    let [lot_size, minimum_fill, label_length, want_count] =
        if entry.fields.is_empty() { [0, 0, 0, 1] } else { take_fields(entry) };
    let offer_id = offer_id.unwrap_or_else(|| OfferId::new(subtract_age(entry, age), parse_key(entry.key).0));
    let status = OfferStatus::ALL[status as usize];
    let state = OfferState {
        version: Revision(entry.revision),
        terms_version: decode_version(entry, offer_id, terms_age),
        quantity,
        filled_quantity: if status == OfferStatus::Filled { quantity } else { filled_quantity },
        lot_size,
        minimum_fill,
        expires_at: entry.fields.first().map(|&expiry| decode_distance(expiry, entry.time_ms)),
        status,
    };
    let labels = take_slice(&mut entry.text, label_length);
    let identity = OfferIdentity::from_labels(MemberId(member_id), Good(give_good as u32), labels)
        .expect("the labels were encoded from strings");
    let first_want = Want { good: Good(good as u32), limit_give, limit_receive };
    let wants = match want_count {
        PACKED_WANT_COUNT => EncodedWants::new(entry.text).collect(),
        _ => [first_want].into_iter().chain((1..want_count).map(|_| take_want(&mut entry.text))).collect(),
    };
    StoredOffer { offer_id, state, identity, wants }
}

fn take_spend(entry: &mut HistoryEntry<'_>, slot: Slot) -> (Spend, Good) {
    let [age, version_age, give_good, quantity] = take_fields(entry);
    let offer_id = OfferId::new(subtract_age(entry, age), slot);
    (
        Spend { offer_id, version: decode_version(entry, offer_id, version_age), quantity },
        Good(give_good as u32),
    )
}

fn take_proposal_id(entry: &mut HistoryEntry<'_>) -> RequestId {
    if entry.kind & HAS_UUID == 0 {
        return take_value(&mut entry.text);
    }
    let [time, middle, low] = take_fields(entry);
    let (high, mut encoded) = (decode_distance(time, entry.time_ms) << 16 | middle, [UUID_VARIANT_INDEX; 17]);
    encoded[1..].copy_from_slice([high, low].map(u64::to_be_bytes).as_flattened());
    decode_value(&encoded)
}

/// The member of a closed offer, without decoding the rest.
pub fn get_offer_member(mut entry: HistoryEntry<'_>) -> MemberId {
    let [.., member_id] = take_fields::<6>(&mut entry);
    MemberId(member_id)
}

pub fn decode_closed_offer(mut entry: HistoryEntry<'_>) -> StoredOffer {
    let offer_id = parse_closed_offer_key(entry.key);
    take_offer(&mut entry, Some(offer_id))
}

/// `entry` is in [`Table::Fills`] or [`Table::OwnerFills`].
pub fn decode_fill(mut entry: HistoryEntry<'_>) -> MemberFill {
    let (slot, table) = parse_key(entry.key);
    let [member_id] = if table == Table::Fills { [entry.key.high] } else { take_fields(&mut entry) };
    let (Spend { offer_id, version, quantity }, give_good) = take_spend(&mut entry, slot);
    let is_loop = entry.kind != OWNER_FILL;
    let [receive_good, receive_quantity] = if is_loop { take_fields(&mut entry) } else { [0; 2] };
    let fill = Fill {
        offer_id,
        version,
        member_id: MemberId(member_id),
        give_good,
        give_quantity: quantity,
        receive_good: Good(receive_good as u32),
        receive_quantity,
    };
    let proposal_id = is_loop.then(|| take_proposal_id(&mut entry));
    let neighbours = (entry.fields.first_chunk()).map(|&[give_to, receive_from]| Neighbours {
        give_to: MemberId(give_to),
        receive_from: MemberId(receive_from),
    });
    MemberFill {
        fill,
        revision: Revision(entry.revision),
        proposal_id,
        committed_at: entry.time_ms,
        neighbours,
    }
}

pub fn decode_receipt(mut entry: HistoryEntry<'_>) -> Receipt {
    let proposal_id = take_proposal_id(&mut entry);
    let mut body = LoopBody { proposal_id, solver: decode_text(entry.text), legs: Default::default() };
    let mut spends = Vec::new();
    while !entry.fields.is_empty() {
        let [member_id] = take_fields(&mut entry).map(MemberId);
        let (spend, give_good) = take_spend(&mut entry, member_id.slot());
        body.legs.push(LoopLeg { member_id, give_good });
        spends.push(spend);
    }
    body.into_receipt(Revision(entry.revision), entry.time_ms, spends.into_iter())
}

/// An entry of [`Table::Results`].
pub struct ResultEntry {
    body_hash: Option<u64>,
    revision: Revision,
}

/// What a [`ResultEntry`] states, or where to find it.
pub enum ResultContent {
    Complete(Box<Result<Effect, folkring_book::Rejection>>),
    /// With `was_closed`, an earlier transaction closed the offer.
    ClosedOffer {
        offer_id: OfferId,
        was_closed: bool,
    },
    /// The receipt at the entry's revision and slot.
    Receipt,
}

pub fn decode_result(mut entry: HistoryEntry<'_>) -> (ResultEntry, ResultContent) {
    let mut body_hash = (entry.kind & HAS_BODY_HASH != 0).then(|| take_fields::<1>(&mut entry)[0]);
    let build_content = |result| ResultContent::Complete(Box::new(result));
    let content = match entry.kind & KIND_MASK {
        OFFER_RESULT | POST_RESULT => {
            build_content(Ok(Effect::Offer(take_offer(&mut entry, None).into_offer())))
        }
        OWNER_FILL_RESULT => {
            let ([quantity], offer) = (take_fields(&mut entry), take_offer(&mut entry, None).into_offer());
            let operation =
                Operation::Fill { member_id: offer.member_id, offer_id: offer.offer_id, quantity };
            body_hash.get_or_insert_with(|| operation.compute_body_hash(&mut Vec::new()));
            build_content(Ok(Effect::Offer(offer)))
        }
        CANCEL_RESULT => {
            let [age, was_closed] = take_fields(&mut entry);
            let offer_id = OfferId::new(subtract_age(&entry, age), parse_key(entry.key).0);
            ResultContent::ClosedOffer { offer_id, was_closed: was_closed != 0 }
        }
        UNCHANGED_OFFER_RESULT => {
            build_content(Ok(Effect::Offer(decode_value::<StoredOffer>(entry.text).into_offer())))
        }
        CANCEL_ALL_RESULT => build_content(Ok(Effect::CancelledAll)),
        LOOP_RESULT => ResultContent::Receipt,
        REJECTION_RESULT => build_content(Err(decode_value(entry.text))),
        kind => panic!("the result at revision {} has the unknown kind {kind}", entry.revision),
    };
    (ResultEntry { body_hash, revision: Revision(entry.revision) }, content)
}

impl ResultEntry {
    pub fn into_stored_result(self, result: Result<Effect, folkring_book::Rejection>) -> StoredResult {
        let compute_hash = || {
            LoggedRequest::compute_implied_body_hash(result.as_ref().expect("a rejection has a body_hash"))
        };
        StoredResult {
            body_hash: self.body_hash.unwrap_or_else(compute_hash),
            revision: self.revision,
            result,
        }
    }
}

/// Also applies to an entry of the id index.
pub fn is_loop_result(entry: &HistoryEntry<'_>) -> bool {
    entry.kind & KIND_MASK == LOOP_RESULT
}

/// The offer of `entry`, if that is the result of a cancel and the offer may have closed before `horizon`.
pub fn find_cancelled_offer(entry: HistoryEntry<'_>, horizon: UnixMillis) -> Option<OfferId> {
    match (entry.kind & KIND_MASK == CANCEL_RESULT).then(|| decode_result(entry).1) {
        Some(ResultContent::ClosedOffer { offer_id, was_closed })
            if was_closed || entry.time_ms < horizon =>
        {
            Some(offer_id)
        }
        _ => None,
    }
}

//! Reads transactions without serde, because every gateway and storage machine decodes the whole log.

use folkring_book::columns::Encoder;
use folkring_book::store::take_want;
use folkring_book::{
    Good, MemberId, Offer, OfferId, OfferIdentity, OfferStatus, RequestKey, Revision, Slot, Wants,
};
use smallvec::SmallVec;

use super::{
    Change, CommittedBatch, Detail, LOOP_VARIANT_INDEX, LoggedTerms, RequestDigest, TERMS_VARIANT_INDEX,
    Transaction,
};
use crate::codec::{decode_value, take_value, take_varint};

/// Decodes one transaction and advances `bytes` past it.
#[inline]
pub fn take_transaction<'a>(bytes: &mut &'a [u8]) -> Transaction<'a> {
    let mut transaction = Transaction::create_empty();
    transaction.overwrite_from(bytes);
    transaction
}

impl CommittedBatch {
    /// Faster than [`Self::decode_transactions`], which moves each transaction.
    #[inline]
    pub fn visit_transactions<'a>(&'a self, mut visit: impl FnMut(&Transaction<'a>)) {
        let (mut rest, mut transaction) = (&self.transactions[..], Transaction::create_empty());
        while !rest.is_empty() {
            transaction.overwrite_from(&mut rest);
            visit(&transaction);
        }
    }
}

impl<'a> Transaction<'a> {
    #[inline(always)]
    fn create_empty() -> Self {
        Self { revision: Revision(0), request: None, changes: SmallVec::new(), detail: Detail::CloseOffers }
    }

    #[inline(always)]
    fn overwrite_from(&mut self, bytes: &mut &'a [u8]) {
        self.revision = Revision(take_varint(bytes));
        self.request = take_option(bytes, take_digest);
        self.changes.clear();
        for _ in 0..take_varint(bytes) {
            self.changes.push(Change {
                offer_id: OfferId(take_varint(bytes)),
                previous_version: Revision(take_varint(bytes)),
                quantity: take_varint(bytes),
                filled_quantity: take_varint(bytes),
                status: OfferStatus::ALL[usize::from(take_array::<1>(bytes)[0])],
            });
        }
        self.detail = take_detail(bytes);
    }

    /// Adds the entries of [`Self::list_offer_changes`] to `encoder`, without building them.
    #[inline]
    pub fn encode_changes(&self, encoder: &mut Encoder) {
        for change in &self.changes {
            let Detail::Terms(terms) = &self.detail else {
                encoder.push_progress(change.offer_id, self.revision, change.filled_quantity, change.status);
                continue;
            };
            let (identity, wants) = (&mut { terms.identity }, &mut { terms.wants });
            let identity = OfferIdentity {
                member_id: MemberId(take_varint(identity)),
                give_good: Good(take_varint(identity) as u32),
                client_reference: if *identity == [0] { Default::default() } else { decode_value(identity) },
            };
            let wants = (0..take_varint(wants) as usize).map(|_| take_want(wants));
            let state = terms.build_state(self.revision, change);
            encoder.push_offer_with_wants(
                &Offer::from_parts(change.offer_id, identity, Wants::new(), &state),
                wants,
            );
        }
    }
}

#[inline(always)]
fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> [u8; LENGTH] {
    let array;
    (array, *bytes) = bytes.split_first_chunk().expect("the transaction is complete");
    *array
}

#[inline(always)]
fn take_bytes<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let length = take_varint(bytes) as usize;
    bytes.split_off(..length).expect("the transaction is complete")
}

#[inline(always)]
fn take_option<T>(bytes: &mut &[u8], take_content: impl FnOnce(&mut &[u8]) -> T) -> Option<T> {
    if take_array(bytes) == [0] { None } else { Some(take_content(bytes)) }
}

#[inline(always)]
fn take_digest(bytes: &mut &[u8]) -> RequestDigest {
    let key = RequestKey {
        high: u64::from_le_bytes(take_array(bytes)),
        low: u64::from_le_bytes(take_array(bytes)),
        slot: Slot(take_varint(bytes) as u16),
        time_s: take_option(bytes, take_varint),
    };
    RequestDigest { key, body_hash: u64::from_le_bytes(take_array(bytes)) }
}

/// Leaves the less frequent variants to serde.
#[inline(always)]
fn take_detail<'a>(bytes: &mut &'a [u8]) -> Detail<'a> {
    let mut whole = *bytes;
    match take_array(bytes) {
        [TERMS_VARIANT_INDEX] => Detail::Terms(LoggedTerms {
            lot_size: take_varint(bytes),
            minimum_fill: take_varint(bytes),
            expires_at: take_option(bytes, take_varint),
            identity: take_bytes(bytes),
            wants: take_bytes(bytes),
        }),
        [LOOP_VARIANT_INDEX] => Detail::Loop { body: take_bytes(bytes) },
        _ => {
            let detail = take_value(&mut whole);
            *bytes = whole;
            detail
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::Want;

    use super::*;
    use crate::codec::encode_value;

    #[test]
    fn agrees_with_serde() {
        for (index, value) in (0..64).map(|shift| 0x9e37_79b9_7f4a_7c15_u64 >> shift).enumerate() {
            let client_reference = if index % 3 == 0 { "order" } else { "" }.into();
            let identity = encode_value(&OfferIdentity {
                member_id: MemberId(value),
                give_good: Good(300),
                client_reference,
            });
            let want = Want { good: Good(value as u32), limit_give: value, limit_receive: 7 };
            let wants = encode_value(&vec![want; 1 + index * 3]);
            let optional = (index % 2 == 0).then_some(value / 2);
            let terms = LoggedTerms {
                lot_size: value,
                minimum_fill: 3,
                expires_at: optional,
                identity: &identity,
                wants: &wants,
            };
            let key = RequestKey { high: value, low: !value, slot: Slot::from_hash(value), time_s: optional };
            let change = Change {
                offer_id: OfferId(value / 3),
                previous_version: Revision(value / 5),
                quantity: value,
                filled_quantity: value / 7,
                status: OfferStatus::ALL[index % 4],
            };
            for detail in
                [Detail::Terms(terms), Detail::Loop { body: &wants }, Detail::OwnerFill { quantity: value }]
            {
                let expected = Transaction {
                    revision: Revision(value),
                    request: (index % 5 != 0).then_some(RequestDigest { key, body_hash: value / 9 }),
                    changes: vec![change; index % 11].into(),
                    detail,
                };
                let encoded = encode_value(&expected);
                let mut rest = &encoded[..];
                assert_eq!((&take_transaction(&mut rest), rest.len()), (&expected, 0));

                let encoder = &mut Encoder::default();
                expected.list_offer_changes().for_each(|change| encoder.push_change(&change));
                let expected_columns = encoder.take_columns();
                expected.encode_changes(encoder);
                assert_eq!(encoder.take_columns(), expected_columns);
            }
        }
    }
}

//! Derives an offer's request id from its `offer_ref` and terms. The cluster remembers such ids forever, so
//! repeating an import, or resuming an interrupted one, posts each offer once.

use folkring_book::{MemberId, OfferId, OfferTerms, RequestId};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_128;

/// A member and the hash of an offer's terms.
pub(crate) type TermsKey = (MemberId, u128);

pub(crate) fn compute_terms_key(terms: &OfferTerms) -> TermsKey {
    (terms.member_id, hash_terms(terms))
}

/// The request ids of offers that differ only in the column `offer_id`. Such offers are in one batch.
///
/// Their ids are numbered, and every import uses them in ascending order. An earlier import may have used an id for an
/// offer that is now paired with another row, so such an id is skipped.
#[derive(Default)]
struct IdSequence {
    used_count: usize,
    skipped_count: usize,
    paired_offer_ids: FxHashSet<OfferId>,
}

/// Assigns the request ids of one batch.
#[derive(Default)]
pub(crate) struct RequestIds(FxHashMap<TermsKey, IdSequence>);

impl RequestIds {
    /// Records that a row with the terms `key` describes an existing offer.
    pub fn add_paired_offer(&mut self, key: TermsKey, offer_id: OfferId) {
        self.0.entry(key).or_default().paired_offer_ids.insert(offer_id);
    }

    pub fn has_paired_offer(&self, key: TermsKey) -> bool {
        self.0.get(&key).is_some_and(|sequence| !sequence.paired_offer_ids.is_empty())
    }

    pub fn allocate_id(&mut self, key @ (_, hash): TermsKey) -> RequestId {
        let count = &mut self.0.entry(key).or_default().used_count;
        *count += 1;
        let suffix = if *count == 1 { String::new() } else { format!("-{count}") };
        format!("csv-{hash:020x}{suffix}").as_str().into()
    }

    /// An edit uses up the id under which its row would be posted, which follows those of the paired offers.
    pub fn allocate_edit_id(&mut self, key: TermsKey) -> RequestId {
        let IdSequence { used_count, skipped_count, paired_offer_ids } = self.0.entry(key).or_default();
        *used_count += paired_offer_ids.len() - std::mem::replace(skipped_count, paired_offer_ids.len());
        self.allocate_id(key)
    }

    /// Returns the next id if a post's id belongs to a paired offer. `offer_id` is `None` after `ID_CONFLICT`, which names
    /// no offer. Each paired offer accounts for at most one id.
    pub fn replace_id(&mut self, key: TermsKey, offer_id: Option<OfferId>) -> Option<RequestId> {
        let IdSequence { skipped_count, paired_offer_ids, .. } = self.0.get_mut(&key)?;
        if *skipped_count == paired_offer_ids.len()
            || offer_id.is_some_and(|id| !paired_offer_ids.contains(&id))
        {
            return None;
        }
        *skipped_count += 1;
        Some(self.allocate_id(key))
    }
}

/// Does not depend on the order of the rows. A change to this function would make earlier imports repeat.
pub(crate) fn hash_terms(terms: &OfferTerms) -> u128 {
    let mut wants: Vec<_> =
        terms.wants.iter().map(|want| (want.good.0, want.limit_give, want.limit_receive)).collect();
    wants.sort_unstable();
    let fields = (
        terms.client_reference.as_str(),
        terms.give_good.0,
        terms.quantity,
        terms.lot_size,
        terms.minimum_fill,
        terms.expires_at,
        wants,
    );
    let bytes = postcard::to_extend(&fields, Vec::with_capacity(128)).expect("writing to a Vec cannot fail");
    xxh3_128(&bytes) >> 48
}

#[cfg(test)]
mod tests {
    use folkring_book::{Good, Want};

    use super::*;

    #[test]
    fn request_id_is_stable_across_versions_and_row_orders() {
        for goods in [[1, 2], [2, 1]] {
            let wants = goods
                .into_iter()
                .map(|good| Want { good: Good(good), limit_give: 3, limit_receive: 4 })
                .collect();
            let terms =
                OfferTerms { client_reference: "a".into(), quantity: 5, wants, ..OfferTerms::default() };
            let mut request_ids = RequestIds::default();
            let ids = [(); 2].map(|()| request_ids.allocate_id(compute_terms_key(&terms)).to_string());
            assert_eq!(ids, ["csv-52e1862147f0cbc88c58", "csv-52e1862147f0cbc88c58-2"]);
        }
    }
}

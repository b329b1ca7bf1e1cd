//! Derives an offer's request id from its `offer_ref` and terms. The cluster remembers such ids forever, so
//! repeating an import, or resuming an interrupted one, posts each offer once.

use folkring_book::{OfferTerms, RequestId};
use rustc_hash::{FxBuildHasher, FxHashMap};
use xxhash_rust::xxh3::xxh3_128;

/// Offers that differ only in the column `offer_id` have one hash and are in one batch. Each gets its own id.
pub(crate) fn assign_request_ids(batch: Vec<OfferTerms>) -> impl Iterator<Item = (RequestId, OfferTerms)> {
    let mut occurrence_counts = FxHashMap::with_capacity_and_hasher(batch.len(), FxBuildHasher);
    batch.into_iter().map(move |terms| {
        let hash = hash_terms(&terms);
        let count = occurrence_counts.entry((terms.member_id, hash)).or_insert(0_u64);
        *count += 1;
        let suffix = if *count == 1 { String::new() } else { format!("-{count}") };
        (format!("csv-{hash:020x}{suffix}").as_str().into(), terms)
    })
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
            let ids: Vec<_> = assign_request_ids(vec![terms; 2]).map(|(id, _)| id.to_string()).collect();
            assert_eq!(ids, ["csv-52e1862147f0cbc88c58", "csv-52e1862147f0cbc88c58-2"]);
        }
    }
}

//! Derives the request ids of an import from its rows. The cluster remembers such ids forever, so they also tell a later
//! import what has been written. A change to their format would make earlier imports repeat.

use folkring_book::{MemberId, OfferTerms, RequestId, Revision};
use xxhash_rust::xxh3::xxh3_128;

/// A member and the hash of an offer's terms.
pub(crate) type TermsKey = (MemberId, u128);

pub(crate) fn compute_terms_key(terms: &OfferTerms) -> TermsKey {
    (terms.member_id, hash_terms(terms))
}

/// The id of the entry `number`, counted from 1, in the [sequence](crate::post_sequence) of one member and `reference`.
pub(crate) fn format_post_id(reference: &str, number: usize) -> RequestId {
    let hash = xxh3_128(reference.as_bytes()) >> 48;
    format!("{}{hash:020x}-{number}", RequestId::SHARED_PREFIX).as_str().into()
}

/// The indexes and ids of the round of a block that begins at `first_index`.
pub(crate) fn list_round_ids(
    entry_id: &RequestId,
    first_index: usize,
) -> impl Iterator<Item = (usize, RequestId)> {
    (first_index..2 * first_index + 2)
        .map(move |index| (index, format!("{entry_id}-{index}").as_str().into()))
}

/// The id of the write `number`, counted from 1, by which one subject gives the terms with `hash` to an offer of a member.
/// Edits use these ids, and so did the posts of releases up to 0.2.0. Later ones reserve them after their posts.
pub(crate) fn format_terms_id(hash: u128, number: usize) -> RequestId {
    let suffix = if number == 1 { String::new() } else { format!("-{number}") };
    format!("csv-{hash:020x}{suffix}").as_str().into()
}

/// The id under which release 0.2.0 edited an offer with `version` if the first id of the terms with `hash` was used.
pub(crate) fn format_fallback_id(hash: u128, version: Revision) -> RequestId {
    format!("{}-v{version}", format_terms_id(hash, 1)).as_str().into()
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
            let ids = [1, 2].map(|number| format_terms_id(hash_terms(&terms), number).to_string());
            assert_eq!(ids, ["csv-52e1862147f0cbc88c58", "csv-52e1862147f0cbc88c58-2"]);
        }
        assert_eq!(format_post_id("a", 1).to_string(), "folkring-shared:a96faf705af16834e6c6-1");
        let ids = Vec::from_iter(list_round_ids(&"entry".into(), 2).map(|(_, id)| id.to_string()));
        assert_eq!(ids, ["entry-2", "entry-3", "entry-4", "entry-5"]);
    }
}

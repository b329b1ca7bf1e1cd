//! Derives the request ids of an import from its rows. The cluster remembers such ids forever, so they also tell a later
//! import what has been written. A change to their format would make earlier imports repeat.

use folkring_book::{MemberId, OfferTerms, RequestId};
use rustc_hash::FxHashMap;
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

/// The rows with equal terms, which differ only in the column `offer_id`. Such rows are in one batch.
#[derive(Default)]
struct RowCounts {
    unchanged_count: usize,
    edit_count: usize,
    absent_count: usize,
    allocated_count: usize,
}

/// The unbounded sequence of [`format_terms_id`]s that one edit tries.
pub(crate) struct EditIds {
    hash: u128,
    first_number: usize,
    second_number: usize,
    /// The distance between the further numbers. Edits to the same terms try disjoint ones.
    stride: usize,
}

impl EditIds {
    pub fn format_id(&self, index: usize) -> RequestId {
        let number = match index {
            0 => self.first_number,
            _ => self.second_number + (index - 1) * self.stride,
        };
        format_terms_id(self.hash, number)
    }
}

/// Assigns the request ids of one batch's edits.
#[derive(Default)]
pub(crate) struct RequestIds(FxHashMap<TermsKey, RowCounts>);

impl RequestIds {
    pub fn add_unchanged_offer(&mut self, key: TermsKey) {
        self.0.entry(key).or_default().unchanged_count += 1;
    }

    pub fn add_edit(&mut self, key: TermsKey) {
        self.0.entry(key).or_default().edit_count += 1;
    }

    pub fn add_absent_rows(&mut self, key: TermsKey, row_count: usize) {
        self.0.entry(key).and_modify(|counts| counts.absent_count += row_count);
    }

    /// The rows with `key` that have an offer.
    pub fn count_paired_rows(&self, key: TermsKey) -> usize {
        self.0.get(&key).map_or(0, |counts| counts.unchanged_count + counts.edit_count)
    }

    /// Returns the ids that an edit tries in turn. Other offers may have taken the first numbers, so the second id follows
    /// those of the unchanged offers and the first ids of all edits. That leaves no gap in the numbers.
    pub fn allocate_edit_ids(&mut self, key @ (_, hash): TermsKey) -> EditIds {
        let counts = self.0.entry(key).or_default();
        counts.allocated_count += 1;
        let RowCounts { unchanged_count, edit_count, absent_count, allocated_count: number } = *counts;
        let taken_count = match absent_count {
            0 => unchanged_count.max(edit_count),
            // The posts precede the edits, and reserve one number for each row.
            _ => unchanged_count + edit_count + absent_count,
        };
        EditIds { hash, first_number: number, second_number: taken_count + number, stride: edit_count }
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
            let ids = [1, 2].map(|number| format_terms_id(hash_terms(&terms), number).to_string());
            assert_eq!(ids, ["csv-52e1862147f0cbc88c58", "csv-52e1862147f0cbc88c58-2"]);
        }
        assert_eq!(format_post_id("a", 1).to_string(), "folkring-shared:a96faf705af16834e6c6-1");
        let ids = Vec::from_iter(list_round_ids(&"entry".into(), 2).map(|(_, id)| id.to_string()));
        assert_eq!(ids, ["entry-2", "entry-3", "entry-4", "entry-5"]);
    }
}

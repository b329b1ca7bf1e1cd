//! Pairs the offers of a file with the offers that they describe.
//!
//! A member and an `offer_ref` usually name one offer on each side. The cluster does not require that, and an export
//! can have several that only `offer_id` distinguishes. Those are paired by their terms and ids, and never by a guess.

use std::collections::HashMap;

use folkring_book::{MemberId, Offer, OfferStatus, OfferTerms};

use crate::cell::normalize_reference;
use crate::reader::Row;
use crate::request_ids::hash_terms;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Match<'a> {
    /// No open offer. The post's request id decides whether an earlier import had one.
    Absent,
    /// A closed offer has the row's terms, whoever posted it.
    Closed,
    Equal,
    Different(&'a Offer),
    /// The row may describe this open offer or another.
    Ambiguous(&'a Offer),
    /// The row may describe this open offer, whose `offer_ref` is spelled differently.
    Respelled(&'a Offer),
}

pub(crate) fn extract_terms(offer: &Offer) -> OfferTerms {
    let Offer {
        member_id,
        give_good,
        quantity,
        wants,
        lot_size,
        minimum_fill,
        expires_at,
        client_reference,
        ..
    } = offer.clone();
    OfferTerms { member_id, give_good, quantity, wants, lot_size, minimum_fill, expires_at, client_reference }
}

fn get_key(row: &Row) -> (MemberId, &str) {
    (row.terms.member_id, &row.terms.client_reference)
}

/// The terms with which `row` would replace those of `offer`. An export states remainders, whereas an offer has its
/// lifetime total, so the fills are added again if `offer` is the one that was exported.
pub(crate) fn resolve_terms(row: &Row, offer: &Offer) -> OfferTerms {
    let is_exported = offer.quantity == row.terms.quantity + row.filled_quantity
        && offer.filled_quantity >= row.filled_quantity;
    OfferTerms {
        quantity: if is_exported { offer.quantity } else { row.terms.quantity },
        ..row.terms.clone()
    }
}

/// Returns one match for each of `rows`, whose alternatives have been merged.
pub(crate) fn match_offers<'a>(rows: &[Row], offers: &'a [Offer]) -> Vec<Match<'a>> {
    let mut matches = vec![Match::Absent; rows.len()];
    if offers.is_empty() {
        return matches;
    }
    let hashes: Vec<_> = rows.iter().map(|row| hash_terms(&row.terms)).collect();
    let (mut unpaired_offers, closed_offers): (Vec<_>, Vec<_>) = (offers.iter())
        .map(|offer| (offer, hash_terms(&extract_terms(offer))))
        .partition(|(offer, _)| offer.status == OfferStatus::Open);
    let mut unpaired_indexes: Vec<_> = (0..rows.len()).collect();
    // Terms precede ids, because an export of another cluster can have this cluster's ids by coincidence.
    for (compares_terms, compares_ids) in [(true, true), (true, false), (false, true)] {
        if compares_ids && unpaired_indexes.iter().all(|&index| rows[index].offer_id == 0) {
            continue;
        }
        let mut candidates: HashMap<_, Vec<_>> = HashMap::with_capacity(unpaired_offers.len());
        for (offer, hash) in unpaired_offers {
            let key = (offer.member_id, offer.client_reference.as_str());
            let key = (key, compares_terms.then_some(hash), compares_ids.then_some(offer.offer_id.0));
            candidates.entry(key).or_default().push((offer, hash));
        }
        unpaired_indexes.retain(|&index| {
            let (row, hash) = (&rows[index], hashes[index]);
            let key = (get_key(row), compares_terms.then_some(hash), compares_ids.then_some(row.offer_id));
            let Some((offer, offer_hash)) = candidates.get_mut(&key).and_then(Vec::pop) else { return true };
            matches[index] = if offer_hash == hash { Match::Equal } else { Match::Different(offer) };
            false
        });
        unpaired_offers = candidates.into_values().flatten().collect();
    }

    let mut groups: HashMap<_, (Vec<&Offer>, Vec<usize>)> = HashMap::new();
    let mut similar_offers = HashMap::new();
    for (offer, _) in unpaired_offers {
        similar_offers
            .insert((offer.member_id, offer.give_good, normalize_reference(&offer.client_reference)), offer);
        groups.entry((offer.member_id, offer.client_reference.as_str())).or_default().0.push(offer);
    }
    let mut absent_rows: HashMap<_, Vec<_>> = HashMap::new();
    for index in unpaired_indexes {
        let row @ Row { terms, .. } = &rows[index];
        if let Some((_, indexes)) = groups.get_mut(&get_key(row)) {
            indexes.push(index);
        } else if row.offer_id == 0
            && let Some(offer) = similar_offers.get(&(
                terms.member_id,
                terms.give_good,
                normalize_reference(&terms.client_reference),
            ))
        {
            matches[index] = Match::Respelled(offer);
        } else {
            absent_rows.entry((terms.member_id, hashes[index])).or_default().push(index);
        }
    }
    for (offers, indexes) in groups.into_values() {
        let build_match =
            if offers.len() == 1 && indexes.len() == 1 { Match::Different } else { Match::Ambiguous };
        indexes.into_iter().for_each(|index| matches[index] = build_match(offers[0]));
    }
    let mut closed_counts: HashMap<_, usize> = HashMap::new();
    for (offer, hash) in closed_offers {
        *closed_counts.entry((offer.member_id, hash)).or_default() += 1;
    }
    absent_rows.retain(|&(member_id, hash), indexes| {
        let Row { terms, filled_quantity, .. } = &rows[indexes[0]];
        let total_hash = (*filled_quantity > 0)
            .then(|| hash_terms(&OfferTerms { quantity: terms.quantity + filled_quantity, ..terms.clone() }));
        let counts =
            total_hash.into_iter().chain([hash]).filter_map(|hash| closed_counts.get(&(member_id, hash)));
        let is_closed = counts.sum::<usize>() >= indexes.len();
        indexes.iter().filter(|_| is_closed).for_each(|&index| matches[index] = Match::Closed);
        !is_closed
    });
    for (index, row) in rows.iter().enumerate() {
        matches[index] = match matches[index] {
            // Of identical rows, any may be the one that an interrupted import posted. Their request ids tell which.
            Match::Equal if absent_rows.contains_key(&(row.terms.member_id, hashes[index])) => Match::Absent,
            Match::Different(offer)
                if hash_terms(&resolve_terms(row, offer)) == hash_terms(&extract_terms(offer)) =>
            {
                Match::Equal
            }
            row_match => row_match,
        };
    }
    matches
}

#[cfg(test)]
mod tests {
    use folkring_book::OfferId;

    use super::Match::*;
    use super::*;

    #[test]
    fn pairs_offers_of_one_reference_by_terms_and_id_but_never_by_a_guess() {
        let build_offer = |(id, quantity)| Offer { offer_id: OfferId(id), quantity, ..Offer::default() };
        let offers = [(1, 10), (2, 10)].map(build_offer);
        let match_rows = |rows: &[(u64, u64)], open_count: usize| {
            let build_row = |&row: &(u64, u64)| Row {
                number: 0,
                offer_id: row.0,
                filled_quantity: 0,
                terms: extract_terms(&build_offer(row)),
            };
            match_offers(&Vec::from_iter(rows.iter().map(build_row)), &offers[..open_count])
        };
        assert_eq!(match_rows(&[(0, 11)], 1), [Different(&offers[0])]);
        assert_eq!(match_rows(&[(1, 10), (2, 11)], 2), [Equal, Different(&offers[1])]);
        assert_eq!(match_rows(&[(2, 12), (1, 11)], 2), [Different(&offers[1]), Different(&offers[0])]);
        assert_eq!(match_rows(&[(1, 11), (8, 10)], 1), [Absent, Equal]);
        assert_eq!(match_rows(&[(7, 10), (8, 10)], 1), [Absent, Absent]);
        assert_eq!(match_rows(&[(7, 11), (8, 12)], 1), [Ambiguous(&offers[0]); 2]);
        assert!(matches!(match_rows(&[(0, 11)], 2)[..], [Ambiguous(_)]));
    }
}

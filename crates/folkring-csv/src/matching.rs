//! Pairs the offers of a file with the offers that they describe.
//!
//! A member and an `offer_ref` usually name one offer on each side. The cluster does not require that, and an export
//! can have several that only `offer_id` distinguishes. Those are paired by their terms and ids, and never by a guess.

use std::collections::{HashMap, HashSet};

use folkring_book::{CompactString, Good, MemberId, Offer, OfferId, OfferStatus, OfferTerms, Revision};

use crate::cell::normalize_reference;
use crate::reader::Row;
use crate::request_ids::{TermsKey, compute_terms_key, hash_terms};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Match<'a> {
    /// No open offer. The post's request id decides whether an earlier import had one.
    Absent,
    /// A closed offer has the row's terms, whoever posted it.
    Closed(&'a Offer),
    Equal(&'a Offer),
    Different(&'a Offer),
    /// The row may describe this open offer or another.
    Ambiguous(&'a Offer),
    /// The row may describe this offer, whose `offer_ref` is spelled differently.
    Respelled(&'a Offer),
    /// The row has no `offer_id`, and may state what remained of this closed offer before an edit of its total.
    PossibleRemainder(&'a Offer),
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

pub(crate) fn get_key(row: &Row) -> (MemberId, &str) {
    (row.terms.member_id, &row.terms.client_reference)
}

fn get_offer_key(offer: &Offer) -> (MemberId, &str) {
    (offer.member_id, &offer.client_reference)
}

/// Whether the row's `offer_id` can be that of an offer in some cluster. No offer has revision 0.
pub(crate) fn can_name_offer(row: &Row) -> bool {
    OfferId(row.offer_id).post_revision() > Revision(0)
}

fn has_exported_quantity(row: &Row, offer: &Offer) -> bool {
    offer.quantity == row.terms.quantity + row.filled_quantity && offer.filled_quantity >= row.filled_quantity
}

/// The terms with which `row` would replace those of `offer`. An export states remainders, whereas an offer has its
/// lifetime total, so the fills are added again if `offer` is the one that was exported.
pub(crate) fn resolve_terms(row: &Row, offer: &Offer) -> OfferTerms {
    OfferTerms {
        quantity: if has_exported_quantity(row, offer) { offer.quantity } else { row.terms.quantity },
        ..row.terms.clone()
    }
}

/// A one-to-one assignment of offers to rows.
struct Pairing<'a, 'r> {
    rows: &'r [Row],
    row_hashes: Vec<u128>,
    /// Each with the hash of its terms.
    offers: Vec<(&'a Offer, u128)>,
    /// By row: an index into `offers`.
    offer_indexes: Vec<Option<usize>>,
    /// By offer.
    is_paired: Vec<bool>,
}

impl<'a, 'r> Pairing<'a, 'r> {
    fn new(rows: &'r [Row], offers: &'a [Offer]) -> Self {
        // An offer that closed during the download is there in both states.
        let is_closed = |offer: &&Offer| offer.status != OfferStatus::Open;
        let closed_ids: HashSet<_> = offers.iter().filter(is_closed).map(|offer| offer.offer_id).collect();
        let mut offers: Vec<_> = (offers.iter())
            .filter(|offer| is_closed(offer) || !closed_ids.contains(&offer.offer_id))
            .map(|offer| (offer, hash_terms(&extract_terms(offer))))
            .collect();
        // `pair_by_terms` takes the last of equal offers, and so leaves a closed one to the row that names it.
        let named_ids: HashSet<_> =
            rows.iter().map(|row| OfferId(row.offer_id)).filter(|id| closed_ids.contains(id)).collect();
        offers.sort_by_key(|(offer, _)| !named_ids.contains(&offer.offer_id));
        Self {
            rows,
            row_hashes: rows.iter().map(|row| hash_terms(&row.terms)).collect(),
            offer_indexes: vec![None; rows.len()],
            is_paired: vec![false; offers.len()],
            offers,
        }
    }

    fn list_unpaired_rows(&self) -> Vec<usize> {
        (0..self.rows.len()).filter(|&index| self.offer_indexes[index].is_none()).collect()
    }

    fn list_unpaired_offers(&self, is_open: bool) -> impl Iterator<Item = usize> {
        (0..self.offers.len()).filter(move |&index| {
            !self.is_paired[index] && (self.offers[index].0.status == OfferStatus::Open) == is_open
        })
    }

    /// The hash of the terms that the row's offer had in the cluster that exported it, if that differs from the row's.
    fn hash_total_terms(&self, row_index: usize) -> Option<u128> {
        let Row { terms, filled_quantity, .. } = &self.rows[row_index];
        (*filled_quantity > 0)
            .then(|| hash_terms(&OfferTerms { quantity: terms.quantity + filled_quantity, ..terms.clone() }))
    }

    /// By row: the offer with its member, `offer_ref` and `offer_id`.
    fn find_named_offers(&self) -> Vec<Option<usize>> {
        let indexes: HashMap<_, _> =
            self.offers.iter().enumerate().map(|(index, (offer, _))| (offer.offer_id.0, index)).collect();
        let find_offer = |row: &Row| {
            let index = *indexes.get(&row.offer_id)?;
            (get_offer_key(self.offers[index].0) == get_key(row)).then_some(index)
        };
        self.rows.iter().map(find_offer).collect()
    }

    fn pair_row(&mut self, row_index: usize, offer_index: usize) {
        (self.offer_indexes[row_index], self.is_paired[offer_index]) = (Some(offer_index), true);
    }

    /// `should_pair` receives the indexes of a row and of the offer that it names, if neither is paired.
    fn pair_by_id(
        &mut self,
        named_offers: &[Option<usize>],
        should_pair: impl Fn(&Self, usize, usize) -> bool,
    ) {
        for row_index in self.list_unpaired_rows() {
            if let Some(offer_index) = named_offers[row_index]
                && !self.is_paired[offer_index]
                && should_pair(self, row_index, offer_index)
            {
                self.pair_row(row_index, offer_index);
            }
        }
    }

    fn pair_by_terms(&mut self, is_open: bool) {
        let mut candidates: HashMap<_, Vec<_>> = HashMap::new();
        for index in self.list_unpaired_offers(is_open) {
            let (offer, hash) = self.offers[index];
            candidates.entry((offer.member_id, hash)).or_default().push(index);
        }
        for compares_total in [false, true] {
            let mut row_indexes = self.list_unpaired_rows();
            // A row with fills can still be paired by its total.
            row_indexes.sort_by_key(|&index| self.rows[index].filled_quantity > 0);
            for index in row_indexes {
                let hash =
                    if compares_total { self.hash_total_terms(index) } else { Some(self.row_hashes[index]) };
                let key = hash.map(|hash| (self.rows[index].terms.member_id, hash));
                if let Some(offer_index) = key.and_then(|key| candidates.get_mut(&key)?.pop()) {
                    self.pair_row(index, offer_index);
                }
            }
        }
    }

    /// A row with fills states what remained of an offer. Nothing remains once that has closed, whatever its last terms were.
    fn pair_closed_remainders(&mut self) {
        let mut candidates: HashMap<_, Vec<_>> = HashMap::new();
        for index in self.list_unpaired_offers(false) {
            let offer = self.offers[index].0;
            candidates.entry((get_offer_key(offer), offer.quantity)).or_default().push(index);
        }
        let rows = self.rows;
        for row_index in
            self.list_unpaired_rows().into_iter().filter(|&index| rows[index].filled_quantity > 0)
        {
            let row = &rows[row_index];
            let indexes = candidates.get_mut(&(get_key(row), row.terms.quantity + row.filled_quantity));
            let is_exported = |index: &mut usize| has_exported_quantity(row, self.offers[*index].0);
            if let Some(index) = indexes.and_then(|indexes| indexes.extract_if(.., is_exported).next()) {
                self.pair_row(row_index, index);
            }
        }
    }

    fn mark_possible_remainders(&self, matches: &mut [Match<'a>]) {
        let mut closed_offers =
            Vec::from_iter(self.list_unpaired_offers(false).map(|index| self.offers[index].0));
        closed_offers.sort_by_key(|offer| offer.filled_quantity);
        let most_filled: HashMap<_, _> =
            closed_offers.into_iter().map(|offer| (get_offer_key(offer), offer)).collect();
        for (row, row_match) in self.rows.iter().zip(matches) {
            if (*row_match, row.offer_id) == (Match::Absent, 0)
                && let Some(offer) = most_filled.get(&get_key(row))
                && (1..=offer.filled_quantity).contains(&row.filled_quantity)
            {
                *row_match = Match::PossibleRemainder(offer);
            }
        }
    }

    fn get_match(&self, row_index: usize) -> Match<'a> {
        let Some((offer, hash)) = self.offer_indexes[row_index].map(|index| self.offers[index]) else {
            return Match::Absent;
        };
        if offer.status != OfferStatus::Open {
            Match::Closed(offer)
        } else if hash == self.row_hashes[row_index]
            || hash == hash_terms(&resolve_terms(&self.rows[row_index], offer))
        {
            Match::Equal(offer)
        } else {
            Match::Different(offer)
        }
    }
}

/// The unpaired offers, by the keys under which a row that spells their reference differently finds them.
#[derive(Default)]
struct Respellings<'a> {
    by_id: HashMap<u64, &'a Offer>,
    open_offers: HashMap<(MemberId, Good, CompactString), &'a Offer>,
    closed_offers: HashMap<TermsKey, &'a Offer>,
}

fn compute_normalized_key(terms: OfferTerms) -> TermsKey {
    compute_terms_key(&OfferTerms { client_reference: normalize_reference(&terms.client_reference), ..terms })
}

impl<'a> Respellings<'a> {
    fn new(pairing: &Pairing<'a, '_>) -> Self {
        let mut respellings = Self::default();
        for index in pairing.list_unpaired_offers(true).chain(pairing.list_unpaired_offers(false)) {
            let offer = pairing.offers[index].0;
            respellings.by_id.insert(offer.offer_id.0, offer);
            if offer.status == OfferStatus::Open {
                let key = (offer.member_id, offer.give_good, normalize_reference(&offer.client_reference));
                respellings.open_offers.insert(key, offer);
            } else {
                respellings.closed_offers.insert(compute_normalized_key(extract_terms(offer)), offer);
            }
        }
        respellings
    }

    fn find_named_offer(&self, Row { offer_id, terms, .. }: &Row) -> Option<&'a Offer> {
        self.by_id.get(offer_id).copied().filter(|offer| {
            offer.member_id == terms.member_id
                && offer.client_reference != terms.client_reference
                && normalize_reference(&offer.client_reference)
                    == normalize_reference(&terms.client_reference)
        })
    }

    /// An `offer_id` that names no such offer states that the row is another offer.
    fn find_similar_offer(&self, row @ Row { terms, .. }: &Row, row_match: Match) -> Option<&'a Offer> {
        if row.offer_id != 0 {
            return None;
        }
        let key = (terms.member_id, terms.give_good, normalize_reference(&terms.client_reference));
        let quantities = [terms.quantity, terms.quantity + row.filled_quantity];
        let find_closed_offer = |quantity| {
            self.closed_offers.get(&compute_normalized_key(OfferTerms { quantity, ..terms.clone() }))
        };
        let is_absent = row_match == Match::Absent && !self.closed_offers.is_empty();
        self.open_offers
            .get(&key)
            .or_else(|| quantities.into_iter().filter(|_| is_absent).find_map(find_closed_offer))
            .copied()
    }
}

/// The keys under which a row names an open offer, but `matches` gives that offer to a row with its terms.
pub(crate) fn list_contested_keys<'r>(rows: &'r [Row], matches: &[Match]) -> HashSet<(MemberId, &'r str)> {
    let taken_offers: HashMap<_, _> = (rows.iter().zip(matches))
        .filter_map(|(row, row_match)| match row_match {
            Match::Equal(offer) if offer.offer_id.0 != row.offer_id => Some((offer.offer_id.0, get_key(row))),
            _ => None,
        })
        .collect();
    rows.iter().filter(|row| taken_offers.get(&row.offer_id) == Some(&get_key(row))).map(get_key).collect()
}

/// Returns one match for each of `rows`, whose alternatives have been merged. No offer is paired with two rows.
/// The rows in `local_row_numbers` name offers of this cluster, even if `offers` lacks them.
pub(crate) fn match_offers<'a>(
    rows: &[Row],
    offers: &'a [Offer],
    local_row_numbers: &HashSet<u64>,
) -> Vec<Match<'a>> {
    if offers.is_empty() {
        return vec![Match::Absent; rows.len()];
    }
    let mut pairing = Pairing::new(rows, offers);
    let named_offers = pairing.find_named_offers();
    pairing.pair_by_id(&named_offers, |pairing, row_index, offer_index| {
        let hash = pairing.offers[offer_index].1;
        hash == pairing.row_hashes[row_index] || Some(hash) == pairing.hash_total_terms(row_index)
    });
    // An export of another cluster can have some of this cluster's ids by coincidence. If a reference has an id that may be
    // another cluster's, a row with an offer's terms therefore precedes the row with its id.
    let foreign_rows = (rows.iter().zip(&named_offers)).filter(|(row, offer_index)| {
        offer_index.is_none() && can_name_offer(row) && !local_row_numbers.contains(&row.number)
    });
    let foreign_keys: HashSet<_> = foreign_rows.map(|(row, _)| get_key(row)).collect();
    let stated_terms: HashSet<_> = (pairing.list_unpaired_rows().into_iter())
        .map(|index| (rows[index].terms.member_id, pairing.row_hashes[index]))
        .collect();
    pairing.pair_by_id(&named_offers, |pairing, _, offer_index| {
        let (offer, hash) = pairing.offers[offer_index];
        offer.status == OfferStatus::Open
            && !(foreign_keys.contains(&get_offer_key(offer))
                && stated_terms.contains(&(offer.member_id, hash)))
    });
    pairing.pair_by_terms(true);
    pairing
        .pair_by_id(&named_offers, |pairing, _, index| pairing.offers[index].0.status == OfferStatus::Open);
    let remaining_rows = pairing.list_unpaired_rows();
    let is_remainder = |pairing: &Pairing, row_index: usize, offer_index: usize| {
        (1..=pairing.offers[offer_index].0.filled_quantity).contains(&rows[row_index].filled_quantity)
    };
    pairing.pair_by_id(&named_offers, |pairing, row_index, offer_index| {
        is_remainder(pairing, row_index, offer_index) && !foreign_keys.contains(&get_key(&rows[row_index]))
    });
    pairing.pair_by_terms(false);
    pairing.pair_by_id(&named_offers, is_remainder);
    pairing.pair_closed_remainders();
    let mut matches: Vec<_> = (0..rows.len()).map(|index| pairing.get_match(index)).collect();

    // Each remaining row may correct an open offer that no row has taken.
    let mut groups: HashMap<_, (Vec<&Offer>, Vec<usize>)> = HashMap::new();
    let mut open_offers: Vec<_> =
        pairing.list_unpaired_offers(true).map(|index| pairing.offers[index].0).collect();
    open_offers.sort_unstable_by_key(|offer| std::cmp::Reverse(offer.offer_id.post_revision()));
    for offer in open_offers {
        groups.entry(get_offer_key(offer)).or_default().0.push(offer);
    }
    let respellings = Respellings::new(&pairing);
    for index in remaining_rows {
        if let Some(offer) = respellings.find_named_offer(&rows[index]) {
            matches[index] = Match::Respelled(offer);
        } else if let Some((offers, indexes)) = groups.get_mut(&get_key(&rows[index])) {
            match named_offers[index].filter(|&offer_index| !pairing.is_paired[offer_index]) {
                // Another row has the terms of the offer that this row names.
                None if named_offers[index].is_some() => matches[index] = Match::Ambiguous(offers[0]),
                None => indexes.push(index),
                // The row names a closed offer, which only a later post can have replaced.
                Some(closed_index)
                    if offers[0].offer_id.post_revision() > pairing.offers[closed_index].0.version =>
                {
                    matches[index] = Match::Ambiguous(offers[0]);
                }
                Some(_) => {}
            }
        } else if let Some(offer) = respellings.find_similar_offer(&rows[index], matches[index]) {
            matches[index] = Match::Respelled(offer);
        }
    }
    for (offers, indexes) in groups.into_values() {
        for &index in &indexes {
            // Without an `offer_id`, the reference names the open offer, whatever terms the closed ones had.
            let is_unique = offers.len() == 1
                && indexes.len() == 1
                && (rows[index].offer_id == 0 || matches[index] == Match::Absent);
            matches[index] =
                if is_unique { Match::Different(offers[0]) } else { Match::Ambiguous(offers[0]) };
        }
    }
    pairing.mark_possible_remainders(&mut matches);

    // If one row names a closed offer and another has its final terms, only the request ids show whose offer it is.
    let named_hashes: HashMap<_, _> = (named_offers.iter().zip(&pairing.row_hashes))
        .filter_map(|(&offer_index, hash)| Some((pairing.offers[offer_index?].0.offer_id, hash)))
        .collect();
    for ((row, hash), row_match) in rows.iter().zip(&pairing.row_hashes).zip(&mut matches) {
        if let Match::Closed(offer) = *row_match
            && row.filled_quantity == 0
            && named_hashes.get(&offer.offer_id).is_some_and(|&named_hash| named_hash != hash)
            && !foreign_keys.contains(&get_key(row))
        {
            *row_match = Match::Absent;
        }
    }
    matches
}

#[cfg(test)]
mod tests {
    use folkring_book::Slot;

    use super::Match::*;
    use super::*;

    fn build_offer_id(revision: u64) -> OfferId {
        OfferId::new(Revision(revision), Slot(0))
    }

    #[test]
    fn pairs_offers_of_one_reference_by_terms_and_id_but_never_by_a_guess() {
        let build_offer =
            |(id, quantity)| Offer { offer_id: build_offer_id(id), quantity, ..Offer::default() };
        let offers = [(1, 10), (2, 10)].map(build_offer);
        let match_rows = |rows: &[(u64, u64)], open_count: usize| {
            let build_row = |&row: &(u64, u64)| Row {
                number: 0,
                offer_id: build_offer_id(row.0).0,
                filled_quantity: 0,
                terms: extract_terms(&build_offer(row)),
            };
            match_offers(&Vec::from_iter(rows.iter().map(build_row)), &offers[..open_count], &HashSet::new())
        };
        assert_eq!(match_rows(&[(0, 11)], 1), [Different(&offers[0])]);
        assert_eq!(match_rows(&[(1, 10), (2, 11)], 2), [Equal(&offers[0]), Different(&offers[1])]);
        assert_eq!(match_rows(&[(2, 12), (1, 11)], 2), [Different(&offers[1]), Different(&offers[0])]);
        assert_eq!(match_rows(&[(1, 11), (8, 10)], 1), [Absent, Equal(&offers[0])]);
        assert_eq!(match_rows(&[(7, 10), (8, 10)], 1), [Equal(&offers[0]), Absent]);
        assert_eq!(match_rows(&[(7, 11), (8, 12)], 1), [Ambiguous(&offers[0]); 2]);
        assert!(matches!(match_rows(&[(0, 11)], 2)[..], [Ambiguous(_)]));
    }

    #[test]
    #[should_panic(expected = "the correction is posted as a new offer")]
    fn known_issue_correction_is_posted_if_a_sibling_with_the_old_terms_is_beyond_the_retention() {
        let build_offer =
            |(id, quantity)| Offer { offer_id: build_offer_id(id), quantity, ..Offer::default() };
        // Offer 2 closed more than `fill_retention_ms` ago, so the cluster no longer lists it. No import posted it.
        let offers = [build_offer((1, 10))];
        let rows = [(1, 20), (2, 10)].map(build_offer).map(|offer| Row {
            number: 0,
            offer_id: offer.offer_id.0,
            filled_quantity: 0,
            terms: extract_terms(&offer),
        });
        assert_eq!(
            match_offers(&rows, &offers, &HashSet::new())[0],
            Different(&offers[0]),
            "the correction is posted as a new offer"
        );
    }

    #[test]
    fn row_corrects_the_offer_that_it_names_although_it_has_the_terms_of_a_sibling() {
        let build_offer =
            |(id, quantity)| Offer { offer_id: build_offer_id(id), quantity, ..Offer::default() };
        let offers = [(1, 10), (2, 11), (3, 12)].map(build_offer);
        let match_rows = |rows: [(u64, u64); 3]| {
            let build_row = |row: (u64, u64)| Row {
                number: 0,
                offer_id: build_offer_id(row.0).0,
                filled_quantity: 0,
                terms: extract_terms(&build_offer(row)),
            };
            match_offers(&rows.map(build_row), &offers, &HashSet::new())
        };
        let expected = offers.each_ref().map(Different);
        assert_eq!(match_rows([(1, 11), (2, 12), (3, 13)]), expected);
        assert_eq!(match_rows([(1, 11), (2, 12), (3, 10)]), expected);
        assert_eq!(match_rows([(1, 10), (9, 12), (3, 13)])[2], Ambiguous(&offers[1]));
    }
}

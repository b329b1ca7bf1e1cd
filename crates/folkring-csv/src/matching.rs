//! Finds the offer of each row of one member.
//!
//! A row's `offer_ref` is the key of its offer. An offer without a key, from a plain post or an earlier release, belongs to
//! the row with its `offer_id` or its reference, and the import then gives it the key.

use folkring_book::{CompactString, Good, OfferId, OfferTerms};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Result;
use crate::export::split_duplicate_reference;
use crate::header::Column;
use crate::known_offers::{KnownOffer, format_unkeyed_reference};
use crate::offer_file::build_spelling_error;
use crate::reader::Row;
use crate::spelling::{Expression, SpellingIndex};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Match<'a> {
    Absent,
    Offer(&'a KnownOffer),
    /// An open offer that has no key, and cannot get the row's because the second offer has it.
    KeyTaken(&'a KnownOffer, OfferId),
    /// An offer that was adopted under another key than the row's.
    OtherKey(&'a KnownOffer),
}

impl<'a> Match<'a> {
    fn get_offer(self) -> Option<&'a KnownOffer> {
        match self {
            Self::Absent => None,
            Self::Offer(offer) | Self::KeyTaken(offer, _) | Self::OtherKey(offer) => Some(offer),
        }
    }
}

pub(crate) struct MemberMatches<'a> {
    /// One for each row.
    pub matches: Vec<Match<'a>>,
    /// The offers whose `offer_ref` and `offer_id` no row has.
    pub omitted_offers: Vec<&'a KnownOffer>,
}

/// Ignores the order of the alternatives and the references.
pub(crate) fn have_equal_terms(first: &OfferTerms, second: &OfferTerms) -> bool {
    let list_wants = |terms: &OfferTerms| {
        let mut wants = terms.wants.clone();
        wants.sort_unstable_by_key(|want| (want.good, want.limit_give, want.limit_receive));
        wants
    };
    let list_fields = |terms: &OfferTerms| {
        (terms.give_good, terms.quantity, terms.lot_size, terms.minimum_fill, terms.expires_at)
    };
    list_fields(first) == list_fields(second) && list_wants(first) == list_wants(second)
}

/// The terms with which `row` would replace those of `offer`. An export states remainders, whereas an offer has its
/// lifetime total, so the fills are added again if `offer` is the one that was exported.
pub(crate) fn resolve_terms(row: &Row, offer: &KnownOffer) -> OfferTerms {
    let is_exported = offer.terms.quantity == row.terms.quantity + row.filled_quantity
        && offer.filled_quantity >= row.filled_quantity;
    OfferTerms {
        quantity: if is_exported { offer.terms.quantity } else { row.terms.quantity },
        client_reference: offer.terms.client_reference.clone(),
        ..row.terms.clone()
    }
}

fn get_named_id(row: &Row) -> OfferId {
    let suffix = split_duplicate_reference(&row.terms.client_reference);
    suffix.filter(|_| row.offer_id == 0).map_or(OfferId(row.offer_id), |(_, offer_id)| offer_id)
}

/// `rows` have distinct references. `offers` are in the order of their posts, and each is there once.
/// `imported_offers` has the offer that an earlier release posted for a row, by the row's number.
pub(crate) fn match_rows<'a>(
    rows: &[Row],
    offers: &'a [KnownOffer],
    imported_offers: &FxHashMap<u64, OfferId>,
    checks_spellings: bool,
) -> Result<MemberMatches<'a>> {
    let mut by_reference = FxHashMap::<_, Vec<_>>::default();
    offers.iter().for_each(|offer| by_reference.entry(&offer.offer_ref).or_default().push(offer));
    let select_offer = |row: &Row| match by_reference.remove(&row.terms.client_reference) {
        Some(candidates) => select_among_equal_references(row, &candidates),
        None => Ok(Match::Absent),
    };
    let mut matches = rows.iter().map(select_offer).collect::<Result<Vec<_>>>()?;
    let mut omitted_offers =
        Vec::from_iter(offers.iter().filter(|offer| by_reference.contains_key(&offer.offer_ref)));
    if omitted_offers.is_empty() {
        return Ok(MemberMatches { matches, omitted_offers });
    }
    if checks_spellings {
        check_spellings(rows, &matches, &omitted_offers)?;
    }
    // An export of another cluster can have an id of this cluster by coincidence, so the given good must be equal too.
    let mut by_id = FxHashMap::from_iter(omitted_offers.iter().map(|&offer| (offer.offer_id, offer)));
    let adopted_offers = index_by_former_reference(&omitted_offers);
    for (row, row_match) in rows.iter().zip(&mut matches).filter(|(_, found)| **found == Match::Absent) {
        let former_id = adopted_offers.get(&(row.terms.give_good, row.terms.client_reference.clone()));
        if let Some(offer) = imported_offers.get(&row.number).or(former_id).and_then(|id| by_id.remove(id)) {
            *row_match = if offer.has_key { Match::OtherKey(offer) } else { Match::Offer(offer) };
            continue;
        }
        match by_id.get(&get_named_id(row)).filter(|offer| offer.terms.give_good == row.terms.give_good) {
            Some(offer) if offer.has_key => {
                let cause = format!(
                    "offer {} has the key {:?}, which cannot be changed to {:?}; write that key as offer_ref, or remove \
                     this offer_id if the row is another offer",
                    offer.offer_id, offer.offer_ref, row.terms.client_reference
                );
                return Err(Column::OfferId.build_error(row.number, cause));
            }
            Some(&offer) => *row_match = Match::Offer(by_id.remove(&offer.offer_id).unwrap_or(offer)),
            None => {}
        }
    }
    if checks_spellings {
        check_ids_as_references(rows, &matches, &by_id)?;
    }
    omitted_offers.retain(|offer| by_id.contains_key(&offer.offer_id));
    Ok(MemberMatches { matches, omitted_offers })
}

/// An export that cannot see keys and references, as with a solver's token, has ids as `offer_ref`. Of a member's consecutive
/// numbers, one in 4,096 can be such an id by coincidence, so at least half of the new rows must have one.
fn check_ids_as_references(
    rows: &[Row],
    matches: &[Match],
    omitted_offers: &FxHashMap<OfferId, &KnownOffer>,
) -> Result<()> {
    let new_rows = Vec::from_iter(rows.iter().zip(matches).filter(|(_, found)| **found == Match::Absent));
    let is_id = |row: &&Row| {
        let offer = row.terms.client_reference.parse().ok().and_then(|id| omitted_offers.get(&OfferId(id)));
        offer.is_some_and(|offer| offer.terms.give_good == row.terms.give_good)
    };
    let id_rows = Vec::from_iter(new_rows.iter().map(|(row, _)| *row).filter(is_id));
    let Some(row) = id_rows.first().filter(|_| 2 * id_rows.len() >= new_rows.len()) else { return Ok(()) };
    let cause = format!(
        "{:?} is the id of an offer that has another key or reference, as in an export with a solver's token; export again \
         with a trader's token, or pass --exact-references if the row is another offer",
        row.terms.client_reference
    );
    Err(Column::OfferRef.build_error(row.number, cause))
}

/// The offers that may have been adopted, by the `offer_ref` that an export gave them before. An open offer takes precedence.
fn index_by_former_reference(offers: &[&KnownOffer]) -> FxHashMap<(Good, CompactString), OfferId> {
    let mut offers = Vec::from_iter(offers.iter().filter(|offer| offer.has_key && offer.has_changed));
    offers.sort_by_key(|offer| offer.is_open());
    let build_entry = |offer: &&KnownOffer| {
        let reference = format_unkeyed_reference(offer.offer_id, &offer.terms.client_reference);
        ((offer.terms.give_good, reference), offer.offer_id)
    };
    offers.into_iter().map(build_entry).collect()
}

/// Prefers the key's offer, then the one that the row names, then an open one, and then the latest.
fn select_among_equal_references<'a>(row: &Row, candidates: &[&'a KnownOffer]) -> Result<Match<'a>> {
    let keyed = candidates.iter().copied().rfind(|offer| offer.has_key);
    let unkeyed = candidates.iter().copied().filter(|offer| !offer.has_key);
    let named = unkeyed.clone().find(|offer| offer.offer_id.0 == row.offer_id);
    let mut open_offers = unkeyed.filter(|offer| offer.is_open());
    if let Some(keyed) = keyed {
        // Reopening the key would double an open offer that an export has listed under this reference.
        let other = named.filter(|offer| offer.is_open()).or(open_offers.next().filter(|_| !keyed.is_open()));
        return Ok(other.map_or(Match::Offer(keyed), |other| Match::KeyTaken(other, keyed.offer_id)));
    }
    let equal = open_offers.clone().find(|offer| have_equal_terms(&offer.terms, &resolve_terms(row, offer)));
    match (named.or(equal), open_offers.next(), open_offers.next()) {
        (Some(offer), ..) | (None, Some(offer), None) => Ok(Match::Offer(offer)),
        (None, None, _) => Ok(candidates.last().map_or(Match::Absent, |offer| Match::Offer(offer))),
        (None, Some(first), Some(second)) => {
            let cause = format!(
                "{:?} is the reference of the open offers {} and {}, so it is ambiguous which one this row corrects; state \
                 that offer in a column offer_id, or cancel the other",
                row.terms.client_reference, first.offer_id, second.offer_id
            );
            Err(Column::OfferRef.build_error(row.number, cause))
        }
    }
}

/// A row that spells the reference of an omitted offer in another way would post that offer again, or edit another.
fn check_spellings(rows: &[Row], matches: &[Match], omitted_offers: &[&KnownOffer]) -> Result<()> {
    let would_write = |(row, found): &(&Row, &Match)| {
        found.get_offer().is_none_or(|offer| !have_equal_terms(&offer.terms, &resolve_terms(row, offer)))
    };
    let rows = Vec::from_iter(rows.iter().zip(matches).filter(would_write));
    let goods = FxHashSet::from_iter(rows.iter().map(|(row, _)| row.terms.give_good));
    let (mut index, mut expressions) = (SpellingIndex::new(), FxHashMap::default());
    for &offer in omitted_offers.iter().filter(|offer| goods.contains(&offer.terms.give_good)) {
        let reference =
            split_duplicate_reference(&offer.offer_ref).map_or(&*offer.offer_ref, |(base, _)| base);
        index.insert(offer.terms.give_good.0, reference, offer);
        expressions.extend(Expression::parse(reference).map(|kind| ((offer.terms.give_good, kind), offer)));
    }
    for (row, &found) in rows {
        let mut similar_offers = index.list_similar(row.terms.give_good.0, &row.terms.client_reference);
        if let Some(offer) = similar_offers.find(|offer| offer.is_open() || found == Match::Absent) {
            let status = if offer.is_open() { "open" } else { "closed" };
            return Err(build_spelling_error(
                row,
                &format!("{:?} of {status} offer {}", offer.offer_ref, offer.offer_id),
            ));
        }
        if found == Match::Absent
            && !expressions.is_empty()
            && let Some(offer) = Expression::list_sources(&row.terms.client_reference)
                .find_map(|kind| expressions.get(&(row.terms.give_good, kind)))
        {
            let cause = format!(
                "{:?} may be the value that a spreadsheet has computed from {:?} of offer {}, which the file omits; if they \
                 are one offer, format the column as text and copy that spelling, or else pass --exact-references",
                row.terms.client_reference, offer.offer_ref, offer.offer_id
            );
            return Err(Column::OfferRef.build_error(row.number, cause));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use folkring_book::OfferStatus::{self, Cancelled, Open};

    use super::*;

    fn build_offer(offer_id: u64, offer_ref: &str, has_key: bool, status: OfferStatus) -> KnownOffer {
        let terms = OfferTerms { quantity: offer_id, ..OfferTerms::default() };
        let (offer_id, offer_ref) = (OfferId(offer_id), offer_ref.into());
        KnownOffer { offer_id, offer_ref, has_key, status, terms, ..KnownOffer::default() }
    }

    fn match_row<'a>(
        offers: &'a [KnownOffer],
        reference: &str,
        offer_id: u64,
        quantity: u64,
    ) -> Result<Match<'a>, String> {
        let terms = OfferTerms { client_reference: reference.into(), quantity, ..OfferTerms::default() };
        let rows = [Row { number: 2, offer_id, filled_quantity: 0, terms }];
        match_rows(&rows, offers, &FxHashMap::default(), true)
            .map(|found| found.matches[0])
            .map_err(|error| error.to_string())
    }

    #[test]
    fn row_adopts_the_offer_that_it_names_or_equals_but_never_by_a_guess() {
        let offers =
            [(1, Cancelled), (2, Open), (3, Open)].map(|(id, status)| build_offer(id, "a", false, status));
        assert_eq!(match_row(&offers[..1], "a", 0, 9), Ok(Match::Offer(&offers[0])));
        assert_eq!(match_row(&offers[..2], "a", 0, 1), Ok(Match::Offer(&offers[1])));
        assert_eq!(match_row(&offers, "a", 0, 3), Ok(Match::Offer(&offers[2])));
        assert_eq!(match_row(&offers, "a", 1, 3), Ok(Match::Offer(&offers[0])));
        assert_eq!(match_row(&offers, "a (offer 2)", 0, 9), Ok(Match::Offer(&offers[1])));
        assert_eq!(match_row(&offers, "b", 3, 9), Ok(Match::Offer(&offers[2])));
        assert_eq!(match_row(&offers, "b", 7, 3), Ok(Match::Absent));
        assert!(match_row(&offers, "a", 0, 9).unwrap_err().contains("open offers 2 and 3"));
    }

    #[test]
    fn key_precedes_a_reference_unless_it_would_hide_an_open_offer() {
        let offers = [
            build_offer(1, "a", true, Cancelled),
            build_offer(2, "a", false, Open),
            build_offer(3, "a", true, Open),
        ];
        assert_eq!(match_row(&offers, "a", 0, 2), Ok(Match::Offer(&offers[2])));
        assert_eq!(match_row(&offers, "a", 2, 2), Ok(Match::KeyTaken(&offers[1], OfferId(3))));
        assert_eq!(match_row(&offers[..2], "a", 0, 2), Ok(Match::KeyTaken(&offers[1], OfferId(1))));
        assert!(match_row(&offers, "b", 3, 3).unwrap_err().contains("offer 3 has the key \"a\""));
    }

    #[test]
    fn id_of_an_omitted_offer_is_an_error_as_a_reference_unless_it_is_one_of_a_series() {
        let offers = [build_offer(4100, "a", true, Open)];
        assert!(match_row(&offers, "4100", 0, 4100).unwrap_err().contains("is the id of an offer"));
        let rows = ["4099", "4100", "4101"].map(|reference| {
            let terms = OfferTerms { client_reference: reference.into(), ..OfferTerms::default() };
            Row { number: 2, offer_id: 0, filled_quantity: 0, terms }
        });
        assert_eq!(
            match_rows(&rows, &offers, &FxHashMap::default(), true).unwrap().matches,
            [Match::Absent; 3]
        );
    }

    #[test]
    fn changed_row_that_may_belong_to_an_omitted_offer_is_an_error() {
        let offers = [build_offer(1, "1.1", true, Open), build_offer(2, "1.10", true, Open)];
        assert_eq!(match_row(&offers, "1.1", 0, 1), Ok(Match::Offer(&offers[0])));
        assert!(match_row(&offers, "1.1", 0, 2).unwrap_err().contains("\"1.10\" of open offer 2"));
        let adopted = [build_offer(1, "a (offer 1)", true, Open)];
        assert!(match_row(&adopted, "a", 0, 1).unwrap_err().contains("\"a (offer 1)\" of open offer 1"));
    }
}

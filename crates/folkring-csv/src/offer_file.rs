//! Validates a whole offer file, and combines the rows of each offer.

use std::io::Read;

use folkring_book::limits::MAX_WANT_COUNT;
use folkring_book::{CompactString, OfferTerms};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::cell::normalize_reference;
use crate::header::{Column, Header};
use crate::open_offers::OfferKeys;
use crate::reader::{Row, read_rows};
use crate::spool::Spool;
use crate::{Error, FileFormat, Result};

/// The offers of a valid file.
pub struct OfferFile {
    rows: Spool<Row>,
    pub(crate) keys: OfferKeys,
    pub(crate) offer_count: u64,
    pub(crate) header: Header,
}

impl OfferFile {
    pub fn read(input: impl Read, format: FileFormat) -> Result<Self> {
        let mut rows = Spool::new();
        let add_row = |row: Row| Ok(rows.push(&normalize_reference(&row.terms.client_reference), &row)?);
        let header = read_rows(input, format, add_row)?;
        let mut file = Self { rows, keys: OfferKeys::new(), offer_count: 0, header };
        for index in 0..file.batch_count() {
            let offers = file.read_batch(index)?;
            let references: Vec<_> =
                offers.iter().map(|row| normalize_reference(&row.terms.client_reference)).collect();
            check_spellings(&offers, &references)?;
            check_offer_ids(&offers)?;
            // In a loop of their own, the filter's cache misses overlap.
            offers
                .iter()
                .zip(&references)
                .for_each(|(row, reference)| file.keys.insert_key(row.terms.member_id, reference));
            file.offer_count += offers.len() as u64;
        }
        Ok(file)
    }

    /// Yields every offer once. A small file is one batch, in the order of its rows.
    pub fn read_batches(&mut self) -> impl Iterator<Item = Result<Vec<OfferTerms>>> {
        (0..self.batch_count())
            .map(|index| Ok(self.read_batch(index)?.into_iter().map(|row| row.terms).collect()))
    }

    pub(crate) fn batch_count(&self) -> usize {
        self.rows.partition_count()
    }

    /// Returns the first row of each offer, with all its alternatives.
    pub(crate) fn read_batch(&mut self, index: usize) -> Result<Vec<Row>> {
        merge_rows(self.rows.read_partition(index)?)
    }
}

/// Combines the rows of each offer, or reports one that conflicts with the offer's first row.
fn merge_rows(mut rows: Vec<Row>) -> Result<Vec<Row>> {
    let mut first_indexes = FxHashMap::with_capacity_and_hasher(rows.len(), FxBuildHasher);
    let mut offers: Vec<Row> = Vec::with_capacity(rows.len());
    rows.sort_by_key(|row| row.number);
    for row in rows {
        let index =
            *first_indexes.entry((row.terms.client_reference.clone(), row.offer_id)).or_insert(offers.len());
        match offers.get_mut(index) {
            Some(first) => add_alternative(first, row)?,
            None => offers.push(row),
        }
    }
    Ok(offers)
}

/// One offer whose rows spell `offer_ref` in two ways would become two offers, each with the whole quantity.
fn check_spellings(offers: &[Row], normalized_references: &[CompactString]) -> Result<()> {
    let mut first_rows = FxHashMap::with_capacity_and_hasher(offers.len(), FxBuildHasher);
    for (row, reference) in offers.iter().zip(normalized_references) {
        let OfferTerms { member_id, give_good, quantity, .. } = &row.terms;
        let key = (reference, row.offer_id, member_id, give_good, quantity);
        if let Some(first) = first_rows.insert(key, row) {
            let other = format!("{:?} in row {}", first.terms.client_reference, first.number);
            return Err(build_spelling_error(row, &other));
        }
    }
    Ok(())
}

/// An alternative whose `offer_id` was left empty would become another offer with the whole quantity.
fn check_offer_ids(offers: &[Row]) -> Result<()> {
    let numbered_rows: FxHashMap<_, _> = (offers.iter().filter(|row| row.offer_id != 0))
        .map(|row| ((row.terms.member_id, &row.terms.client_reference), row))
        .collect();
    for row in offers.iter().filter(|row| row.offer_id == 0) {
        if let Some(other) = numbered_rows.get(&(row.terms.member_id, &row.terms.client_reference)) {
            let cause = format!(
                "the value is missing, but row {} has {} for this member and offer_ref; copy that number if they are \
                 one offer, or else write another",
                other.number, other.offer_id
            );
            return Err(Column::OfferId.build_error(row.number, cause));
        }
    }
    Ok(())
}

pub(crate) fn build_spelling_error(row: &Row, other_offer: &str) -> Error {
    let cause = format!(
        "{:?} differs from {other_offer} only in letter case, spaces, a final period, leading zeros or Unicode form; copy that spelling if \
         they are one offer, or else give them different numbers in a column offer_id",
        row.terms.client_reference
    );
    Column::OfferRef.build_error(row.number, cause)
}

/// The cells that are equal in all rows of an offer.
pub(crate) fn list_shared_cells(terms: &OfferTerms) -> [(Column, u64); 6] {
    [
        (Column::MemberId, terms.member_id.0),
        (Column::GiveGood, terms.give_good.0.into()),
        (Column::Quantity, terms.quantity),
        (Column::LotSize, terms.lot_size),
        (Column::MinimumFill, terms.minimum_fill),
        (Column::ExpiresAt, terms.expires_at.unwrap_or(u64::MAX)),
    ]
}

pub(crate) fn format_cell(column: Column, value: u64) -> String {
    match (column, value) {
        (Column::ExpiresAt, u64::MAX) => "no expiry".to_owned(),
        (Column::ExpiresAt, _) => crate::format_time(value),
        _ => value.to_string(),
    }
}

fn add_alternative(first: &mut Row, row: Row) -> Result<()> {
    let reference = &row.terms.client_reference;
    for ((column, expected), (_, actual)) in
        list_shared_cells(&first.terms).into_iter().zip(list_shared_cells(&row.terms))
    {
        if actual != expected {
            let [actual, expected] = [actual, expected].map(|value| format_cell(column, value));
            let cause = format!(
                "{actual} conflicts with {expected} in row {}, which also has offer_ref {reference:?}; the rows of one offer may differ only in want_good and the limits, so give two offers different numbers in a column offer_id",
                first.number
            );
            return Err(column.build_error(row.number, cause));
        }
    }
    if first.terms.wants.len() == MAX_WANT_COUNT {
        return Err(Column::OfferRef
            .build_error(row.number, format!("{reference:?} has more than {MAX_WANT_COUNT} alternatives")));
    }
    first.filled_quantity = first.filled_quantity.max(row.filled_quantity);
    first.terms.wants.extend(row.terms.wants);
    Ok(())
}

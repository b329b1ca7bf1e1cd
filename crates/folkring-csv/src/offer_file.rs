//! Validates a whole offer file, and combines the rows of each offer.

use std::io::Read;

use folkring_book::limits::MAX_WANT_COUNT;
use folkring_book::{CompactString, MemberId, OfferTerms};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::header::{Column, Header};
use crate::reader::{Row, read_rows};
use crate::rounded_ids::LongMemberIds;
use crate::spelling::normalize_reference;
use crate::spool::{Spool, map_partitions};
use crate::{Error, FileFormat, Result};

/// The offers of a valid file.
pub struct OfferFile {
    /// By member.
    rows: Spool<Row>,
    pub(crate) offer_count: u64,
    pub(crate) first_zero_quantity_row: Option<u64>,
    pub(crate) header: Header,
    pub(crate) format: FileFormat,
    pub(crate) long_ids: LongMemberIds,
}

/// What makes rows one offer's alternatives, and the member that they must then share.
#[derive(Serialize, Deserialize)]
struct RowIdentity {
    number: u64,
    offer_ref: CompactString,
    offer_id: u64,
    member_id: MemberId,
}

impl OfferFile {
    pub fn read(input: impl Read, format: FileFormat) -> Result<Self> {
        let (mut rows, mut identities, mut first_zero_quantity_row) = (Spool::new(), Spool::new(), None);
        let mut long_ids = LongMemberIds::default();
        let add_row = |row: Row| {
            let Row { number, offer_id, terms: OfferTerms { member_id, quantity, .. }, .. } = row;
            first_zero_quantity_row = first_zero_quantity_row.or((quantity == 0).then_some(number));
            long_ids.add_row(&row);
            rows.push(member_id, &row)?;
            let identity = RowIdentity { number, offer_ref: row.terms.client_reference, offer_id, member_id };
            Ok(identities.push(&identity.offer_ref, &identity)?)
        };
        let header = read_rows(input, format, add_row)?;
        if !format.has_exact_references {
            long_ids.check_rounding()?;
        }
        map_partitions(identities.partition_count(), |index| {
            check_members(identities.read_partition(index)?)
        })
        .collect::<Result<()>>()?;
        drop(identities);
        let file = Self { rows, offer_count: 0, first_zero_quantity_row, header, format, long_ids };
        let count_offers = |index| {
            let offers = file.read_batch(index)?;
            if !format.has_exact_references {
                check_spellings(&offers)?;
            }
            Ok(offers.len() as u64)
        };
        let offer_count = file.map_batches(count_offers).sum::<Result<u64>>()?;
        Ok(Self { offer_count, ..file })
    }

    /// Yields every offer once. A small file is one batch, in the order of its rows.
    pub fn read_batches(&self) -> impl Iterator<Item = Result<Vec<OfferTerms>>> {
        self.map_batches(|index| Ok(self.read_batch(index)?.into_iter().map(|row| row.terms).collect()))
    }

    pub(crate) fn batch_count(&self) -> usize {
        self.rows.partition_count()
    }

    /// Passes the index of each batch to `process`, and yields the results in order.
    pub(crate) fn map_batches<R: Send>(
        &self,
        process: impl Fn(usize) -> Result<R> + Sync,
    ) -> impl Iterator<Item = Result<R>> {
        map_partitions(self.batch_count(), process)
    }

    /// Returns the first row of each offer, with all its alternatives. A batch has all offers of its members.
    pub(crate) fn read_batch(&self, index: usize) -> Result<Vec<Row>> {
        merge_rows(self.rows.read_partition(index)?)
    }

    pub(crate) fn list_members(&self) -> Result<FxHashSet<MemberId>> {
        let mut members = FxHashSet::default();
        for rows in self.map_batches(|index| Ok(self.rows.read_partition(index)?)) {
            members.extend(rows?.iter().map(|row| row.terms.member_id));
        }
        Ok(members)
    }
}

/// An alternative with a mistyped `member_id` would become another member's offer.
fn check_members(mut rows: Vec<RowIdentity>) -> Result<()> {
    rows.sort_by_key(|row| row.number);
    let mut first_rows = FxHashMap::with_capacity_and_hasher(rows.len(), FxBuildHasher);
    for row in &rows {
        let first = *first_rows.entry((&row.offer_ref, row.offer_id)).or_insert(row);
        if first.member_id != row.member_id {
            let cause = format!(
                "{} conflicts with {} in row {}, which also has offer_ref {:?}; give the offers of different members \
                 different values in offer_ref, or in a column offer_id",
                row.member_id, first.member_id, first.number, row.offer_ref
            );
            return Err(Column::MemberId.build_error(row.number, cause));
        }
    }
    Ok(())
}

/// Combines the rows of each offer, or reports one that conflicts with the offer's first row.
fn merge_rows(mut rows: Vec<Row>) -> Result<Vec<Row>> {
    let mut first_indexes = FxHashMap::with_capacity_and_hasher(rows.len(), FxBuildHasher);
    let mut offers: Vec<Row> = Vec::with_capacity(rows.len());
    rows.sort_by_key(|row| row.number);
    for row in rows {
        let key = (row.terms.member_id, row.terms.client_reference.clone());
        let index = *first_indexes.entry(key).or_insert(offers.len());
        match offers.get_mut(index) {
            Some(first) => add_alternative(first, row)?,
            None => offers.push(row),
        }
    }
    Ok(offers)
}

/// One offer whose rows spell `offer_ref` in two ways would become two offers, each with the whole quantity.
fn check_spellings(offers: &[Row]) -> Result<()> {
    let mut first_rows = FxHashMap::with_capacity_and_hasher(offers.len(), FxBuildHasher);
    for row in offers {
        let OfferTerms { member_id, give_good, quantity, client_reference, .. } = &row.terms;
        let key = (normalize_reference(client_reference), row.offer_id, member_id, give_good, quantity);
        if let Some(first) = first_rows.insert(key, row) {
            let other = format!("{:?} in row {}", first.terms.client_reference, first.number);
            return Err(build_spelling_error(row, &other));
        }
    }
    Ok(())
}

pub(crate) fn build_spelling_error(row: &Row, other_offer: &str) -> Error {
    let cause = format!(
        "{:?} differs from {other_offer} only in its spelling, as when a spreadsheet saves a reference as a number or a \
         date, or in another encoding; if they are one offer, format the column as text and copy that spelling, or else pass \
         --exact-references",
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
        (Column::OfferId, 0) => "an empty cell".to_owned(),
        (Column::ExpiresAt, _) => crate::format_time(value),
        _ => value.to_string(),
    }
}

fn add_alternative(first: &mut Row, row: Row) -> Result<()> {
    let reference = &row.terms.client_reference;
    let list_cells =
        |row: &Row| list_shared_cells(&row.terms).into_iter().chain([(Column::OfferId, row.offer_id)]);
    if let Some(((column, expected), (_, actual))) =
        list_cells(first).zip(list_cells(&row)).find(|(left, right)| left != right)
    {
        let [actual, expected] = [actual, expected].map(|value| format_cell(column, value));
        let cause = format!(
            "{actual} conflicts with {expected} in row {}, which also has offer_ref {reference:?} and member_id {}; the rows \
             of one offer may differ only in want_good and the limits, and two offers of a member need different values in \
             offer_ref",
            first.number, row.terms.member_id
        );
        return Err(column.build_error(row.number, cause));
    }
    if first.terms.wants.len() == MAX_WANT_COUNT {
        return Err(Column::OfferRef
            .build_error(row.number, format!("{reference:?} has more than {MAX_WANT_COUNT} alternatives")));
    }
    first.filled_quantity = first.filled_quantity.max(row.filled_quantity);
    first.terms.wants.extend(row.terms.wants);
    Ok(())
}

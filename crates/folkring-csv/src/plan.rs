//! Describes what an import would change, before it writes anything.

use std::fmt;

use folkring_book::{Offer, OfferStatus, OfferTerms};
use serde::Serialize;

use crate::header::{COLUMN_NAMES, Column, Header};
use crate::matching::{Match, extract_terms, resolve_terms};
use crate::offer_file::{build_spelling_error, format_cell, list_shared_cells};
use crate::reader::Row;

const MAX_LISTED_CHANGE_COUNT: usize = 1_000;

#[derive(Debug, Default, Serialize)]
pub struct ImportPlan {
    pub offer_count: u64,
    /// Offers that are open with the file's terms.
    pub unchanged_count: u64,
    /// Offers that have closed with the file's terms.
    pub closed_count: u64,
    /// Each of these is posted, unless its request id shows that an earlier import posted it.
    pub absent_count: u64,
    /// Offers that are open with other terms.
    pub changed_count: u64,
    /// The first 1,000 of those, by row.
    pub changes: Vec<RowChange>,
    pub ignored_columns: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct RowChange {
    /// The first row of the offer.
    pub row_number: u64,
    pub offer_ref: String,
    pub member_id: String,
    pub offer_id: String,
    pub differences: Vec<Difference>,
}

#[derive(Debug, Serialize)]
pub struct Difference {
    pub field: &'static str,
    pub old_value: String,
    pub new_value: String,
}

impl ImportPlan {
    /// Fails for a row that neither a post nor an edit can import.
    pub(crate) fn add_match(&mut self, row: &Row, row_match: Match, header: &Header) -> crate::Result<()> {
        let OfferTerms { member_id, give_good, client_reference: reference, .. } = &row.terms;
        match row_match {
            Match::Absent => self.absent_count += 1,
            Match::Closed(_) => self.closed_count += 1,
            Match::Equal(_) => self.unchanged_count += 1,
            Match::Different(offer) if offer.give_good == *give_good => {
                check_total_quantity(row, offer)?;
                check_absent_columns(row, offer, header)?;
                self.add_change(row, offer);
            }
            Match::Different(offer) => {
                let cause = format!(
                    "{give_good} differs from {} in open offer {}, which also has offer_ref {reference:?}; give_good cannot \
                     be edited, so cancel that offer or use another offer_ref",
                    offer.give_good, offer.offer_id
                );
                return Err(Column::GiveGood.build_error(row.number, cause));
            }
            Match::Respelled(offer) => {
                let status = if offer.status == OfferStatus::Open { "open" } else { "closed" };
                let other = format!("{:?} of {status} offer {}", offer.client_reference, offer.offer_id);
                return Err(build_spelling_error(row, &other));
            }
            Match::PossibleRemainder(offer) => {
                let cause = format!(
                    "this row may be the remainder of closed offer {}, whose total is now {}; remove the row, or clear \
                     this cell to post it as a new offer",
                    offer.offer_id, offer.quantity
                );
                return Err(Column::FilledQuantity.build_error(row.number, cause));
            }
            Match::Ambiguous(offer) => {
                let cause = format!(
                    "{reference:?} names several offers of member {member_id}, so it is ambiguous whether this row corrects \
                     open offer {}; state the offer in a column offer_id, or cancel the outdated ones",
                    offer.offer_id
                );
                return Err(Column::OfferRef.build_error(row.number, cause));
            }
        }
        self.offer_count += 1;
        Ok(())
    }

    fn add_change(&mut self, row: &Row, offer: &Offer) {
        self.changed_count += 1;
        let index = self.changes.partition_point(|change| change.row_number < row.number);
        if index == MAX_LISTED_CHANGE_COUNT {
            return;
        }
        let differences =
            (format_fields(&extract_terms(offer)).into_iter().zip(format_fields(&resolve_terms(row, offer))))
                .filter(|(old, new)| old != new)
                .map(|((field, old_value), (_, new_value))| Difference { field, old_value, new_value });
        let change = RowChange {
            row_number: row.number,
            offer_ref: row.terms.client_reference.to_string(),
            member_id: offer.member_id.to_string(),
            offer_id: offer.offer_id.to_string(),
            differences: differences.collect(),
        };
        self.changes.insert(index, change);
        self.changes.truncate(MAX_LISTED_CHANGE_COUNT);
    }

    /// Up to `max_count` changes, one in each line, and the number of the others.
    pub fn format_changes(&self, max_count: usize) -> String {
        let mut lines: Vec<_> = self.changes.iter().take(max_count).map(ToString::to_string).collect();
        let omitted_count = self.changed_count - lines.len() as u64;
        lines.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
        lines.join("\n")
    }
}

/// A file without a column does not say whether an edit should keep that term or clear it.
fn check_absent_columns(row: &Row, offer: &Offer, header: &Header) -> crate::Result<()> {
    let cells = list_shared_cells(&extract_terms(offer)).into_iter().zip(list_shared_cells(&row.terms));
    for ((column, old_value), (_, new_value)) in cells {
        if old_value != new_value && header.field_indexes[column as usize].is_none() {
            let cause = format!(
                "the file lacks this column, but open offer {} has {}; add the column with that value to keep it, or \
                 with an empty cell to clear it",
                offer.offer_id,
                format_cell(column, old_value)
            );
            return Err(column.build_error(row.number, cause));
        }
    }
    Ok(())
}

/// An export states remainders, and an edit sets the lifetime total. Editing an offer to its exported quantity would
/// subtract its fills twice, and close it if at least half is filled. Nor can the row's `filled_quantity` be added, because
/// the offer may be a copy whose fills are others. So a remainder never changes the total of a partly filled offer.
fn check_total_quantity(row: &Row, offer: &Offer) -> crate::Result<()> {
    // An export of release 0.1.0 has no `filled_quantity`.
    let is_remainder = row.filled_quantity > 0 || row.terms.quantity == offer.remaining_quantity();
    if !is_remainder || offer.filled_quantity == 0 || resolve_terms(row, offer).quantity == offer.quantity {
        return Ok(());
    }
    let cause = format!(
        "{} is a remainder of open offer {}, as an export states it, but an edit sets the total, which includes \
         filled_quantity {}; write {} and no filled_quantity to keep the total, or change it with `folkring offer edit`",
        row.terms.quantity, offer.offer_id, offer.filled_quantity, offer.quantity
    );
    Err(Column::Quantity.build_error(row.number, cause))
}

impl fmt::Display for RowChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { row_number, offer_ref, member_id, offer_id, differences } = self;
        let differences: Vec<_> = (differences.iter())
            .map(|Difference { field, old_value, new_value }| format!("{field} {old_value} -> {new_value}"))
            .collect();
        write!(
            formatter,
            "row {row_number}, offer_ref {offer_ref:?} of member {member_id}, open offer {offer_id}: {}",
            differences.join(", ")
        )
    }
}

fn format_fields(terms: &OfferTerms) -> Vec<(&'static str, String)> {
    let mut wants: Vec<_> = terms
        .wants
        .iter()
        .map(|want| format!("{}:{}:{}", want.good, want.limit_give, want.limit_receive))
        .collect();
    wants.sort_unstable();
    let cells = list_shared_cells(terms)
        .map(|(column, value)| (COLUMN_NAMES[column as usize], format_cell(column, value)));
    cells.into_iter().chain([("wants", wants.join(" "))]).collect()
}

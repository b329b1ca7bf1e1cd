//! What an import would change, and what it has changed.

use std::fmt;

use folkring_book::{OfferStatus, OfferTerms};
use serde::Serialize;

use crate::ImportMode;
use crate::header::COLUMN_NAMES;
use crate::known_offers::KnownOffer;
use crate::offer_file::{format_cell, list_shared_cells};
use crate::reader::Row;
use crate::steps::{Action, Step};

/// A list has the first entries by row.
const MAX_LISTED_COUNT: usize = 1_000;

#[derive(Debug, Default, Serialize)]
pub struct ImportPlan {
    pub offer_count: u64,
    /// Offers that are open with the file's terms.
    pub unchanged_count: u64,
    /// Offers that have closed and stay closed.
    pub closed_count: u64,
    pub absent_count: u64,
    /// Offers that are open with other terms.
    pub changed_count: u64,
    /// Closed offers whose keys a sync gives new offers.
    pub reopened_count: u64,
    /// Open offers that a sync cancels, because the file omits them or states the quantity 0.
    pub cancelled_count: u64,
    pub changes: Vec<RowChange>,
    pub closed_offers: Vec<ListedOffer>,
    pub cancelled_offers: Vec<ListedOffer>,
    pub ignored_columns: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct ImportReport {
    /// The offers of the file that the cluster has acknowledged.
    pub offer_count: u64,
    /// Those that are new, reopened ones included.
    pub added_count: u64,
    /// Those that were open with other terms.
    pub updated_count: u64,
    /// Those that have closed and stay closed.
    pub closed_count: u64,
    pub cancelled_count: u64,
    /// The offers that a member's suspension or quota has refused. They are not in `offer_count`.
    pub refused_count: u64,
    pub closed_offers: Vec<ListedOffer>,
    pub cancelled_offers: Vec<ListedOffer>,
    pub refused_offers: Vec<RefusedOffer>,
    pub ignored_columns: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct ListedOffer {
    /// The first row of the offer, or 0 if the file omits it.
    pub row_number: u64,
    pub offer_ref: String,
    pub member_id: String,
    /// Like `status`, absent for a closed offer that the cluster no longer has.
    pub offer_id: Option<String>,
    pub status: Option<&'static str>,
}

#[derive(Debug, Serialize)]
pub struct RowChange {
    #[serde(flatten)]
    pub offer: ListedOffer,
    pub differences: Vec<Difference>,
}

#[derive(Debug, Serialize)]
pub struct RefusedOffer {
    #[serde(flatten)]
    pub offer: ListedOffer,
    pub reason: &'static str,
    pub message: String,
}

#[derive(Debug, Serialize)]
pub struct Difference {
    pub field: &'static str,
    pub old_value: String,
    pub new_value: String,
}

impl ListedOffer {
    pub(crate) fn new(row: &Row, offer: Option<(u64, OfferStatus)>) -> Self {
        let format_status = |status| match status {
            OfferStatus::Open => "OPEN",
            OfferStatus::Filled => "FILLED",
            OfferStatus::Cancelled => "CANCELLED",
            OfferStatus::Expired => "EXPIRED",
        };
        Self {
            row_number: row.number,
            offer_ref: row.terms.client_reference.to_string(),
            member_id: row.terms.member_id.to_string(),
            offer_id: offer.map(|(offer_id, _)| offer_id.to_string()),
            status: offer.map(|(_, status)| format_status(status)),
        }
    }

    pub(crate) fn from_known_offer(row: &Row, offer: Option<&KnownOffer>) -> Self {
        Self::new(row, offer.map(|offer| (offer.offer_id.0, offer.status)))
    }
}

impl AsRef<ListedOffer> for ListedOffer {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsRef<ListedOffer> for RowChange {
    fn as_ref(&self) -> &ListedOffer {
        &self.offer
    }
}

impl AsRef<ListedOffer> for RefusedOffer {
    fn as_ref(&self) -> &ListedOffer {
        &self.offer
    }
}

fn merge_entries<T: AsRef<ListedOffer>>(list: &mut Vec<T>, entries: Vec<T>) {
    list.extend(entries);
    list.sort_by_key(|entry| entry.as_ref().row_number);
    list.truncate(MAX_LISTED_COUNT);
}

/// Calls `build_entry` only if `row` is among the first.
pub(crate) fn insert_entry<T: AsRef<ListedOffer>>(
    list: &mut Vec<T>,
    row: &Row,
    build_entry: impl FnOnce() -> T,
) {
    let index = list.partition_point(|entry| entry.as_ref().row_number <= row.number);
    if index < MAX_LISTED_COUNT {
        list.insert(index, build_entry());
        list.truncate(MAX_LISTED_COUNT);
    }
}

/// Up to `max_count` of `total_count` entries, one in each line, and the number of the others.
pub fn format_entries(entries: &[impl fmt::Display], total_count: u64, max_count: usize) -> String {
    let mut lines = Vec::from_iter(entries.iter().take(max_count).map(ToString::to_string));
    let omitted_count = total_count - lines.len() as u64;
    lines.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
    lines.join("\n")
}

impl ImportReport {
    pub(crate) fn merge(&mut self, other: Self) {
        self.offer_count += other.offer_count;
        self.added_count += other.added_count;
        self.updated_count += other.updated_count;
        self.closed_count += other.closed_count;
        self.cancelled_count += other.cancelled_count;
        self.refused_count += other.refused_count;
        merge_entries(&mut self.closed_offers, other.closed_offers);
        merge_entries(&mut self.cancelled_offers, other.cancelled_offers);
        merge_entries(&mut self.refused_offers, other.refused_offers);
    }
}

impl ImportPlan {
    pub(crate) fn add_step(&mut self, Step { row, action, .. }: &Step, mode: ImportMode) {
        self.offer_count += u64::from(row.number > 0);
        match action {
            Action::Keep | Action::Adopt(_) => self.unchanged_count += 1,
            Action::Create => self.absent_count += 1,
            Action::Reopen(_) => self.reopened_count += 1,
            Action::Update(update) => self.add_change(row, &update.0, &update.1, mode),
            Action::Replace(offer) => self.add_change(row, offer, &row.terms, mode),
            Action::Cancel(offer) => {
                self.cancelled_count += 1;
                insert_entry(&mut self.cancelled_offers, row, || {
                    ListedOffer::from_known_offer(row, Some(offer))
                });
            }
            Action::LeaveClosed(offer) => {
                self.closed_count += 1;
                insert_entry(&mut self.closed_offers, row, || {
                    ListedOffer::from_known_offer(row, offer.as_deref())
                });
            }
        }
    }

    fn add_change(&mut self, row: &Row, offer: &KnownOffer, new_terms: &OfferTerms, mode: ImportMode) {
        self.changed_count += 1;
        insert_entry(&mut self.changes, row, || {
            let quantity =
                if mode == ImportMode::Sync { offer.remaining_quantity() } else { offer.terms.quantity };
            let old_fields = format_fields(&OfferTerms { quantity, ..offer.terms.clone() });
            let differences = (old_fields.into_iter().zip(format_fields(new_terms)))
                .filter(|(old, new)| old != new)
                .map(|((field, old_value), (_, new_value))| Difference { field, old_value, new_value });
            RowChange {
                offer: ListedOffer::from_known_offer(row, Some(offer)),
                differences: differences.collect(),
            }
        });
    }
}

impl fmt::Display for ListedOffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.row_number > 0 {
            write!(formatter, "row {}, ", self.row_number)?;
        }
        write!(formatter, "offer_ref {:?} of member {}", self.offer_ref, self.member_id)?;
        match self.status.zip(self.offer_id.as_ref()) {
            Some((status, offer_id)) => write!(formatter, ", {} offer {offer_id}", status.to_lowercase()),
            None => Ok(()),
        }
    }
}

impl fmt::Display for RefusedOffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}: {}", self.offer, self.reason, self.message)
    }
}

impl fmt::Display for RowChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let differences: Vec<_> = (self.differences.iter())
            .map(|Difference { field, old_value, new_value }| format!("{field} {old_value} -> {new_value}"))
            .collect();
        write!(formatter, "{}: {}", self.offer, differences.join(", "))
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

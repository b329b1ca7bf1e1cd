//! Validates a whole offer file, then posts it.
//!
//! An offer's request id is a hash of its `offer_ref` and terms. The cluster remembers such ids forever, so
//! repeating an import, or resuming an interrupted one, posts each offer once.

use std::collections::{HashMap, VecDeque};
use std::io::Read;

use folkring_api::encode_write;
use folkring_book::limits::MAX_WANT_COUNT;
use folkring_book::{OfferTerms, Operation, RequestId};
use folkring_client::Client;
use folkring_client::v1::{self, Outcome, Reason};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::Result;
use crate::header::Column;
use crate::reader::{Row, read_rows};
use crate::spool::Spool;

/// Results are collected in submission order, this far behind.
const RESULT_QUEUE_LENGTH: usize = 1 << 15;

/// The offers of a valid file.
pub struct OfferFile {
    rows: Spool<Row>,
    offer_count: u64,
    ignored_columns: Vec<String>,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct ImportReport {
    /// The offers of the file that the cluster has acknowledged.
    pub offer_count: u64,
    /// Those that no earlier import had posted.
    pub added_count: u64,
    pub ignored_columns: Vec<String>,
}

impl OfferFile {
    pub fn read(input: impl Read) -> Result<Self> {
        let mut rows = Spool::new();
        let ignored_columns = read_rows(input, |row| Ok(rows.push(&row.terms.client_reference, &row)?))?;
        let mut file = Self { rows, offer_count: 0, ignored_columns };
        file.offer_count = file.read_batches().map(|batch| Ok(batch?.len() as u64)).sum::<Result<u64>>()?;
        Ok(file)
    }

    pub fn offer_count(&self) -> u64 {
        self.offer_count
    }

    /// Yields every offer once. A small file is one batch, in the order of its rows.
    pub fn read_batches(&mut self) -> impl Iterator<Item = Result<Vec<OfferTerms>>> {
        (0..self.rows.partition_count()).map(|index| merge_rows(self.rows.read_partition(index)?))
    }

    /// Posts the offers, and passes the number acknowledged so far to `report_progress`.
    pub async fn post_offers(
        mut self,
        client: &Client,
        mut report_progress: impl FnMut(u64),
    ) -> Result<ImportReport> {
        let start_revision = client.get_revision().await?;
        let mut report =
            ImportReport { ignored_columns: self.ignored_columns.clone(), ..ImportReport::default() };
        let mut results = VecDeque::new();
        for batch in self.read_batches() {
            for (request_id, terms) in assign_request_ids(batch?) {
                results.push_back(client.submit(encode_write(&request_id, &Operation::Post(terms))).await);
                if results.len() > RESULT_QUEUE_LENGTH
                    && let Some(result) = results.pop_front()
                {
                    report.add_result(result.await, start_revision)?;
                }
            }
            report_progress(report.offer_count);
        }
        for result in results {
            report.add_result(result.await, start_revision)?;
        }
        Ok(report)
    }
}

impl ImportReport {
    fn add_result(&mut self, result: v1::WriteResult, start_revision: u64) -> Result<()> {
        match (result.outcome(), result.reason()) {
            (Outcome::Committed, _) => self.added_count += u64::from(result.revision > start_revision),
            // The same offer was imported with its alternatives in another order.
            (_, Reason::IdConflict) => {}
            (_, reason) => return Err(folkring_client::Error::new(reason, result.message).into()),
        }
        self.offer_count += 1;
        Ok(())
    }
}

/// Offers that differ only in the column `offer_id` have one hash and are in one batch. Each gets its own id.
fn assign_request_ids(batch: Vec<OfferTerms>) -> impl Iterator<Item = (RequestId, OfferTerms)> {
    let mut occurrence_counts = HashMap::with_capacity(batch.len());
    batch.into_iter().map(move |terms| {
        let hash = hash_terms(&terms);
        let count = occurrence_counts.entry((terms.member_id, hash)).or_insert(0_u64);
        *count += 1;
        let suffix = if *count == 1 { String::new() } else { format!("-{count}") };
        (format!("csv-{hash:020x}{suffix}").as_str().into(), terms)
    })
}

/// Does not depend on the order of the rows. A change to this function would make earlier imports repeat.
fn hash_terms(terms: &OfferTerms) -> u128 {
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

/// Combines the rows of each offer, or reports one that conflicts with the offer's first row.
fn merge_rows(mut rows: Vec<Row>) -> Result<Vec<OfferTerms>> {
    let mut first_indexes = HashMap::with_capacity(rows.len());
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
    Ok(offers.into_iter().map(|row| row.terms).collect())
}

fn add_alternative(first: &mut Row, row: Row) -> Result<()> {
    let list_shared_cells = |terms: &OfferTerms| {
        [
            (Column::MemberId, terms.member_id.0),
            (Column::GiveGood, terms.give_good.0.into()),
            (Column::Quantity, terms.quantity),
            (Column::LotSize, terms.lot_size),
            (Column::MinimumFill, terms.minimum_fill),
            (Column::ExpiresAt, terms.expires_at.unwrap_or(u64::MAX)),
        ]
    };
    let reference = &row.terms.client_reference;
    for ((column, expected), (_, actual)) in
        list_shared_cells(&first.terms).into_iter().zip(list_shared_cells(&row.terms))
    {
        if actual != expected {
            let [actual, expected] = [actual, expected].map(|value| match (column, value) {
                (Column::ExpiresAt, u64::MAX) => "no expiry".to_owned(),
                (Column::ExpiresAt, _) => crate::format_time(value),
                _ => value.to_string(),
            });
            let cause = format!(
                "{actual} conflicts with {expected} in row {}, which also has offer_ref {reference:?}; the rows of one offer may differ only in want_good and the limits",
                first.number
            );
            return Err(column.build_error(row.number, cause));
        }
    }
    if first.terms.wants.len() == MAX_WANT_COUNT {
        return Err(Column::OfferRef
            .build_error(row.number, format!("{reference:?} has more than {MAX_WANT_COUNT} alternatives")));
    }
    first.terms.wants.extend(row.terms.wants);
    Ok(())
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

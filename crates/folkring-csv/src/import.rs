//! Compares a valid file with the cluster's offers, and then posts its new offers and edits its changed ones.

use std::collections::HashSet;

use folkring_book::{MemberId, Offer, OfferId, OfferStatus, Revision, SLOT_COUNT, Slot};
use folkring_client::Client;
use futures::future::{LocalBoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::edits::{PendingEdit, write_edits};
use crate::matching::{Match, can_name_offer, get_key, list_contested_keys, match_offers, resolve_terms};
use crate::post_sequence::list_posted_ids;
use crate::posts::{ReferenceGroup, WriteCounts};
use crate::reader::Row;
use crate::request_ids::compute_terms_key;
use crate::spool::Spool;
use crate::{Error, ImportPlan, OfferFile, Result};

/// Twice the default of `max_pending_write_count`.
const MAX_PENDING_GROUP_COUNT: usize = 1 << 14;
const CHANGES_PER_ERROR: usize = 10;

/// An import that has been checked against the cluster and has not written anything.
pub struct Import {
    file: OfferFile,
    known_offers: Spool<Offer>,
    /// `known_offers` reflects every write up to this revision.
    comparison_revision: Revision,
    /// The rows whose `offer_id` the request ids have shown to be this cluster's.
    local_row_numbers: HashSet<u64>,
    plan: ImportPlan,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct ImportReport {
    /// The offers of the file that the cluster has acknowledged.
    pub offer_count: u64,
    /// Those that no earlier import had posted.
    pub added_count: u64,
    /// Those that were open with other terms.
    pub updated_count: u64,
    pub ignored_columns: Vec<String>,
}

/// The writes whose results have not been counted.
struct WriteQueue<'a> {
    client: &'a Client,
    groups: FuturesUnordered<LocalBoxFuture<'a, Result<WriteCounts>>>,
    comparison_revision: Revision,
    report: ImportReport,
}

impl Import {
    /// Fails if a row differs from its open offer, unless `allows_edits` and an edit can make them equal.
    pub async fn prepare(mut file: OfferFile, client: &Client, allows_edits: bool) -> Result<Self> {
        let comparison_revision = Revision(client.get_revision().await?);
        let mut known_offers = file.keys.download_offers(client).await?;
        // Nothing has closed in a new cluster, which receives the largest files.
        if client.get_revision().await? > 0 {
            let slots = list_unmatched_slots(&mut file, &mut known_offers)?;
            file.keys.download_closed_offers(client, slots, &mut known_offers).await?;
        }
        let mut plan = ImportPlan {
            offer_count: file.offer_count,
            absent_count: file.offer_count,
            ..ImportPlan::default()
        };
        let mut local_row_numbers = HashSet::new();
        if !known_offers.is_empty() {
            plan = ImportPlan::default();
            for index in 0..file.batch_count() {
                let (rows, offers) =
                    (file.read_batch(index)?, known_offers.read_share(index, file.batch_count())?);
                let mut matches = match_offers(&rows, &offers, &local_row_numbers);
                let row_numbers = list_local_rows(client, &rows, &matches).await?;
                if !row_numbers.is_empty() {
                    local_row_numbers.extend(row_numbers);
                    matches = match_offers(&rows, &offers, &local_row_numbers);
                }
                rows.iter()
                    .zip(matches)
                    .try_for_each(|(row, found)| plan.add_match(row, found, &file.header))?;
            }
        }
        plan.ignored_columns = file.header.ignored_columns.clone();
        if plan.changed_count > 0 && !allows_edits {
            return Err(Error::InvalidFile(format!(
                "{} of its offers are already open with other terms; pass --update to edit them, or use a new offer_ref for \
                 an additional offer:\n{}",
                plan.changed_count,
                plan.format_changes(CHANGES_PER_ERROR)
            )));
        }
        Ok(Self { file, known_offers, comparison_revision, local_row_numbers, plan })
    }

    pub fn plan(&self) -> &ImportPlan {
        &self.plan
    }

    /// Passes the number of offers acknowledged so far to `report_progress`.
    pub async fn write_offers(
        mut self,
        client: &Client,
        mut report_progress: impl FnMut(u64),
    ) -> Result<ImportReport> {
        let report = ImportReport {
            offer_count: self.plan.unchanged_count + self.plan.closed_count,
            ignored_columns: self.plan.ignored_columns,
            ..ImportReport::default()
        };
        let mut queue = WriteQueue {
            client,
            groups: FuturesUnordered::new(),
            comparison_revision: self.comparison_revision,
            report,
        };
        let batch_count = self.file.batch_count();
        for index in 0..batch_count {
            if queue.report.offer_count == self.plan.offer_count {
                break;
            }
            let (rows, offers) =
                (self.file.read_batch(index)?, self.known_offers.read_share(index, batch_count)?);
            let matches = match_offers(&rows, &offers, &self.local_row_numbers);
            queue.write_batch(rows, &offers, matches).await?;
            report_progress(queue.report.offer_count);
        }
        queue.collect_results(0).await?;
        Ok(queue.report)
    }
}

/// The numbers of the rows that name an imported offer, among those of references for which terms have overridden an `offer_id`.
async fn list_local_rows(client: &Client, rows: &[Row], matches: &[Match<'_>]) -> Result<Vec<u64>> {
    let keys = list_contested_keys(rows, matches);
    let reads = keys.iter().map(|&(member_id, reference)| list_posted_ids(client, member_id, reference));
    let mut posts = HashSet::new();
    for (&key, offer_ids) in keys.iter().zip(try_join_all(reads).await?) {
        posts.extend(offer_ids.into_iter().map(|offer_id| (key, offer_id)));
    }
    let local_rows = rows.iter().filter(|row| posts.contains(&(get_key(row), OfferId(row.offer_id))));
    Ok(local_rows.map(|row| row.number).collect())
}

/// One member of each slot with a row that equals no open offer, or whose `offer_id` may name a closed one.
fn list_unmatched_slots(
    file: &mut OfferFile,
    open_offers: &mut Spool<Offer>,
) -> Result<FxHashMap<Slot, MemberId>> {
    let mut slots = FxHashMap::default();
    for index in 0..file.batch_count() {
        if slots.len() == SLOT_COUNT {
            break;
        }
        let (rows, offers) = (file.read_batch(index)?, open_offers.read_share(index, file.batch_count())?);
        for (row, row_match) in rows.iter().zip(match_offers(&rows, &offers, &HashSet::new())) {
            if !matches!(row_match, Match::Equal(offer) if offer.offer_id.0 == row.offer_id || !can_name_offer(row))
            {
                slots.insert(row.terms.member_id.slot(), row.terms.member_id);
            }
        }
    }
    Ok(slots)
}

impl WriteQueue<'_> {
    async fn write_batch(&mut self, rows: Vec<Row>, offers: &[Offer], matches: Vec<Match<'_>>) -> Result<()> {
        let (mut group_indexes, mut groups) = (FxHashMap::default(), Vec::<ReferenceGroup>::new());
        let (mut paired_rows, mut edits) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        for (row, row_match) in rows.into_iter().zip(matches) {
            match row_match {
                Match::Equal(offer) | Match::Closed(offer) => paired_rows.push((row, offer)),
                Match::Absent => {
                    let key = (row.terms.member_id, row.terms.client_reference.clone());
                    let index = *group_indexes.entry(key).or_insert(groups.len());
                    groups.resize_with(group_indexes.len(), ReferenceGroup::default);
                    groups[index].add_absent_row(row);
                }
                Match::Different(offer) => {
                    let terms = resolve_terms(&row, offer);
                    let key = compute_terms_key(&terms);
                    edits.entry(key).or_default().push(PendingEdit::new(row.number, offer, terms));
                    paired_rows.push((row, offer));
                }
                Match::Ambiguous(_) | Match::Respelled(_) | Match::PossibleRemainder(_) => {
                    unreachable!("the plan has rejected row {}", row.number)
                }
            }
        }
        let find_group =
            |offer: &Offer| group_indexes.get(&(offer.member_id, offer.client_reference.clone())).copied();
        for (row, offer) in paired_rows {
            if let Some(index) = find_group(offer) {
                groups[index].add_paired_row(row, offer);
            }
        }
        for offer in offers.iter().filter(|offer| offer.status != OfferStatus::Open) {
            if let Some(index) = find_group(offer) {
                groups[index].add_closed_offer(offer);
            }
        }
        for group in groups {
            self.groups.push(group.post_rows(self.client, self.comparison_revision).boxed_local());
            self.collect_results(MAX_PENDING_GROUP_COUNT).await?;
        }
        if !edits.is_empty() {
            // If the posts find a concurrent import with other terms, this batch edits nothing.
            self.collect_results(0).await?;
        }
        for (key, edits) in edits {
            let offer_count = edits.len() as u64;
            let counts = WriteCounts { offer_count, added_count: 0, updated_count: offer_count };
            self.groups
                .push(write_edits(self.client, key, edits).map_ok(|()| counts).err_into().boxed_local());
            self.collect_results(MAX_PENDING_GROUP_COUNT).await?;
        }
        Ok(())
    }

    async fn collect_results(&mut self, max_pending_count: usize) -> Result<()> {
        while self.groups.len() > max_pending_count
            && let Some(counts) = self.groups.try_next().await?
        {
            self.report.offer_count += counts.offer_count;
            self.report.added_count += counts.added_count;
            self.report.updated_count += counts.updated_count;
        }
        Ok(())
    }
}

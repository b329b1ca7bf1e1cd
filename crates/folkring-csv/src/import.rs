//! Compares a valid file with the cluster's offers, and then posts its new offers and edits its changed ones.

use std::collections::VecDeque;

use folkring_api::encode_write;
use folkring_book::{
    Edit, MemberId, Offer, OfferId, OfferTerms, Operation, RequestId, Revision, SLOT_COUNT, Slot, StateEdit,
};
use folkring_client::Client;
use folkring_client::v1::{self, Outcome, Reason};
use futures::future::{BoxFuture, LocalBoxFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::matching::{Match, match_offers, resolve_terms};
use crate::posts::{PostCounts, ReferenceGroup};
use crate::reader::Row;
use crate::request_ids::{EditIds, RequestIds, compute_terms_key};
use crate::spool::Spool;
use crate::{Error, ImportPlan, OfferFile, Result};

/// Results are collected in submission order, this far behind.
const RESULT_QUEUE_LENGTH: usize = 1 << 15;
/// Twice the default of `max_pending_write_count`.
const MAX_PENDING_GROUP_COUNT: usize = 1 << 14;
const CHANGES_PER_ERROR: usize = 10;

/// An import that has been checked against the cluster and has not written anything.
pub struct Import {
    file: OfferFile,
    known_offers: Spool<Offer>,
    /// `known_offers` reflects every write up to this revision.
    comparison_revision: Revision,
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

/// An edit first uses an id of its terms, so that no import posts the row after the offer has closed. If an offer had these
/// terms before, that id is taken, and the edit is repeated with the next of `request_ids`.
struct PendingEdit {
    row_number: u64,
    offer_id: OfferId,
    old_version: Revision,
    operation: Operation,
    request_ids: EditIds,
    /// The index in `request_ids`. `None` if the offer has one of them already, so that the id names its version instead.
    id_index: Option<usize>,
    /// The write by which release 0.2.0 may have used an id for this offer.
    post: Operation,
    /// Whether the request is `post` instead of `operation`. Its id is known to be used, so it is not executed.
    is_repeating_post: bool,
}

/// The writes whose results have not been counted.
struct WriteQueue<'a> {
    client: &'a Client,
    posts: FuturesUnordered<LocalBoxFuture<'a, Result<PostCounts>>>,
    results: VecDeque<(BoxFuture<'static, v1::WriteResult>, Box<PendingEdit>)>,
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
        if !known_offers.is_empty() {
            plan = ImportPlan::default();
            for index in 0..file.batch_count() {
                let (rows, offers) =
                    (file.read_batch(index)?, known_offers.read_share(index, file.batch_count())?);
                rows.iter()
                    .zip(match_offers(&rows, &offers))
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
        Ok(Self { file, known_offers, comparison_revision, plan })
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
            posts: FuturesUnordered::new(),
            results: VecDeque::new(),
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
            queue.write_batch(rows, &offers).await?;
            report_progress(queue.report.offer_count);
        }
        queue.collect_posts(0).await?;
        queue.collect_results(0).await?;
        Ok(queue.report)
    }
}

/// One member of each slot with a row that equals no open offer.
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
        for (row, row_match) in rows.iter().zip(match_offers(&rows, &offers)) {
            if !matches!(row_match, Match::Equal(_)) {
                slots.insert(row.terms.member_id.slot(), row.terms.member_id);
            }
        }
    }
    Ok(slots)
}

impl WriteQueue<'_> {
    async fn write_batch(&mut self, rows: Vec<Row>, offers: &[Offer]) -> Result<()> {
        let (matches, mut request_ids) = (match_offers(&rows, offers), RequestIds::default());
        let (mut group_indexes, mut groups) = (FxHashMap::default(), Vec::<ReferenceGroup>::new());
        let (mut paired_offers, mut edits) = (Vec::new(), Vec::new());
        for (row, row_match) in rows.into_iter().zip(matches) {
            match row_match {
                Match::Equal(offer) | Match::Closed(offer) => {
                    request_ids.add_unchanged_offer(compute_terms_key(&row.terms));
                    paired_offers.push(offer);
                }
                Match::Absent => {
                    let key = (row.terms.member_id, row.terms.client_reference.clone());
                    let index = *group_indexes.entry(key).or_insert(groups.len());
                    groups.resize_with(group_indexes.len(), ReferenceGroup::default);
                    groups[index].add_absent_row(row);
                }
                Match::Different(offer) => {
                    let terms = resolve_terms(&row, offer);
                    request_ids.add_edit(compute_terms_key(&terms));
                    paired_offers.push(offer);
                    edits.push((row.number, offer, terms));
                }
                Match::Ambiguous(_) | Match::Respelled(_) | Match::PossibleRemainder(_) => {
                    unreachable!("the plan has rejected row {}", row.number)
                }
            }
        }
        for offer in paired_offers {
            if let Some(&index) = group_indexes.get(&(offer.member_id, offer.client_reference.clone())) {
                groups[index].add_paired_offer(offer);
            }
        }
        for mut group in groups {
            group.count_identical_rows(&mut request_ids);
            self.posts.push(group.post_rows(self.client, self.comparison_revision).boxed_local());
            self.collect_posts(MAX_PENDING_GROUP_COUNT).await?;
        }
        for (row_number, offer, terms) in edits {
            // Posts must not find the ids of this import's edits, and hold the client's permits while they are not polled.
            self.collect_posts(0).await?;
            let ids = request_ids.allocate_edit_ids(compute_terms_key(&terms));
            self.submit_edit(PendingEdit::new(row_number, ids, offer, terms).into()).await;
            self.collect_results(RESULT_QUEUE_LENGTH).await?;
        }
        Ok(())
    }

    async fn collect_posts(&mut self, max_pending_count: usize) -> Result<()> {
        while self.posts.len() > max_pending_count
            && let Some(counts) = self.posts.try_next().await?
        {
            self.report.offer_count += counts.offer_count;
            self.report.added_count += counts.added_count;
        }
        Ok(())
    }

    async fn submit_edit(&mut self, edit: Box<PendingEdit>) {
        let request_id = edit.format_request_id();
        let operation = if edit.is_repeating_post { &edit.post } else { &edit.operation };
        let result = self.client.submit(encode_write(&request_id, operation)).await;
        self.results.push_back((result.boxed(), edit));
    }

    async fn collect_results(&mut self, max_pending_count: usize) -> Result<()> {
        while self.results.len() > max_pending_count
            && let Some((result, mut edit)) = self.results.pop_front()
        {
            if !self.report.add_edit_result(result.await, &mut edit)? {
                self.submit_edit(edit).await;
            }
        }
        Ok(())
    }
}

/// The edit names no `expected_version`: it sets the lifetime total, so a concurrent fill stays valid.
pub(crate) fn build_edit(offer: &Offer, terms: OfferTerms) -> Operation {
    let state = StateEdit {
        expected_version: None,
        quantity: Some(terms.quantity),
        lot_size: Some(terms.lot_size),
        minimum_fill: Some(terms.minimum_fill),
        expires_at: Some(terms.expires_at),
    };
    let edit = Edit { state, wants: Some(terms.wants), client_reference: None };
    Operation::Edit { member_id: offer.member_id, offer_id: offer.offer_id, edit }
}

impl PendingEdit {
    fn new(row_number: u64, request_ids: EditIds, offer: &Offer, terms: OfferTerms) -> Self {
        Self {
            row_number,
            offer_id: offer.offer_id,
            old_version: offer.version,
            post: Operation::Post(terms.clone()),
            operation: build_edit(offer, terms),
            request_ids,
            id_index: Some(0),
            is_repeating_post: false,
        }
    }

    fn format_request_id(&self) -> RequestId {
        match self.id_index {
            Some(index) => self.request_ids.format_id(index),
            None => format!("{}-v{}", self.request_ids.format_id(0), self.old_version).as_str().into(),
        }
    }
}

impl ImportReport {
    /// Returns `false` if an earlier write had taken the edit's id, so that it must be repeated with its next one.
    fn add_edit_result(&mut self, result: v1::WriteResult, edit: &mut PendingEdit) -> Result<bool> {
        let (is_committed, reason) = (result.outcome() == Outcome::Committed, result.reason());
        if is_committed && !edit.is_repeating_post && result.revision > edit.old_version.0 {
            self.offer_count += 1;
            self.updated_count += 1;
            return Ok(true);
        }
        if (is_committed || reason == Reason::IdConflict)
            && let Some(index) = edit.id_index
        {
            edit.is_repeating_post = !is_committed && !edit.is_repeating_post;
            if result.offer.is_some_and(|offer| offer.offer_id == edit.offer_id.0) {
                // This offer has an id of these terms already, and a second one would count as another offer.
                edit.id_index = None;
            } else if !edit.is_repeating_post {
                edit.id_index = Some(index + 1);
            }
            return Ok(false);
        }
        let mut message = format!("the edit for row {} failed: {}", edit.row_number, result.message);
        if reason == Reason::OfferClosed {
            message += "; a repeated import posts this row as a new offer";
        }
        Err(folkring_client::Error::new(reason, message).into())
    }
}

//! Compares a valid file with the cluster's offers, and then posts its new offers and edits its changed ones.

use std::collections::VecDeque;

use folkring_api::encode_write;
use folkring_book::{
    Edit, MemberId, Offer, OfferId, OfferTerms, Operation, RequestId, Revision, SLOT_COUNT, Slot, StateEdit,
};
use folkring_client::Client;
use folkring_client::v1::{self, Outcome, Reason};
use futures::FutureExt;
use futures::future::BoxFuture;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::matching::{Match, match_offers, resolve_terms};
use crate::reader::Row;
use crate::request_ids::{RequestIds, compute_terms_key};
use crate::spool::Spool;
use crate::{Error, ImportPlan, OfferFile, Result};

/// Results are collected in submission order, this far behind.
const RESULT_QUEUE_LENGTH: usize = 1 << 15;
const CHANGES_PER_ERROR: usize = 10;

/// An import that has been checked against the cluster and has not written anything.
pub struct Import {
    file: OfferFile,
    known_offers: Spool<Offer>,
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

/// An edit first uses the id of its row's post, so that no import posts the row after the offer has closed. If the offer
/// had these terms before, that id is taken, and the edit is repeated with `fallback_id`.
struct PendingEdit {
    row_number: u64,
    old_version: Revision,
    operation: Operation,
    fallback_id: Option<RequestId>,
}

/// The writes whose results have not been counted.
struct WriteQueue<'a> {
    client: &'a Client,
    results: VecDeque<(BoxFuture<'static, v1::WriteResult>, Option<Box<PendingEdit>>)>,
    start_revision: u64,
    report: ImportReport,
}

impl Import {
    /// Fails if a row differs from its open offer, unless `allows_edits` and an edit can make them equal.
    pub async fn prepare(mut file: OfferFile, client: &Client, allows_edits: bool) -> Result<Self> {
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
                    .try_for_each(|(row, found)| plan.add_match(row, found))?;
            }
        }
        plan.ignored_columns = file.ignored_columns.clone();
        if plan.changed_count > 0 && !allows_edits {
            return Err(Error::InvalidFile(format!(
                "{} of its offers are already open with other terms; pass --update to edit them, or use a new offer_ref for \
                 an additional offer:\n{}",
                plan.changed_count,
                plan.format_changes(CHANGES_PER_ERROR)
            )));
        }
        Ok(Self { file, known_offers, plan })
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
        let start_revision = client.get_revision().await?;
        let report = ImportReport {
            offer_count: self.plan.unchanged_count + self.plan.closed_count,
            ignored_columns: self.plan.ignored_columns,
            ..ImportReport::default()
        };
        let mut queue = WriteQueue { client, results: VecDeque::new(), start_revision, report };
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
        for (row, row_match) in rows.iter().zip(&matches) {
            if let Match::Equal(offer) | Match::Closed(offer) = row_match {
                request_ids.add_paired_offer(compute_terms_key(&row.terms), offer.offer_id);
            }
        }
        let mut additional_posts = Vec::new();
        for (row, row_match) in rows.into_iter().zip(matches) {
            match row_match {
                Match::Equal(_) | Match::Closed(_) => {}
                Match::Absent => match compute_terms_key(&row.terms) {
                    key if request_ids.has_paired_offer(key) => additional_posts.push(row.terms),
                    key => self.submit_post(&request_ids.allocate_id(key), row.terms).await,
                },
                Match::Different(offer) => {
                    let terms = resolve_terms(&row, offer);
                    let request_id = request_ids.allocate_edit_id(compute_terms_key(&terms));
                    self.submit_edit(
                        &request_id,
                        PendingEdit::new(row.number, &request_id, offer, terms).into(),
                    )
                    .await;
                }
                Match::Ambiguous(_) | Match::Respelled(_) => {
                    unreachable!("the plan has rejected row {}", row.number)
                }
            }
            self.collect_results(RESULT_QUEUE_LENGTH).await?;
        }
        self.post_additional_offers(additional_posts, request_ids).await
    }

    /// Posts offers whose terms an existing offer of the file has too, each under the first id that no such offer has used.
    async fn post_additional_offers(
        &mut self,
        posts: Vec<OfferTerms>,
        mut request_ids: RequestIds,
    ) -> Result<()> {
        let client = self.client;
        let submit_post = async |request_id: RequestId, terms: OfferTerms| {
            (client.submit(encode_write(&request_id, &Operation::Post(terms.clone()))).await, terms)
        };
        let mut results = VecDeque::new();
        for terms in posts {
            results.push_back(submit_post(request_ids.allocate_id(compute_terms_key(&terms)), terms).await);
        }
        while let Some((result, terms)) = results.pop_front() {
            let result = result.await;
            let offer_id = result.offer.as_ref().map(|offer| OfferId(offer.offer_id));
            if (offer_id.is_some() || result.reason() == Reason::IdConflict)
                && let Some(request_id) = request_ids.replace_id(compute_terms_key(&terms), offer_id)
            {
                results.push_back(submit_post(request_id, terms).await);
            } else {
                self.report.add_post_result(result, self.start_revision)?;
            }
        }
        Ok(())
    }

    async fn submit_post(&mut self, request_id: &RequestId, terms: OfferTerms) {
        let result = self.client.submit(encode_write(request_id, &Operation::Post(terms))).await;
        self.results.push_back((result.boxed(), None));
    }

    async fn submit_edit(&mut self, request_id: &RequestId, edit: Box<PendingEdit>) {
        let result = self.client.submit(encode_write(request_id, &edit.operation)).await;
        self.results.push_back((result.boxed(), Some(edit)));
    }

    async fn collect_results(&mut self, max_pending_count: usize) -> Result<()> {
        while self.results.len() > max_pending_count
            && let Some((result, edit)) = self.results.pop_front()
        {
            let Some(mut edit) = edit else {
                self.report.add_post_result(result.await, self.start_revision)?;
                continue;
            };
            if let Some(request_id) = self.report.add_edit_result(result.await, &mut edit)? {
                self.submit_edit(&request_id, edit).await;
            }
        }
        Ok(())
    }
}

impl PendingEdit {
    /// The edit names no `expected_version`: it sets the lifetime total, so a concurrent fill stays valid.
    fn new(row_number: u64, request_id: &RequestId, offer: &Offer, terms: OfferTerms) -> Self {
        let state = StateEdit {
            expected_version: None,
            quantity: Some(terms.quantity),
            lot_size: Some(terms.lot_size),
            minimum_fill: Some(terms.minimum_fill),
            expires_at: Some(terms.expires_at),
        };
        let edit = Edit { state, wants: Some(terms.wants), client_reference: None };
        Self {
            row_number,
            old_version: offer.version,
            operation: Operation::Edit { member_id: offer.member_id, offer_id: offer.offer_id, edit },
            fallback_id: Some(format!("{request_id}-v{}", offer.version).as_str().into()),
        }
    }
}

impl ImportReport {
    fn add_post_result(&mut self, result: v1::WriteResult, start_revision: u64) -> Result<()> {
        match (result.outcome(), result.reason()) {
            (Outcome::Committed, _) => self.added_count += u64::from(result.revision > start_revision),
            // The same offer was imported by an edit, or with its alternatives in another order.
            (_, Reason::IdConflict) => {}
            (_, reason) => return Err(folkring_client::Error::new(reason, result.message).into()),
        }
        self.offer_count += 1;
        Ok(())
    }

    /// Returns the id with which to repeat the edit, if an earlier write had taken its id.
    fn add_edit_result(
        &mut self,
        result: v1::WriteResult,
        edit: &mut PendingEdit,
    ) -> Result<Option<RequestId>> {
        let (is_committed, reason) = (result.outcome() == Outcome::Committed, result.reason());
        if is_committed && result.revision > edit.old_version.0 {
            self.offer_count += 1;
            self.updated_count += 1;
            return Ok(None);
        }
        if (is_committed || reason == Reason::IdConflict) && edit.fallback_id.is_some() {
            return Ok(edit.fallback_id.take());
        }
        let mut message = format!("the edit for row {} failed: {}", edit.row_number, result.message);
        if reason == Reason::OfferClosed {
            message += "; a repeated import posts this row as a new offer";
        }
        Err(folkring_client::Error::new(reason, message).into())
    }
}

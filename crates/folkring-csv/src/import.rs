//! Compares a valid file with the cluster's offers, and then puts each offer under its `offer_ref`.
//!
//! The keys alone keep repeated and concurrent imports from posting an offer twice. The comparison lets a file that cannot be
//! imported fail before any write, and finds the offers to adopt and to cancel.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::SystemTime;

use folkring_book::{Offer, OfferId, OfferStatus, OfferTerms, UnixMillis};
use folkring_client::v1::{self, Outcome, PutResult, Reason};
use folkring_client::{Client, Operation};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::{JoinHandle, JoinSet};

use crate::earlier_imports::find_imported_offer;
use crate::header::Column;
use crate::known_offers::{KnownOffer, KnownOffers};
use crate::matching::{Match, have_equal_terms, match_rows};
use crate::plan::{ListedOffer, RefusedOffer, format_entries, insert_entry};
use crate::reader::Row;
use crate::steps::{Action, Step, StepRules};
use crate::{Error, ImportPlan, ImportReport, OfferFile, Result};

/// Twice the default of `max_pending_write_count`.
const MAX_PENDING_STEP_COUNT: usize = 1 << 14;
const CHANGES_PER_ERROR: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportMode {
    /// Creates the absent offers. An open offer with other terms is an error.
    Add,
    /// Also edits open offers. `quantity` is the lifetime total.
    Update,
    /// The file is the catalogue of its members. `quantity` is what remains, omitted offers are cancelled, and closed ones are
    /// reopened unless their owners cancelled them.
    Sync,
}

/// An import that has been checked against the cluster and has not written anything.
pub struct Import {
    file: OfferFile,
    mode: ImportMode,
    start_time: UnixMillis,
    known: KnownOffers,
    /// By row number: the offers that [`find_imported_offer`] has found.
    imported_offers: FxHashMap<u64, OfferId>,
    /// By row number: why a suspension has refused that search. A put of such a row after a resume could post it twice.
    unchecked_rows: FxHashMap<u64, folkring_client::Error>,
    plan: ImportPlan,
    /// Whether some step of `plan` is [uncertain](Step::is_uncertain).
    is_plan_uncertain: bool,
}

impl Import {
    /// Fails if a row cannot be imported in this `mode`.
    pub async fn prepare(file: OfferFile, client: &Client, mode: ImportMode) -> Result<Self> {
        if let Some(row_number) = file.first_zero_quantity_row.filter(|_| mode != ImportMode::Sync) {
            let cause = "0 is valid only with --sync, which then cancels the offer";
            return Err(Column::Quantity.build_error(row_number, cause));
        }
        let known = KnownOffers::download(client, &file).await?;
        if !file.format.has_exact_references {
            file.long_ids.check_neighbors(client).await?;
        }
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (imported_offers, unchecked_rows, plan) = Default::default();
        let mut import = Self {
            file,
            mode,
            start_time,
            known,
            imported_offers,
            unchecked_rows,
            plan,
            is_plan_uncertain: false,
        };
        if import.known.offers.is_empty() && !import.known.is_incomplete && mode != ImportMode::Sync {
            (import.plan.offer_count, import.plan.absent_count) =
                (import.file.offer_count, import.file.offer_count);
        } else {
            import.compare_offers(client).await?;
        }
        import.plan.ignored_columns = import.file.header.ignored_columns.clone();
        let ImportPlan { changed_count, changes, .. } = &import.plan;
        if *changed_count > 0 && mode == ImportMode::Add {
            return Err(Error::InvalidFile(format!(
                "{changed_count} of its offers are already open with other terms; pass --update to edit them, or use a new \
                 offer_ref for an additional offer:\n{}",
                format_entries(changes, *changed_count, CHANGES_PER_ERROR)
            )));
        }
        Ok(import)
    }

    pub fn offer_count(&self) -> u64 {
        self.file.offer_count
    }

    async fn compare_offers(&mut self, client: &Client) -> Result<()> {
        let (mut plan, mut imported_offers, mut is_uncertain) =
            (ImportPlan::default(), FxHashMap::default(), false);
        let mut unchecked_rows = FxHashMap::default();
        let revision = match self.known.is_incomplete && !self.file.format.has_exact_references {
            true => Some(client.get_revision().await?),
            false => None,
        };
        for (index, steps) in self.list_batches().enumerate() {
            let mut steps = steps?;
            let new_steps =
                steps.iter().filter(|step| step.is_uncertain && matches!(step.action, Action::Create));
            let reads = stream::iter(new_steps).map(async |Step { row, .. }| {
                let found = match find_unkeyed_import(client, row).await {
                    Err(Error::Cluster(error)) if error.reason == Reason::MemberSuspended => {
                        return Ok((row.number, Err(error)));
                    }
                    found => found?,
                };
                if let Some(revision) = revision.filter(|_| found.is_none()) {
                    check_removed_offer(client, row, revision).await?;
                }
                Ok::<_, Error>((row.number, Ok(found)))
            });
            let results: Vec<_> = reads.buffer_unordered(MAX_PENDING_STEP_COUNT).try_collect().await?;
            let previous_count = imported_offers.len();
            for (row_number, result) in results {
                match result {
                    Ok(found) => imported_offers.extend(found.map(|offer_id| (row_number, offer_id))),
                    Err(refusal) => _ = unchecked_rows.insert(row_number, refusal),
                }
            }
            if imported_offers.len() > previous_count {
                steps = self.list_steps(index, &imported_offers)?;
            }
            for step in &steps {
                plan.add_step(step, self.mode);
                is_uncertain |= step.is_uncertain;
            }
        }
        (self.plan, self.imported_offers, self.is_plan_uncertain) = (plan, imported_offers, is_uncertain);
        self.unchecked_rows = unchecked_rows;
        Ok(())
    }

    fn list_batches(&self) -> impl Iterator<Item = Result<Vec<Step>>> {
        self.file.map_batches(|index| self.list_steps(index, &self.imported_offers))
    }

    /// In the order of the rows. The cancels of omitted offers come first.
    fn list_steps(&self, index: usize, imported_offers: &FxHashMap<u64, OfferId>) -> Result<Vec<Step>> {
        let mut rows = self.file.read_batch(index)?;
        let mut offers = self.known.offers.read_share(index, self.file.batch_count())?;
        offers.sort_unstable_by_key(|offer| {
            (offer.terms.member_id, offer.offer_id.post_revision(), offer.is_open())
        });
        offers.dedup_by_key(|offer| offer.offer_id);
        let offers = offers.chunk_by(|left, right| left.terms.member_id == right.terms.member_id);
        let offers = FxHashMap::from_iter(offers.map(|offers| (offers[0].terms.member_id, offers)));
        rows.sort_unstable_by_key(|row| (row.terms.member_id, row.number));

        let rules = StepRules { mode: self.mode, header: &self.file.header, start_time: self.start_time };
        let (mut actions, mut cancels) = (Vec::with_capacity(rows.len()), Vec::new());
        for rows in rows.chunk_by(|left, right| left.terms.member_id == right.terms.member_id) {
            let offers = offers.get(&rows[0].terms.member_id).copied().unwrap_or_default();
            let found = match_rows(rows, offers, imported_offers, !self.file.format.has_exact_references)?;
            let changed_offers = found.omitted_offers.iter().filter(|offer| offer.has_changed);
            let changed_goods = FxHashSet::from_iter(changed_offers.map(|offer| offer.terms.give_good));
            for (row, &row_match) in rows.iter().zip(&found.matches) {
                actions.push(match rules.select_action(row, row_match)? {
                    Action::Create
                        if row_match == Match::Absent && imported_offers.contains_key(&row.number) =>
                    {
                        (Action::LeaveClosed(None), false)
                    }
                    Action::Create => (
                        Action::Create,
                        self.known.is_incomplete || changed_goods.contains(&row.terms.give_good),
                    ),
                    action @ Action::Reopen(_) => (action, true),
                    action => (action, false),
                });
            }
            let is_cancelled =
                |offer: &&KnownOffer| self.mode == ImportMode::Sync && offer.has_key && offer.is_open();
            cancels
                .extend(found.omitted_offers.into_iter().filter(is_cancelled).map(Step::for_omitted_offer));
        }
        let steps = rows.into_iter().zip(actions).map(|(row, (action, is_uncertain))| Step {
            row,
            action,
            is_uncertain,
        });
        let mut steps = Vec::from_iter(cancels.into_iter().chain(steps));
        steps.sort_by_cached_key(|step| step.row.number);
        Ok(steps)
    }

    /// Writes nothing. Dry runs of the puts decide the uncertain steps.
    pub async fn into_plan(self, client: &Client) -> Result<ImportPlan> {
        if !self.is_plan_uncertain {
            return Ok(self.plan);
        }
        let test_step = async |mut step: Step| {
            if step.is_uncertain
                && let Some(Operation::Put(put)) = step.build_write(self.mode)
            {
                let result = client.write(Operation::Put(v1::PutOfferRequest { dry_run: true, ..put })).await;
                if check_result(&step.row, &result).map(|()| result.put_result())? == PutResult::Closed {
                    step.action =
                        Action::LeaveClosed(result.offer.map(|offer| Box::new(summarize_offer(&offer))));
                }
            }
            Ok::<_, Error>(step)
        };
        let mut plan =
            ImportPlan { ignored_columns: self.plan.ignored_columns.clone(), ..ImportPlan::default() };
        for batch in self.list_batches() {
            let mut steps = stream::iter(batch?).map(test_step).buffer_unordered(MAX_PENDING_STEP_COUNT);
            while let Some(step) = steps.try_next().await? {
                plan.add_step(&step, self.mode);
            }
        }
        Ok(plan)
    }

    /// Divides the writes among `clients`, which must not be empty. One client and its gateway each write on one core.
    /// Passes the number of offers acknowledged so far to `report_progress`. Check the report's `refused_count`.
    pub async fn write_offers(
        self,
        clients: &[Client],
        report_progress: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<ImportReport> {
        let ignored_columns = self.plan.ignored_columns.clone();
        let writes = Arc::new(SharedWrites {
            import: self,
            next_batch_index: AtomicUsize::new(0),
            offer_count: AtomicU64::new(0),
            report_progress: Box::new(report_progress),
        });
        let mut tasks =
            JoinSet::from_iter(clients.iter().map(|client| writes.clone().write_batches(client.clone())));
        let mut report = ImportReport { ignored_columns, ..ImportReport::default() };
        while let Some(result) = tasks.join_next().await {
            report.merge(result.map_err(std::io::Error::other)??);
        }
        Ok(report)
    }
}

struct SharedWrites {
    import: Import,
    next_batch_index: AtomicUsize,
    offer_count: AtomicU64,
    report_progress: Box<dyn Fn(u64) + Send + Sync>,
}

impl SharedWrites {
    /// Yields `None` if every batch has been taken.
    fn take_batch(self: &Arc<Self>) -> JoinHandle<Option<Result<Vec<Step>>>> {
        let (writes, index) = (self.clone(), self.next_batch_index.fetch_add(1, Relaxed));
        tokio::task::spawn_blocking(move || {
            let import = &writes.import;
            (index < import.file.batch_count()).then(|| import.list_steps(index, &import.imported_offers))
        })
    }

    async fn write_batches(self: Arc<Self>, client: Client) -> Result<ImportReport> {
        let (mut report, mut pending_steps) = (ImportReport::default(), VecDeque::new());
        let mut next_batch = self.take_batch();
        while let Some(steps) = next_batch.await.map_err(std::io::Error::other)?.transpose()? {
            next_batch = self.take_batch();
            let previous_count = report.offer_count;
            write_preceding_operations(&client, &steps).await?;
            for step in steps {
                if let Some(refusal) = self.import.unchecked_rows.get(&step.row.number) {
                    report.add_refusal(&step.row, refusal.reason, &refusal.message);
                    continue;
                }
                match step.build_write(self.import.mode) {
                    Some(operation) => pending_steps.push_back((step, client.submit(operation).await)),
                    None => report.add_unwritten_step(&step),
                }
                if pending_steps.len() > MAX_PENDING_STEP_COUNT
                    && let Some((step, result)) = pending_steps.pop_front()
                {
                    report.add_result(&client, &step, result.await).await?;
                }
            }
            let added_count = report.offer_count - previous_count;
            (self.report_progress)(self.offer_count.fetch_add(added_count, Relaxed) + added_count);
        }
        for (step, result) in pending_steps {
            report.add_result(&client, &step, result.await).await?;
        }
        Ok(report)
    }
}

/// Like [`find_imported_offer`], unless the row's key exists and so decides.
async fn find_unkeyed_import(client: &Client, Row { terms, .. }: &Row) -> Result<Option<OfferId>> {
    let Some(offer_id) = find_imported_offer(client, terms).await? else { return Ok(None) };
    Ok(client
        .get_offer_by_key(terms.member_id.0, &terms.client_reference)
        .await?
        .is_none()
        .then_some(offer_id))
}

/// Nothing remains of a closed offer without a key after `fill_retention_ms`, so its exported row looks like another cluster's.
async fn check_removed_offer(client: &Client, row: &Row, revision: u64) -> Result<()> {
    let (offer_id, OfferTerms { member_id, client_reference, .. }) = (OfferId(row.offer_id), &row.terms);
    let is_possible_id =
        (1..=revision).contains(&offer_id.post_revision().0) && offer_id.slot() == member_id.slot();
    if !is_possible_id || client.get_offer_by_key(member_id.0, client_reference).await?.is_some() {
        return Ok(());
    }
    let cause = format!(
        "offer {offer_id} may have closed in this cluster before fill_retention_ms removed it; delete the row if so, or \
         pass --exact-references to post it, as for an export of another cluster"
    );
    Err(Column::OfferId.build_error(row.number, cause))
}

async fn write_preceding_operations(client: &Client, steps: &[Step]) -> Result<()> {
    let mut sequences = Vec::new();
    for step in steps {
        let operations = step.list_preceding_writes();
        if operations.is_empty() {
            continue;
        }
        sequences.push(async move {
            for operation in operations {
                check_result(&step.row, &client.write(operation).await)?;
            }
            Ok(())
        });
    }
    stream::iter(sequences).buffer_unordered(MAX_PENDING_STEP_COUNT).try_collect().await
}

/// Has only the id and the status, which are all that the cluster keeps of an offer beyond `fill_retention_ms`.
fn summarize_offer(offer: &v1::Offer) -> KnownOffer {
    let status = match offer.status() {
        v1::OfferStatus::Filled => OfferStatus::Filled,
        v1::OfferStatus::Cancelled => OfferStatus::Cancelled,
        v1::OfferStatus::Expired => OfferStatus::Expired,
        _ => OfferStatus::Open,
    };
    KnownOffer { offer_id: OfferId(offer.offer_id), status, ..KnownOffer::default() }
}

fn check_result(row: &Row, result: &v1::WriteResult) -> Result<()> {
    match (result.outcome(), result.reason()) {
        (Outcome::Committed | Outcome::Valid, _) => Ok(()),
        (_, Reason::KeyConflict) => Err(Error::ConcurrentWrite {
            row_number: row.number,
            offer_id: OfferId(result.conflicting_offer_id.unwrap_or_default()),
        }),
        (_, reason) => {
            let message = format!("{}: {}", ListedOffer::new(row, None), result.message);
            Err(folkring_client::Error::new(reason, message).into())
        }
    }
}

/// Whether a control refuses only this member's write, so that the other members' rows can still commit.
fn is_member_refusal(result: &v1::WriteResult) -> bool {
    match result.reason() {
        Reason::MemberSuspended => true,
        // Only the message tells this quota from that of a paused subject.
        Reason::QuotaExceeded => result.message.contains("open_offers_per_member"),
        _ => false,
    }
}

/// A put also compares the order of the alternatives, which a concurrent import may have had otherwise.
async fn has_equal_offer(client: &Client, Row { terms, .. }: &Row) -> Result<bool> {
    let found = client.get_offer_by_key(terms.member_id.0, &terms.client_reference).await?;
    let offer = found.and_then(|found| Offer::try_from(found.offer?).ok());
    Ok(offer.is_some_and(|offer| have_equal_terms(&KnownOffer::from(offer).terms, terms)))
}

impl ImportReport {
    fn add_closed_offer(&mut self, row: &Row, offer: Option<&KnownOffer>) {
        self.closed_count += 1;
        insert_entry(&mut self.closed_offers, row, || ListedOffer::from_known_offer(row, offer));
    }

    fn add_refusal(&mut self, row: &Row, reason: Reason, message: &str) {
        self.refused_count += 1;
        insert_entry(&mut self.refused_offers, row, || RefusedOffer {
            offer: ListedOffer::new(row, None),
            reason: reason.as_str_name(),
            message: message.to_owned(),
        });
    }

    fn add_unwritten_step(&mut self, Step { row, action, .. }: &Step) {
        self.offer_count += 1;
        if let Action::LeaveClosed(offer) = action {
            self.add_closed_offer(row, offer.as_deref());
        }
    }

    async fn add_result(&mut self, client: &Client, step: &Step, result: v1::WriteResult) -> Result<()> {
        let Step { row, action, .. } = step;
        if is_member_refusal(&result) {
            self.add_refusal(row, result.reason(), &result.message);
            return Ok(());
        }
        if result.reason() != Reason::KeyConflict || !Box::pin(has_equal_offer(client, row)).await? {
            check_result(row, &result)?;
        }
        self.offer_count += u64::from(row.number > 0);
        let get_offer = || result.offer.as_deref().map(summarize_offer);
        match (action, result.put_result()) {
            (Action::Cancel(_), _) => {
                self.cancelled_count += 1;
                insert_entry(&mut self.cancelled_offers, row, || {
                    ListedOffer::from_known_offer(row, get_offer().as_ref())
                });
            }
            (_, PutResult::Closed) => self.add_closed_offer(row, get_offer().as_ref()),
            (Action::Adopt(_), _) | (_, PutResult::Unchanged | PutResult::Unspecified) => {}
            (Action::Replace(_), _) | (_, PutResult::Updated) => self.updated_count += 1,
            (_, PutResult::Created) => self.added_count += 1,
        }
        Ok(())
    }
}

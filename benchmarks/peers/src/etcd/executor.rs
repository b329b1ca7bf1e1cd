//! Commits requests optimistically: validates them against the watch cache, then sends the leader one
//! compare-and-swap for each valid request, nested in one transaction.
//!
//! etcd runs no code of its users, so the rules run here, and their CPU time is not charged to etcd.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::BufMut;
use folkring_checker::event::Operation;
use folkring_peers::record::{Change, Offer};
use folkring_peers::rules::apply_operation;
use folkring_peers::verdict::Verdict;
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tonic::transport::Channel;

use super::api::kv_client::KvClient;
use super::api::request_op::Request;
use super::api::{Compare, PutRequest, RequestOp, TxnRequest, compare};
use super::cache::Cache;
use super::keys::*;
use crate::driver::{Executor, Job, Queue, send_verdicts};

/// The time that the cache gets to catch up before a request is validated again.
const RETRY_DELAY: Duration = Duration::from_millis(1);

pub struct OptimisticExecutor {
    pub cache: watch::Receiver<Cache>,
    pub leader: KvClient<Channel>,
    /// Receives the requests that lost a race, that are ahead of the cache, or that share a key with an
    /// earlier one in their batch.
    pub retry_queue: Queue,
}

/// The requests of one call, by the result of their validation.
#[derive(Default)]
struct Batch {
    verdicts: Vec<(Job, Verdict)>,
    deferred_jobs: Vec<Job>,
    changes: Vec<(Job, Change)>,
    /// One for each of `changes`.
    transactions: Vec<TxnRequest>,
    compared_keys: FxHashSet<Vec<u8>>,
}

impl Batch {
    fn add_job(&mut self, job: Job, cache: &Cache) {
        if let Some(verdict) = cache.find_verdict(&job) {
            return self.verdicts.push((job, verdict));
        }
        let Some(offers) = cache.find_offers(&job) else { return self.deferred_jobs.push(job) };
        let revision = encode_version(self.changes.len());
        let change = match apply_operation(&job.operation, offers.clone(), revision) {
            Ok(offers) => Change { revision, offers },
            Err(reason) => return self.verdicts.push((job, Verdict::Rejected(reason))),
        };
        let transaction = create_compare_and_swap(&job, &offers, &change);
        let keys = transaction.compare.iter().map(|compare| &compare.key);
        if self.changes.len() as u64 == MAX_BATCH_SIZE
            || keys.clone().any(|key| self.compared_keys.contains(key))
        {
            return self.deferred_jobs.push(job);
        }
        self.compared_keys.extend(keys.cloned());
        self.transactions.push(transaction);
        self.changes.push((job, change));
    }
}

fn create_transaction(requests: impl IntoIterator<Item = Request>) -> TxnRequest {
    let success = requests.into_iter().map(|request| RequestOp { request: Some(request) }).collect();
    TxnRequest { compare: Vec::new(), success }
}

/// Stores `change` if the request id is new and `offers` are unchanged.
fn create_compare_and_swap(job: &Job, offers: &[Offer], change: &Change) -> TxnRequest {
    let mut value = Vec::new();
    value.put_u64(job.body_hash);
    value.put_u64(change.revision);
    change.offers.iter().for_each(|offer| offer.encode(&mut value));
    let mut puts = vec![PutRequest { key: encode_request_key(job.request_id), value }];
    for offer in change.list_changed_offers() {
        let mut value = Vec::new();
        offer.encode(&mut value);
        puts.push(PutRequest { key: encode_offer_key(offer.offer_id), value });
    }
    let existing_offers = if matches!(*job.operation, Operation::Post(_)) { &[] } else { offers };
    let compare = existing_offers
        .iter()
        .map(|offer| (encode_offer_key(offer.offer_id), compute_etcd_revision(offer.version)))
        .chain([(encode_request_key(job.request_id), 0)])
        .map(|(key, revision)| Compare {
            target: compare::Target::Mod.into(),
            key,
            mod_revision: Some(revision),
        });
    TxnRequest { compare: compare.collect(), ..create_transaction(puts.into_iter().map(Request::Put)) }
}

impl OptimisticExecutor {
    fn retry_jobs(&self, jobs: Vec<Job>) {
        if !jobs.is_empty() {
            let queue = self.retry_queue.clone();
            tokio::spawn(async move {
                tokio::time::sleep(RETRY_DELAY).await;
                jobs.into_iter().for_each(|job| queue.push_job(job));
            });
        }
    }

    /// Returns the etcd revision, and whether each transaction succeeded.
    async fn commit_transactions(&mut self, mut transactions: Vec<TxnRequest>) -> Result<(i64, Vec<bool>)> {
        let is_nested = transactions.len() > 1;
        let request = match is_nested {
            true => create_transaction(transactions.into_iter().map(Request::Txn)),
            false => transactions.remove(0),
        };
        let response = self.leader.txn(request).await?.into_inner();
        let nested_results =
            response.responses.iter().filter_map(|response| Some(response.txn.as_ref()?.succeeded));
        let results = if is_nested { nested_results.collect() } else { vec![response.succeeded] };
        Ok((response.header.context("the response has no header")?.revision, results))
    }
}

impl Executor for OptimisticExecutor {
    async fn execute_jobs(&mut self, jobs: Vec<Job>) -> Result<()> {
        let mut batch = Batch::default();
        jobs.into_iter().for_each(|job| batch.add_job(job, &self.cache.borrow()));
        send_verdicts(&batch.verdicts);
        self.retry_jobs(batch.deferred_jobs);
        if batch.changes.is_empty() {
            return Ok(());
        }
        let (etcd_revision, results) = self.commit_transactions(batch.transactions).await?;
        let (mut verdicts, mut failed_jobs) = (Vec::new(), Vec::new());
        for ((job, change), has_succeeded) in batch.changes.into_iter().zip(results) {
            if has_succeeded {
                verdicts.push((job, Verdict::Committed(resolve_change(change, etcd_revision))));
            } else {
                failed_jobs.push(job);
            }
        }
        send_verdicts(&verdicts);
        self.retry_jobs(failed_jobs);
        Ok(())
    }
}

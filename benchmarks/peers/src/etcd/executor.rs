//! Commits requests optimistically: validates them against the watch cache, then sends the leader one
//! compare-and-swap for each valid request, nested in one transaction.
//!
//! etcd runs no code of its users, so the rules run here, and their CPU time is not charged to etcd.

use anyhow::{Context, Result};
use bytes::BufMut;
use folkring_checker::event::Operation;
use folkring_peers::record::Offer;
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

pub struct OptimisticExecutor {
    pub cache: watch::Receiver<Cache>,
    pub leader: KvClient<Channel>,
    /// Receives the requests that lost a race, or that share a key with an earlier one in their batch.
    pub retry_queue: Queue,
}

fn create_transaction(requests: impl IntoIterator<Item = Request>) -> TxnRequest {
    let success = requests.into_iter().map(|request| RequestOp { request: Some(request) }).collect();
    TxnRequest { compare: Vec::new(), success }
}

/// Returns a transaction that commits `job` if its id is new and its offers are as cached, or else its verdict.
fn create_compare_and_swap(job: &Job, cache: &Cache) -> Result<TxnRequest, Verdict> {
    if let Some(verdict) = cache.find_verdict(job) {
        return Err(verdict);
    }
    let entries: Vec<_> = job.list_offer_ids().filter_map(|offer_id| cache.offers.get(&offer_id)).collect();
    let offers = match &*job.operation {
        Operation::Post(terms) => vec![Offer::from_terms(job.offer_id, terms)],
        _ => entries.iter().map(|(offer, _)| *offer).collect(),
    };
    let (mut puts, mut value) = (Vec::new(), Vec::new());
    value.put_u64(job.body_hash);
    for offer in apply_operation(&job.operation, offers, PENDING_VERSION).map_err(Verdict::Rejected)? {
        let start = value.len();
        offer.encode(&mut value);
        if offer.version == PENDING_VERSION {
            puts.push(PutRequest { key: encode_offer_key(offer.offer_id), value: value[start..].to_vec() });
        }
    }
    puts.push(PutRequest { key: encode_request_key(job.request_id), value });
    let compare = (entries.iter().map(|(offer, revision)| (encode_offer_key(offer.offer_id), *revision)))
        .chain([(encode_request_key(job.request_id), 0)])
        .map(|(key, revision)| Compare {
            target: compare::Target::Mod.into(),
            key,
            mod_revision: Some(revision),
        });
    Ok(TxnRequest { compare: compare.collect(), ..create_transaction(puts.into_iter().map(Request::Put)) })
}

impl OptimisticExecutor {
    /// Returns once the cache holds the effects of `transactions`.
    async fn commit_transactions(&mut self, mut transactions: Vec<TxnRequest>) -> Result<()> {
        let request = match transactions.len() {
            0 => return Ok(()),
            1 => transactions.remove(0),
            _ => create_transaction(transactions.into_iter().map(Request::Txn)),
        };
        let header =
            self.leader.txn(request).await?.into_inner().header.context("the response has no header")?;
        self.cache.wait_for(|cache| cache.etcd_revision >= header.revision).await?;
        Ok(())
    }
}

impl Executor for OptimisticExecutor {
    async fn execute_jobs(&mut self, jobs: Vec<Job>) -> Result<()> {
        let (mut verdicts, mut valid_jobs, mut transactions) = (Vec::new(), Vec::new(), Vec::new());
        let mut keys = FxHashSet::default();
        for job in jobs {
            match create_compare_and_swap(&job, &self.cache.borrow()) {
                Err(verdict) => verdicts.push((job, verdict)),
                Ok(transaction) => {
                    // etcd refuses a transaction that can put one key twice.
                    if transaction.compare.iter().all(|compare| keys.insert(compare.key.clone())) {
                        transactions.push(transaction);
                    }
                    valid_jobs.push(job);
                }
            }
        }
        send_verdicts(&std::mem::take(&mut verdicts));
        self.commit_transactions(transactions).await?;
        for job in valid_jobs {
            match self.cache.borrow().find_verdict(&job) {
                Some(verdict) => verdicts.push((job, verdict)),
                None => self.retry_queue.push_job(job),
            }
        }
        send_verdicts(&verdicts);
        Ok(())
    }
}

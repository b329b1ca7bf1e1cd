//! Commits requests optimistically: one read-only transaction on any member, then one transaction on the
//! leader with a nested compare-and-swap for each valid request.
//!
//! etcd runs no code of its users, so the rules run here, and their CPU time is not charged to etcd.

use anyhow::{Context, Result};
use bytes::BufMut;
use folkring_checker::event::Operation;
use folkring_peers::record::{Change, Offer};
use folkring_peers::rules::apply_operation;
use folkring_peers::verdict::{Rejection, Verdict};
use rustc_hash::{FxHashMap, FxHashSet};
use tonic::transport::Channel;

use super::api::kv_client::KvClient;
use super::api::request_op::Request;
use super::api::{Compare, KeyValue, PutRequest, RangeRequest, RequestOp, TxnRequest, compare};
use super::keys::*;
use crate::driver::{Executor, Job, Queue, send_verdicts};

type Entries = FxHashMap<Vec<u8>, KeyValue>;

pub struct OptimisticExecutor {
    pub member: KvClient<Channel>,
    pub leader: KvClient<Channel>,
    /// Receives the requests that lost a race, or that share a key with an earlier one in their batch.
    pub retry_queue: Queue,
}

/// The request key, then the keys of the existing offers that `job` names.
fn list_keys(job: &Job) -> Vec<Vec<u8>> {
    let offer_ids = job.list_offer_ids().filter(|_| !matches!(*job.operation, Operation::Post(_)));
    [encode_request_key(job.request_id)].into_iter().chain(offer_ids.map(encode_offer_key)).collect()
}

/// Reads are not linearizable, so a member may lack a version that the generator has seen.
fn is_member_behind(job: &Job, offers: &[Offer]) -> bool {
    offers.len() < job.list_offer_ids().count()
        || matches!(&*job.operation, Operation::Propose { legs, .. }
            if legs.iter().zip(offers).any(|(leg, offer)| offer.version < leg.version))
}

fn create_transaction(requests: impl IntoIterator<Item = Request>) -> TxnRequest {
    let success = requests.into_iter().map(|request| RequestOp { request: Some(request) }).collect();
    TxnRequest { compare: Vec::new(), success }
}

/// Stores `change` if none of `keys` was written since `entries` were read.
fn create_compare_and_swap(job: &Job, change: &Change, keys: &[Vec<u8>], entries: &Entries) -> Request {
    let mut value = Vec::new();
    value.put_u64(job.body_hash);
    value.put_u64(change.revision);
    change.offers.iter().for_each(|offer| offer.encode(&mut value));
    let mut puts = vec![PutRequest { key: keys[0].clone(), value }];
    for offer in change.list_changed_offers() {
        let mut value = Vec::new();
        offer.encode(&mut value);
        puts.push(PutRequest { key: encode_offer_key(offer.offer_id), value });
    }
    let compare = keys.iter().map(|key| Compare {
        target: compare::Target::Mod.into(),
        key: key.clone(),
        mod_revision: Some(entries.get(key).map_or(0, |entry| entry.mod_revision)),
    });
    Request::Txn(TxnRequest {
        compare: compare.collect(),
        ..create_transaction(puts.into_iter().map(Request::Put))
    })
}

impl OptimisticExecutor {
    async fn read_entries(&mut self, jobs: &[Job]) -> Result<Entries> {
        // A post needs no read unless its id turns out to exist.
        let jobs = jobs.iter().filter(|job| job.is_retry || !matches!(*job.operation, Operation::Post(_)));
        let keys: FxHashSet<_> = jobs.flat_map(list_keys).collect();
        if keys.is_empty() {
            return Ok(Entries::default());
        }
        let keys: Vec<_> = keys.into_iter().collect();
        let ranges = keys.iter().map(|key| {
            Request::Range(RangeRequest { key: key.clone(), serializable: true, ..Default::default() })
        });
        let responses = self.member.txn(create_transaction(ranges)).await?.into_inner().responses;
        Ok(keys
            .into_iter()
            .zip(responses)
            .filter_map(|(key, response)| Some((key, response.range?.kvs.pop()?)))
            .collect())
    }

    async fn commit_changes(&mut self, changes: Vec<(Job, Change)>, requests: Vec<Request>) -> Result<()> {
        let response = self.leader.txn(create_transaction(requests)).await?.into_inner();
        let etcd_revision = response.header.context("the response has no header")?.revision;
        let mut verdicts = Vec::new();
        for ((job, change), response) in changes.into_iter().zip(response.responses) {
            if response.txn.is_some_and(|response| response.succeeded) {
                verdicts.push((job, Verdict::Committed(resolve_change(change, etcd_revision))));
            } else {
                self.retry_queue.retry_job(job);
            }
        }
        send_verdicts(&verdicts);
        Ok(())
    }
}

impl Executor for OptimisticExecutor {
    async fn execute_jobs(&mut self, jobs: Vec<Job>) -> Result<()> {
        let entries = self.read_entries(&jobs).await?;
        let (mut verdicts, mut changes, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        let (mut written_keys, mut deferred_jobs) = (FxHashSet::default(), Vec::new());
        for job in jobs {
            let keys = list_keys(&job);
            if let Some(entry) = entries.get(&keys[0]) {
                let (body_hash, change) = decode_request(entry)?;
                let is_retry = body_hash == job.body_hash;
                verdicts.push((
                    job,
                    if is_retry {
                        Verdict::Committed(change)
                    } else {
                        Verdict::Rejected(Rejection::IdConflict)
                    },
                ));
                continue;
            }
            let offers = keys[1..].iter().filter_map(|key| entries.get(key)).map(decode_offer);
            let mut offers: Vec<_> = offers.collect::<Result<_>>()?;
            if let Operation::Post(terms) = &*job.operation {
                offers.push(Offer::from_terms(job.offer_id, terms));
            }
            if is_member_behind(&job, &offers) {
                deferred_jobs.push(job);
                continue;
            }
            let revision = encode_version(changes.len());
            let is_deferred =
                changes.len() as u64 == MAX_BATCH_SIZE || keys.iter().any(|key| written_keys.contains(key));
            match apply_operation(&job.operation, offers, revision) {
                Err(reason) => verdicts.push((job, Verdict::Rejected(reason))),
                Ok(_) if is_deferred => deferred_jobs.push(job),
                Ok(offers) => {
                    let change = Change { revision, offers };
                    requests.push(create_compare_and_swap(&job, &change, &keys, &entries));
                    written_keys.extend(keys);
                    changes.push((job, change));
                }
            }
        }
        send_verdicts(&verdicts);
        if !changes.is_empty() {
            self.commit_changes(changes, requests).await?;
        }
        deferred_jobs.into_iter().for_each(|job| self.retry_queue.retry_job(job));
        Ok(())
    }
}

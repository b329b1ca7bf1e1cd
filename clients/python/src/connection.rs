//! Binds the client's writes and reads.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use folkring_client::v1::{self, Reason};
use folkring_client::{Client, ClientOptions, CredentialSource, Error, LiveBook};
use folkring_solver::LoopFinder;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::book::Replica;
use crate::call::Call;
use crate::feed::{ChangeFeed, MemberFeed};
use crate::finder::Finder;
use crate::fork::ProcessBound;

const MAX_THREAD_COUNT: usize = 1024;

/// A string is the token itself, and a `Path` names its file.
#[derive(FromPyObject)]
enum Token {
    Text(String),
    File(PathBuf),
}

#[pyclass(frozen)]
pub struct Connection(ProcessBound<Client>);

fn decode_json<T: serde::de::DeserializeOwned>(json: &[u8]) -> PyResult<T> {
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_slice(json)).map_err(|error| {
        PyValueError::new_err(format!(
            "{} has the wrong type or is out of range: {}",
            error.path(),
            folkring_api::describe_json_error(error.inner())
        ))
    })
}

pub fn encode_json(value: impl serde::Serialize) -> folkring_client::Result<Vec<u8>> {
    serde_json::to_vec(&value).map_err(|error| Error::new(Reason::InvalidArgument, error))
}

#[pymethods]
impl Connection {
    #[staticmethod]
    fn connect(
        endpoints: Vec<String>,
        token: Token,
        ca_file: Option<PathBuf>,
        request_timeout_s: f64,
    ) -> Call {
        let token = match token {
            Token::Text(text) => CredentialSource::Text(text),
            Token::File(path) => CredentialSource::File(path),
        };
        let mut options = ClientOptions::from_sources(endpoints, token, ca_file.map(CredentialSource::File));
        options.retry.request_timeout_us = (request_timeout_s * 1e6) as u64;
        Call::new(async { Ok(Self(ProcessBound::new(Client::connect(options).await?))) })
    }

    /// Takes a `WriteBatch` and returns a list of `WriteResult` in the same order.
    fn write_batch(&self, batch: &[u8]) -> PyResult<Call> {
        let (client, batch) = (self.0.get()?.clone(), decode_json::<v1::WriteBatch>(batch)?);
        Ok(Call::new(async move {
            let operations: Option<Vec<_>> = batch.writes.into_iter().map(|write| write.operation).collect();
            let operations =
                operations.ok_or_else(|| Error::new(Reason::InvalidArgument, "a write has no operation"))?;
            encode_json(client.write_batch(operations).await)
        }))
    }

    fn call_method(&self, name: &str, request: &[u8]) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        macro_rules! dispatch_calls {
            ($($method:ident),*) => {$(
                if name == stringify!($method) {
                    let request = decode_json(request)?;
                    return Ok(Call::new(async move { encode_json(client.$method(request).await?) }));
                }
            )*};
        }
        dispatch_calls!(get_offers, get_snapshot, list_member_offers, list_member_fills, list_fills);
        dispatch_calls!(get_controls, halt_market, resume_market, suspend_member, resume_member, set_quota);
        Ok(match name {
            "get_proposal" => {
                let proposal_id: String = decode_json(request)?;
                Call::new(async move { encode_json(client.get_proposal(&proposal_id).await?) })
            }
            "get_offer_by_key" => {
                let v1::GetOfferByKeyRequest { member_id, offer_key } = decode_json(request)?;
                Call::new(async move { encode_json(client.get_offer_by_key(member_id, &offer_key).await?) })
            }
            "get_fleet_statistics" => {
                Call::new(async move { encode_json(client.get_fleet_statistics().await?.fleets) })
            }
            "get_trader_statistics" => {
                Call::new(async move { encode_json(client.get_fleet_statistics().await?.traders) })
            }
            "get_fleet_conduct" => {
                let revision_count = decode_json(request)?;
                Call::new(async move { encode_json(client.get_fleet_conduct(revision_count).await?) })
            }
            "wait_for_receipts" => {
                let mut follower = client.follow_receipts(decode_json(request)?);
                Call::new(async move {
                    let receipts = follower.next_page().await?;
                    encode_json(v1::ReceiptPage { receipts, last_revision: follower.position() })
                })
            }
            "wait_for_fills" => {
                let mut follower = client.follow_fills(decode_json(request)?);
                Call::new(async move {
                    let fills = follower.next_page().await?;
                    encode_json(v1::FillStreamPage { fills, last_revision: follower.position() })
                })
            }
            _ => return Err(PyValueError::new_err(format!("unknown method {name:?}"))),
        })
    }

    fn open_feed(&self, after_revision: Option<u64>, goods: Vec<u32>) -> PyResult<ChangeFeed> {
        let feed = self.0.get()?.follow_feed(after_revision).with_client_references().with_goods(goods);
        Ok(ChangeFeed(ProcessBound::new(Arc::new(feed.into()))))
    }

    fn open_member_feed(&self, member_id: u64, after_revision: Option<u64>) -> PyResult<MemberFeed> {
        let events = self.0.get()?.follow_member_events(member_id, after_revision);
        Ok(MemberFeed(ProcessBound::new(Arc::new(events.into()))))
    }

    fn open_finder(&self, thread_count: usize) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        let thread_count = NonZeroUsize::new(thread_count)
            .filter(|count| count.get() <= MAX_THREAD_COUNT)
            .ok_or_else(|| {
                PyValueError::new_err(format!(
                    "thread_count {thread_count} is outside the range 1 to {MAX_THREAD_COUNT}"
                ))
            })?;
        Ok(Call::new(async move {
            Ok(Finder(ProcessBound::new(LoopFinder::open(&client, thread_count).await?.into())))
        }))
    }

    fn open_replica(&self, goods: Vec<u32>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move { Ok(Replica::new(LiveBook::open_for_goods(&client, goods).await?)) }))
    }
}

//! Sends each request as its own HTTP/1.1 call with a JSON body, the most expensive way to use the API.
//!
//! A general client library costs the generator as much per call as the gateway spends on it. So each connection is one
//! task that writes a request and parses its response. A request never waits in the generator: it takes an idle connection,
//! opens another, or is refused. See `journal/http-load.md`.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use folkring_api::v1::{self, tagged_write::Operation};
use folkring_checker::event::Outcome;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use super::conversion::{decode_result, encode_request};
use super::link::ClientLink;
use crate::system::{Link, Request, Response, ResponseSender, Sender};

/// The most connections of one worker to one gateway.
const MAX_CONNECTION_COUNT: usize = 512;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEADER_COUNT: usize = 16;
const BUFFER_BYTES: usize = 2 << 10;

struct Call {
    tag: u64,
    /// The whole request.
    bytes: Vec<u8>,
}

/// One worker's connections to one gateway.
struct Pool {
    address: String,
    responses: ResponseSender,
    connections: Mutex<Connections>,
}

#[derive(Default)]
struct Connections {
    count: usize,
    /// The one that was used last is at the end.
    idle: Vec<oneshot::Sender<Call>>,
}

/// Batches, which occur only while the book is loaded, go through `batch_link`.
pub(super) struct HttpLink {
    pools: Vec<Arc<Pool>>,
    tokens: FxHashMap<Sender, String>,
    batch_link: ClientLink,
}

impl HttpLink {
    pub fn open(
        endpoints: Vec<String>,
        tokens: FxHashMap<Sender, String>,
        batch_link: ClientLink,
        responses: ResponseSender,
    ) -> Result<Self> {
        let create_pool = |endpoint: &String| {
            let address = endpoint
                .strip_prefix("http://")
                .with_context(|| format!("--http supports only a local cluster, not endpoint {endpoint}"))?;
            let (address, responses) = (address.trim_end_matches('/').to_owned(), responses.clone());
            Ok(Arc::new(Pool { address, responses, connections: Mutex::default() }))
        };
        Ok(Self { pools: endpoints.iter().map(create_pool).collect::<Result<_>>()?, tokens, batch_link })
    }
}

impl Link for HttpLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let [request @ Request { tag, sender, avoids_usual_server, .. }] = *batch else {
            return self.batch_link.submit_batch(batch);
        };
        let (Sender::Trader(index) | Sender::Fleet(index)) = sender;
        let pool = &self.pools[(index as usize + usize::from(avoids_usual_server)) % self.pools.len()];
        let write = encode_request(&request, self.batch_link.has_text_ids);
        let bytes =
            encode_call(&write, &pool.address, &self.tokens[&sender]).expect("the generator built it");
        pool.submit_call(Call { tag, bytes });
    }
}

fn encode_call(write: &Operation, address: &str, token: &str) -> Result<Vec<u8>> {
    let (path, body) = match write {
        Operation::Post(post) => ("offers".into(), serde_json::to_vec(post)?),
        Operation::Edit(edit) => (format!("offers/{}/edit", edit.offer_id), serde_json::to_vec(edit)?),
        Operation::Fill(fill) => (format!("offers/{}/fill", fill.offer_id), serde_json::to_vec(fill)?),
        Operation::Cancel(cancel) => {
            (format!("offers/{}/cancel", cancel.offer_id), serde_json::to_vec(cancel)?)
        }
        Operation::Propose(proposal) => ("proposals".into(), serde_json::to_vec(proposal)?),
        other => bail!("the generator does not send {other:?}"),
    };
    let mut bytes = Vec::with_capacity(256 + token.len() + body.len());
    write!(
        bytes,
        "POST /v1/{path} HTTP/1.1\r\nhost: {address}\r\nauthorization: Bearer {token}\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    )?;
    bytes.extend(body);
    Ok(bytes)
}

impl Pool {
    fn submit_call(self: &Arc<Self>, call: Call) {
        let mut connections = self.connections.lock();
        if let Some(connection) = connections.idle.pop() {
            drop(connections);
            // The task has ended only if its runtime has.
            let _ = connection.send(call);
        } else if connections.count < MAX_CONNECTION_COUNT {
            connections.count += 1;
            drop(connections);
            tokio::spawn(self.clone().run_connection(call));
        } else {
            self.responses.send_responses([Response::new(
                call.tag,
                Outcome::Refused,
                "HTTP_CONNECTIONS_BUSY",
            )]);
        }
    }

    /// Ends after the first call that fails.
    async fn run_connection(self: Arc<Self>, mut call: Call) {
        let (mut socket, mut buffer) = (None, Vec::with_capacity(BUFFER_BYTES));
        loop {
            let exchange = self.exchange_call(&mut socket, &call.bytes, &mut buffer);
            let Ok(Ok(result)) = tokio::time::timeout(CALL_TIMEOUT, exchange).await else {
                self.connections.lock().count -= 1;
                return self.responses.send_responses([Response::new(
                    call.tag,
                    Outcome::Unknown,
                    "HTTP_CALL_FAILED",
                )]);
            };
            let (sender, next_call) = oneshot::channel();
            self.connections.lock().idle.push(sender);
            let result = v1::TaggedResult { tag: call.tag, result: Some(result), ..Default::default() };
            self.responses.send_responses([decode_result(result)]);
            call = next_call.await.expect("the pool holds the sender");
        }
    }

    async fn exchange_call(
        &self,
        socket: &mut Option<TcpStream>,
        request: &[u8],
        buffer: &mut Vec<u8>,
    ) -> Result<v1::WriteResult> {
        let socket = match socket {
            Some(socket) => socket,
            None => {
                let new_socket = TcpStream::connect(&self.address).await?;
                new_socket.set_nodelay(true)?;
                socket.insert(new_socket)
            }
        };
        socket.write_all(request).await?;
        buffer.clear();
        loop {
            ensure!(socket.read_buf(buffer).await? > 0, "the gateway has closed the connection");
            if let Some(body) = find_body(buffer)? {
                return Ok(serde_json::from_slice(body)?);
            }
        }
    }
}

/// Returns `None` while `bytes` is only a part of a response.
fn find_body(bytes: &[u8]) -> Result<Option<&[u8]>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_length) = response.parse(bytes)? else { return Ok(None) };
    let header = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let body_length: usize =
        str::from_utf8(header.context("the response has no content-length")?.value)?.parse()?;
    Ok(bytes[head_length..].get(..body_length))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_body_only_in_a_complete_response() {
        let response = b"HTTP/1.1 409 Conflict\r\nContent-Length: 2\r\n\r\n{}";
        assert!((0..response.len()).all(|length| find_body(&response[..length]).unwrap().is_none()));
        assert_eq!(find_body(response).unwrap(), Some(&b"{}"[..]));
        assert!(find_body(b"HTTP/1.1 200 OK\r\n\r\n").is_err());
    }
}

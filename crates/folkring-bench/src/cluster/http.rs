//! Sends each request as its own HTTP/1.1 call with a JSON body, the most expensive way to use the API.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use folkring_api::v1::{self, tagged_write::Operation};
use folkring_checker::event::Outcome;
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use super::conversion::{decode_result, encode_request};
use super::link::ClientLink;
use crate::system::{Link, Request, Response, ResponseSender, Sender};

/// The most connections of one worker per gateway. Further requests wait for one of them.
const MAX_CONNECTIONS: usize = 256;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

struct HttpClient {
    client: Client<HttpConnector, String>,
    endpoints: Vec<String>,
    tokens: FxHashMap<Sender, String>,
    connection_permits: Semaphore,
    responses: ResponseSender,
}

/// Batches, which occur only while the book is loaded, go through `batch_link`.
pub(super) struct HttpLink {
    client: Arc<HttpClient>,
    batch_link: ClientLink,
}

impl HttpLink {
    pub fn open(
        endpoints: Vec<String>,
        tokens: FxHashMap<Sender, String>,
        batch_link: ClientLink,
        responses: ResponseSender,
    ) -> Result<Self> {
        let endpoint = &endpoints[0];
        ensure!(
            endpoint.starts_with("http://"),
            "--http supports only a local cluster, not endpoint {endpoint}"
        );
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let connection_permits = Semaphore::new(MAX_CONNECTIONS * endpoints.len());
        Ok(Self {
            client: Arc::new(HttpClient { client, endpoints, tokens, connection_permits, responses }),
            batch_link,
        })
    }
}

impl Link for HttpLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let [request @ Request { tag, sender, avoids_usual_server, .. }] = *batch else {
            return self.batch_link.submit_batch(batch);
        };
        let (client, write) =
            (Arc::clone(&self.client), encode_request(&request, self.batch_link.has_text_ids));
        tokio::spawn(async move {
            let response = match tokio::time::timeout(
                CALL_TIMEOUT,
                client.post_write(write, sender, avoids_usual_server),
            )
            .await
            {
                Ok(Ok(result)) => {
                    decode_result(v1::TaggedResult { tag, result: Some(result), ..Default::default() })
                }
                _ => Response::new(tag, Outcome::Unknown, "HTTP_CALL_FAILED"),
            };
            client.responses.send_responses([response]);
        });
    }
}

impl HttpClient {
    async fn post_write(
        &self,
        write: Operation,
        sender: Sender,
        avoids_usual_server: bool,
    ) -> Result<v1::WriteResult> {
        let (path, body) = match &write {
            Operation::Post(post) => ("offers".into(), serde_json::to_string(post)),
            Operation::Edit(edit) => (format!("offers/{}/edit", edit.offer_id), serde_json::to_string(edit)),
            Operation::Fill(fill) => (format!("offers/{}/fill", fill.offer_id), serde_json::to_string(fill)),
            Operation::Cancel(cancel) => {
                (format!("offers/{}/cancel", cancel.offer_id), serde_json::to_string(cancel))
            }
            Operation::Propose(proposal) => ("proposals".into(), serde_json::to_string(proposal)),
            other => bail!("the generator does not send {other:?}"),
        };
        let (Sender::Trader(index) | Sender::Fleet(index)) = sender;
        let endpoint =
            &self.endpoints[(index as usize + usize::from(avoids_usual_server)) % self.endpoints.len()];
        let request = hyper::Request::post(format!("{endpoint}/v1/{path}"))
            .header("authorization", format!("Bearer {}", self.tokens[&sender]))
            .header("content-type", "application/json")
            .body(body?)?;
        let _permit = self.connection_permits.acquire().await?;
        let response = self.client.request(request).await?;
        Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
    }
}

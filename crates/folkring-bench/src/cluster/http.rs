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
use tokio::sync::Semaphore;

use super::conversion::{decode_result, encode_request};
use super::link::GatewayLink;
use crate::system::{Link, Request, Response, ResponseSender};

/// The most connections of one worker to one gateway. Further requests wait for one of them.
const MAX_CONNECTIONS: usize = 256;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

struct HttpClient {
    client: Client<HttpConnector, String>,
    endpoint: String,
    /// By [`crate::system::Sender::to_index`].
    tokens: Vec<String>,
    connection_permits: Semaphore,
    responses: ResponseSender,
}

/// Batches, which occur only while the book is loaded, go through `batch_link`.
pub(super) struct HttpLink {
    client: Arc<HttpClient>,
    batch_link: GatewayLink,
}

impl HttpLink {
    pub fn open(
        endpoint: &str,
        tokens: Vec<String>,
        batch_link: GatewayLink,
        responses: ResponseSender,
    ) -> Result<Self> {
        ensure!(
            endpoint.starts_with("http://"),
            "--http supports only a local cluster, not endpoint {endpoint}"
        );
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let connection_permits = Semaphore::new(MAX_CONNECTIONS);
        Ok(Self {
            client: Arc::new(HttpClient {
                client,
                endpoint: endpoint.into(),
                tokens,
                connection_permits,
                responses,
            }),
            batch_link,
        })
    }
}

impl Link for HttpLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let [request @ Request { tag, sender, .. }] = *batch else {
            return self.batch_link.submit_batch(batch);
        };
        let (client, write) =
            (Arc::clone(&self.client), encode_request(&request, self.batch_link.has_text_ids));
        tokio::spawn(async move {
            let response =
                match tokio::time::timeout(CALL_TIMEOUT, client.post_write(write, sender.to_index())).await {
                    Ok(Ok(result)) => {
                        decode_result(v1::TaggedResult { tag, result: Some(result), ..Default::default() })
                    }
                    _ => Response::new(tag, Outcome::Unknown, "HTTP_CALL_FAILED"),
                };
            client.responses.send_responses([response]);
        });
    }

    fn is_connected(&self) -> bool {
        self.batch_link.is_connected()
    }
}

impl HttpClient {
    async fn post_write(&self, write: v1::TaggedWrite, sender_index: usize) -> Result<v1::WriteResult> {
        let (path, body) = match &write.operation {
            Some(Operation::Post(post)) => ("offers".into(), serde_json::to_string(post)),
            Some(Operation::Edit(edit)) => {
                (format!("offers/{}/edit", edit.offer_id), serde_json::to_string(edit))
            }
            Some(Operation::Fill(fill)) => {
                (format!("offers/{}/fill", fill.offer_id), serde_json::to_string(fill))
            }
            Some(Operation::Cancel(cancel)) => {
                (format!("offers/{}/cancel", cancel.offer_id), serde_json::to_string(cancel))
            }
            Some(Operation::Propose(proposal)) => ("proposals".into(), serde_json::to_string(proposal)),
            other => bail!("the generator does not send {other:?}"),
        };
        let request = hyper::Request::post(format!("{}/v1/{path}", self.endpoint))
            .header("authorization", format!("Bearer {}", self.tokens[sender_index]))
            .header("content-type", "application/json")
            .body(body?)?;
        let _permit = self.connection_permits.acquire().await?;
        let response = self.client.request(request).await?;
        Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
    }
}

//! A worker's link to the cluster: one instance of the client library for each of its traders and fleets.

use std::sync::Arc;

use folkring_client::{Client, ResultHandler, Route};
use rustc_hash::FxHashMap;

use super::conversion::{decode_result, encode_request};
use crate::system::{Link, Request, Response, ResponseSender, Sender};

pub(super) struct ClientLink {
    /// Positions in `clients`.
    client_indexes: FxHashMap<Sender, usize>,
    clients: Vec<Client>,
    handle_result: ResultHandler,
    pub has_text_ids: bool,
}

impl ClientLink {
    pub fn new(
        clients: Vec<Client>,
        client_indexes: FxHashMap<Sender, usize>,
        responses: ResponseSender,
        has_text_ids: bool,
    ) -> Self {
        let handle_result: ResultHandler = Arc::new(move |result, endpoint| {
            responses.send_responses([Response { server_name: endpoint.cloned(), ..decode_result(result) }])
        });
        Self { client_indexes, clients, handle_result, has_text_ids }
    }
}

impl Link for ClientLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let mut requests =
            Vec::from_iter(batch.iter().map(|request| (self.client_indexes[&request.sender], request)));
        requests.sort_by_key(|&(client_index, _)| client_index);
        for requests in requests.chunk_by(|left, right| left.0 == right.0) {
            let writes = requests.iter().map(|(_, request)| {
                let route = if request.avoids_usual_server { Route::Alternate } else { Route::Usual };
                (request.tag, encode_request(request, self.has_text_ids), route)
            });
            self.clients[requests[0].0].submit_batch(writes, &self.handle_result);
        }
    }
}

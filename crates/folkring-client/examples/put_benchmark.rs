//! Measures each result of a put beside a plain post, on a running cluster without keys.
//!
//! Usage: `put_benchmark ENDPOINT TOKEN_FILE KEY_COUNT MEMBER_COUNT`. See `journal/keyed-offers.md`.

use std::time::Instant;

use folkring_client::v1::{self, Outcome, PutResult};
use folkring_client::{Client, ClientOptions, Operation};
use futures::StreamExt;

const CLIENT_COUNT: usize = 3;
const PENDING_WRITE_COUNT: usize = 4096;
const SEQUENTIAL_WRITE_COUNT: usize = 200;
const WANT: v1::Want = v1::Want { good: 2, limit_give: 1, limit_receive: 1 };

struct Benchmark {
    clients: Vec<Client>,
    key_count: usize,
    member_count: u64,
}

impl Benchmark {
    /// Writes one operation for each index, the first few one after another. Returns the offer ids by index.
    async fn run_phase(
        &self,
        name: &str,
        expected: PutResult,
        build_operation: impl Fn(usize, u64) -> Operation + Clone + Send + Sync + 'static,
    ) -> Vec<u64> {
        let (key_count, member_count) = (self.key_count, self.member_count);
        let write = move |client: Client, index: usize| {
            let operation = build_operation(index, index as u64 % member_count);
            async move {
                let result = client.write(operation).await;
                assert_eq!(
                    (result.outcome(), result.put_result()),
                    (Outcome::Committed, expected),
                    "{result:?}"
                );
                (index, result.offer.map_or(0, |offer| offer.offer_id))
            }
        };
        let (mut offer_ids, mut latencies) = (vec![0; key_count], Vec::new());
        for (index, offer_id) in offer_ids.iter_mut().enumerate().take(SEQUENTIAL_WRITE_COUNT) {
            let start = Instant::now();
            *offer_id = write(self.clients[0].clone(), index).await.1;
            latencies.push(start.elapsed());
        }
        let start = Instant::now();
        let tasks = self.clients.iter().cloned().enumerate().map(|(client_index, client)| {
            let (indexes, write) =
                ((SEQUENTIAL_WRITE_COUNT + client_index..key_count).step_by(CLIENT_COUNT), write.clone());
            let writes = futures::stream::iter(indexes).map(move |index| write(client.clone(), index));
            tokio::spawn(writes.buffer_unordered(PENDING_WRITE_COUNT).collect::<Vec<_>>())
        });
        for results in futures::future::try_join_all(tasks).await.unwrap() {
            results.into_iter().for_each(|(index, offer_id)| offer_ids[index] = offer_id);
        }
        let rate = (key_count - SEQUENTIAL_WRITE_COUNT) as f64 / start.elapsed().as_secs_f64();
        latencies.sort_unstable();
        println!("{name:<12} {rate:>8.0} per s; alone {:.2?}", latencies[latencies.len() / 2]);
        offer_ids
    }
}

fn build_put(index: usize, member_id: u64, quantity: u64, reopen: bool) -> Operation {
    let (offer_key, wants) = (format!("listing-{index}"), vec![WANT]);
    let client_reference = offer_key.clone();
    Operation::Put(v1::PutOfferRequest {
        member_id,
        offer_key,
        client_reference,
        quantity,
        wants,
        reopen,
        ..Default::default()
    })
}

#[tokio::main]
async fn main() {
    let [endpoint, token_file, key_count, member_count] =
        Vec::from_iter(std::env::args().skip(1)).try_into().expect("four arguments");
    let token = std::fs::read_to_string(token_file).unwrap().trim().to_owned();
    let connect = |index| {
        Client::connect(ClientOptions {
            client_index: Some(index),
            ..ClientOptions::new(vec![endpoint.clone()], token.clone(), None)
        })
    };
    let clients = futures::future::try_join_all((0..CLIENT_COUNT).map(connect)).await.unwrap();
    let benchmark = Benchmark {
        clients,
        key_count: key_count.parse().unwrap(),
        member_count: member_count.parse().unwrap(),
    };
    let build_post = |index, member_id| {
        let client_reference = format!("listing-{index}");
        Operation::Post(v1::PostOfferRequest {
            member_id,
            client_reference,
            quantity: 5,
            wants: vec![WANT],
            ..Default::default()
        })
    };
    benchmark.run_phase("post", PutResult::Unspecified, build_post).await;
    let put_keys = |quantity, reopen| move |index, member_id| build_put(index, member_id, quantity, reopen);
    let offer_ids =
        std::sync::Arc::new(benchmark.run_phase("created", PutResult::Created, put_keys(5, false)).await);
    benchmark.run_phase("unchanged", PutResult::Unchanged, put_keys(5, false)).await;
    benchmark.run_phase("updated", PutResult::Updated, put_keys(6, false)).await;
    benchmark
        .run_phase("one key", PutResult::Updated, |index, _| build_put(0, 0, 7 + index as u64, false))
        .await;
    let build_cancel = move |index: usize, member_id| {
        Operation::Cancel(v1::CancelOfferRequest {
            member_id,
            offer_id: offer_ids[index],
            ..Default::default()
        })
    };
    benchmark.run_phase("cancel", PutResult::Unspecified, build_cancel).await;
    benchmark.run_phase("closed", PutResult::Closed, put_keys(5, false)).await;
    benchmark.run_phase("reopened", PutResult::Created, put_keys(5, true)).await;
}

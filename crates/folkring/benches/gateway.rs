//! The CPU time of one gateway process for each way of using the API, on a temporary local cluster.
//!
//! `cargo bench -p folkring --bench gateway [-- FILTER]` runs the cases whose name contains `FILTER`. The variable
//! `OFFER_COUNT` sets the size of the book, and `FOLKRING_EXECUTABLE` selects another build of the server.

#[allow(dead_code)]
#[path = "../tests/api/support.rs"]
mod support;

use std::time::{Duration, Instant};

use folkring_api::v1::tagged_write::Operation;
use folkring_api::v1::{self, Outcome};
use folkring_client::generate_request_id;
use folkring_deployment::local::{LocalCluster, LocalClusterOptions};
use futures::TryStreamExt;
use serde_json::json;
use support::{Api, allocate_id, create_proposal};
use tokio::task::JoinSet;

const FLEET_COUNT: usize = 100;
const CONCURRENT_CALL_COUNT: usize = 32;
const UNBATCHED_REQUEST_COUNT: usize = 96_000;

struct Benchmark {
    cluster: LocalCluster,
    api: Api,
    filter: String,
}

impl Benchmark {
    fn get_gateway_cpu_us(&self) -> f64 {
        let usage = self.cluster.get_usage().unwrap();
        usage.iter().find(|node| node.role == "gateway").unwrap().cpu_seconds * 1e6
    }

    async fn measure_case(&self, name: &str, unit_count: usize, case: impl Future) {
        if !name.contains(&self.filter) {
            return;
        }
        let (start_cpu_us, start_time) = (self.get_gateway_cpu_us(), Instant::now());
        case.await;
        let cpu_us = self.get_gateway_cpu_us() - start_cpu_us;
        println!(
            "{name}: {:.4} us CPU ({unit_count} in {:.2?})",
            cpu_us / unit_count as f64,
            start_time.elapsed()
        );
    }

    /// Keeps `window` batches in flight on one stream. Returns the offers in the results.
    async fn stream_writes(
        &self,
        [write_count, batch_size, window]: [usize; 3],
        expected: Outcome,
        mut create_operation: impl FnMut() -> Operation,
    ) -> Vec<v1::Offer> {
        let (sender, batches) = futures::channel::mpsc::unbounded();
        let mut results = self.api.create_stub().stream_writes(batches).await.unwrap().into_inner();
        let (mut sent_count, mut result_count, mut offers) = (0, 0, Vec::new());
        while result_count < write_count.max(sent_count) {
            while sent_count < write_count && sent_count - result_count < window * batch_size {
                let writes = (0..batch_size as u64)
                    .map(|tag| v1::TaggedWrite { tag, operation: Some(create_operation()) });
                sender
                    .unbounded_send(v1::WriteBatch { writes: writes.collect(), send_time_us: None })
                    .unwrap();
                sent_count += batch_size;
            }
            let batch = results.message().await.unwrap().unwrap();
            result_count += batch.results.len();
            offers.extend(
                batch.results.iter().filter_map(|tagged| tagged.result.as_ref()?.offer.as_deref().cloned()),
            );
            assert_outcomes(batch, expected);
        }
        offers
    }

    /// Only the last of five random legs is stale, so the filter reads five scattered entries.
    async fn measure_scattered_rejections(&self) {
        let name = "stale proposal, scattered offers, batches of 256";
        if !name.contains(&self.filter) {
            return;
        }
        let mut offers = self.stream_writes([600_064, 256, 8], Outcome::Committed, create_post).await;
        offers.sort_by_key(|offer| offer.member_id);
        offers.dedup_by_key(|offer| offer.member_id);
        let (stale_offers, current_offers) = offers.split_at(16_384);
        let (mut stale_offers, mut current_offers) =
            (stale_offers.iter().cycle(), current_offers.iter().cycle());
        let create_cancel = || {
            let v1::Offer { offer_id, member_id, .. } = *stale_offers.next().unwrap();
            Operation::Cancel(v1::CancelOfferRequest {
                request_id: generate_request_id(),
                member_id,
                offer_id,
                allow_reopen: false,
            })
        };
        self.stream_writes([16_384, 256, 8], Outcome::Committed, create_cancel).await;
        let create_stale_proposal = || {
            let legs = current_offers.by_ref().take(4).chain(stale_offers.next());
            let legs = legs.map(|offer| v1::Leg {
                offer_id: offer.offer_id,
                version: offer.version,
                quantity: 1,
                want_index: 0,
            });
            Operation::Propose(v1::Proposal {
                proposal_id: generate_request_id(),
                legs: legs.collect(),
                ..Default::default()
            })
        };
        let case = self.stream_writes([2_048_000, 256, 4], Outcome::Rejected, create_stale_proposal);
        self.measure_case(name, 2_048_000, case).await;
    }

    async fn measure_stale_rejections(&self) {
        let offers = self.api.post_ring(4, json!({}));
        self.api.change_offer(&offers[1], "fill", json!({ "quantity": 1 })).expect_success();
        let proposal = v1::Proposal {
            proposal_id: generate_request_id(),
            ..serde_json::from_value(create_proposal(&offers, 1)).unwrap()
        };
        for shape @ [write_count, batch_size, _] in [[2_048_000, 256, 4], [512_000, 16, 1], [64_000, 1, 1]] {
            let case = self.stream_writes(shape, Outcome::Rejected, || Operation::Propose(proposal.clone()));
            self.measure_case(&format!("stale proposal, batches of {batch_size}"), write_count, case).await;
        }
        let calls = 0..UNBATCHED_REQUEST_COUNT / CONCURRENT_CALL_COUNT;
        let unary_calls = (0..CONCURRENT_CALL_COUNT).map(async |_| {
            let mut stub = self.api.create_stub();
            for _ in calls.clone() {
                assert_eq!(
                    stub.submit_proposal(proposal.clone()).await.unwrap().get_ref().outcome(),
                    Outcome::Rejected
                );
            }
        });
        let case = async { drop(futures::future::join_all(unary_calls).await) };
        self.measure_case("stale proposal, unary gRPC", UNBATCHED_REQUEST_COUNT, case).await;
        let send_requests = || {
            let (api, body) = (self.api.with_token(&self.api.token), json!(proposal).to_string());
            calls.clone().for_each(|_| assert_eq!(api.post("/v1/proposals", &body).status, 409));
        };
        let case = async {
            std::thread::scope(|scope| {
                (0..CONCURRENT_CALL_COUNT).for_each(|_| drop(scope.spawn(send_requests)))
            })
        };
        self.measure_case("stale proposal, HTTP", UNBATCHED_REQUEST_COUNT, case).await;
    }

    /// Posts 50 offers every 2 ms through another gateway while `subscriber_count` fleets follow the feed.
    async fn follow_feed(&self, subscriber_count: usize, change_count: usize) {
        let mut subscribers = JoinSet::new();
        for _ in 0..subscriber_count {
            let mut frames = self
                .api
                .create_stub()
                .stream_feed(v1::StreamFeedRequest::default())
                .await
                .unwrap()
                .into_inner();
            subscribers.spawn(async move {
                let (mut received_count, mut byte_count) = (0, 0);
                while received_count < change_count {
                    let frame = frames.message().await.unwrap().unwrap();
                    received_count += frame.change_count as usize;
                    byte_count += frame.columns.len();
                }
                byte_count as f64 / change_count as f64
            });
        }
        let batches =
            futures::stream::unfold(tokio::time::interval(Duration::from_millis(2)), async |mut interval| {
                interval.tick().await;
                let writes =
                    (0..50).map(|tag| v1::TaggedWrite { tag, operation: Some(create_post()) }).collect();
                Some((v1::WriteBatch { writes, send_time_us: None }, interval))
            });
        let mut stub = Api::for_gateway(&self.cluster, 1).create_stub();
        let mut results = stub
            .stream_writes(futures::StreamExt::take(batches, change_count / 50))
            .await
            .unwrap()
            .into_inner();
        while let Some(batch) = results.message().await.unwrap() {
            assert_outcomes(batch, Outcome::Committed);
        }
        if let Some(bytes_per_change) = subscribers.join_all().await.first() {
            println!("  {bytes_per_change:.1} bytes per post");
        }
    }

    /// Also reports the latency of writes through the same gateway during the downloads.
    async fn download_snapshots(&self, download_count: usize, offer_count: usize) {
        let mut downloads = Vec::new();
        for _ in 0..download_count {
            let mut stub = self.api.create_stub();
            downloads.push(tokio::spawn(async move {
                let revision =
                    stub.get_offers(v1::GetOffersRequest::default()).await.unwrap().get_ref().revision;
                let request =
                    v1::StreamSnapshotRequest { minimum_revision: Some(revision), ..Default::default() };
                let chunks = stub.stream_snapshot(request).await.unwrap().into_inner();
                let received_count =
                    chunks.try_fold(0, async |count, chunk| Ok(count + chunk.offer_count as usize));
                assert!(received_count.await.unwrap() >= offer_count);
            }));
        }
        let mut latencies = Vec::new();
        while !downloads.iter().all(|download| download.is_finished()) {
            let start_time = Instant::now();
            self.api.post_offer(json!({}));
            latencies.push(start_time.elapsed());
            std::thread::sleep(Duration::from_millis(2));
        }
        futures::future::try_join_all(downloads).await.unwrap();
        latencies.sort();
        let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("  concurrent posts: p50 {median:.1?}, p99 {tail:.1?}");
    }
}

fn assert_outcomes(batch: v1::WriteResultBatch, expected: Outcome) {
    for result in batch.results.into_iter().map(|tagged| tagged.result.unwrap()) {
        assert_eq!(result.outcome(), expected, "{}", result.message);
    }
}

fn create_post() -> Operation {
    let hash = allocate_id().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    Operation::Post(v1::PostOfferRequest {
        request_id: generate_request_id(),
        member_id: hash % 3_000_000,
        give_good: (hash % 20_011) as u32,
        quantity: 1 + hash % 997,
        wants: vec![v1::Want {
            good: (hash % 20_021) as u32,
            limit_give: 1000,
            limit_receive: 900 + hash % 101,
        }],
        ..Default::default()
    })
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let executable =
        std::env::var("FOLKRING_EXECUTABLE").unwrap_or(env!("CARGO_BIN_EXE_folkring").to_owned());
    let options = LocalClusterOptions { executable: executable.into(), shard_count: 4, ..Default::default() };
    let cluster = LocalCluster::start_temporary(&options).unwrap();
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    let benchmark = Benchmark { api: Api::for_gateway(&cluster, 0), cluster, filter };

    benchmark.measure_stale_rejections().await;
    benchmark.measure_scattered_rejections().await;
    for subscriber_count in [0, 1, FLEET_COUNT] {
        let name = format!("feed change, {subscriber_count} subscribers");
        benchmark.measure_case(&name, 100_000, benchmark.follow_feed(subscriber_count, 100_000)).await;
    }
    if !"snapshot offer".contains(&benchmark.filter) {
        return;
    }
    let offer_count = std::env::var("OFFER_COUNT").map_or(600_000, |text| text.parse::<usize>().unwrap());
    let missing_count = (offer_count + 1).saturating_sub(benchmark.api.get_revision() as usize);
    benchmark.stream_writes([missing_count, 256, 8], Outcome::Committed, create_post).await;
    for download_count in [1, FLEET_COUNT] {
        let name = format!("snapshot offer, {download_count} downloads");
        benchmark
            .measure_case(
                &name,
                offer_count * download_count,
                benchmark.download_snapshots(download_count, offer_count),
            )
            .await;
    }
}

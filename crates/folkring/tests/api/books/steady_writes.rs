//! A search that stops when idle must end although another client keeps writing offers that form no loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use folkring_solver::run_solver;

use super::*;

/// Posts, edits and cancels offers until it is dropped.
struct SteadyWriter {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<std::thread::JoinHandle<()>>,
}

impl SteadyWriter {
    fn start(cluster: &LocalCluster) -> Self {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let spawn_thread = |_| {
            let (api, is_stopped) = (Api::for_gateway(cluster, 0), is_stopped.clone());
            std::thread::spawn(move || {
                while !is_stopped.load(Ordering::Relaxed) {
                    let offer = post_offer(&api, 200, 30, 31, 100);
                    api.change_offer(&offer, "edit", json!({ "quantity": 7 })).expect_success();
                    api.change_offer(&offer, "cancel", json!({})).expect_success();
                }
            })
        };
        Self { threads: (0..4).map(spawn_thread).collect(), is_stopped }
    }
}

impl Drop for SteadyWriter {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let results: Vec<_> = self.threads.drain(..).map(|thread| thread.join()).collect();
        assert!(std::thread::panicking() || results.iter().all(Result::is_ok), "a write failed");
    }
}

fn post_offer(
    api: &Api,
    member_id: u32,
    want_good: u32,
    give_good: u32,
    limit_give: u32,
) -> serde_json::Value {
    let wants = json!([{ "good": want_good, "limit_give": limit_give, "limit_receive": 100 }]);
    api.post_offer(
        json!({ "member_id": member_id, "give_good": give_good, "quantity": 1_000_000, "wants": wants }),
    )
}

/// Posts cycles of eight legs among seven members, which are no loops but make a sweep outlast many writes. Then starts
/// the writer.
async fn start_busy_book(
    cluster: &LocalCluster,
    parallel_offer_count: u32,
    seed_count: u32,
) -> (Client, SteadyWriter) {
    let api = Api::for_gateway(cluster, 0);
    for good in 11..18 {
        for index in 0..parallel_offer_count {
            post_offer(&api, 1 + index % 6, good, good + 1, 99);
        }
    }
    for _ in 0..seed_count {
        post_offer(&api, 100, 18, 11, 130);
    }
    // These offers equalize the estimated values, so that few others start a long search.
    for good in 11..=18 {
        for _ in 0..2 {
            post_offer(&api, 100, good, 20, 100);
            post_offer(&api, 100, 20, good, 100);
        }
    }
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    (Client::connect(options).await.unwrap(), SteadyWriter::start(cluster))
}

async fn find_loops_until_idle(finder: &LoopFinder) -> folkring_client::Result<usize> {
    let call = tokio::time::timeout(TIMEOUT, finder.find_loops(NonZeroUsize::MAX, StopCondition::Idle));
    Ok(call.await.expect("find_loops must return within TIMEOUT")?.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn finder_becomes_idle_under_steady_writes() {
    let cluster = start_cluster(&[]);
    let (client, _writer) = start_busy_book(&cluster, 10, 16).await;
    let finder = LoopFinder::open(&client, NonZeroUsize::MIN).await.unwrap();
    assert_eq!(find_loops_until_idle(&finder).await.unwrap(), 0);
    Api::for_gateway(&cluster, 0).post_ring(3, json!({}));
    assert_eq!(find_loops_until_idle(&finder).await.unwrap(), 1);
    assert_eq!(find_loops_until_idle(&finder).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn finder_reports_a_truncated_search_under_steady_writes() {
    let cluster = start_cluster(&[]);
    let (client, _writer) = start_busy_book(&cluster, 24, 1).await;
    let finder = LoopFinder::open(&client, NonZeroUsize::MIN).await.unwrap();
    let error = find_loops_until_idle(&finder).await.unwrap_err();
    assert!(error.message.contains("step limit"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn solver_becomes_idle_under_steady_writes() {
    let cluster = start_cluster(&[]);
    let (client, _writer) = start_busy_book(&cluster, 10, 16).await;
    Api::for_gateway(&cluster, 0).post_ring(3, json!({}));
    let start_revision = client.get_revision().await.unwrap();
    let solver = run_solver(client, StopCondition::Idle, NonZeroUsize::MIN, Default::default());
    let report =
        tokio::time::timeout(TIMEOUT, solver).await.expect("run_solver must return within TIMEOUT").unwrap();
    assert!(
        report.cleared_count == 1 && report.is_complete && report.revision > start_revision,
        "{report:?}"
    );
}

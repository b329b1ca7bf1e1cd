//! A book and a loop finder answer only from a replica that is known to be recent.

use folkring_client::CredentialSource;
use folkring_client::v1::Reason;
use folkring_host::token::Role;

use super::*;

/// Exceeds [`TIMEOUT`], so that no test passes because of the request timeout.
const LONG_TIMEOUT_US: u64 = 3_600_000_000;

async fn connect_client(api: &Api, request_timeout_us: u64) -> Client {
    let mut options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    options.retry.request_timeout_us = request_timeout_us;
    Client::connect(options).await.unwrap()
}

/// Returns a finder that has the loop of the returned offers in its replica, and has not reserved it.
async fn open_finder_with_loop(client: &Client, api: &Api) -> (LoopFinder, Vec<serde_json::Value>) {
    let offers = api.post_ring(3, json!({}));
    let finder = LoopFinder::open(client, NonZeroUsize::MIN).await.unwrap();
    let loops = finder.find_loops(NonZeroUsize::MIN, StopCondition::Never).await.unwrap();
    let outcome = folkring_solver::LoopOutcome::Cleared(Revision(0));
    finder.release_loop(loops[0].iter().map(|leg| leg.offer_id).collect(), outcome);
    (finder, offers)
}

async fn assert_no_loop(finder: &LoopFinder) {
    let call = finder.find_loops(NonZeroUsize::MIN, StopCondition::Never);
    let result = tokio::time::timeout(Duration::from_secs(1), call).await;
    assert!(result.is_err(), "the finder returned {result:?}");
}

fn signal_nodes(pids: &[u32], signal: Signal) {
    pids.iter().for_each(|&pid| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap());
}

fn list_pids(cluster: &LocalCluster, role: &str) -> Vec<u32> {
    let status = cluster.get_status().unwrap();
    status.list_nodes().filter(|node| node.role == role).filter_map(|node| node.pid).collect()
}

#[tokio::test]
async fn book_and_finder_do_not_answer_during_the_download_after_an_expiry() {
    let cluster = start_cluster(&["revision_retention_ms=200", "sequencer_segment_bytes=1000000"]);
    let api = Api::for_gateway(&cluster, 0);
    let client = connect_client(&api, LONG_TIMEOUT_US).await;
    let (finder, offers) = open_finder_with_loop(&client, &api).await;
    let book = LiveBook::open(&client).await.unwrap();
    assert_eq!(book.take_changed_offers(usize::MAX).unwrap().len(), offers.len());
    expire_feed_positions(&cluster);
    let cancelled = api.change_offer(&offers[0], "cancel", json!({})).expect_success();
    // The download cannot finish while the shards are paused.
    let shard_pids = list_pids(&cluster, "shard");
    signal_nodes(&shard_pids, Signal::STOP);
    wait_for_book(&book, false).await;
    assert!(book.read().err().unwrap().message.contains("new snapshot"));
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_no_loop(&finder).await;

    signal_nodes(&shard_pids, Signal::CONT);
    book.wait_for_revision(Revision(parse_u64(&cancelled["revision"]))).await.unwrap();
    assert!(
        book.read().unwrap().get_offer(folkring_book::OfferId(parse_u64(&offers[0]["offer_id"]))).is_none()
    );
    let changed_offers = book.take_changed_offers(usize::MAX).unwrap();
    assert!(changed_offers.iter().all(|offer| offer.version.0 > parse_u64(&offers[2]["version"])));
}

#[tokio::test]
async fn book_and_finder_do_not_answer_after_a_pause_of_the_client() {
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let client = connect_client(&api, 3_000_000).await;
    let (finder, offers) = open_finder_with_loop(&client, &api).await;
    let book = LiveBook::open(&client).await.unwrap();
    // These calls block the runtime's only thread, and the gateways then send nothing that would update the replicas.
    let gateway_pids = list_pids(&cluster, "gateway");
    signal_nodes(&gateway_pids, Signal::STOP);
    std::thread::sleep(Duration::from_millis(3_100));
    assert!(book.read().err().is_some_and(|error| error.message.contains("exceeds 3.0s")));
    assert!(book.lag() > Duration::from_secs(3));
    assert_no_loop(&finder).await;

    // Nothing is written, so only a read of the revision can show that the replicas are complete.
    signal_nodes(&gateway_pids, Signal::CONT);
    wait_for_book(&book, true).await;
    let loops = finder.find_loops(NonZeroUsize::MIN, StopCondition::Never).await.unwrap();
    assert_eq!(loops[0].len(), offers.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn book_is_rebuilt_if_the_cluster_returns_to_an_earlier_revision() {
    let (cluster, copy) = (start_cluster(&[]), tempfile::tempdir().unwrap());
    let api = Api::for_gateway(&cluster, 0);
    let copy_directory = |source: &std::path::Path, destination: &std::path::Path| {
        cluster.inject_fault(&[0, 1, 2], Fault::Kill).unwrap();
        for name in ["machine-0", "machine-1", "machine-2"] {
            let _ = std::fs::remove_dir_all(destination.join(name));
            let mut command = std::process::Command::new("cp");
            assert!(command.arg("-a").arg(source.join(name)).arg(destination).status().unwrap().success());
        }
        cluster.recover_machines(&[0, 1, 2]).unwrap();
        wait_until(|| api.build_get("/v1/offers").call().is_ok_and(|response| response.status() == 200));
    };
    api.post_offer(json!({}));
    copy_directory(cluster.directory().path(), copy.path());
    (0..50).for_each(|_| drop(api.post_offer(json!({}))));
    let book = LiveBook::open(&connect_client(&api, LONG_TIMEOUT_US).await).await.unwrap();
    assert_eq!(book.read().unwrap().len(), 51);
    copy_directory(copy.path(), cluster.directory().path());
    wait_until(|| book.read().is_ok_and(|book| book.len() == 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn book_and_finder_continue_after_a_denied_token_is_replaced() {
    let (cluster, token_file) = (start_cluster(&[]), tempfile::NamedTempFile::new().unwrap());
    let api = Api::for_gateway(&cluster, 0);
    let write_token = |subject| {
        std::fs::write(&token_file, cluster.create_token(Role::Solver, subject, None).unwrap()).unwrap();
    };
    write_token("first");
    let token = CredentialSource::File(token_file.path().into());
    let options = ClientOptions::from_sources(vec![api.endpoint.clone()], token, None);
    let client = Client::connect(options).await.unwrap();
    let (finder, _) = open_finder_with_loop(&client, &api).await;
    let book = LiveBook::open(&client).await.unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_folkring"));
    command.args(["token", "revoke", "--subject", "first", "--directory"]).arg(cluster.directory().path());
    assert!(command.output().unwrap().status.success());
    wait_until(|| book.read().is_err_and(|error| error.reason == Reason::Unauthenticated));

    write_token("second");
    api.post_ring(2, json!({}));
    wait_until(|| book.read().is_ok_and(|book| book.len() == 5));
    let find_loops =
        async { while finder.find_loops(NonZeroUsize::MIN, StopCondition::Never).await.is_err() {} };
    tokio::time::timeout(TIMEOUT, find_loops).await.expect("the finder must recover within TIMEOUT");
}

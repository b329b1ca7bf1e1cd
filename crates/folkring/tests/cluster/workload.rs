//! Clients that clear loops in the background during a test, and the check of what they were told.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use folkring_client::v1::{self, Outcome};
use folkring_client::{Client, ClientOptions, Operation};
use folkring_deployment::directory::ClusterDirectory;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::api::{TIMEOUT, create_post, create_proposal, wait_until};
use crate::support::{assert_no_panic, wait_for_status};

const TASK_COUNT: usize = 3;
const LEG_QUANTITY: u64 = 7;
/// Keeps the load low enough for several clusters on two cores.
const LOOP_INTERVAL: std::time::Duration = std::time::Duration::from_millis(20);

type ClearedLoops = Mutex<Vec<(Operation, v1::Receipt)>>;

pub struct Workload {
    directory: ClusterDirectory,
    runtime: Runtime,
    client: Client,
    cleared_loops: Arc<ClearedLoops>,
    is_stopping: Arc<AtomicBool>,
    tasks: Vec<JoinHandle<()>>,
}

impl Workload {
    /// Returns when the first loops have cleared.
    pub fn start(directory: &ClusterDirectory) -> Self {
        let access = directory.read_admin_access().unwrap();
        let options = ClientOptions::new(access.endpoints, access.token, access.ca_certificate_pem);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let client = runtime.block_on(Client::connect(options)).unwrap();
        let (cleared_loops, is_stopping) = (Arc::default(), Arc::default());
        let spawn_task = |_| {
            runtime.spawn(clear_loops(client.clone(), Arc::clone(&cleared_loops), Arc::clone(&is_stopping)))
        };
        let tasks = (0..TASK_COUNT).map(spawn_task).collect();
        let workload =
            Self { directory: directory.clone(), runtime, client, cleared_loops, is_stopping, tasks };
        workload.wait_for_progress();
        workload
    }

    /// Waits for loops whose offers were posted after this call.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        let count_loops = || self.cleared_loops.lock().unwrap().len();
        let expected_count = count_loops() + 4 * TASK_COUNT;
        wait_for_status(&self.directory, |_| {
            assert!(!self.tasks.iter().any(JoinHandle::is_finished), "a client received a wrong result");
            count_loops() >= expected_count
        });
    }

    /// Checks that the cluster still clears, that each acknowledged loop was applied exactly once, and that its
    /// retry returns the original receipt.
    #[track_caller]
    pub fn verify_results(self) {
        self.wait_for_progress();
        self.is_stopping.store(true, Ordering::Relaxed);
        wait_until(|| self.tasks.iter().all(JoinHandle::is_finished));
        self.runtime.block_on(futures::future::try_join_all(self.tasks)).unwrap();
        for chunk in self.cleared_loops.lock().unwrap().chunks(32) {
            let checks = chunk.iter().map(|(proposal, receipt)| verify_loop(&self.client, proposal, receipt));
            self.runtime.block_on(futures::future::join_all(checks));
        }
        assert_no_panic(self.directory.path());
    }
}

async fn verify_loop(client: &Client, proposal: &Operation, receipt: &v1::Receipt) {
    let offer_ids = receipt.fills.iter().map(|fill| fill.offer_id).collect();
    let offers = client.get_offers(v1::GetOffersRequest { offer_ids, revision: None }).await.unwrap().offers;
    let states: Vec<_> = offers.iter().map(|offer| (offer.version, offer.filled_quantity)).collect();
    assert_eq!(states, [(receipt.revision, LEG_QUANTITY); 3]);
    assert_eq!(commit_write(client, proposal).await.receipt.as_deref(), Some(receipt));
}

async fn clear_loops(client: Client, cleared_loops: Arc<ClearedLoops>, is_stopping: Arc<AtomicBool>) {
    while !is_stopping.load(Ordering::Relaxed) {
        let mut offers = Vec::new();
        for good in 0..3 {
            let wants = json!([{ "good": (good + 2) % 3, "limit_give": 1, "limit_receive": 1 }]);
            let post =
                serde_json::from_value(create_post(json!({ "give_good": good, "wants": wants }))).unwrap();
            offers.push(json!(commit_write(&client, &Operation::Post(post)).await.offer));
        }
        let proposal =
            Operation::Propose(serde_json::from_value(create_proposal(&offers, LEG_QUANTITY)).unwrap());
        let receipt = *commit_write(&client, &proposal).await.receipt.unwrap();
        cleared_loops.lock().unwrap().push((proposal, receipt));
        tokio::time::sleep(LOOP_INTERVAL).await;
    }
}

/// Every write of this workload is valid and uncontended, so a rejection is a violation.
async fn commit_write(client: &Client, operation: &Operation) -> v1::WriteResult {
    let start = Instant::now();
    loop {
        let result = client.write(operation.clone()).await;
        match result.outcome() {
            Outcome::Committed => return result,
            Outcome::Refused | Outcome::Unknown if start.elapsed() < TIMEOUT => {}
            _ => panic!("{operation:?} gave {result:?}"),
        }
    }
}

//! The task that drives an [`Exchange`], and keeps its ledger in a file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use folkring_api::v1::Reason;
use folkring_book::Subject;
use folkring_host::files::write_unsynced_file;
use folkring_host::transport::frame::{FrameWriter, decode_frames};
use folkring_statistics::{Exchange, FirstLedger, Ledger, Statistics, StatisticsMessage};
use folkring_wire::NodeId;
use tokio::sync::{mpsc, oneshot, watch};

use crate::core_link::CoreView;
use crate::error::{ApiError, ApiResult};
use crate::fleets::FleetRegistry;

/// The name ends with the version of the format.
const LEDGER_FILE_NAME: &str = "statistics-2";
const FIRST_LEDGER_FILE_NAME: &str = "statistics-1";
/// Further input is discarded, like a message that the network has lost.
const MAX_QUEUED_MESSAGE_COUNT: usize = 4096;

enum Input {
    Message(NodeId, StatisticsMessage),
    LinkDown(NodeId),
    Query(Option<Subject>, oneshot::Sender<Statistics>),
}

/// The end of the task for the node's event loop, which owns the connections to other nodes.
pub struct StatisticsLink {
    inputs: mpsc::Sender<Input>,
    outputs: mpsc::Receiver<(NodeId, StatisticsMessage)>,
}

impl StatisticsLink {
    pub fn handle_message(&self, sender: NodeId, message: StatisticsMessage) {
        let _ = self.inputs.try_send(Input::Message(sender, message));
    }

    pub fn handle_link_down(&self, peer: NodeId) {
        let _ = self.inputs.try_send(Input::LinkDown(peer));
    }

    /// After `None`, the next message wakes `task`.
    pub fn take_message(&mut self, task: &mut std::task::Context) -> Option<(NodeId, StatisticsMessage)> {
        if let Poll::Ready(output) = self.outputs.poll_recv(task) { output } else { None }
    }
}

/// The end of the task for clients' connections.
pub struct StatisticsHandle(mpsc::Sender<Input>);

impl StatisticsHandle {
    /// Without `subject` the result has every fleet.
    pub async fn fetch_statistics(&self, subject: Option<Subject>) -> ApiResult<Statistics> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.try_send(Input::Query(subject, sender));
        receiver
            .await
            .map_err(|_| ApiError::new(Reason::Unavailable, "no gateway that collects statistics answers"))
    }
}

pub fn create_task(
    node_id: NodeId,
    node_directory: PathBuf,
    fleets: Arc<FleetRegistry>,
    view: watch::Receiver<CoreView>,
) -> (StatisticsLink, StatisticsHandle, impl Future<Output = ()>) {
    let (inputs, mut input_receiver) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
    let (output_sender, outputs) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
    let task = async move {
        let path = node_directory.join(LEDGER_FILE_NAME);
        let mut exchange = Exchange::new(
            Instant::now(),
            node_id,
            rand::random(),
            move || fleets.read_statistics(),
            read_ledger(&node_directory),
        );
        let saved_ledger = watch::Sender::new(exchange.completed_ledger().clone());
        tokio::spawn(save_ledgers(path.into(), saved_ledger.subscribe()));
        while !output_sender.is_closed() {
            exchange.update_map(&view.borrow().map);
            let (outbox, deadline) = exchange.poll(Instant::now());
            outbox.into_iter().for_each(|output| drop(output_sender.try_send(output)));
            if saved_ledger.borrow().event_count != exchange.completed_ledger().event_count {
                saved_ledger.send_replace(exchange.completed_ledger().clone());
            }
            match tokio::time::timeout_at(deadline.into(), input_receiver.recv()).await {
                Ok(Some(Input::Message(sender, message))) => {
                    exchange.handle_message(Instant::now(), sender, message)
                }
                Ok(Some(Input::LinkDown(peer))) => exchange.handle_link_down(Instant::now(), peer),
                Ok(Some(Input::Query(subject, result))) => exchange.submit_query(subject, result),
                Ok(None) => break,
                Err(_) => {}
            }
        }
    };
    (StatisticsLink { inputs: inputs.clone(), outputs }, StatisticsHandle(inputs), task)
}

/// A missing or damaged file gives an empty ledger, which any other gateway's copy supersedes.
fn read_ledger(directory: &Path) -> Ledger {
    let mut ledger = Ledger::default();
    let read_file = |name| std::fs::read(directory.join(name)).unwrap_or_default();
    let _ = decode_frames(&read_file(FIRST_LEDGER_FILE_NAME), |value: FirstLedger| ledger = value.into());
    let _ = decode_frames(&read_file(LEDGER_FILE_NAME), |value| ledger = value);
    ledger
}

/// The file is not synced, because a sync would delay the log of a shard on the same disk.
async fn save_ledgers(path: Arc<Path>, mut ledgers: watch::Receiver<Arc<Ledger>>) {
    while ledgers.changed().await.is_ok() {
        let (path, ledger) = (path.clone(), ledgers.borrow_and_update().clone());
        let write_ledger = move || {
            let mut writer = FrameWriter::default();
            writer.push_message(&ledger)?;
            write_unsynced_file(&path, writer.get_unwritten_bytes())
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write_ledger).await {
            tracing::warn!(error = format!("{error:#}"), "cannot save the statistics");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From `cluster-format-4-power-loss.tar.gz`.
    const FIRST_LEDGER: &str = "02630000006807674e010561646d696e07000000000000000000000000000000000000000000\
        0000000000000000000000000002040100000000000000000000ed63041920272e000703109ac1a0dcabba8d93790111c48a\
        bda8f4af9081a0010012a8dbe884a7eee5b51400";

    #[test]
    fn reads_the_file_of_an_earlier_release() {
        let parse_byte = |index| u8::from_str_radix(&FIRST_LEDGER[index..index + 2], 16).unwrap();
        let bytes = Vec::from_iter((0..FIRST_LEDGER.len()).step_by(2).map(parse_byte));
        let mut ledger = Ledger::default();
        assert!(decode_frames(&bytes, |value: FirstLedger| ledger = value.into()).is_ok());
        assert_eq!((ledger.event_count, ledger.totals.fleets.len()), (7, 1));
    }
}

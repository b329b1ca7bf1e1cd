//! A system under test with defects that each test chooses.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use folkring_checker::event::{Operation, Outcome};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;

use crate::system::{FeedFrame, Link, Reader, Request, Response, ResponseSender, Sender, SnapshotChunk};
use crate::{ReferenceSystem, System};

pub enum Action {
    Execute,
    /// Executes the request, but answers with this outcome if it commits.
    HideCommit(Outcome),
    Discard,
    Disconnect,
    Answer(Outcome),
}

/// Decides, from the endpoint's index and the request, what a link does.
type Defect = Arc<dyn Fn(usize, &Request<'_>) -> Action + Send + Sync>;

pub struct DefectiveSystem {
    pub reference: ReferenceSystem,
    defect: Defect,
    /// If set, the next snapshot consists of this chunk and an error.
    pub interrupted_snapshot: Mutex<Option<SnapshotChunk>>,
}

pub fn create_system(
    defect: impl Fn(usize, &Request<'_>) -> Action + Send + Sync + 'static,
) -> Arc<DefectiveSystem> {
    DefectiveSystem::new(&ReferenceSystem::default(), defect)
}

impl DefectiveSystem {
    pub fn new(
        reference: &ReferenceSystem,
        defect: impl Fn(usize, &Request<'_>) -> Action + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            reference: reference.clone(),
            defect: Arc::new(defect),
            interrupted_snapshot: None.into(),
        })
    }

    /// Commits a write of a client other than the benchmark.
    pub fn commit_foreign_write(&self, id: u128, operation: &Operation) {
        let responses = self.reference.execute_batch(&[Request {
            tag: 0,
            id,
            sender: Sender::Trader(0),
            avoids_usual_server: false,
            operation,
        }]);
        assert!(matches!(responses[0].outcome, Outcome::Committed(_)), "{responses:?}");
    }
}

struct DefectiveLink {
    reference: ReferenceSystem,
    defect: Defect,
    responses: ResponseSender,
}

impl Link for DefectiveLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        for request in batch {
            let execute_request = || self.reference.execute_batch(&[*request]).remove(0);
            let (Sender::Trader(index) | Sender::Fleet(index)) = request.sender;
            let endpoint_index = (index as usize + usize::from(request.avoids_usual_server)) % 3;
            let response = match (self.defect)(endpoint_index, request) {
                Action::Execute => execute_request(),
                Action::HideCommit(outcome) => match execute_request() {
                    Response { tag, outcome: Outcome::Committed(_), .. } => {
                        Response::new(tag, outcome, "UNAVAILABLE")
                    }
                    response => response,
                },
                Action::Answer(outcome) => Response::new(request.tag, outcome, "STALE_VERSION"),
                Action::Discard => continue,
                Action::Disconnect => Response::new(request.tag, Outcome::Unknown, "CONNECTION_CLOSED"),
            };
            self.responses.send_responses([response]);
        }
    }
}

impl System for DefectiveSystem {
    fn get_endpoint_count(&self) -> usize {
        3
    }

    fn open_link(&self, _senders: &[Sender], responses: ResponseSender) -> Result<Box<dyn Link>> {
        let (reference, defect) = (self.reference.clone(), Arc::clone(&self.defect));
        Ok(Box::new(DefectiveLink { reference, defect, responses }))
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        self.reference.follow_feed(reader, after_revision)
    }

    fn read_snapshot(
        &self,
        reader: Reader,
        minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        match self.interrupted_snapshot.lock().take() {
            Some(chunk) => stream::iter([Ok(chunk), Err(anyhow!("the connection was reset"))]).boxed(),
            None => self.reference.read_snapshot(reader, minimum_revision),
        }
    }
}

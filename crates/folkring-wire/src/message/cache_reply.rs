//! The reply of a cache partition to a proxy's `Validate`.

use bytes::Bytes;
use folkring_book::{Revision, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::batch::Position;
use crate::validation::BatchName;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheReply {
    pub round: BatchName,
    /// Every answer holds at this revision, which can be in the middle of an entry.
    pub revision: Revision,
    /// The end of that entry.
    pub position: Position,
    pub log_time: UnixMillis,
    pub load_percent: u8,
    /// One for each check; `folkring_cache` encodes both. A copy that lags or is still filling gives none.
    pub answers: Option<Bytes>,
}

impl CacheReply {
    pub fn create_refusal(round: BatchName, load_percent: u8) -> Self {
        let (revision, position, log_time) = Default::default();
        Self { round, revision, position, log_time, load_percent, answers: None }
    }
}

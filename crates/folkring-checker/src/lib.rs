//! Checks recorded client histories against Folkring's promises. Shares no code with the server.
//!
//! Clients record [`event`]s with a [`HistoryWriter`]. The feed states the order in which the cluster claims
//! to have committed transactions; the checker tests that claim instead of searching for an order:
//!
//! 1. `subscribers`: every subscriber received the same gapless sequence.
//! 2. `requests`: the responses to one request id agree.
//! 3. `timeline`: the revision order respects real time.
//! 4. `replay`: each acknowledged write was valid under `rules` and is whole at its revision, and each read
//!    equals the book at its revision. `keys` adds that each put found the latest offer of its key.
//! 5. `causes`: every other transaction is the whole effect of a distinct unresolved request.
//! 6. `restrictions`: no transaction contradicts a halt, a suspension or a quota.
//!
//! With many machines, each runs [`summarize_files`] on its own history, and one runs [`merge_summaries`].

mod book;
mod causes;
mod diagnosis;
pub mod event;
mod excerpt;
mod feed;
mod format;
mod generations;
mod history;
mod json_lines;
mod keys;
mod partition;
mod reads;
mod replay;
mod report;
mod request_key;
mod requests;
mod restrictions;
mod rules;
mod subscribers;
mod summary;
mod timeline;
mod writer;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

pub use excerpt::ReceivedFrame;
pub use format::FORMAT_VERSION;
pub use generations::find_generation_start;
pub use history::visit_history;
pub use report::{Counts, Report, Violation, ViolationKind};
pub use summary::{Summary, merge_summaries};
pub use writer::HistoryWriter;

use event::{Event, Header};
use history::{History, map_file};

/// The input could not be checked. A violation is not an error; it is part of the [`Report`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("undecodable content: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("{0}")]
    Format(String),
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<Error> },
}

impl Error {
    fn with_path(self, path: &Path) -> Self {
        Self::File { path: path.to_owned(), cause: Box::new(self) }
    }
}

/// Checks a history held in memory.
///
/// # Panics
/// If `header.partition.index` is not below `header.partition.count`.
pub fn check_events(header: &Header, events: &[Event]) -> Report {
    History::from_events(header, events)
        .and_then(|history| Summary::from_histories(header.partition, &[history]))
        .and_then(|summary| merge_summaries(vec![summary]))
        .expect("a history encoded in memory with a valid header is decodable")
}

/// Checks one run, given as binary histories, JSON-lines histories and summaries in any combination.
pub fn check_files(paths: &[PathBuf]) -> Result<Report, Error> {
    merge_summaries(summarize_partitions(paths)?)
}

/// Checks the histories of one partition.
pub fn summarize_files(paths: &[PathBuf]) -> Result<Summary, Error> {
    match <[Summary; 1]>::try_from(summarize_partitions(paths)?) {
        Ok([summary]) => Ok(summary),
        Err(summaries) => {
            Err(Error::Format(format!("expected files of 1 partition, found {}", summaries.len())))
        }
    }
}

fn summarize_partitions(paths: &[PathBuf]) -> Result<Vec<Summary>, Error> {
    let mut summaries = Vec::new();
    let mut partitions: BTreeMap<_, Vec<History>> = BTreeMap::new();
    let mut open_file = |path: &Path| -> Result<(), Error> {
        let bytes = map_file(path)?;
        if let Some(summary) = Summary::from_bytes((*bytes).as_ref())? {
            summaries.push(summary);
        } else {
            let history = History::from_bytes(bytes)?;
            partitions.entry(history.header.partition).or_default().push(history);
        }
        Ok(())
    };
    paths.iter().try_for_each(|path| open_file(path).map_err(|error| error.with_path(path)))?;
    for (partition, histories) in partitions {
        summaries.push(Summary::from_histories(partition, &histories)?);
    }
    Ok(summaries)
}

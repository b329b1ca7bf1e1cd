//! Decides whether the surviving parts of several logs together have no gap between two positions.

use std::collections::BTreeSet;

use folkring_book::Revision;
use folkring_wire::batch::{CommittedBatch, LogGeneration, Position};
use folkring_wire::recovery::LogExcerpt;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Boundary {
    index: u64,
    revision: Revision,
}

impl From<Position> for Boundary {
    fn from(Position { index, revision, .. }: Position) -> Self {
        Self { index, revision }
    }
}

/// Consecutive entries that one source lists.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogRange {
    after: Boundary,
    last: Boundary,
}

impl LogRange {
    pub fn from_slices(slices: &[CommittedBatch]) -> Option<Self> {
        Some(Self { after: slices.first()?.previous.into(), last: slices.last()?.position.into() })
    }

    pub fn from_excerpt(excerpt: &LogExcerpt) -> Self {
        Self {
            after: Boundary { index: excerpt.after_index, revision: excerpt.after_revision },
            last: Boundary { index: excerpt.last_index, revision: excerpt.last_revision },
        }
    }

    /// Whether `ranges` include every entry between `after` and the start of this range.
    pub fn is_reachable(&self, ranges: &BTreeSet<Self>, after: Position) -> bool {
        covers_entries(ranges, after, Position { index: self.after.index, ..after })
    }

    pub fn get_last_generation(&self) -> LogGeneration {
        LogGeneration::from_index(self.last.index)
    }
}

/// Whether `ranges` include every entry between the two positions.
pub(crate) fn covers_entries(ranges: &BTreeSet<LogRange>, after: Position, last: Position) -> bool {
    is_contiguous(ranges, after, last, |end, start| start.index <= end.index)
}

/// Whether `ranges` include every transaction between the two positions. A gap that starts and ends at one revision has none.
pub(crate) fn covers_revisions(ranges: &BTreeSet<LogRange>, after: Position, last: Position) -> bool {
    is_contiguous(ranges, after, last, |end, start| {
        start.index <= end.index || start.revision == end.revision
    })
}

fn is_contiguous(
    ranges: &BTreeSet<LogRange>,
    after: Position,
    last: Position,
    is_joined: fn(Boundary, Boundary) -> bool,
) -> bool {
    let extend_end =
        |end: Boundary, range: &LogRange| if is_joined(end, range.after) { end.max(range.last) } else { end };
    is_joined(ranges.iter().fold(after.into(), extend_end), last.into())
}

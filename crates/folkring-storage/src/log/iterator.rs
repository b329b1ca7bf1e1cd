//! Reads old log records while another thread appends, truncates or recycles segments.

use std::{collections::VecDeque, ops::Range};

use super::{FIRST_RECORD_OFFSET, LogPosition, LogRecord, Segment};
use crate::{Result, record::RecordReader};

/// The records that were retained and synced when the iterator was created. A segment that an
/// iterator references is not recycled. The iterator ends after its first error.
#[derive(Debug)]
pub struct LogIterator {
    /// The number and the reader of each remaining segment.
    readers: VecDeque<(u64, RecordReader)>,
}

/// Returns the non-empty byte ranges of the records at or after `position`.
pub(super) fn select_ranges(
    segments: &VecDeque<Segment>,
    position: LogPosition,
) -> impl Iterator<Item = (&Segment, Range<u64>)> {
    let first_index = segments.partition_point(|segment| segment.number < position.segment_number);
    segments.range(first_index..).filter_map(move |segment| {
        let start = if segment.number == position.segment_number { position.offset } else { 0 };
        let range = start.max(FIRST_RECORD_OFFSET)..segment.end_offset;
        (!range.is_empty()).then_some((segment, range))
    })
}

impl LogIterator {
    pub(super) fn new(segments: &VecDeque<Segment>, position: LogPosition) -> Self {
        let readers = select_ranges(segments, position).map(|(segment, range)| {
            let mut reader = RecordReader::new(segment.file.clone(), range.start, range.end);
            if segments.back().is_some_and(|active| active.number == segment.number) {
                reader.bypass_cache();
            }
            (segment.number, reader)
        });
        Self { readers: readers.collect() }
    }
}

impl Iterator for LogIterator {
    type Item = Result<LogRecord>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (segment_number, reader) = self.readers.front_mut()?;
            match reader.read_record() {
                Ok(Some(record)) => {
                    let position = LogPosition { segment_number: *segment_number, offset: record.offset };
                    return Some(Ok(LogRecord { position, payload: record.payload }));
                }
                Ok(None) => drop(self.readers.pop_front()),
                Err(error) => {
                    self.readers.clear();
                    return Some(Err(error));
                }
            }
        }
    }
}

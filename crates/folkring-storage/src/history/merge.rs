//! Merges runs and memtables into one sequence in key order, in which the newest entry of a key wins.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;

use super::{
    entry::{EntryHeader, HistoryEntry, HistoryKey},
    memtable::{Chunk, get_entry, sort_entries},
    view::HistoryView,
};
use crate::{Result, record::RecordReader};

const PREFETCH_ENTRY_COUNT: usize = 32;

/// Key order visits a memtable at random. The independent loads of this loop overlap their cache misses.
fn prefetch_entries(chunks: &[Arc<Chunk>], entry_indexes: &[u32]) {
    let values = entry_indexes.iter().take(PREFETCH_ENTRY_COUNT).map(|index| get_entry(chunks, *index).value);
    std::hint::black_box(
        values.fold(0, |sum, value| sum ^ value.first().unwrap_or(&0) ^ value.last().unwrap_or(&0)),
    );
}

#[derive(Debug)]
enum Source {
    Run { reader: RecordReader, block: Bytes, header: EntryHeader },
    Memory { chunks: Vec<Arc<Chunk>>, remaining_indexes: std::vec::IntoIter<u32>, entry_index: u32 },
}

impl Source {
    /// Moves to the next entry and returns its key.
    #[inline]
    fn read_next_key(&mut self) -> Result<Option<HistoryKey>> {
        match self {
            Self::Run { reader, block, header } => {
                if header.is_last_in(block) {
                    let Some(record) = reader.read_record()? else { return Ok(None) };
                    (*block, *header) = (record.payload, EntryHeader::default());
                }
                let next_header = header.decode_next(block);
                *header =
                    next_header.ok_or_else(|| reader.report_corruption("the preceding block is invalid"))?;
                Ok(Some(header.key))
            }
            Self::Memory { chunks, remaining_indexes, entry_index } => {
                if remaining_indexes.len().is_multiple_of(PREFETCH_ENTRY_COUNT) {
                    prefetch_entries(chunks, remaining_indexes.as_slice());
                }
                Ok(remaining_indexes.next().map(|index| {
                    *entry_index = index;
                    get_entry(chunks, index).key
                }))
            }
        }
    }

    fn get_current_entry(&self) -> HistoryEntry<'_> {
        match self {
            Self::Run { block, header, .. } => header.to_entry(block),
            Self::Memory { chunks, entry_index, .. } => get_entry(chunks, *entry_index),
        }
    }
}

#[derive(Debug)]
pub(super) struct MergeCursor {
    /// Newest first.
    sources: Vec<Source>,
    /// The current key and the index of each source that has entries left.
    queue: BinaryHeap<Reverse<(HistoryKey, usize)>>,
    previous_key: Option<HistoryKey>,
    last_key: HistoryKey,
}

impl MergeCursor {
    pub fn new(view: &HistoryView, range: RangeInclusive<HistoryKey>) -> Result<Self> {
        let remaining_indexes = sort_entries(&view.chunks, &range).into_iter();
        let (first_key, last_key) = range.into_inner();
        let mut sources =
            vec![Source::Memory { chunks: view.chunks.clone(), remaining_indexes, entry_index: 0 }];
        sources.extend(view.runs.iter().rev().map(|run| Source::Run {
            reader: run.read_blocks(first_key, last_key),
            block: Bytes::new(),
            header: EntryHeader::default(),
        }));
        let mut queue = BinaryHeap::new();
        for (source_index, source) in sources.iter_mut().enumerate() {
            while let Some(key) = source.read_next_key()? {
                if key >= first_key {
                    queue.push(Reverse((key, source_index)));
                    break;
                }
            }
        }
        Ok(Self { sources, queue, previous_key: None, last_key })
    }

    /// For a cursor that reads whole runs once.
    pub fn without_cache(mut self) -> Self {
        for source in &mut self.sources {
            if let Source::Run { reader, .. } = source {
                reader.bypass_cache();
            }
        }
        self
    }

    #[inline]
    pub fn read_entry(&mut self) -> Result<Option<HistoryEntry<'_>>> {
        loop {
            let Some(mut first) = self.queue.peek_mut() else { return Ok(None) };
            let Reverse((key, source_index)) = *first;
            if key > self.last_key {
                return Ok(None);
            }
            if self.previous_key.replace(key) != Some(key) {
                return Ok(Some(self.sources[source_index].get_current_entry()));
            }
            match self.sources[source_index].read_next_key()? {
                Some(next_key) => *first = Reverse((next_key, source_index)),
                None => drop(PeekMut::pop(first)),
            }
        }
    }
}

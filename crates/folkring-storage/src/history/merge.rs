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
    memtable::{Chunk, get_entry, prefetch_entries, sort_entries},
    run::RunFile,
    view::HistoryView,
};
use crate::{Result, record::RecordReader};

const PREFETCH_ENTRY_COUNT: usize = 64;

#[derive(Debug)]
enum Source {
    Run { reader: RecordReader, block: Bytes, header: EntryHeader },
    Memory { chunks: Arc<[Arc<Chunk>]>, remaining_indexes: std::vec::IntoIter<u32>, entry_index: u32 },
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
                    let count = remaining_indexes.len().min(PREFETCH_ENTRY_COUNT);
                    prefetch_entries(chunks, &remaining_indexes.as_slice()[..count]);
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
    /// `entry_indexes` are the entries of `chunks` in `range`, in key order.
    pub fn new(
        runs: &[Arc<RunFile>],
        chunks: Arc<[Arc<Chunk>]>,
        entry_indexes: Vec<u32>,
        range: &RangeInclusive<HistoryKey>,
    ) -> Result<Self> {
        let (first_key, last_key) = (*range.start(), *range.end());
        let mut sources =
            vec![Source::Memory { chunks, remaining_indexes: entry_indexes.into_iter(), entry_index: 0 }];
        sources.extend(runs.iter().rev().map(|run| Source::Run {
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

    /// Reads all of `view` once, without filling the page cache.
    pub fn for_all_entries(view: &HistoryView) -> Result<Self> {
        let ranges = [HistoryKey::MIN..=HistoryKey::MAX];
        let entry_indexes = sort_entries(&view.chunks, &ranges);
        let mut cursor = Self::new(&view.runs, view.chunks.as_slice().into(), entry_indexes, &ranges[0])?;
        for source in &mut cursor.sources {
            if let Source::Run { reader, .. } = source {
                reader.bypass_cache();
            }
        }
        Ok(cursor)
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

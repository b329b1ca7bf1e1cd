//! Merges runs and memtables into one sequence in key order, in which the newest entry of a key wins.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::RangeInclusive,
    sync::Arc,
};

use super::{
    entry::{HistoryEntry, HistoryKey, Rows, read_entry},
    memtable::{Chunk, RowPosition, get_key, get_row, prefetch_words},
    run::{RunFile, read_block},
};
use crate::{Result, record::RecordReader};

/// Key order visits a memtable at random. A prefetch waits for its address translation, and those overlap only in a loop
/// that does nothing else.
const PREFETCH_ENTRY_COUNT: usize = 32;

#[derive(Debug)]
enum Source {
    /// A run before its first key or after its last, which needs no buffers.
    Closed,
    Run {
        reader: RecordReader,
        rows: Rows,
        next_index: usize,
    },
    Memory {
        chunks: Arc<[Arc<Chunk>]>,
        remaining_positions: std::vec::IntoIter<RowPosition>,
        position: RowPosition,
    },
}

impl Source {
    /// Moves to the next entry and returns its key.
    #[inline(always)]
    fn read_next_key(&mut self) -> Result<Option<HistoryKey>> {
        match self {
            Self::Closed => Ok(None),
            Self::Run { reader, rows, next_index } => {
                if *next_index == rows.starts.len() {
                    if !read_block(reader, rows)? {
                        *self = Self::Closed;
                        return Ok(None);
                    }
                    *next_index = 0;
                }
                // Other runs are read before the next row of this one, which leaves time to load it.
                if let Some(&start) = rows.starts.get(*next_index + 1) {
                    prefetch_words(rows.words.as_ptr().wrapping_add(start as usize));
                }
                *next_index += 1;
                Ok(Some(rows.get_key(*next_index - 1)))
            }
            Self::Memory { chunks, remaining_positions, position } => {
                if remaining_positions.len().is_multiple_of(PREFETCH_ENTRY_COUNT) {
                    // The group after the next, so that it arrives while the next is read.
                    let group = remaining_positions.as_slice().chunks(PREFETCH_ENTRY_COUNT).nth(1);
                    for &later in group.unwrap_or_default() {
                        prefetch_words(get_row(chunks, later).0.as_ptr());
                    }
                }
                Ok(remaining_positions.next().map(|next| {
                    *position = next;
                    get_key(chunks, next)
                }))
            }
        }
    }

    #[inline(always)]
    fn get_current_entry(&self) -> HistoryEntry<'_> {
        let (row, text) = match self {
            Self::Closed => unreachable!("a closed source is not queued"),
            Self::Run { rows, next_index, .. } => {
                (&rows.words[rows.starts[next_index - 1] as usize..], &rows.text[..])
            }
            Self::Memory { chunks, position, .. } => get_row(chunks, *position),
        };
        read_entry(row, text)
    }
}

/// A key in a form that usually compares in one step: its prefix with `high`, and then `low`.
type SortKey = (u128, u64);

fn build_sort_key(key: HistoryKey) -> SortKey {
    (u128::from(key.get_prefix()) << 64 | u128::from(key.high), key.low)
}

/// Reads a key range of a [`super::HistoryView`]. It can move between disk jobs.
#[derive(Debug)]
pub struct MergeCursor {
    /// Newest first.
    sources: Vec<Source>,
    /// The current key and the index of each open source.
    queue: BinaryHeap<Reverse<(SortKey, usize)>>,
    /// The runs that the cursor has not reached, with their source indexes, by descending first key. A copied
    /// history has many runs with disjoint keys, which are thus not all open at once.
    unopened_runs: Vec<(Arc<RunFile>, usize)>,
    previous_key: Option<SortKey>,
    keys: RangeInclusive<HistoryKey>,
    pub(super) bypasses_cache: bool,
}

impl MergeCursor {
    /// `positions` are the entries of `chunks` in `keys`, in key order.
    pub(super) fn new(
        runs: &[Arc<RunFile>],
        chunks: Arc<[Arc<Chunk>]>,
        positions: Vec<RowPosition>,
        keys: RangeInclusive<HistoryKey>,
    ) -> Self {
        let runs = runs.iter().rev().filter(|run| !keys.is_empty() && run.overlaps_keys(&keys));
        let mut unopened_runs: Vec<_> = runs.cloned().zip(1..).collect();
        unopened_runs.sort_unstable_by_key(|(run, _)| Reverse(run.first_key()));
        let mut memory = Source::Memory { chunks, remaining_positions: positions.into_iter(), position: 0 };
        let first_key = memory.read_next_key().expect("a memtable needs no I/O");
        Self {
            sources: [memory].into_iter().chain(unopened_runs.iter().map(|_| Source::Closed)).collect(),
            queue: first_key.map(|key| Reverse((build_sort_key(key), 0))).into_iter().collect(),
            unopened_runs,
            previous_key: None,
            keys,
            bypasses_cache: false,
        }
    }

    fn open_run(&mut self, run: &RunFile, source_index: usize) -> Result<()> {
        let mut reader = run.read_blocks(&self.keys)?;
        if self.bypasses_cache {
            reader.bypass_cache();
        }
        self.sources[source_index] = Source::Run { reader, rows: Rows::default(), next_index: 0 };
        while let Some(key) = self.sources[source_index].read_next_key()? {
            if key >= *self.keys.start() {
                self.queue.push(Reverse((build_sort_key(key), source_index)));
                break;
            }
        }
        Ok(())
    }

    /// After an error the cursor must be discarded.
    #[inline(always)]
    pub fn read_entry(&mut self) -> Result<Option<HistoryEntry<'_>>> {
        loop {
            while let Some((run, source_index)) = self.unopened_runs.pop_if(|(run, _)| {
                self.queue.peek().is_none_or(|Reverse((key, _))| build_sort_key(run.first_key()) <= *key)
            }) {
                self.open_run(&run, source_index)?;
            }
            let Some(mut first) = self.queue.peek_mut() else { return Ok(None) };
            let Reverse((key, source_index)) = *first;
            if key > build_sort_key(*self.keys.end()) {
                return Ok(None);
            }
            if self.previous_key.replace(key) != Some(key) {
                return Ok(Some(self.sources[source_index].get_current_entry()));
            }
            match self.sources[source_index].read_next_key()? {
                Some(next_key) => *first = Reverse((build_sort_key(next_key), source_index)),
                None => drop(PeekMut::pop(first)),
            }
        }
    }
}

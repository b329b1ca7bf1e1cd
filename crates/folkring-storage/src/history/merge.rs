//! Merges runs and memtables into one sequence in key order, in which the newest entry of a key wins.

use std::{cmp::Reverse, ops::RangeInclusive, sync::Arc};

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
                branches::prefetch_read_data::<u32, 0>(rows.starts.as_ptr().wrapping_add(*next_index + 4));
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

/// A source's current key and its index, in a form that compares without a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct QueueItem {
    prefix_and_high: u128,
    low_and_source: u128,
}

impl QueueItem {
    #[inline(always)]
    fn new(key: HistoryKey, source_index: usize) -> Self {
        Self {
            prefix_and_high: u128::from(key.get_prefix()) << 64 | u128::from(key.high),
            low_and_source: u128::from(key.low) << 64 | source_index as u128,
        }
    }

    #[inline(always)]
    fn is_before(self, other: Self) -> bool {
        // The prefix has 24 bits, so the sum cannot overflow.
        self.prefix_and_high < other.prefix_and_high + u128::from(self.low_and_source < other.low_and_source)
    }

    #[inline(always)]
    fn has_key_of(self, other: Self) -> bool {
        (self.prefix_and_high ^ other.prefix_and_high) | (self.low_and_source ^ other.low_and_source) >> 64
            == 0
    }

    #[inline(always)]
    fn get_source_index(self) -> usize {
        self.low_and_source as u64 as usize
    }
}

/// A binary heap whose first item is the least.
#[derive(Debug, Default)]
struct Queue(Vec<QueueItem>);

impl Queue {
    fn push_item(&mut self, item: QueueItem) {
        self.0.push(item);
        self.move_up(self.0.len() - 1, item);
    }

    #[inline(always)]
    fn move_up(&mut self, mut index: usize, item: QueueItem) {
        while index > 0 && item.is_before(self.0[(index - 1) / 2]) {
            self.0[index] = self.0[(index - 1) / 2];
            index = (index - 1) / 2;
        }
        self.0[index] = item;
    }

    /// Without `item`, removes the first. A run's next key usually belongs near the leaves, so the search descends to a leaf,
    /// which needs no unpredictable branch, and returns from there.
    #[inline(always)]
    fn replace_first(&mut self, item: Option<QueueItem>) {
        let Some(item) = item.or_else(|| self.0.pop().filter(|_| !self.0.is_empty())) else { return };
        let (items, mut index) = (&mut self.0[..], 0);
        while 2 * index + 1 < items.len() {
            let (left, right) = (2 * index + 1, (2 * index + 2).min(items.len() - 1));
            let child = left + usize::from(items[right].is_before(items[left]));
            items[index] = items[child];
            index = child;
        }
        self.move_up(index, item);
    }
}

/// Reads a key range of a [`super::HistoryView`]. It can move between disk jobs.
#[derive(Debug)]
pub struct MergeCursor {
    /// Newest first.
    sources: Vec<Source>,
    /// The current key and the index of each open source.
    queue: Queue,
    /// The runs that the cursor has not reached, with their source indexes, by descending first key. A copied
    /// history has many runs with disjoint keys, which are thus not all open at once.
    unopened_runs: Vec<(Arc<RunFile>, usize)>,
    /// What the last call has returned. It is still the first of `queue`.
    previous_item: Option<QueueItem>,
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
            queue: Queue(Vec::from_iter(first_key.map(|key| QueueItem::new(key, 0)))),
            unopened_runs,
            previous_item: None,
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
                self.queue.push_item(QueueItem::new(key, source_index));
                break;
            }
        }
        Ok(())
    }

    /// After an error the cursor must be discarded.
    #[inline(always)]
    pub fn read_entry(&mut self) -> Result<Option<HistoryEntry<'_>>> {
        if let Some(previous) = self.previous_item.take() {
            // Older entries of the same key follow it.
            let mut first = previous;
            loop {
                let source_index = first.get_source_index();
                let next_key = self.sources[source_index].read_next_key()?;
                self.queue.replace_first(next_key.map(|key| QueueItem::new(key, source_index)));
                match self.queue.0.first() {
                    Some(&next) if next.has_key_of(previous) => first = next,
                    _ => break,
                }
            }
        }
        while let Some((run, source_index)) = self.unopened_runs.pop_if(|(run, _)| {
            self.queue.0.first().is_none_or(|first| !first.is_before(QueueItem::new(run.first_key(), 0)))
        }) {
            self.open_run(&run, source_index)?;
        }
        let end = QueueItem::new(*self.keys.end(), usize::MAX);
        let Some(&first) = self.queue.0.first().filter(|first| first.is_before(end)) else { return Ok(None) };
        self.previous_item = Some(first);
        Ok(Some(self.sources[first.get_source_index()].get_current_entry()))
    }
}

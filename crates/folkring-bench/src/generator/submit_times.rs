//! The submit time of every write that one worker has had acknowledged, in about 4 bytes each.

/// A new block starts at this size, so that the worker never copies a large one.
const BLOCK_BYTES: usize = 64 << 10;

/// Each entry is the difference of its revision and time from those of the previous one.
#[derive(Default)]
pub(crate) struct SubmitTimeLog {
    blocks: Vec<Vec<u8>>,
    previous: (u64, u64),
}

impl SubmitTimeLog {
    pub fn push_entry(&mut self, revision: u64, time_us: u64) {
        let (previous_revision, previous_us) = std::mem::replace(&mut self.previous, (revision, time_us));
        let entry =
            (revision.wrapping_sub(previous_revision) as i64, time_us.wrapping_sub(previous_us) as i64);
        let block = self.blocks.pop_if(|block| block.len() < BLOCK_BYTES).unwrap_or_default();
        self.blocks.push(postcard::to_extend(&entry, block).expect("integers can be encoded"));
    }

    /// Yields each revision with its submit time.
    pub fn list_entries(&self) -> impl Iterator<Item = (u64, u64)> {
        let differences = self.blocks.iter().flat_map(|block| {
            let take_entry = |bytes| postcard::take_from_bytes::<(i64, i64)>(bytes).ok();
            std::iter::successors(take_entry(block), move |&(_, rest)| take_entry(rest))
                .map(|(entry, _)| entry)
        });
        differences.scan((0_u64, 0_u64), |sum, (revision, time_us)| {
            *sum = (sum.0.wrapping_add_signed(revision), sum.1.wrapping_add_signed(time_us));
            Some(*sum)
        })
    }
}

//! Selection of the transactions that touch a set of slots.

use std::ops::Range;

use folkring_book::Slot;

use crate::batch::{CommittedBatch, take_transaction};
use crate::map::SlotSet;

/// Each touched slot of a batch with its transaction's byte range, so that several slices share one decoding.
pub(super) struct SliceIndex(Vec<(Slot, Range<u32>)>);

impl SliceIndex {
    pub(super) fn new(batch: &CommittedBatch) -> Self {
        let mut entries = Vec::with_capacity(batch.transactions.len() / 24);
        let mut rest = &batch.transactions[..];
        while !rest.is_empty() {
            let start = (batch.transactions.len() - rest.len()) as u32;
            let transaction = take_transaction(&mut rest);
            let end = (batch.transactions.len() - rest.len()) as u32;
            entries.extend(transaction.list_slots().map(|slot| (slot, start..end)));
        }
        Self(entries)
    }

    pub(super) fn build_slice(&self, batch: &CommittedBatch, slots: &SlotSet) -> CommittedBatch {
        let mut transactions = Vec::with_capacity(batch.transactions.len() / 4);
        let mut copied_end = 0;
        for (slot, range) in &self.0 {
            if range.end > copied_end && slots.contains(*slot) {
                transactions.extend_from_slice(&batch.transactions[range.start as usize..range.end as usize]);
                copied_end = range.end;
            }
        }
        CommittedBatch { transactions: transactions.into(), control: batch.control.clone(), ..*batch }
    }
}

pub fn slice_batch(batch: &CommittedBatch, slots: &SlotSet) -> CommittedBatch {
    SliceIndex::new(batch).build_slice(batch, slots)
}

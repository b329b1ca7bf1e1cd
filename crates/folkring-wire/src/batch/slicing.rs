//! Selection of the transactions that touch a set of slots, without decoding them.

use std::ops::Range;

use folkring_book::{Revision, Slot};

use super::{CommittedBatch, Record, TransactionReader, TransactionWriter};
use crate::map::SlotSet;

/// The records of a batch and their slots, so that several slices share one scan.
pub struct SliceIndex {
    /// Each touched slot with the index of its record.
    slots: Vec<(Slot, u32)>,
    records: Vec<RecordLocation>,
    base_time_s: u64,
}

struct RecordLocation {
    revision: Revision,
    range: Range<u32>,
}

impl SliceIndex {
    pub fn new(batch: &CommittedBatch) -> Self {
        let byte_count = batch.transactions.len();
        let mut index = Self {
            slots: Vec::with_capacity(byte_count / 20),
            records: Vec::with_capacity(byte_count / 40),
            base_time_s: 0,
        };
        let mut reader = TransactionReader::new(&batch.transactions);
        while let Some((record, slots)) = reader.take_record() {
            let (record_index, end) = (index.records.len() as u32, (byte_count - reader.rest().len()) as u32);
            index.slots.extend(slots.map(|slot| (slot, record_index)));
            let range = end - record.bytes.len() as u32..end;
            index.records.push(RecordLocation { revision: record.revision, range });
            index.base_time_s = record.base_time_s;
        }
        index
    }

    /// `batch` is the argument of [`Self::new`].
    pub fn build_slice(&self, batch: &CommittedBatch, slots: &SlotSet) -> CommittedBatch {
        const MAX_HEADER_BYTES: usize = 20;
        const USUAL_GAP_BYTES: usize = 3;
        let record_indexes = self.select_records(slots);
        let records = record_indexes.iter().map(|&record_index| {
            let RecordLocation { revision, ref range } = self.records[record_index as usize];
            let bytes = &batch.transactions[range.start as usize..range.end as usize];
            Record { revision, base_time_s: self.base_time_s, bytes }
        });
        let byte_count: usize = records.clone().map(|record| record.bytes.len() + USUAL_GAP_BYTES).sum();
        let mut writer = TransactionWriter::with_capacity(byte_count + byte_count.min(MAX_HEADER_BYTES));
        records.for_each(|record| writer.append_record(&record));
        CommittedBatch { transactions: writer.into_bytes(), control: batch.control.clone(), ..*batch }
    }

    /// Whether a slot is in `slots` is unpredictable, so the inner loop has no branch on it.
    fn select_records(&self, slots: &SlotSet) -> Vec<u32> {
        let (mut record_indexes, mut matches) = (Vec::new(), [0; 256]);
        for chunk in self.slots.chunks(u8::MAX.into()) {
            let mut match_count = 0_u8;
            for &(slot, record_index) in chunk {
                matches[usize::from(match_count)] = record_index;
                match_count += u8::from(slots.contains(slot));
            }
            record_indexes.extend_from_slice(&matches[..match_count.into()]);
        }
        record_indexes.dedup();
        record_indexes
    }
}

/// Appends `slice`. If the previous slice has no data, `slice` covers its entries too.
pub fn append_slice(slices: &mut Vec<CommittedBatch>, mut slice: CommittedBatch) {
    if let Some(empty) = slices.pop_if(|last| last.transactions.is_empty() && last.control.is_none()) {
        slice.previous = empty.previous;
    }
    slices.push(slice);
}

pub fn slice_batches<'a>(
    batches: impl IntoIterator<Item = &'a CommittedBatch>,
    slots: &SlotSet,
) -> Vec<CommittedBatch> {
    let mut slices = Vec::new();
    batches.into_iter().for_each(|batch| append_slice(&mut slices, slice_batch(batch, slots)));
    slices
}

pub fn slice_batch(batch: &CommittedBatch, slots: &SlotSet) -> CommittedBatch {
    SliceIndex::new(batch).build_slice(batch, slots)
}

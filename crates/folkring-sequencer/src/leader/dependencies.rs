//! Lets a loop spend a version that is not yet [stable](folkring_wire::certification::Durability).
//!
//! A recovery of the log keeps a loop that any of its shards has, and then needs the transactions that created its versions.
//! So the loop's entry carries copies of the unstable ones, and of their own unstable predecessors, to every shard. Each is
//! copied once, because a shard that has an entry has also received all earlier ones. Only `SAME_TERMS` proposals on a busy
//! offer normally need this. See `journal/bugs/stable-revision.md`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use folkring_book::Revision;
use folkring_wire::batch::{Control, EntryExcerpt, TransactionReader, TransactionWriter, take_transaction};

/// Bounds the copies in one entry. While more of the log is unstable, a loop waits for its versions instead.
const MAX_BUFFER_BYTES: usize = 4 << 20;

pub(super) struct DependencyCopier {
    /// `entries` has every transaction after this revision, up to the last proposed entry.
    start_revision: Revision,
    entries: VecDeque<EntryExcerpt>,
    byte_count: usize,
    copied_revisions: BTreeSet<Revision>,
}

impl DependencyCopier {
    /// `start_revision` is the last one of the earlier terms.
    pub fn new(start_revision: Revision) -> Self {
        Self { start_revision, entries: VecDeque::new(), byte_count: 0, copied_revisions: BTreeSet::new() }
    }

    /// Whether the next entry can copy any unstable transaction.
    pub fn can_copy(&self, stable_revision: Revision) -> bool {
        self.start_revision <= stable_revision
    }

    /// `entry` is the next one, and its transactions depend on `versions`. Returns the copies that it must carry.
    pub fn append_entry(
        &mut self,
        entry: EntryExcerpt,
        versions: Vec<Revision>,
        stable_revision: Revision,
    ) -> Option<Control> {
        if !entry.transactions.is_empty() {
            self.byte_count += entry.transactions.len();
            self.entries.push_back(entry);
        }
        let copies = self.copy_transactions(versions, stable_revision);
        while let Some(first) = self
            .entries
            .pop_front_if(|first| first.revision <= stable_revision || self.byte_count > MAX_BUFFER_BYTES)
        {
            self.byte_count -= first.transactions.len();
            self.start_revision = first.revision;
        }
        self.copied_revisions = self.copied_revisions.split_off(&self.start_revision.next());
        (!copies.is_empty()).then(|| Control::Dependencies(Arc::new(copies)))
    }

    fn copy_transactions(&mut self, versions: Vec<Revision>, stable_revision: Revision) -> Vec<EntryExcerpt> {
        let (mut required, mut copies) = (BTreeSet::from_iter(versions), Vec::new());
        let mut entries = self.entries.iter().rev();
        while let Some(&newest) = required.last().filter(|&&newest| newest > stable_revision) {
            let entry = (entries.find(|entry| entry.get_first_revision() <= newest))
                .expect("a transaction depends on an unstable version only while can_copy");
            let mut reader = TransactionReader::new(&entry.transactions);
            let mut records = Vec::from_iter(std::iter::from_fn(|| Some(reader.take_record()?.0)));
            records.reverse();
            records.retain(|record| {
                let is_copied =
                    required.remove(&record.revision) && self.copied_revisions.insert(record.revision);
                if is_copied {
                    let mut writer = TransactionWriter::default();
                    writer.append_record(record);
                    let transaction = take_transaction(&mut writer.as_bytes());
                    required.extend(transaction.changes.iter().map(|change| change.previous_version));
                }
                is_copied
            });
            if !records.is_empty() {
                let mut writer = TransactionWriter::default();
                records.iter().rev().for_each(|record| writer.append_record(record));
                copies.push(EntryExcerpt { transactions: writer.into_bytes(), ..*entry });
            }
        }
        copies
    }
}

//! Copies a few slots, page by page, at a revision that the source has pinned.

use std::ops::Range;

use folkring_book::{Revision, Slot};
use folkring_history::ledger::Ledger;
use folkring_role::Context;
use folkring_role::background::BackgroundBudget;
use folkring_shard_state::state::ShardState;
use folkring_wire::NodeId;
use folkring_wire::map::SlotSet;
use folkring_wire::query::{Scan, ScanCursor, ScanTable, get_slot_start};

use super::{CopyReply, CopyRequest, CopySource, CopyStatus, SourceLink};

#[derive(Debug)]
pub struct PageCopy {
    pub link: SourceLink,
    pub slots: SlotSet,
    pub revision: Revision,
    /// Of the source, at `revision`.
    pub ledger: Ledger,
    pub copied_revisions: Range<u64>,
    pub page_count: usize,
    /// The next page, or `None` after the last.
    scan: Option<Scan>,
}

/// Returns a scan that spans the members of `slots` at or after `cursor`.
fn select_scan(slots: &SlotSet, cursor: ScanCursor) -> Option<Scan> {
    let cursor = cursor.max(get_slot_start(slots.iter().find(|&slot| slot >= cursor.slot)?));
    let end_slot = Slot(slots.iter().last()?.0 + 1);
    Some(Scan { table: ScanTable::Backup, cursor, end_slot, limit: u32::MAX })
}

impl PageCopy {
    pub fn new(peer: NodeId, source: CopySource, slots: SlotSet, copied_revisions: Range<u64>) -> Self {
        Self {
            link: SourceLink::new(peer),
            scan: select_scan(&slots, ScanCursor::default()),
            slots,
            revision: source.metadata.position.revision,
            ledger: source.ledger,
            page_count: 0,
            copied_revisions,
        }
    }

    pub fn handle_reply(&mut self, state: &mut ShardState, reply: CopyReply) -> CopyStatus {
        let CopyReply::Page { chunks, next_cursor } = reply else { return CopyStatus::Failed };
        for (slot, chunk) in chunks {
            state.import_chunk(slot, &chunk).expect("a replica exports valid offers in id order");
        }
        self.page_count += 1;
        self.scan = select_scan(&self.slots, next_cursor);
        CopyStatus::Running
    }

    pub fn poll(&mut self, context: &mut Context, budget: &BackgroundBudget) -> CopyStatus {
        let Some(scan) = self.scan else { return CopyStatus::Complete };
        let (revision, copied_revisions) = (self.revision, self.copied_revisions.clone());
        self.link.poll(context, budget, || CopyRequest::ReadPage {
            slots: Box::new(self.slots.clone()),
            revision,
            scan,
            copied_revisions,
        })
    }
}

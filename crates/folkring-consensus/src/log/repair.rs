//! Removes a corrupt record that a read of the running log has found.
//!
//! Old entries are read mostly after another node has failed, which is the worst time to lose a voter. The vote,
//! the applied state and every unapplied entry are in memory, so the sequencer keeps voting and truncates its log
//! after the record. As in any truncation, that waits until no shard's majority needs the unreadable entries;
//! the other sequencers supply them meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use folkring_role::Context;
use folkring_wire::Instant;

use super::{EntryLog, IndexPoint};

/// After this many `health_timeout`s without a repair, the node restarts and copies the leader's log.
const REPAIR_TIMEOUT_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct Repair {
    /// The highest index at which a disk job has found corruption.
    pub corrupt_index: Arc<AtomicU64>,
    deadline: Option<Instant>,
}

impl EntryLog {
    /// Returns the first index point after the corrupt entry, if the retained log has such an entry.
    pub(super) fn select_repair_point(&mut self, context: &mut Context) -> Option<IndexPoint> {
        let corrupt_index = self.repair.corrupt_index.load(Ordering::Relaxed);
        if corrupt_index <= self.get_base_index() {
            if self.repair.deadline.take().is_some() {
                context.count_event("sequencer_log_repairs");
            }
            return None;
        }
        let deadline = self.repair.deadline.get_or_insert_with(|| {
            tracing::error!(corrupt_index, "the sequencer's log has a corrupt entry");
            context.now + context.settings.health_timeout() * REPAIR_TIMEOUT_COUNT
        });
        if context.now >= *deadline {
            context.stop_node(format!("log index {corrupt_index} is corrupt, and a shard may still need it"));
        }
        let point_index = self.index_points.partition_point(|point| point.state.index() <= corrupt_index);
        if point_index == self.index_points.len() && self.applied.index() > corrupt_index {
            let position = self.cache[self.get_cache_offset(self.applied.index())?].position;
            self.add_index_point(context, position);
        }
        self.index_points.get(point_index).cloned()
    }
}

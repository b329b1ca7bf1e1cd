//! Finds the partition of a slot, and chooses the copies that get its checks.

use std::collections::BTreeMap;

use folkring_book::{Revision, SLOT_COUNT, Slot};
use folkring_role::{Context, Pacer};
use folkring_wire::map::ServiceState;
use folkring_wire::validation::{BatchName, ValidationPart};
use folkring_wire::{Instant, Message, NodeId};
use smallvec::SmallVec;

const ASKED_COPY_COUNT: usize = 2;

pub(super) type AskedCopies = SmallVec<[NodeId; ASKED_COPY_COUNT]>;

#[derive(Default)]
struct CopyState {
    /// Of the last reply.
    revision: Revision,
    /// From this time on the copy gets only probes, until it answers.
    unavailable_at: Option<Instant>,
    probe_pacer: Pacer,
}

#[derive(Default)]
pub(super) struct Routes {
    map_version: u64,
    /// The copies of each partition, best first.
    partitions: Vec<Vec<NodeId>>,
    /// An index into `partitions` for each slot.
    partition_indexes: Vec<u8>,
    copies: BTreeMap<NodeId, CopyState>,
}

impl Routes {
    pub(super) fn follow_map(&mut self, context: &Context) {
        let map = context.map();
        if std::mem::replace(&mut self.map_version, map.version) == map.version {
            return;
        }
        let has_open_partitions = map.list_partitions(ServiceState::Open).next().is_some();
        let state = if has_open_partitions { ServiceState::Open } else { ServiceState::Draining };
        self.partitions.clear();
        self.partition_indexes.resize(SLOT_COUNT, 0);
        for partition_id in map.list_partitions(state) {
            let slots = &map.wide().partitions[&partition_id].slots;
            let index = self.partitions.len().try_into().expect("MAX_PARTITION_COUNT is 256");
            self.partition_indexes[slots.start.index()..slots.end.index()].fill(index);
            self.partitions.push(map.list_caches(context.node_id, partition_id));
        }
        let mut previous = std::mem::take(&mut self.copies);
        let copies = self.partitions.iter().flatten();
        self.copies = copies.map(|&copy| (copy, previous.remove(&copy).unwrap_or_default())).collect();
    }

    pub(super) fn count_partitions(&self) -> usize {
        self.partitions.len()
    }

    #[inline]
    pub(super) fn get_partition_index(&self, slot: Slot) -> usize {
        self.partition_indexes[slot.index()].into()
    }

    /// `revision` is `None` for a refusal or a closed connection.
    pub(super) fn record_reply(&mut self, context: &Context, copy: NodeId, revision: Option<Revision>) {
        if let Some(state) = self.copies.get_mut(&copy) {
            state.unavailable_at = revision.is_none().then_some(context.now);
            state.revision = revision.unwrap_or_default();
        }
    }

    /// Sends `part` to the best available copies and returns them. The unavailable ones get a part without checks.
    pub(super) fn send_part(
        &mut self,
        context: &mut Context,
        partition_index: usize,
        round: BatchName,
        part: ValidationPart,
        deadline: Instant,
    ) -> AskedCopies {
        let copies = &self.partitions[partition_index];
        let is_available = |state: &CopyState, now| state.unavailable_at.is_none_or(|time| now < time);
        // A copy whose log is late must not win with an old state, so it waits for what another has already shown.
        let states = copies.iter().map(|copy| &self.copies[copy]);
        let revisions = states.filter(|state| is_available(state, context.now)).map(|state| state.revision);
        let min_revision = revisions.fold(part.min_revision, Revision::max);
        let mut asked = AskedCopies::new();
        for &replica in copies {
            let state = self.copies.get_mut(&replica).expect("copies has every node of partitions");
            let mut part = ValidationPart { replica, min_revision, ..part.clone() };
            if !is_available(state, context.now) {
                if !state.probe_pacer.try_acquire(context, context.settings.stream_heartbeat()) {
                    continue;
                }
                part.checks.clear();
            } else if asked.len() < ASKED_COPY_COUNT {
                state.unavailable_at.get_or_insert(deadline);
                asked.push(replica);
            } else {
                continue;
            }
            context.send_message(replica, Message::Validate { round, parts: vec![part] });
        }
        asked
    }
}

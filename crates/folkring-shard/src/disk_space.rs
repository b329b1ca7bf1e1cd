//! Keeps `disk_reserve_bytes` free, so that cancels can still be logged on a full disk.
//!
//! A merge, a rewrite or a checkpoint writes its output before its input is removed, and all replicas on a disk
//! can do so at once. Each therefore fails before it takes the log's space. A merge frees nothing, so it stops
//! before it could even cause a refusal.

use std::io;
use std::sync::Arc;

use folkring_role::Context;
use folkring_storage::{FileSystem, Result};
use folkring_wire::{Instant, Role, Settings};

/// In `shard_tick`s: the interval of checks on a disk with much space, and the delay after a job found it full.
pub const SLOW_TICK_COUNT: u32 = 10;
/// Multiples of the reserve. Below the first, the space is checked at every tick and no merge starts.
const LOW_SPACE_MULTIPLE: u64 = 4;
const MERGE_LIMIT_MULTIPLE: u64 = 2;
/// The replicas on one disk can all merge at once.
const MERGES_PER_FREE_SPACE: u64 = 16;
/// One file is removed in this many ticks, or in every tick while more than the maximum are obsolete.
const REMOVAL_TICK_COUNT: usize = 5;
const MAX_OBSOLETE_FILE_COUNT: usize = 48;

/// The number of replicas on this node's machine, or 1 if the map has none.
pub fn count_local_replicas(context: &Context) -> u64 {
    let machine_id = context.get_own_spec().map(|spec| spec.machine_id);
    let replicas = context.map().nodes.values().filter(|spec| matches!(spec.role, Role::Shard(_)));
    replicas.filter(|spec| Some(spec.machine_id) == machine_id).count().max(1) as u64
}

#[derive(Debug, Default)]
pub struct DiskSpace {
    pub is_full: bool,
    pub is_low: bool,
    free_bytes: u64,
    replica_count: u64,
    pub obsolete_names: Vec<String>,
    ticks_since_removal: usize,
    is_checking: bool,
    next_check_at: Instant,
}

impl DiskSpace {
    /// Returns whether the caller must read the free space and pass it to [`Self::complete_check`].
    pub fn try_begin_check(&mut self, context: &Context) -> bool {
        let is_due = !self.is_checking && context.now >= self.next_check_at;
        if is_due {
            let tick_count = if self.is_low && !self.is_full { 1 } else { SLOW_TICK_COUNT };
            self.next_check_at = context.now.round_up(context.settings.shard_tick() * tick_count);
            (self.is_checking, self.replica_count) = (true, count_local_replicas(context));
        }
        is_due
    }

    /// Call it at every tick. Freeing a file can occupy the disk with discard requests, so removals are spread out.
    pub fn take_removable_name(&mut self) -> Option<String> {
        self.ticks_since_removal += 1;
        let is_urgent = self.is_low || self.obsolete_names.len() > MAX_OBSOLETE_FILE_COUNT;
        if !is_urgent && self.ticks_since_removal < REMOVAL_TICK_COUNT {
            return None;
        }
        self.ticks_since_removal = 0;
        self.obsolete_names.pop()
    }

    /// The size of the largest merge that may start.
    pub fn compute_merge_limit(&self) -> u64 {
        if self.is_low { 0 } else { self.free_bytes / MERGES_PER_FREE_SPACE }
    }

    /// The same for the id index, whose lookups slow down if it is not merged whole. The replicas on the
    /// disk can use half of the free space together.
    pub fn compute_index_merge_limit(&self) -> u64 {
        if self.is_low { 0 } else { self.free_bytes / 2 / self.replica_count.max(1) }
    }

    /// Whether replaced runs of this size must be freed before more are written. The replicas on the disk can use a
    /// quarter of the space above the reserve for them.
    pub fn exceeds_obsolete_limit(&self, settings: &Settings, obsolete_bytes: u64) -> bool {
        obsolete_bytes
            > self.free_bytes.saturating_sub(settings.disk_reserve_bytes) / 4 / self.replica_count.max(1)
    }

    pub fn complete_check(&mut self, settings: &Settings, free_bytes: Result<u64>) -> Result<()> {
        self.is_checking = false;
        let free_bytes = free_bytes?;
        self.free_bytes = free_bytes;
        self.is_full = free_bytes < settings.disk_reserve_bytes;
        self.is_low = free_bytes / LOW_SPACE_MULTIPLE < settings.disk_reserve_bytes;
        Ok(())
    }
}

/// The free space that one background task must leave.
#[derive(Debug)]
pub struct SpaceLimit {
    file_system: Arc<dyn FileSystem>,
    reserve_bytes: u64,
    min_free_bytes: Option<u64>,
}

impl SpaceLimit {
    /// Leaves half of the reserve. On a fuller disk it leaves half of what is free at the first check, because
    /// only such a task can free space.
    pub fn new(settings: &Settings, file_system: &Arc<dyn FileSystem>) -> Self {
        Self {
            file_system: file_system.clone(),
            reserve_bytes: settings.disk_reserve_bytes,
            min_free_bytes: None,
        }
    }

    pub fn for_merge(settings: &Settings, file_system: &Arc<dyn FileSystem>) -> Self {
        let min_free_bytes = Some(settings.disk_reserve_bytes.saturating_mul(MERGE_LIMIT_MULTIPLE));
        Self { min_free_bytes, ..Self::new(settings, file_system) }
    }

    /// A disk job calls this before each step. It fails like a write to a full disk.
    pub fn check_free_space(&mut self) -> Result<()> {
        let free_bytes = self.file_system.get_free_bytes()?;
        if free_bytes < *self.min_free_bytes.get_or_insert(free_bytes.min(self.reserve_bytes) / 2) {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        Ok(())
    }
}

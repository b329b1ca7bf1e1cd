//! A log server's bodies: all of them in a write-ahead log, and the recent ones also in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_role::{Context, DiskLane, Pacer};
use folkring_storage::{
    FileSystem, Log, LogOptions, LogPosition, Result, complete_interrupted_erase, erase_storage,
};
use folkring_wire::codec::{append_value, decode_value, take_value};
use folkring_wire::order::BodyName;
use folkring_wire::stripe::Body;
use folkring_wire::{Instant, NodeId};

use crate::Completion;

const LOG_NAME: &str = "bodies";
/// Further bodies are only kept in memory. Their proxies rely on the two peers, or turn to another stripe.
const MAX_QUEUED_BYTES: usize = 16 << 20;

const MAX_SCANNED_GAP_BYTES: u64 = 512 << 10;

pub(crate) type FetchedBodies = Vec<(BodyName, Option<Body>)>;

pub(crate) struct BodyStore {
    file_system: Arc<dyn FileSystem>,
    log: Log,
    /// The synced bodies.
    positions: BTreeMap<BodyName, LogPosition>,
    cache: BTreeMap<BodyName, Body>,
    cache_bytes: usize,
    queue: Vec<(BodyName, Body)>,
    queued_bytes: usize,
    /// The bodies in `queue` and in the current write.
    unsynced_names: BTreeSet<BodyName>,
    write_started_at: Option<Instant>,
    is_maintaining: bool,
    is_disk_full: bool,
    maintenance_pacer: Pacer,
}

impl BodyStore {
    /// Files with any damage are discarded, and the refill copies their bodies from the peers.
    pub fn open(context: &mut Context, file_system: &Arc<dyn FileSystem>) -> Result<Self> {
        let is_own_file = |name: &str| name.starts_with(LOG_NAME);
        let maximum_segment_bytes = context.settings.sequencer_segment_bytes as u64;
        let read_positions = || -> Result<_> {
            let options = LogOptions { maximum_segment_bytes, ..Default::default() };
            let log = Log::open(file_system, LOG_NAME, options)?;
            let records = log.read_from(LogPosition::default());
            let positions =
                records.map(|record| record.map(|record| (decode_value(&record.payload), record.position)));
            Ok((positions.collect::<Result<_>>()?, log))
        };
        complete_interrupted_erase(file_system, is_own_file)?;
        let (positions, log) = match read_positions() {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "discarding the log server's bodies");
                context.count_event("log_server_discarded_disks");
                erase_storage(file_system, is_own_file)?;
                read_positions()?
            }
            result => result?,
        };
        Ok(Self {
            file_system: file_system.clone(),
            log,
            positions,
            cache: BTreeMap::new(),
            cache_bytes: 0,
            queue: Vec::new(),
            queued_bytes: 0,
            unsynced_names: BTreeSet::new(),
            write_started_at: None,
            is_maintaining: false,
            is_disk_full: false,
            maintenance_pacer: Pacer::default(),
        })
    }

    pub fn is_synced(&self, name: &BodyName) -> bool {
        self.positions.contains_key(name)
    }

    pub fn is_syncing(&self, name: &BodyName) -> bool {
        self.unsynced_names.contains(name)
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    /// Whether a new body would be synced soon.
    pub fn is_working(&self, context: &Context) -> bool {
        let timeout = context.settings.stream_timeout() / 2;
        !self.is_disk_full && self.write_started_at.is_none_or(|time| context.now < time + timeout)
    }

    pub fn get_cached_body(&self, name: &BodyName) -> Option<Body> {
        self.cache.get(name).cloned()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.log.get_disk_bytes()
    }

    pub fn add_body(&mut self, context: &Context, name: BodyName, body: Body) {
        let byte_count = name.byte_count as usize;
        if self.queued_bytes < MAX_QUEUED_BYTES
            && !self.is_disk_full
            && !self.is_synced(&name)
            && self.unsynced_names.insert(name)
        {
            self.queued_bytes += byte_count;
            self.queue.push((name, body.clone()));
        }
        while self.cache_bytes > context.settings.stream_buffer_bytes / 2
            && let Some((oldest, _)) = self.cache.pop_first()
        {
            self.cache_bytes -= oldest.byte_count as usize;
        }
        if self.cache.insert(name, body).is_none() {
            self.cache_bytes += byte_count;
        }
    }

    /// Deletes the bodies whose `base_index` is below `horizon`.
    pub fn release_bodies(&mut self, context: &mut Context, horizon: u64) {
        let first_name = BodyName { base_index: horizon, ..BodyName::default() };
        let retained = self.positions.split_off(&first_name);
        let released_count = std::mem::replace(&mut self.positions, retained).len();
        let retained = self.cache.split_off(&first_name);
        let released = std::mem::replace(&mut self.cache, retained);
        self.cache_bytes -= released.keys().map(|name| name.byte_count as usize).sum::<usize>();
        context.add_to_counter("log_server_released_bodies", released_count as u64);
        // A write in flight may already have synced records that `positions` lacks.
        let end = self.write_started_at.is_none().then(|| self.log.get_end_position());
        if let Some(first) = self.positions.values().copied().min().or(end) {
            self.log.truncate_before(first);
        }
    }

    /// Returns the bodies that need no disk read, and the missing ones. A [`Completion::Read`] follows for the others.
    pub fn read_bodies(
        &mut self,
        context: &mut Context,
        requester: NodeId,
        names: Vec<BodyName>,
    ) -> FetchedBodies {
        let (mut bodies, mut stored) = (Vec::new(), BTreeMap::new());
        for name in names {
            match (self.get_cached_body(&name), self.positions.get(&name)) {
                (None, Some(&position)) => _ = stored.insert(position, self.log.count_bytes_from(position)),
                (body, _) => bodies.push((name, body)),
            }
        }
        // The bodies of consecutive entries are neighbours, so one scan replaces many small reads.
        let stored = Vec::from_iter(stored);
        for run in stored.chunk_by(|first, second| first.1.abs_diff(second.1) <= MAX_SCANNED_GAP_BYTES) {
            let mut positions = BTreeSet::from_iter(run.iter().map(|&(position, _)| position));
            let mut records = self.log.read_from(run[0].0);
            context.run_disk_job(DiskLane::Read, move || -> Result<_> {
                let mut bodies = Vec::new();
                while !positions.is_empty()
                    && let Some(record) = records.next().transpose()?
                {
                    if positions.remove(&record.position) {
                        let mut bytes = &record.payload[..];
                        let name = take_value(&mut bytes);
                        bodies.push((name, Body::from_bytes(name, record.payload.slice_ref(bytes))));
                    }
                }
                Ok(Completion::Read { requester, bodies })
            });
        }
        bodies
    }

    /// Returns whether it has started one.
    pub fn start_write(&mut self, context: &mut Context) -> bool {
        if self.write_started_at.is_some() || self.queue.is_empty() {
            return false;
        }
        (self.write_started_at, self.queued_bytes) = (Some(context.now), 0);
        let (log, queue) = (self.log.clone(), std::mem::take(&mut self.queue));
        context.run_disk_job(DiskLane::Log, move || -> Result<_> {
            let mut payload = Vec::new();
            let positions = Vec::from_iter(queue.into_iter().map(|(name, body)| {
                payload.clear();
                append_value(&mut payload, &name);
                payload.extend_from_slice(body.as_bytes());
                (name, log.append(&payload))
            }));
            log.sync()?;
            Ok(Completion::Written(positions))
        });
        true
    }

    pub fn finish_write(&mut self, positions: &[(BodyName, LogPosition)]) {
        self.write_started_at = None;
        for &(name, position) in positions {
            self.unsynced_names.remove(&name);
            self.positions.insert(name, position);
        }
    }

    pub fn poll_maintenance(&mut self, context: &mut Context) {
        let is_due = self.maintenance_pacer.poll_periodic(context, context.settings.health_interval());
        if self.is_maintaining || !(is_due || !self.is_disk_full && self.log.needs_maintenance()) {
            return;
        }
        self.is_maintaining = true;
        let (log, file_system) = (self.log.clone(), self.file_system.clone());
        context.run_disk_job(DiskLane::Background, move || -> Result<_> {
            let free_bytes = match log.needs_maintenance().then(|| log.run_maintenance()) {
                Some(Err(error)) if error.is_disk_full() => 0,
                Some(Err(error)) => return Err(error),
                _ => file_system.get_free_bytes()?,
            };
            Ok(Completion::Maintained { free_bytes })
        });
    }

    pub fn finish_maintenance(&mut self, context: &Context, free_bytes: u64) {
        self.is_maintaining = false;
        self.is_disk_full = free_bytes <= context.settings.sequencer_reserved_bytes;
    }
}

//! The files in which a replica keeps the [hints](folkring_wire::hints) of other shards. A rebuild of the replica leaves them.

mod collection;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_role::{Context, DiskLane, Pacer};
use folkring_storage::{FileSystem, Result, read_atomic_file, write_atomic_file};
use folkring_wire::batch::CommittedBatch;
use folkring_wire::codec::{decode_value, encode_value};
use folkring_wire::hints::{Hint, HintMessage, HintRange, HintRequest, merge_ranges};
use folkring_wire::stream::FetchReply;
use folkring_wire::{Message, NodeId, Role, ShardId};

use self::collection::Collector;
use crate::replica::{FileSetId, JobOutcome, Replica};

const NAME_PREFIX: &str = "hints-";
/// New hints are added to the last file while it is smaller than this, so that a long outage leaves few files.
const MIN_FILE_BYTES: usize = 64 << 10;
/// No fetch starts while more than this waits for a write. A file must fit in a message.
const MAX_WAITING_BYTES: usize = 4 << 20;

fn format_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number}")
}

fn list_file_numbers(file_system: &Arc<dyn FileSystem>) -> Result<Vec<u64>> {
    let names = file_system.list_files()?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(NAME_PREFIX)?.parse().ok()).collect())
}

/// A corrupt file has no hints. The other replicas have copies, and the leader asks for them again.
fn read_file(file_system: &Arc<dyn FileSystem>, number: u64) -> Result<Vec<Hint>> {
    match read_atomic_file(file_system, &format_name(number)) {
        Err(error) if error.is_corruption() => Ok(Vec::new()),
        result => Ok(result?.map(|contents| decode_value(&contents)).unwrap_or_default()),
    }
}

/// Reads the first file from `first_number` on. Also returns the number of the next one.
pub(crate) fn read_hints(
    file_system: &Arc<dyn FileSystem>,
    first_number: u64,
) -> Result<(Vec<Hint>, Option<u64>)> {
    let numbers = BTreeSet::from_iter(list_file_numbers(file_system)?);
    let mut numbers = numbers.range(first_number..).copied();
    let hints = numbers.next().map(|number| read_file(file_system, number)).transpose()?;
    Ok((hints.unwrap_or_default(), numbers.next()))
}

/// Its methods do I/O.
pub struct HintFiles {
    file_system: Arc<dyn FileSystem>,
    /// By file number.
    ranges: BTreeMap<u64, Vec<HintRange>>,
    is_last_file_small: bool,
}

impl HintFiles {
    fn record_file(&mut self, number: u64, hints: &[Hint]) {
        self.ranges.insert(number, merge_ranges(hints.iter().filter_map(HintRange::from_hint).collect()));
    }

    fn store_hints(&mut self, new_hints: Vec<Hint>) -> Result<()> {
        let last_number = self.ranges.last_key_value().map_or(0, |(&number, _)| number);
        let number = last_number + u64::from(!self.is_last_file_small);
        let mut hints = read_file(&self.file_system, number)?;
        hints.extend(new_hints);
        let contents = encode_value(&hints);
        match write_atomic_file(&self.file_system, &format_name(number), &contents) {
            // The other two replicas can form the majority.
            Err(error) if error.is_disk_full() => return Ok(()),
            result => result?,
        }
        self.is_last_file_small = contents.len() < MIN_FILE_BYTES;
        self.record_file(number, &hints);
        Ok(())
    }

    fn remove_files(&mut self, numbers: Vec<u64>) -> Result<()> {
        self.is_last_file_small = false;
        for number in numbers {
            self.file_system.remove_file(&format_name(number))?;
            self.ranges.remove(&number);
        }
        Ok(())
    }

    /// The number of a file that has the shard's slice after `index`.
    fn find_file(&self, shard_id: ShardId, index: u64) -> Option<u64> {
        let has_slice = |range: &HintRange| range.contains_index(shard_id, index) && index < range.last.index;
        self.ranges.iter().find(|(_, ranges)| ranges.iter().any(has_slice)).map(|(&number, _)| number)
    }

    fn build_report(&self) -> Message {
        Message::Hint(HintMessage::Held(merge_ranges(self.ranges.values().flatten().copied().collect())))
    }
}

pub(crate) struct HintStore {
    /// `None` while a disk job has them. Most messages are then dropped, and their senders repeat them.
    files: Option<Box<HintFiles>>,
    collector: Collector,
    /// The hints of the next write, and the leader that has asked for them.
    waiting_hints: Option<(NodeId, Vec<Hint>)>,
    report_pacer: Pacer,
}

impl HintStore {
    pub fn open(file_system: &Arc<dyn FileSystem>) -> Result<Self> {
        let mut files = HintFiles {
            file_system: file_system.clone(),
            ranges: BTreeMap::new(),
            is_last_file_small: false,
        };
        for number in list_file_numbers(file_system)? {
            files.record_file(number, &read_file(file_system, number)?);
        }
        Ok(Self {
            files: Some(Box::new(files)),
            collector: Collector::default(),
            waiting_hints: None,
            report_pacer: Pacer::default(),
        })
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        file_set: FileSetId,
        from: NodeId,
        message: HintMessage,
    ) {
        match message {
            HintMessage::Collect(request) => self.handle_request(context, from, request),
            HintMessage::Read { shard_id, after_index } => {
                self.start_read(context, file_set, from, shard_id, after_index)
            }
            HintMessage::Release(indexes) => {
                let is_released = |range: &HintRange| indexes.get(&range.shard_id) >= Some(&range.last.index);
                let files = self.files.iter().flat_map(|files| &files.ranges);
                let numbers = Vec::from_iter(
                    files.filter(|(_, ranges)| ranges.iter().all(is_released)).map(|(&number, _)| number),
                );
                if !numbers.is_empty() {
                    self.start_job(context, file_set, from, |files| files.remove_files(numbers));
                }
            }
            HintMessage::Held(_) | HintMessage::Slices(_) => {}
        }
    }

    fn handle_request(&mut self, context: &mut Context, leader: NodeId, request: HintRequest) {
        let is_idle = !self.collector.is_running() && self.waiting_hints.is_none();
        let Some(files) = self.files.as_ref().filter(|_| is_idle) else { return };
        // The last report was lost, or has crossed the request.
        let mut first_shards = request.shards.iter().filter(|shard| shard.after_index == request.after_index);
        if first_shards.any(|shard| files.find_file(shard.shard_id, shard.after_index).is_some()) {
            return context.send_message(leader, files.build_report());
        }
        self.collector.start_collection(context, leader, request);
    }

    pub fn is_fetching(&self, tag: u64) -> bool {
        self.collector.is_fetching(tag)
    }

    pub fn handle_fetch_reply(&mut self, context: &Context, tag: u64, reply: FetchReply) {
        if let Some((leader, hints)) = self.collector.handle_reply(context, tag, reply) {
            self.waiting_hints.get_or_insert((leader, Vec::new())).1.extend(hints);
        }
    }

    fn start_read(
        &self,
        context: &mut Context,
        file_set: FileSetId,
        sequencer: NodeId,
        shard_id: ShardId,
        after_index: u64,
    ) {
        let Some(files) = &self.files else { return };
        let Some(number) = files.find_file(shard_id, after_index) else { return };
        let file_system = files.file_system.clone();
        file_set.run_job(context, DiskLane::Read, move || {
            let reply = read_file(&file_system, number).map(|hints| {
                let own_slices =
                    hints.into_iter().filter(|hint| hint.0 == shard_id).flat_map(|(_, slices)| slices);
                let mut slices =
                    Vec::from_iter(own_slices.filter(|slice| slice.position.index > after_index));
                slices.sort_by_key(|slice| slice.position.index);
                Message::Hint(HintMessage::Slices((shard_id, slices)))
            });
            JobOutcome::HintsRead(sequencer, reply)
        });
    }

    /// A recovery ignores hints beyond the furthest shard, and a replica reports empty slices as durable without logging
    /// them. So it logs its position before it stores a hint. Returns whether hints still wait.
    pub fn store_waiting_hints(&mut self, context: &mut Context, replica: &mut Replica) -> bool {
        let Some((sequencer, hints)) = self.waiting_hints.take() else { return false };
        let logged_index = replica.log_writer.durable.resume_index;
        if hints.iter().filter_map(HintRange::from_hint).any(|range| range.last.index > logged_index) {
            replica.request_sync();
        } else if self.files.is_some() {
            self.start_job(context, replica.file_set, sequencer, |files| files.store_hints(hints));
            return false;
        }
        self.waiting_hints = Some((sequencer, hints));
        true
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        file_set: FileSetId,
        sequencer: NodeId,
        job: impl FnOnce(&mut HintFiles) -> Result<()> + Send + 'static,
    ) {
        let Some(mut files) = self.files.take() else { return };
        // The feed waits for a hint, so it must not queue behind a compaction.
        file_set.run_job(context, DiskLane::Log, move || {
            JobOutcome::HintsChanged(sequencer, job(&mut files).map(|()| files))
        });
    }

    pub fn finish_job(&mut self, context: &mut Context, sequencer: NodeId, files: Box<HintFiles>) {
        context.set_gauge("shard_hint_files", files.ranges.len() as u64);
        context.send_message(sequencer, self.files.insert(files).build_report());
    }

    pub fn poll(&mut self, context: &mut Context) {
        let waiting_slices =
            self.waiting_hints.iter().flat_map(|(_, hints)| hints).flat_map(|(_, slices)| slices);
        if waiting_slices.map(CommittedBatch::count_bytes).sum::<usize>() < MAX_WAITING_BYTES {
            self.collector.poll(context);
        }
        if let Some(files) = self.files.as_ref().filter(|files| !files.ranges.is_empty())
            && self.report_pacer.poll_periodic(context, context.settings.health_timeout())
        {
            for sequencer in context.map().clone().list_nodes(Role::Sequencer) {
                context.send_message(sequencer, files.build_report());
            }
        }
    }
}

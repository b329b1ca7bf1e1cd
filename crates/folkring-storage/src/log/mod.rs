//! A write-ahead log of opaque records in preallocated, recycled segment files.
//!
//! Overwriting written blocks syncs several times faster than appending, because no metadata
//! changes. Segments are therefore zero-filled in the background and reused. They start small and
//! double with use, so an idle replica needs little disk.
//!
//! The records between two syncs are a *group*. Only the last group can be torn by a crash, so an
//! invalid record is corruption if a later group exists. Damage to the last group itself cannot be
//! distinguished from a torn write; to its node it is the same fault as a rolled-back disk.

mod iterator;
mod maintenance;
mod recovery;

use std::{collections::VecDeque, sync::Arc};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use iterator::LogIterator;
use maintenance::is_nearly_complete;

use crate::{
    FileSystem, Result,
    file_system::BLOCK_BYTES,
    record::{
        FILE_HEADER_BYTES, Magic, RECORD_HEADER_BYTES, RecordFile, RecordWriter, compute_record_length,
    },
};

const MAGIC: Magic = *b"FKLG";
const LINK_PAYLOAD_BYTES: usize = 16;
/// Each segment begins with a link record, which holds the end position of the previous segment.
const FIRST_RECORD_OFFSET: u64 = FILE_HEADER_BYTES + compute_record_length(LINK_PAYLOAD_BYTES) as u64;

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    pub initial_segment_bytes: u64,
    /// Also the granularity of truncation. A record may be larger.
    pub maximum_segment_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { initial_segment_bytes: 128 << 10, maximum_segment_bytes: 8 << 20 }
    }
}

/// Where a record begins. Positions increase in append order and are stable across restarts.
/// The default position precedes every record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    segment_number: u64,
    offset: u64,
}

impl LogPosition {
    fn encode(self) -> Vec<u8> {
        let mut payload = Vec::with_capacity(LINK_PAYLOAD_BYTES);
        payload.put_u64_le(self.segment_number);
        payload.put_u64_le(self.offset);
        payload
    }

    fn decode(mut payload: &[u8]) -> Option<Self> {
        Some(Self { segment_number: payload.try_get_u64_le().ok()?, offset: payload.try_get_u64_le().ok()? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    pub position: LogPosition,
    pub payload: Bytes,
}

#[derive(Debug)]
struct Segment {
    number: u64,
    file: Arc<RecordFile>,
    /// The planned length, if the file is not preallocated.
    file_length: u64,
    is_preallocated: bool,
    /// The end of the synced records.
    end_offset: u64,
}

impl Segment {
    fn get_end_position(&self) -> LogPosition {
        LogPosition { segment_number: self.number, offset: self.end_offset }
    }
}

/// Its lock is never held during I/O.
#[derive(Debug, Default)]
struct SegmentSet {
    /// In ascending order. The last one receives appends.
    live: VecDeque<Segment>,
    /// Truncated but still on disk, in ascending order.
    obsolete: VecDeque<Segment>,
    spare: Option<Segment>,
    /// How much of the next spare has been filled with zeros.
    zeroed_bytes: u64,
    /// The number of syncs of the active segment.
    group_count: u64,
    /// A hash of earlier checksums. It salts new segments, so that a client cannot construct a payload
    /// that would be a valid record after its segment is recycled.
    salt_source: u64,
}

impl SegmentSet {
    fn get_active_segment(&mut self) -> &mut Segment {
        self.live.back_mut().expect("truncation retains the active segment")
    }

    fn activate_segment(&mut self, segment: Segment) -> Appender {
        let appender = Appender {
            writer: RecordWriter::open_after_header(segment.file.clone()),
            segment_number: segment.number,
            unwritten_link: Some(self.live.back().map(Segment::get_end_position).unwrap_or_default()),
            previous_group_bytes: 0,
        };
        self.group_count = 0;
        if let Some(previous) = self.live.back_mut()
            && !previous.is_preallocated
            && !is_nearly_complete(previous.end_offset, previous.file_length)
        {
            previous.file_length = previous.end_offset;
        }
        self.live.push_back(segment);
        appender
    }
}

#[derive(Debug)]
struct Appender {
    writer: RecordWriter,
    segment_number: u64,
    unwritten_link: Option<LogPosition>,
    previous_group_bytes: usize,
}

#[derive(Debug)]
struct Shared {
    options: LogOptions,
    appender: Mutex<Appender>,
    allocator: Mutex<maintenance::SegmentAllocator>,
    segments: Mutex<SegmentSet>,
}

/// A handle to a write-ahead log. Clones share the log, so each disk job can own one.
///
/// One thread calls [`Log::append`] for each record of a group and then [`Log::sync`]. Another calls
/// [`Log::run_maintenance`] whenever [`Log::needs_maintenance`]. Any thread may read. No other
/// method waits for a sync.
#[derive(Clone, Debug)]
pub struct Log {
    shared: Arc<Shared>,
}

impl Log {
    /// Opens or creates the log whose files are named `NAME-NUMBER.log`, and discards a torn tail.
    /// Every record that can then be read is durable.
    pub fn open(file_system: &Arc<dyn FileSystem>, name: &str, options: LogOptions) -> Result<Self> {
        let recovered = recovery::recover_segments(&**file_system, name)?;
        let mut allocator = maintenance::SegmentAllocator::new(file_system, name, recovered.next_number);
        // Appending after a torn tail could make the intact records beyond it valid again.
        let initial_bytes = options.initial_segment_bytes.min(options.maximum_segment_bytes);
        let salt_source = recovered.live.back().map_or(0, |last| last.file.salt ^ last.end_offset);
        let segment = allocator.create_segment(initial_bytes, salt_source)?;
        for unused_name in &recovered.unused_names {
            file_system.remove_file(unused_name)?;
        }
        let mut segments = SegmentSet { live: recovered.live, salt_source, ..SegmentSet::default() };
        let appender = Mutex::new(segments.activate_segment(segment));
        let (allocator, segments) = (Mutex::new(allocator), Mutex::new(segments));
        Ok(Self { shared: Arc::new(Shared { options, appender, allocator, segments }) })
    }

    /// Buffers a record. It becomes durable and readable with the next [`Log::sync`].
    pub fn append(&self, payload: &[u8]) -> LogPosition {
        let mut appender = self.shared.appender.lock();
        if appender.writer.unsynced_data().is_empty() && appender.unwritten_link.is_none() {
            let expected_bytes = compute_record_length(payload.len()).max(appender.previous_group_bytes);
            let mut segments = self.shared.segments.lock();
            let is_full = segments.count_used_bytes() + expected_bytes as u64
                > segments.get_active_segment().file_length;
            // Without a spare the active segment grows, which is slower but does not block.
            if let Some(spare) = segments.spare.take_if(|_| is_full) {
                *appender = segments.activate_segment(spare);
            }
        }
        if let Some(link) = appender.unwritten_link.take() {
            appender.writer.buffer_record(true, &link.encode());
        }
        let is_group_start = appender.writer.unsynced_data().is_empty();
        let offset = appender.writer.buffer_record(is_group_start, payload);
        LogPosition { segment_number: appender.segment_number, offset }
    }

    /// Like [`Log::append`] for the last of several records of a group, whose reader ignores trailing zeros. If another
    /// group of this size would not fit in the last disk block, zeros fill that, so the next sync need not rewrite it.
    pub fn append_padded(&self, mut payload: Vec<u8>) {
        let appender = self.shared.appender.lock();
        let end = appender.writer.get_length() as usize + RECORD_HEADER_BYTES + payload.len();
        let padding_bytes = end.next_multiple_of(BLOCK_BYTES) - end;
        if padding_bytes < appender.writer.unsynced_data().len() + compute_record_length(payload.len()) {
            payload.resize(payload.len() + padding_bytes, 0);
        }
        drop(appender);
        self.append(&payload);
    }

    /// Makes all appended records durable with one write and one `fdatasync`. After a failure every
    /// later call fails too.
    pub fn sync(&self) -> Result<()> {
        let mut appender = self.shared.appender.lock();
        let group = appender.writer.unsynced_data();
        let Some(&first_header) = group.first_chunk::<RECORD_HEADER_BYTES>() else { return Ok(()) };
        appender.previous_group_bytes = group.len();
        appender.writer.sync()?;
        let mut segments = self.shared.segments.lock();
        segments.salt_source = xxh3_64_with_seed(&first_header, segments.salt_source);
        segments.group_count += 1;
        let active = segments.get_active_segment();
        active.end_offset = appender.writer.get_length();
        active.file_length = active.file_length.max(active.end_offset);
        Ok(())
    }

    /// Iterates over the retained, synced records at or after `position`.
    pub fn read_from(&self, position: LogPosition) -> LogIterator {
        LogIterator::new(&self.shared.segments.lock().live, position)
    }

    /// Reads the newest segment that has a synced record, and returns its last record.
    pub fn read_last_record(&self) -> Result<Option<LogRecord>> {
        let segments = self.shared.segments.lock();
        let last = iterator::select_ranges(&segments.live, LogPosition::default()).last();
        let segment_number = last.map_or(0, |(segment, _)| segment.number);
        drop(segments);
        self.read_from(LogPosition { segment_number, offset: 0 }).last().transpose()
    }

    /// Returns a position after every synced record, and at or before every other record.
    pub fn get_end_position(&self) -> LogPosition {
        self.shared.segments.lock().get_active_segment().get_end_position()
    }

    /// Releases the segments before the one that contains `position`, without I/O. Their records
    /// reappear after a restart unless [`Log::run_maintenance`] has removed them.
    pub fn truncate_before(&self, position: LogPosition) {
        let segments = &mut *self.shared.segments.lock();
        let older_count = segments.live.partition_point(|segment| segment.number < position.segment_number);
        let obsolete_count = older_count.min(segments.live.len() - 1);
        segments.obsolete.extend(segments.live.drain(..obsolete_count));
    }

    /// Returns the total length of the retained, synced records at or after `position`.
    pub fn count_bytes_from(&self, position: LogPosition) -> u64 {
        let segments = self.shared.segments.lock();
        iterator::select_ranges(&segments.live, position).map(|(_, range)| range.end - range.start).sum()
    }

    /// Returns the total length of the log's files.
    pub fn get_disk_bytes(&self) -> u64 {
        let SegmentSet { live, obsolete, spare, .. } = &*self.shared.segments.lock();
        live.iter().chain(obsolete).chain(spare).map(|segment| segment.file_length).sum()
    }
}

fn format_segment_name(log_name: &str, number: u64) -> String {
    format!("{log_name}-{number:016x}.log")
}

fn parse_segment_name(log_name: &str, file_name: &str) -> Option<u64> {
    let digits = file_name.strip_prefix(log_name)?.strip_prefix('-')?.strip_suffix(".log")?;
    u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16)
}

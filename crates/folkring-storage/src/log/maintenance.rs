//! Prepares, recycles and removes segment files, so that no directory operation delays a log sync.
//!
//! The next segment is filled with zeros in proportion to the use of the active one, rather than in one burst.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Log, MAGIC, Segment, SegmentSet, format_segment_name};
use crate::{
    File, FileSystem, Result,
    record::{FILE_HEADER_BYTES, RecordFile, WRITE_INCREMENT_BYTES, encode_file_header, write_increment},
};

/// Truncation releases many segments at once. This many are kept for reuse, or as many as the log still has.
const MINIMUM_FREE_FILE_LIMIT: usize = 4;
/// More than [`MINIMUM_FREE_FILE_LIMIT`] free files may take at most the disk's free space divided by this.
const FREE_SPACE_DIVISOR: u64 = 32;
/// For larger groups, writing every byte twice costs more than the metadata write of an append.
const MAXIMUM_PREALLOCATED_GROUP_BYTES: u64 = 48 << 10;
/// Preallocation resumes below this size. The gap keeps a steady load from alternating between the two.
const MINIMUM_APPENDED_GROUP_BYTES: u64 = 24 << 10;

#[derive(Debug)]
pub(super) struct SegmentAllocator {
    file_system: Arc<dyn FileSystem>,
    log_name: String,
    next_number: u64,
    /// The temporary name and the handle of each former segment that can be overwritten.
    free_files: Vec<(String, Arc<dyn File>)>,
    /// A new file that is being filled with zeros.
    new_file: Option<Arc<dyn File>>,
}

impl SegmentAllocator {
    pub fn new(file_system: &Arc<dyn FileSystem>, log_name: &str, next_number: u64) -> Self {
        let (file_system, log_name) = (file_system.clone(), log_name.to_owned());
        Self { file_system, log_name, next_number, free_files: Vec::new(), new_file: None }
    }

    fn format_new_name(&self) -> String {
        format!("{}.tmp", format_segment_name(&self.log_name, 0))
    }

    /// Returns the new file, extended with zeros to `length`.
    fn take_new_file(&mut self, length: u64) -> Result<Arc<dyn File>> {
        let file = match self.new_file.take() {
            Some(file) => file,
            None => self.file_system.create_file(&self.format_new_name())?,
        };
        // Preallocation is an optimization and must not exhaust a nearly full disk.
        let length = length.min(self.file_system.get_free_bytes()? / 4);
        let zeros = vec![0; WRITE_INCREMENT_BYTES.min(length as usize)];
        for offset in (file.get_length()?..length).step_by(WRITE_INCREMENT_BYTES) {
            write_increment(&*file, offset, &zeros[..zeros.len().min((length - offset) as usize)])?;
        }
        Ok(file)
    }

    /// Returns a durable segment without records. Its final name implies that its header is synced.
    pub fn create_segment(&mut self, length: u64, salt_source: u64) -> Result<Segment> {
        let number = self.next_number;
        self.next_number += 1;
        let (temporary_name, file) = match self.free_files.pop() {
            Some(free_file) => free_file,
            None => (self.format_new_name(), self.take_new_file(length)?),
        };
        let name = format_segment_name(&self.log_name, number);
        let salt = xxh3_64_with_seed(name.as_bytes(), salt_source);
        file.append_at(0, &encode_file_header(MAGIC, salt))?;
        file.sync()?;
        self.file_system.rename_file(&temporary_name, &name)?;
        self.file_system.sync_directory()?;
        let file_length = file.get_length()?;
        let file = Arc::new(RecordFile { name, file, salt });
        Ok(Segment { number, file, file_length, is_preallocated: true, end_offset: FILE_HEADER_BYTES })
    }

    /// Durably removes the oldest segment, so that a crash never leaves a gap between segments.
    fn release_segment(
        &mut self,
        segment: &Segment,
        maximum_segment_bytes: u64,
        live_count: usize,
    ) -> Result<()> {
        let name = &segment.file.name;
        let affordable_count = self.file_system.get_free_bytes()? / FREE_SPACE_DIVISOR / segment.file_length;
        let is_reusable = Arc::strong_count(&segment.file) == 1
            && self.free_files.len() < live_count.min(affordable_count as usize).max(MINIMUM_FREE_FILE_LIMIT)
            && (maximum_segment_bytes..maximum_segment_bytes * 2).contains(&segment.file_length);
        let temporary_name = format!("{name}.tmp");
        // The rename fails if an earlier attempt renamed the file and then failed to sync.
        let is_renamed = is_reusable && self.file_system.rename_file(name, &temporary_name).is_ok();
        if !is_renamed {
            self.file_system.remove_file(name)?;
        }
        self.file_system.sync_directory()?;
        if is_renamed {
            self.free_files.push((temporary_name, segment.file.file.clone()));
        }
        Ok(())
    }
}

pub(super) fn is_nearly_complete(file_length: u64, planned_length: u64) -> bool {
    file_length >= planned_length / 8 * 7
}

/// The next step in preparing a spare segment.
struct SparePlan {
    length: u64,
    should_preallocate: bool,
    /// How much of the file should be filled with zeros after this step.
    step_end: u64,
}

impl SegmentSet {
    /// A segment that is not preallocated counts every group as large, so that it ends soon when the load falls.
    pub(super) fn count_used_bytes(&mut self) -> u64 {
        let &mut Segment { end_offset, is_preallocated, .. } = self.get_active_segment();
        end_offset.max(if is_preallocated { 0 } else { self.group_count * MINIMUM_APPENDED_GROUP_BYTES })
    }

    /// The spare is prepared while the active segment is between a quarter and three quarters full.
    fn plan_spare(&mut self, maximum_segment_bytes: u64) -> Option<SparePlan> {
        let &mut Segment { end_offset, file_length, is_preallocated, .. } = self.get_active_segment();
        let group_limit =
            if is_preallocated { MAXIMUM_PREALLOCATED_GROUP_BYTES } else { MINIMUM_APPENDED_GROUP_BYTES };
        let should_preallocate = end_offset <= self.group_count.max(1) * group_limit;
        let length = match should_preallocate && !is_preallocated {
            true => WRITE_INCREMENT_BYTES as u64,
            false => file_length * 2,
        }
        .min(maximum_segment_bytes);
        let due_bytes =
            self.count_used_bytes().saturating_sub(file_length / 4) * (2 * length).div_ceil(file_length);
        let step_end = due_bytes.next_multiple_of(WRITE_INCREMENT_BYTES as u64).min(length);
        (self.spare.is_none() && step_end > self.zeroed_bytes).then_some(SparePlan {
            length,
            should_preallocate,
            step_end,
        })
    }
}

impl Log {
    /// Returns whether [`Log::run_maintenance`] has work. It does no I/O.
    pub fn needs_maintenance(&self) -> bool {
        let mut segments = self.shared.segments.lock();
        segments.plan_spare(self.shared.options.maximum_segment_bytes).is_some()
            || !segments.obsolete.is_empty()
    }

    /// Removes truncated segments and prepares the next one. Without these calls the log remains
    /// correct but never frees space. A failed call can be repeated.
    pub fn run_maintenance(&self) -> Result<()> {
        let segments = &self.shared.segments;
        let maximum_segment_bytes = self.shared.options.maximum_segment_bytes;
        let mut allocator = self.shared.allocator.lock();
        let live_count = segments.lock().live.len();
        loop {
            let Some(segment) = segments.lock().obsolete.pop_front() else { break };
            if let Err(error) = allocator.release_segment(&segment, maximum_segment_bytes, live_count) {
                segments.lock().obsolete.push_front(segment);
                return Err(error);
            }
        }
        let mut locked_segments = segments.lock();
        let Some(SparePlan { length, should_preallocate, step_end }) =
            locked_segments.plan_spare(maximum_segment_bytes)
        else {
            return Ok(());
        };
        let salt_source = locked_segments.salt_source;
        locked_segments.zeroed_bytes = 0;
        drop(locked_segments);
        if should_preallocate && step_end < length && allocator.free_files.is_empty() {
            allocator.new_file = Some(allocator.take_new_file(step_end)?);
            segments.lock().zeroed_bytes = step_end;
        } else {
            let may_be_short = !should_preallocate || !allocator.free_files.is_empty();
            let mut spare =
                allocator.create_segment(if should_preallocate { length } else { 0 }, salt_source)?;
            if may_be_short {
                spare.is_preallocated = is_nearly_complete(spare.file_length, length);
                spare.file_length = spare.file_length.max(length);
            }
            segments.lock().spare = Some(spare);
        }
        Ok(())
    }
}

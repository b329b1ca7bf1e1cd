//! Prepares, recycles and removes segment files, so that no directory operation delays a log sync.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Log, MAGIC, Segment, SegmentSet, format_segment_name};
use crate::{
    File, FileSystem, Result,
    record::{FILE_HEADER_BYTES, RecordFile, SYNC_INCREMENT_BYTES, encode_file_header},
};

/// Truncation releases many segments at once. This many are kept for reuse.
const MAXIMUM_FREE_FILE_COUNT: usize = 4;

#[derive(Debug)]
pub(super) struct SegmentAllocator {
    file_system: Arc<dyn FileSystem>,
    log_name: String,
    next_number: u64,
    /// The temporary name and the handle of each former segment that can be overwritten.
    free_files: Vec<(String, Arc<dyn File>)>,
}

impl SegmentAllocator {
    pub fn new(file_system: &Arc<dyn FileSystem>, log_name: &str, next_number: u64) -> Self {
        let (file_system, log_name) = (file_system.clone(), log_name.to_owned());
        Self { file_system, log_name, next_number, free_files: Vec::new() }
    }

    /// Returns a durable segment without records. Its final name implies that its header is synced.
    pub fn create_segment(&mut self, length: u64, salt_source: u64) -> Result<Segment> {
        let number = self.next_number;
        self.next_number += 1;
        let (temporary_name, file) = match self.free_files.pop() {
            Some(free_file) => free_file,
            None => {
                let temporary_name = format!("{}.tmp", format_segment_name(&self.log_name, 0));
                let file = self.file_system.create_file(&temporary_name)?;
                // Preallocation is an optimization and must not exhaust a nearly full disk.
                fill_with_zeros(&*file, length.min(self.file_system.get_free_bytes()? / 4))?;
                (temporary_name, file)
            }
        };
        let name = format_segment_name(&self.log_name, number);
        let salt = xxh3_64_with_seed(name.as_bytes(), salt_source);
        file.write_at(0, &encode_file_header(MAGIC, salt))?;
        file.sync()?;
        self.file_system.rename_file(&temporary_name, &name)?;
        self.file_system.sync_directory()?;
        let file_length = file.get_length()?;
        let file = Arc::new(RecordFile { name, file, salt });
        Ok(Segment { number, file, file_length, end_offset: FILE_HEADER_BYTES })
    }

    /// Durably removes the oldest segment, so that a crash never leaves a gap between segments.
    fn release_segment(&mut self, segment: &Segment, maximum_segment_bytes: u64) -> Result<()> {
        let name = &segment.file.name;
        let is_reusable = Arc::strong_count(&segment.file) == 1
            && self.free_files.len() < MAXIMUM_FREE_FILE_COUNT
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

fn fill_with_zeros(file: &dyn File, length: u64) -> Result<()> {
    let zeros = vec![0; SYNC_INCREMENT_BYTES.min(length as usize)];
    for offset in (0..length).step_by(SYNC_INCREMENT_BYTES) {
        if offset > 0 {
            file.sync()?;
        }
        file.write_at(offset, &zeros[..zeros.len().min((length - offset) as usize)])?;
    }
    Ok(())
}

impl SegmentSet {
    fn needs_spare(&mut self) -> bool {
        let active = self.get_active_segment();
        active.end_offset > active.file_length / 4 && self.spare.is_none()
    }
}

impl Log {
    /// Returns whether [`Log::run_maintenance`] has work. It does no I/O.
    pub fn needs_maintenance(&self) -> bool {
        let mut segments = self.shared.segments.lock();
        segments.needs_spare() || !segments.obsolete.is_empty()
    }

    /// Removes truncated segments and prepares the next one. Without these calls the log remains
    /// correct but never frees space. A failed call can be repeated.
    pub fn run_maintenance(&self) -> Result<()> {
        let segments = &self.shared.segments;
        let maximum_segment_bytes = self.shared.options.maximum_segment_bytes;
        let mut allocator = self.shared.allocator.lock();
        loop {
            let Some(segment) = segments.lock().obsolete.pop_front() else { break };
            if let Err(error) = allocator.release_segment(&segment, maximum_segment_bytes) {
                segments.lock().obsolete.push_front(segment);
                return Err(error);
            }
        }
        let mut locked_segments = segments.lock();
        if locked_segments.needs_spare() {
            let length = (locked_segments.get_active_segment().file_length * 2).min(maximum_segment_bytes);
            let salt_source = locked_segments.salt_source;
            drop(locked_segments);
            let spare = allocator.create_segment(length, salt_source)?;
            segments.lock().spare = Some(spare);
        }
        Ok(())
    }
}

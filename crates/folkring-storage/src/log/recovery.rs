//! Finds the end of a log after a crash, and distinguishes a torn tail from corruption.

use std::{collections::VecDeque, sync::Arc};

use super::{FIRST_RECORD_OFFSET, LogPosition, MAGIC, Segment, parse_segment_name};
use crate::{
    FileSystem, Result,
    record::{FILE_HEADER_BYTES, RECORD_ALIGNMENT, RecordFile, RecordReader, compute_record_length},
};

pub(super) struct RecoveredSegments {
    pub live: VecDeque<Segment>,
    /// Temporary files, and segments that never received a record.
    pub unused_names: Vec<String>,
    pub next_number: u64,
}

/// Follows the link records from the newest segment with records to the oldest.
pub(super) fn recover_segments(file_system: &dyn FileSystem, log_name: &str) -> Result<RecoveredSegments> {
    let mut recovered = RecoveredSegments { live: VecDeque::new(), unused_names: Vec::new(), next_number: 1 };
    let mut link: Option<LogPosition> = None;
    for name in file_system.list_files()?.into_iter().rev() {
        let Some(number) = parse_segment_name(log_name, name.trim_end_matches(".tmp")) else { continue };
        recovered.next_number = recovered.next_number.max(number + 1);
        if name.ends_with(".tmp") || link.is_some_and(|link| number > link.segment_number) {
            recovered.unused_names.push(name);
            continue;
        }
        let file = Arc::new(RecordFile::open(file_system, &name, MAGIC)?);
        let file_length = file.file.get_length()?;
        let end_offset = match link {
            None => recover_tail(&file, file_length)?,
            Some(link) if link.segment_number == number => link.offset,
            Some(_) => return Err(file.report_corruption(file_length, "the next segment is missing")),
        };
        if end_offset == FILE_HEADER_BYTES {
            recovered.unused_names.push(name);
            continue;
        }
        link = Some(read_link(&file)?);
        recovered.live.push_front(Segment { number, file, file_length, is_preallocated: true, end_offset });
    }
    Ok(recovered)
}

fn read_link(file: &Arc<RecordFile>) -> Result<LogPosition> {
    let record = RecordReader::new(file.clone(), FILE_HEADER_BYTES, FIRST_RECORD_OFFSET).read_record()?;
    let link = record.and_then(|record| LogPosition::decode(&record.payload));
    link.ok_or_else(|| file.report_corruption(FILE_HEADER_BYTES, "the link record is invalid"))
}

/// Makes the valid records of the newest segment durable, and returns the offset of their end.
fn recover_tail(file: &RecordFile, file_length: u64) -> Result<u64> {
    let mut contents = vec![0; file_length as usize];
    file.file.read_at(0, &mut contents)?;
    let verify_record_at = |offset: usize| file.verify_record(&contents[offset..], offset as u64);
    let mut end_offset = FILE_HEADER_BYTES as usize;
    let mut last_group_offset = end_offset;
    while let Some(header) = verify_record_at(end_offset) {
        if header.flag {
            last_group_offset = end_offset;
        }
        end_offset += compute_record_length(header.payload_length);
    }
    let later_offsets = (end_offset..contents.len()).step_by(RECORD_ALIGNMENT);
    if later_offsets.filter_map(verify_record_at).any(|header| header.flag) {
        return Err(file.report_corruption(end_offset as u64, "a record before a later group is invalid"));
    }
    // After a process crash the last group may exist only in the page cache. After a failed fsync its
    // pages are even marked clean, so they must be written again before the sync.
    if last_group_offset < end_offset {
        file.file.write_at(last_group_offset as u64, &contents[last_group_offset..end_offset])?;
        file.file.sync()?;
    }
    Ok(end_offset as u64)
}

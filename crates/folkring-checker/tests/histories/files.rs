//! The file formats, and the errors for files that cannot be checked.

use std::io::ErrorKind;

use folkring_checker::event::{Event, Header, Partition};
use folkring_checker::{Error, HistoryWriter, Report, check_events, check_files};

use crate::builder::HistoryBuilder;
use crate::write_history;

const EXAMPLE: &str = include_str!("example.jsonl");

fn check_bytes(bytes: impl AsRef<[u8]>) -> Result<Report, Error> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    check_files(&[file.path().to_owned()])
}

#[test]
fn checks_json_lines() {
    let report = check_bytes(EXAMPLE).unwrap();
    assert!(report.is_passed(), "{report}");
    assert_eq!((report.counts.request_count, report.counts.unresolved_count), (3, 1));
    assert_eq!(check_bytes(EXAMPLE.replace("UNKNOWN", "REFUSED")).unwrap().violation_count, 1);
}

#[test]
fn events_survive_a_json_round_trip() {
    let events = HistoryBuilder::with_offers(3).events;
    assert_eq!(serde_json::from_str::<Vec<Event>>(&serde_json::to_string(&events).unwrap()).unwrap(), events);
}

#[test]
fn names_the_defect_of_a_json_lines_file() {
    for (content, expected) in [
        (String::new(), "the file is empty"),
        (EXAMPLE.replace("\"format_version\": 1", "\"format_version\": 9"), "format_version 9"),
        (EXAMPLE.replace("last_revision", "end"), "line 7"),
    ] {
        let message = check_bytes(content).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn clones_of_a_writer_append_to_one_history_and_any_corruption_is_an_error() {
    let events = HistoryBuilder::with_offers(2).events;
    let mut bytes = Vec::new();
    let mut writers = vec![HistoryWriter::new(&mut bytes, &Header::default()).unwrap(); 2];
    events.iter().for_each(|event| writers[usize::from(matches!(event, Event::Feed(_)))].record_event(event));
    drop(writers);
    assert_eq!(check_bytes(&bytes).unwrap(), check_events(&Header::default(), &events));
    assert!(check_bytes(&bytes[..bytes.len() - 1]).is_err());
    for index in 0..bytes.len() {
        let mut corrupt = bytes.clone();
        corrupt[index] ^= 1;
        assert!(check_bytes(corrupt).is_err(), "byte {index}");
    }
}

#[test]
fn flush_reports_the_write_error_of_a_dropped_clone() {
    let mut destination = [0; 64];
    let mut writer = HistoryWriter::new(&mut destination[..], &Header::default()).unwrap();
    HistoryBuilder::with_offers(3).events.iter().for_each(|event| writer.clone().record_event(event));
    assert!(writer.flush().is_err());
}

/// Accepts every write, and fails only the flush after the header's.
struct FailingFlush {
    flush_count: u32,
}

impl std::io::Write for FailingFlush {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.flush_count += 1;
        if self.flush_count == 2 { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

#[test]
fn flush_reports_the_flush_error_of_a_dropped_clone() {
    let mut writer = HistoryWriter::new(FailingFlush { flush_count: 0 }, &Header::default()).unwrap();
    drop(writer.clone());
    assert_eq!(writer.flush().unwrap_err().kind(), ErrorKind::StorageFull);
}

#[test]
fn does_not_pass_a_run_with_a_missing_partition() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let header = Header { partition: Partition { index: 0, count: 2 }, ..Header::default() };
    let report =
        check_files(&[write_history(file.path(), &header, &HistoryBuilder::with_offers(3).events)]).unwrap();
    assert_eq!(report.unverified, ["only 1 of 2 partitions are present"]);
}

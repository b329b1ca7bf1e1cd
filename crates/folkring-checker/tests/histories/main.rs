//! Gives the checker valid histories and histories with one seeded violation, whole and split over machines.

mod builder;
mod excerpts;
mod files;
mod generations;
mod initial_book;
mod keys;
mod restrictions;
mod valid;
mod violations;

use std::path::{Path, PathBuf};

use folkring_checker::event::{Event, Header, Partition};
use folkring_checker::{HistoryWriter, Report, check_files, summarize_files};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

const MACHINE_COUNT: u32 = 3;
const MAX_CLOCK_OFFSET_US: u64 = 30_000;

fn write_history(path: &Path, header: &Header, events: &[Event]) -> PathBuf {
    let mut writer = HistoryWriter::create(path, header).unwrap();
    events.iter().for_each(|event| writer.record_event(event));
    writer.flush().unwrap();
    path.to_owned()
}

/// Moves consecutive offer ids a third of the slots apart, so that they belong to different machines.
fn spread_offer_ids(value: &mut Value, is_offer_id: bool) {
    match value {
        Value::Number(id) if is_offer_id => *id = (id.as_u64().unwrap() * 1367).into(),
        Value::Array(items) => items.iter_mut().for_each(|item| spread_offer_ids(item, is_offer_id)),
        Value::Object(fields) => {
            fields.iter_mut().for_each(|(name, field)| spread_offer_ids(field, name.contains("offer_id")))
        }
        _ => {}
    }
}

/// Gives each machine a share of the requests and offers, and all of the feed and the reads.
fn split_events(events: &[Event]) -> Vec<Vec<Event>> {
    let mut events = serde_json::to_value(events).unwrap();
    spread_offer_ids(&mut events, false);
    let events: Vec<Event> = serde_json::from_value(events).unwrap();
    let is_recorded = |event: &Event, index: u32| match event {
        Event::Attempt(attempt) => {
            xxh3_64(attempt.request_key.to_string().as_bytes()) as u32 % MACHINE_COUNT == index
        }
        _ => true,
    };
    (0..MACHINE_COUNT)
        .map(|index| events.iter().filter(|event| is_recorded(event, index)).cloned().collect())
        .collect()
}

/// Summarizes each machine's history separately, then merges the summary files.
fn check_machines(machine_events: &[Vec<Event>]) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let summarize_machine = |(index, events): (u32, &Vec<Event>)| {
        let partition = Partition { index, count: machine_events.len() as u32 };
        let header =
            Header { partition, max_clock_offset_us: Some(MAX_CLOCK_OFFSET_US), ..Header::default() };
        let history_path = write_history(&directory.path().join("history"), &header, events);
        let summary_path = directory.path().join(format!("summary-{index}"));
        summarize_files(&[history_path]).unwrap().save(&summary_path).unwrap();
        summary_path
    };
    check_files(&(0..).zip(machine_events).map(summarize_machine).collect::<Vec<_>>()).unwrap()
}

//! Measures the history store's CPU cost and the log's sync latency in a temporary directory:
//! `cargo run --release -p folkring-storage --example storage_benchmark [MERGE_RUN_COUNT]`.

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use folkring_storage::{
    FileSystem, HistoryEntry, HistoryKey, HistoryManifest, HistoryOptions, HistoryStore, Indexing, Log,
    LogOptions, RealFileSystem, Result, RunFamily,
};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

const ENTRY_COUNT: u64 = 6_000_000;
const LOOKUP_COUNT: u64 = 1_000_000;
const READ_COUNT: u64 = 10_000;

fn measure_cpu<T>(total: &mut Duration, function: impl FnOnce() -> T) -> T {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = read_clock();
    let result = function();
    *total += read_clock() - start;
    result
}

/// Even numbers are request ids, 10 per millisecond; odd numbers are a member's fills.
fn create_entry(number: u64) -> HistoryEntry<'static> {
    let (hash, is_id) = (xxh3_64(&number.to_le_bytes()), number.is_multiple_of(2));
    HistoryEntry {
        key: HistoryKey::new((number % 2) as u8, (hash % 512) as u16, hash, number),
        indexing: if is_id { Indexing::Filtered } else { Indexing::Scan },
        revision: number,
        time_ms: number / 20,
        key_time_s: is_id.then_some(number / 20_000),
        ..HistoryEntry::default()
    }
}

fn insert_entry(store: &mut HistoryStore, entry: HistoryEntry<'_>) {
    let fields: [u64; 10] = std::array::from_fn(|index| (entry.key.high >> (5 * index)) % 4096);
    store.insert(&HistoryEntry { fields: &fields, ..entry });
}

fn measure_history(file_system: &Arc<dyn FileSystem>, options: HistoryOptions) -> Result<()> {
    let mut store = HistoryStore::open(file_system, &HistoryManifest::default(), options)?;
    let [mut insert, mut flush, mut compaction, mut lookup, mut read] = [Duration::ZERO; 5];
    for first_number in (0..ENTRY_COUNT).step_by(1000) {
        let entries = (first_number..first_number + 1000).map(create_entry);
        measure_cpu(&mut insert, || entries.for_each(|entry| insert_entry(&mut store, entry)));
        let now_ms = (first_number + 1000) / 20;
        let next_job = if store.needs_flush() {
            store.begin_flush(now_ms)
        } else {
            store.begin_compaction(RunFamily::Data, 0, u64::MAX)
        };
        if let Some(mut job) = next_job {
            measure_cpu(if job.is_flush() { &mut flush } else { &mut compaction }, || {
                job.run_all_steps(|_| true)?;
                store.finish_job(job);
                let names = store.take_obsolete_files(&store.get_manifest());
                Result::Ok(names.iter().try_for_each(|name| file_system.remove_file(name))?)
            })?;
        }
    }
    measure_cpu(&mut lookup, || {
        for HistoryEntry { key, key_time_s, .. } in
            (0..LOOKUP_COUNT).map(|index| create_entry(ENTRY_COUNT + 2 * index))
        {
            assert!(
                store.find_recent_entry(key).is_none() && store.select_candidates(key, key_time_s).is_none()
            );
        }
    });
    measure_cpu(&mut read, || {
        for HistoryEntry { key, key_time_s, .. } in (0..READ_COUNT).map(|index| create_entry(500 * index)) {
            assert!(
                store
                    .select_candidates(key, key_time_s)
                    .is_some_and(|view| matches!(view.read_entry(key), Ok(Some(_))))
            );
        }
    });
    let rows =
        [("insert", insert), ("flush", flush), ("compaction", compaction)].map(|row| (row, ENTRY_COUNT));
    for ((name, total), count) in rows
        .into_iter()
        .chain([(("absent lookup", lookup), LOOKUP_COUNT), (("point read", read), READ_COUNT)])
    {
        println!("{name}: {} ns of CPU per entry", total.as_nanos() as u64 / count);
    }
    println!(
        "{} runs, {} bytes on disk",
        store.get_manifest().run_count(),
        store.get_disk_bytes(RunFamily::Data)
    );
    Ok(())
}

fn measure_log(file_system: &Arc<dyn FileSystem>, name: &str, is_maintained: bool) -> Result<()> {
    let log = Log::open(file_system, name, LogOptions::default())?;
    let mut latencies = Vec::new();
    for _ in 0..3000 {
        log.truncate_before(log.append(&[7; 4000]));
        let start = Instant::now();
        log.sync()?;
        latencies.push(start.elapsed());
        if is_maintained {
            log.run_maintenance()?;
        }
    }
    latencies.sort_unstable();
    println!("log sync, {name}: p50 {:?}, p99 {:?}", latencies[1500], latencies[2970]);
    Ok(())
}

fn main() -> std::result::Result<(), Box<dyn Error>> {
    let mut options = HistoryOptions::default();
    if let Some(argument) = std::env::args().nth(1) {
        options.merge_run_count = argument.parse()?;
    }
    let directory = tempfile::tempdir()?;
    let file_system: Arc<dyn FileSystem> = Arc::new(RealFileSystem::open(directory.path())?);
    measure_history(&file_system, options)?;
    measure_log(&file_system, "appended", false)?;
    Ok(measure_log(&file_system, "preallocated", true)?)
}

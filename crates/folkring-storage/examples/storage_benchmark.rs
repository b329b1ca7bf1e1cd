//! Measures the history store's CPU cost and the log's sync latency in a temporary directory:
//! `cargo run --release -p folkring-storage --example storage_benchmark [MERGE_RUN_COUNT]`.

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use folkring_storage::{
    FileSystem, HistoryKey, HistoryManifest, HistoryOptions, HistoryStore, Indexing, Log, LogOptions, Lookup,
    RealFileSystem, Result,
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
fn create_key(number: u64) -> (HistoryKey, Indexing) {
    let hash = xxh3_64(&number.to_le_bytes());
    let key = HistoryKey::new((number % 2) as u8, (hash % 512) as u16, hash, number);
    (key, if key.table == 0 { Indexing::Filtered { time_ms: number / 20 } } else { Indexing::Scan })
}

fn measure_history(file_system: &Arc<dyn FileSystem>, options: HistoryOptions) -> Result<()> {
    let mut store = HistoryStore::open(file_system, &HistoryManifest::default(), options)?;
    let [mut insert, mut flush, mut compaction, mut lookup, mut read] = [Duration::ZERO; 5];
    for first_number in (0..ENTRY_COUNT).step_by(1000) {
        let keys = (first_number..first_number + 1000).map(create_key);
        measure_cpu(&mut insert, || keys.for_each(|(key, indexing)| store.insert(key, indexing, &[7; 48])));
        let now_ms = (first_number + 1000) / 20;
        let next_job =
            if store.needs_flush() { store.begin_flush(now_ms) } else { store.begin_compaction(now_ms, 0) };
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
        for (key, indexing) in (0..LOOKUP_COUNT).map(|index| create_key(ENTRY_COUNT + 2 * index)) {
            assert!(matches!(store.look_up_key(key, indexing), Lookup::Absent));
        }
    });
    measure_cpu(&mut read, || {
        for (key, indexing) in (0..READ_COUNT).map(|index| create_key(500 * index)) {
            let Lookup::NeedsRead(view) = store.look_up_key(key, indexing) else {
                panic!("{key:?} is not on disk")
            };
            assert_eq!(view.read_value(key).ok().flatten(), Some(vec![7; 48]));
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
    let (disk_bytes, index_bytes) = (store.get_disk_bytes(), store.get_index_bytes());
    println!("{} runs, {disk_bytes} bytes on disk, {index_bytes} bytes of indexes", store.get_run_count());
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

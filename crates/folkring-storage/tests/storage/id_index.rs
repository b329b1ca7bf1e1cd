//! The number of reads with which the index table finds or excludes a key.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{collections::BTreeSet, io, sync::Arc};

use folkring_storage::{
    File, HistoryEntry, HistoryJob, HistoryKey, HistoryManifest, HistoryOptions, HistoryStore, HistoryView,
    Indexing, RunFamily, RunWriter,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::create_disk;

#[derive(Debug)]
struct CountingFile {
    file: Arc<dyn File>,
    read_count: AtomicUsize,
}

impl File for CountingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

fn generate_key(random: &mut ChaCha8Rng) -> HistoryKey {
    let (slot, hash) = (7 * random.random_range(0..2), random.random::<u64>() >> 16);
    HistoryKey::new(HistoryKey::INDEX_TABLE, slot, hash, random.random_range(0..1 << 22))
}

fn build_entry(key: HistoryKey) -> HistoryEntry<'static> {
    HistoryEntry { key, indexing: Indexing::Filtered, ..HistoryEntry::default() }
}

#[test]
fn run_finds_or_excludes_a_key_with_one_read() {
    let (_, file_system, mut random) = create_disk(0);
    let file = Arc::new(CountingFile { file: file_system.create_file("run").unwrap(), read_count: 0.into() });
    let mut keys = BTreeSet::from_iter((0..400_000).map(|_| generate_key(&mut random)));
    // These are far from their estimated offsets.
    keys.extend((0..2_000).map(|high| HistoryKey::new(HistoryKey::INDEX_TABLE, 0, 2 * high, 1)));
    let mut writer = RunWriter::new(file.clone(), "run", HistoryOptions::default().block_entry_count);
    keys.iter().for_each(|&key| writer.write_entry(&build_entry(key)).unwrap());
    let view = HistoryView::from_runs(writer.finish().unwrap().map(Arc::new));
    let sample = Vec::from_iter(keys.iter().step_by(41).chain(keys.last()));
    for &&key in &sample {
        assert!(view.contains_key_prefix(HistoryKey { low: 0, ..key }).unwrap(), "{key:?}");
        assert!(!view.contains_key_prefix(HistoryKey { high: key.high + 1, ..key }).unwrap(), "{key:?}");
    }
    let (read_count, lookup_count) = (file.read_count.load(Ordering::Relaxed), 2 * sample.len());
    assert!(read_count < lookup_count * 6 / 5, "{read_count} reads for {lookup_count} lookups");
}

#[test]
fn new_key_is_searched_in_at_most_two_runs_while_paced_merges_run() {
    let (_, file_system, mut random) = create_disk(0);
    let options = HistoryOptions { filter_bytes: [4096; 2], ..HistoryOptions::with_memtable_bytes(64 << 10) };
    let mut store = HistoryStore::open(&file_system, &HistoryManifest::default(), options).unwrap();
    let (mut keys, mut jobs) = (Vec::new(), Vec::<HistoryJob>::new());
    let (filter_key_count, flush_key_count) = (2048, 64);
    while keys.len() < 50 * filter_key_count {
        for _ in 0..flush_key_count {
            keys.push(generate_key(&mut random));
            store.insert(&build_entry(keys[keys.len() - 1]));
        }
        store.flush_memtables(0).unwrap();
        jobs.extend(std::iter::from_fn(|| store.begin_compaction(RunFamily::Index, 0, u64::MAX)));
        // A shard inserts at least a result together with each key.
        let run_step =
            |job: &mut HistoryJob| job.run_step(2 * flush_key_count * job.rate_multiple(), |_| true).unwrap();
        jobs.extract_if(.., run_step).for_each(|job| store.finish_job(job));
        // The minimum disregards false matches of filters.
        let count_runs =
            |_| store.select_candidates(generate_key(&mut random), None).map_or(0, |view| view.run_count());
        let run_count = (0..4).map(count_runs).min().unwrap();
        let max_run_count = if keys.len() <= 10 * filter_key_count { 1 } else { 2 };
        assert!(run_count <= max_run_count, "{run_count} runs after {} keys", keys.len());
        assert!(store.get_filter_bytes() <= 4096);
    }
    for &key in keys.iter().step_by(7) {
        assert!(store.select_candidates(key, None).unwrap().contains_key_prefix(key).unwrap());
    }
}

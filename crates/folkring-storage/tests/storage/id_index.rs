//! The number of reads with which the index table finds or excludes a key, and its answers from a damaged disk.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{collections::BTreeSet, io, sync::Arc};

use folkring_storage::{
    File, HistoryEntry, HistoryJob, HistoryKey, HistoryManifest, HistoryOptions, HistoryStore, HistoryView,
    Indexing, RunFamily, RunWriter,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{corrupt_each_byte, create_disk};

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

#[test]
fn damaged_index_never_excludes_a_key_that_it_had() {
    for filter_bytes in [0, 4096] {
        let (disk, file_system, mut random) = create_disk(0);
        let options = HistoryOptions {
            filter_bytes: [filter_bytes; 2],
            ..HistoryOptions::with_memtable_bytes(8 << 10)
        };
        let mut store = HistoryStore::open(&file_system, &HistoryManifest::default(), options).unwrap();
        let keys = Vec::from_iter((0..80).map(|_| generate_key(&mut random)));
        for run_keys in keys.chunks(40) {
            run_keys.iter().for_each(|&key| store.insert(&build_entry(key)));
            store.flush_memtables(0).unwrap();
        }
        // Returns whether the damage was reported.
        let look_up_keys = || {
            let Ok(store) = HistoryStore::open(&file_system, &store.get_manifest(), options) else {
                return true;
            };
            let results = keys.iter().map(|&key| {
                store.select_candidates(key, None).map_or(Ok(false), |view| view.contains_key_prefix(key))
            });
            let results = Vec::from_iter(results.map(Result::ok));
            assert!(!results.contains(&Some(false)), "the index excludes a key that it had");
            results.contains(&None)
        };
        assert!(!look_up_keys());
        corrupt_each_byte(&disk, |_, _| _ = look_up_keys());

        let names = file_system.list_files().unwrap();
        let [contents, other_contents] = [0, 1].map(|index| {
            let file = file_system.open_file(&names[index]).unwrap();
            let mut contents = vec![0; file.get_length().unwrap() as usize];
            file.read_at(0, &mut contents).map(|()| contents).unwrap()
        });
        let write_run =
            |contents: &[u8]| file_system.create_file(&names[0]).unwrap().write_at(0, contents).unwrap();
        for offset in (0..contents.len()).step_by(8) {
            write_run(&contents[..offset]);
            assert!(look_up_keys(), "a truncation at offset {offset} is not reported");
            // A lost write, and misdirected writes of the same file and of another.
            for source in [&[0; 256], &contents[24..], other_contents.get(offset..).unwrap_or_default()] {
                let mut damaged = contents.clone();
                damaged[offset..].iter_mut().zip(source).take(256).for_each(|(byte, other)| *byte = *other);
                write_run(&damaged);
                look_up_keys();
            }
            write_run(&contents);
            disk.fail_reads_at(&names[0], offset as u64).unwrap();
            look_up_keys();
            disk.clear_read_failures();
        }
        file_system.rename_file(&names[1], &names[0]).unwrap();
        assert!(look_up_keys());
    }
}

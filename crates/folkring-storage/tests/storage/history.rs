//! The history store against an ordered map, with failed syncs, power loss and corruption.

use std::{
    collections::BTreeMap,
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use folkring_storage::{
    FileSystem, HistoryKey, HistoryManifest, HistoryOptions, HistoryStore, HistoryView, Indexing, Lookup,
    Result,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{corrupt_each_byte, create_disk, generate_payload};

type Entries = Vec<(HistoryKey, Vec<u8>)>;
type Model = BTreeMap<HistoryKey, Vec<u8>>;
const ALL_KEYS: RangeInclusive<HistoryKey> = HistoryKey::MIN..=HistoryKey::MAX;

fn open_store(file_system: &Arc<dyn FileSystem>, manifest: &HistoryManifest) -> Result<HistoryStore> {
    HistoryStore::open(file_system, manifest, HistoryOptions::with_memtable_bytes(4096))
}

fn generate_key(random: &mut ChaCha8Rng) -> HistoryKey {
    let (table, slot) = (random.random_range(0..4), random.random_range(0..3));
    HistoryKey::new(table, slot, random.random_range(0..20), random.random_range(0..5))
}

fn get_indexing(key: HistoryKey) -> Indexing {
    let timed = Indexing::Filtered { time_ms: key.high };
    [Indexing::Scan, Indexing::Point, timed, Indexing::FILTERED_WITHOUT_TIME][usize::from(key.table)]
}

fn insert_entries(store: &mut HistoryStore, model: &mut Model, random: &mut ChaCha8Rng, entry_count: usize) {
    for _ in 0..entry_count {
        let maximum_length = if random.random_bool(0.1) { 400 } else { 20 };
        let (key, value) = (generate_key(random), generate_payload(random, maximum_length));
        store.insert(key, get_indexing(key), &value);
        model.insert(key, value);
    }
}

fn scan_entries(view: &HistoryView, range: RangeInclusive<HistoryKey>) -> Result<Entries> {
    let mut entries = Vec::new();
    view.scan_range(range, |entry| {
        assert_eq!(entry.indexing, get_indexing(entry.key));
        entries.push((entry.key, entry.value.to_vec()));
        ControlFlow::<()>::Continue(())
    })?;
    Ok(entries)
}

fn select_entries(model: &Model, range: RangeInclusive<HistoryKey>) -> Entries {
    model.iter().filter(|(key, _)| range.contains(key)).map(|(key, value)| (*key, value.clone())).collect()
}

fn read_value(store: &HistoryStore, key: HistoryKey) -> Option<Vec<u8>> {
    match store.look_up_key(key, get_indexing(key)) {
        Lookup::Found(value) => Some(value.to_vec()),
        Lookup::Absent => None,
        Lookup::NeedsRead(view) => view.read_value(key).unwrap(),
    }
}

fn flush_store(store: &mut HistoryStore, now_ms: u64) -> Result<()> {
    let Some(mut job) = store.begin_flush(now_ms) else { return Ok(()) };
    let result = job.run_all_steps(|_| true);
    store.finish_job(job);
    result
}

#[test]
fn scan_of_several_ranges_equals_their_separate_scans() {
    let (_, file_system, mut random) = create_disk(0);
    let (mut store, mut model) =
        (open_store(&file_system, &HistoryManifest::default()).unwrap(), Model::new());
    for index in 0..200 {
        insert_entries(&mut store, &mut model, &mut random, 10);
        if index % 30 == 29 {
            flush_store(&mut store, 10).unwrap();
        }
        let bounds: std::collections::BTreeSet<_> =
            (0..index % 13).map(|_| generate_key(&mut random)).collect();
        let ranges: Vec<_> = Vec::from_iter(bounds).chunks_exact(2).map(|pair| pair[0]..=pair[1]).collect();
        let mut entries = Entries::new();
        let result = store.create_view().scan_ranges(&ranges, |entry| {
            entries.push((entry.key, entry.value.to_vec()));
            ControlFlow::<()>::Continue(())
        });
        assert_eq!(result.unwrap(), None);
        let expected: Entries = ranges.into_iter().flat_map(|range| select_entries(&model, range)).collect();
        assert_eq!(entries, expected, "scan {index}");
    }
}

#[test]
fn matches_a_map_through_concurrent_jobs_failures_and_restarts() {
    let mut removed_file_count = 0;
    for seed in 0..15 {
        let (disk, file_system, mut random) = create_disk(seed);
        let mut durable = (HistoryManifest::default(), Model::new());
        let (mut store, mut model) = (open_store(&file_system, &durable.0).unwrap(), Model::new());
        let mut flushed_model = Model::new();
        let mut jobs = Vec::new();
        for _ in 0..400 {
            let range = generate_key(&mut random)..=generate_key(&mut random);
            let (view, expected_entries) = (store.create_view(), select_entries(&model, range.clone()));
            insert_entries(&mut store, &mut model, &mut random, 5);
            if !store.is_flushing() && random.random_bool(0.3) {
                jobs.extend(store.begin_flush(random.random_range(0..20)));
                flushed_model = model.clone();
            }
            jobs.extend(store.begin_compaction(10, 0));
            if random.random_bool(0.03) {
                disk.fail_next_sync();
            }
            if !jobs.is_empty() {
                let mut job = jobs.swap_remove(random.random_range(0..jobs.len()));
                match job.run_step(32, |_| true) {
                    Ok(false) => jobs.push(job),
                    Ok(true) if job.is_flush() && random.random() => {
                        store.finish_job(job);
                        durable = (store.get_manifest(), flushed_model.clone());
                    }
                    _ => store.finish_job(job),
                }
            }
            let take_files = if seed % 2 == 0 {
                HistoryStore::take_obsolete_files
            } else {
                HistoryStore::take_unlisted_files
            };
            for name in take_files(&mut store, &durable.0) {
                disk.remove_file(&name).unwrap();
                removed_file_count += 1;
            }
            assert_eq!(scan_entries(&view, range).unwrap(), expected_entries, "seed {seed}");
            if random.random_bool(0.01) {
                disk.lose_power();
                jobs.clear();
                (store, model) = (open_store(&file_system, &durable.0).unwrap(), durable.1.clone());
            }
            for key in (0..5).map(|_| generate_key(&mut random)) {
                assert_eq!(read_value(&store, key).as_ref(), model.get(&key), "seed {seed}");
            }
        }
    }
    assert!(removed_file_count > 100);
}

#[test]
fn new_keys_are_absent_without_a_read_despite_a_future_timestamp() {
    let (_, file_system, _) = create_disk(0);
    let mut store = open_store(&file_system, &HistoryManifest::default()).unwrap();
    for time_ms in (0..2000).chain([1 << 40]) {
        for key in [2, 3].map(|table| HistoryKey::new(table, 0, time_ms, 0)) {
            store.insert(key, get_indexing(key), b"result");
        }
    }
    flush_store(&mut store, 2000).unwrap();
    let store = open_store(&file_system, &store.get_manifest()).unwrap();
    for table in [2, 3] {
        let new_keys = (2001..12_001).map(|time_ms| HistoryKey::new(table, 0, time_ms, 0));
        let absent_keys =
            new_keys.filter(|key| matches!(store.look_up_key(*key, get_indexing(*key)), Lookup::Absent));
        assert!(absent_keys.count() >= 9950);
        assert_eq!(read_value(&store, HistoryKey::new(table, 0, 1 << 40, 0)).unwrap(), b"result");
    }
}

#[test]
fn compaction_builds_a_bloom_filter_only_if_its_input_has_one() {
    for is_evicted in [false, true] {
        let (_, file_system, _) = create_disk(0);
        let open_store = |manifest| HistoryStore::open(&file_system, &manifest, HistoryOptions::default());
        let mut store = open_store(HistoryManifest::default()).unwrap();
        let build_key = |time_ms, low| HistoryKey::new(2, 0, time_ms, low);
        for key in (1000..2000).map(|time_ms| build_key(time_ms, 0)) {
            store.insert(key, get_indexing(key), b"result");
        }
        flush_store(&mut store, 2000).unwrap();
        if is_evicted {
            store = open_store(store.get_manifest()).unwrap();
        }
        store.request_rewrite();
        let mut job = store.begin_compaction(2000, 0).unwrap();
        job.run_all_steps(|_| true).unwrap();
        store.finish_job(job);

        let is_absent = |key| matches!(store.look_up_key(key, get_indexing(key)), Lookup::Absent);
        assert!(is_absent(build_key(999, 0)) && is_absent(build_key(2000, 0)));
        assert_eq!((1000..2000).any(|time_ms| is_absent(build_key(time_ms, 1))), !is_evicted);
        for time_ms in [1000, 1500, 1999] {
            assert_eq!(read_value(&store, build_key(time_ms, 0)).unwrap(), b"result");
        }
    }
}

#[test]
fn rewrites_an_expired_run_once() {
    let (_, file_system, mut random) = create_disk(0);
    let (mut store, mut model) =
        (open_store(&file_system, &HistoryManifest::default()).unwrap(), Model::new());
    insert_entries(&mut store, &mut model, &mut random, 100);
    flush_store(&mut store, 50).unwrap();
    assert!(store.begin_compaction(60, 50).is_none());
    let mut job = store.begin_compaction(60, 51).unwrap();
    job.run_all_steps(|entry| entry.key.table == 3).unwrap();
    store.finish_job(job);
    model.retain(|key, _| key.table == 3);
    assert_eq!(scan_entries(&store.create_view(), ALL_KEYS).unwrap(), select_entries(&model, ALL_KEYS));
    assert!(store.begin_compaction(70, 61).is_none());

    store.request_rewrite();
    let mut job = store.begin_compaction(70, 61).unwrap();
    job.run_all_steps(|_| false).unwrap();
    store.finish_job(job);
    assert_eq!(store.get_disk_bytes(), 0);
}

#[test]
fn corrupt_run_never_returns_wrong_entries() {
    let (disk, file_system, mut random) = create_disk(0);
    let (mut store, mut model) =
        (open_store(&file_system, &HistoryManifest::default()).unwrap(), Model::new());
    insert_entries(&mut store, &mut model, &mut random, 40);
    flush_store(&mut store, 10).unwrap();
    let reopen_and_scan =
        || scan_entries(&open_store(&file_system, &store.get_manifest())?.create_view(), ALL_KEYS);
    corrupt_each_byte(&disk, |_, offset| match reopen_and_scan() {
        Ok(entries) => assert_eq!(entries, select_entries(&model, ALL_KEYS), "offset {offset}"),
        Err(error) => assert!(error.is_corruption(), "{error}"),
    });
    disk.wipe_disk();
    assert!(reopen_and_scan().unwrap_err().is_corruption());
}

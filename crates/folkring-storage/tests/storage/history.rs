//! The history store against an ordered map, with failed syncs, power loss and corruption.

use std::{
    collections::BTreeMap,
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use folkring_storage::{
    FileSystem, HistoryEntry, HistoryKey, HistoryManifest, HistoryOptions, HistoryStore, HistoryView,
    Indexing, OwnedEntry, Result, RunFamily,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{corrupt_each_byte, create_disk, generate_payload};

type Entries = Vec<(HistoryKey, OwnedEntry)>;
type Model = BTreeMap<HistoryKey, OwnedEntry>;
const ALL_KEYS: RangeInclusive<HistoryKey> = HistoryKey::MIN..=HistoryKey::MAX;

fn open_store(file_system: &Arc<dyn FileSystem>, manifest: &HistoryManifest) -> Result<HistoryStore> {
    HistoryStore::open(file_system, manifest, HistoryOptions::with_memtable_bytes(4096))
}

fn generate_key(random: &mut ChaCha8Rng) -> HistoryKey {
    let (table, slot) =
        ([0, 1, 2, 3, HistoryKey::INDEX_TABLE][random.random_range(0..5)], random.random_range(0..3));
    HistoryKey::new(table, slot, random.random_range(0..20), random.random_range(0..5))
}

/// Table 2 has key times.
fn build_entry(key: HistoryKey) -> HistoryEntry<'static> {
    let indexing = [Indexing::Scan, Indexing::Point, Indexing::Filtered][usize::from(key.table.min(2))];
    HistoryEntry {
        key,
        indexing,
        key_time_s: (key.table == 2).then_some(key.high),
        ..HistoryEntry::default()
    }
}

fn generate_number(random: &mut ChaCha8Rng) -> u64 {
    random.random::<u64>() >> random.random_range(0..64)
}

fn insert_entries(store: &mut HistoryStore, model: &mut Model, random: &mut ChaCha8Rng, entry_count: usize) {
    for _ in 0..entry_count {
        let maximum_length = if random.random_bool(0.1) { 400 } else { 20 };
        let (key, text) = (generate_key(random), &generate_payload(random, maximum_length));
        let fields = &Vec::from_iter((0..random.random_range(0..3)).map(|_| generate_number(random)));
        let (revision, time_ms, kind) =
            (generate_number(random) / 2, generate_number(random), random.random_range(0..2));
        let entry = HistoryEntry { revision, time_ms, kind, fields, text, ..build_entry(key) };
        store.insert(&entry);
        model.insert(key, entry.into());
    }
}

fn scan_entries(view: &HistoryView, range: RangeInclusive<HistoryKey>) -> Result<Entries> {
    let mut entries = Vec::new();
    view.scan_range(range, |entry| {
        entries.push((entry.key, entry.into()));
        ControlFlow::<()>::Continue(())
    })?;
    Ok(entries)
}

fn select_entries(model: &Model, range: RangeInclusive<HistoryKey>) -> Entries {
    model.iter().filter(|(key, _)| range.contains(key)).map(|(key, value)| (*key, value.clone())).collect()
}

fn read_value(store: &HistoryStore, key: HistoryKey) -> Option<OwnedEntry> {
    let HistoryEntry { indexing, key_time_s, .. } = build_entry(key);
    store.find_recent_entry(key).map(OwnedEntry::from).or_else(|| {
        let view = if indexing == Indexing::Filtered {
            store.select_candidates(key, key_time_s)?
        } else {
            store.create_view()
        };
        view.read_entry(key).unwrap()
    })
}

fn is_absent_without_a_read(store: &HistoryStore, key: HistoryKey) -> bool {
    store.select_candidates(key, build_entry(key).key_time_s).is_none()
}

#[test]
fn scan_of_several_ranges_equals_their_separate_scans() {
    let (_, file_system, mut random) = create_disk(0);
    let (mut store, mut model) =
        (open_store(&file_system, &HistoryManifest::default()).unwrap(), Model::new());
    for index in 0..200 {
        insert_entries(&mut store, &mut model, &mut random, 10);
        if index % 30 == 29 {
            store.flush_memtables(10).unwrap();
        }
        let bounds: std::collections::BTreeSet<_> =
            (0..index % 13).map(|_| generate_key(&mut random)).collect();
        let ranges: Vec<_> = Vec::from_iter(bounds).chunks_exact(2).map(|pair| pair[0]..=pair[1]).collect();
        let mut entries = Entries::new();
        let result = store.create_view().scan_ranges(&ranges, |entry| {
            entries.push((entry.key, entry.into()));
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
            jobs.extend(
                RunFamily::ALL.into_iter().filter_map(|family| store.begin_compaction(family, 0, u64::MAX)),
            );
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
    let open_store =
        |manifest| HistoryStore::open(&file_system, &manifest, HistoryOptions::default()).unwrap();
    let (mut store, tables) = (open_store(HistoryManifest::default()), [2, HistoryKey::INDEX_TABLE]);
    for time_s in (0..2000).chain([1 << 40]) {
        tables.into_iter().for_each(|table| store.insert(&build_entry(HistoryKey::new(table, 0, time_s, 0))));
    }
    store.flush_memtables(2000).unwrap();
    let store = open_store(store.get_manifest());
    for table in tables {
        let new_keys = (2001..12_001).map(|time_s| HistoryKey::new(table, 0, time_s, 0));
        assert!(new_keys.filter(|&key| is_absent_without_a_read(&store, key)).count() >= 9950);
        let key = HistoryKey::new(table, 0, 1 << 40, 0);
        assert_eq!(read_value(&store, key), Some(build_entry(key).into()));
    }
}

#[test]
fn index_finds_every_key_in_few_runs_while_its_filters_stay_within_their_limit() {
    let (_, file_system, mut random) = create_disk(0);
    let mut store = open_store(&file_system, &HistoryManifest::default()).unwrap();
    let limit_bytes = store.options.filter_bytes[RunFamily::Index as usize];
    let keys = Vec::from_iter(
        (0..20 * limit_bytes).map(|_| HistoryKey::new(HistoryKey::INDEX_TABLE, 0, random.random(), 0)),
    );
    for &key in &keys {
        store.insert(&build_entry(key));
        if store.needs_flush() {
            store.flush_and_merge(0).unwrap();
            assert!(store.get_filter_bytes() <= limit_bytes && store.get_manifest().run_count() < 20);
        }
    }
    store.flush_memtables(0).unwrap();
    let store = open_store(&file_system, &store.get_manifest()).unwrap();
    assert!(store.get_filter_bytes() <= limit_bytes);
    assert!(keys.iter().all(|&key| read_value(&store, key).is_some()));
}

#[test]
fn compaction_builds_a_bloom_filter_only_if_its_input_has_one() {
    for is_evicted in [false, true] {
        let (_, file_system, _) = create_disk(0);
        let open_store = |manifest| HistoryStore::open(&file_system, &manifest, HistoryOptions::default());
        let mut store = open_store(HistoryManifest::default()).unwrap();
        let build_key = |time_ms, low| HistoryKey::new(2, 0, time_ms, low);
        for key in (1000..2000).step_by(3).map(|time_ms| build_key(time_ms, 0)) {
            store.insert(&build_entry(key));
        }
        store.flush_memtables(2000).unwrap();
        if is_evicted {
            store = open_store(store.get_manifest()).unwrap();
        }
        store.request_rewrite();
        let mut job = store.begin_compaction(RunFamily::Data, 0, 0).unwrap();
        job.run_all_steps(|_| true).unwrap();
        store.finish_job(job);

        let is_absent = |key| is_absent_without_a_read(&store, key);
        assert!(is_absent(build_key(999, 0)) && is_absent(build_key(2000, 0)));
        assert_eq!(
            (1001..2000).step_by(3).filter(|&time_s| is_absent(build_key(time_s, 0))).count() > 300,
            !is_evicted
        );
        for key in [1000, 1501, 1999].map(|time_s| build_key(time_s, 0)) {
            assert_eq!(read_value(&store, key), Some(build_entry(key).into()));
        }
    }
}

#[test]
fn rewrites_an_expired_run_once() {
    let (_, file_system, mut random) = create_disk(0);
    let (mut store, mut model) =
        (open_store(&file_system, &HistoryManifest::default()).unwrap(), Model::new());
    insert_entries(&mut store, &mut model, &mut random, 100);
    store.flush_memtables(50).unwrap();
    assert!(store.begin_compaction(RunFamily::Data, 50, 0).is_none());
    let mut job = store.begin_compaction(RunFamily::Data, 51, 0).unwrap();
    job.run_all_steps(|entry| entry.key.table == 3).unwrap();
    store.finish_job(job);
    model.retain(|key, _| key.table >= 3);
    assert_eq!(scan_entries(&store.create_view(), ALL_KEYS).unwrap(), select_entries(&model, ALL_KEYS));
    assert!(store.begin_compaction(RunFamily::Data, 61, 0).is_none());

    store.request_rewrite();
    let mut job = store.begin_compaction(RunFamily::Data, 61, 0).unwrap();
    job.run_all_steps(|_| false).unwrap();
    store.finish_job(job);
    assert_eq!(store.get_disk_bytes(RunFamily::Data), 0);
}

#[test]
fn corrupt_run_never_returns_wrong_entries() {
    let (disk, file_system, mut random) = create_disk(0);
    let (mut store, mut model) =
        (open_store(&file_system, &HistoryManifest::default()).unwrap(), Model::new());
    insert_entries(&mut store, &mut model, &mut random, 40);
    store.flush_memtables(10).unwrap();
    let reopen_and_scan =
        || scan_entries(&open_store(&file_system, &store.get_manifest())?.create_view(), ALL_KEYS);
    corrupt_each_byte(&disk, |_, offset| match reopen_and_scan() {
        Ok(entries) => assert_eq!(entries, select_entries(&model, ALL_KEYS), "offset {offset}"),
        Err(error) => assert!(error.is_corruption(), "{error}"),
    });
    disk.wipe_disk();
    assert!(reopen_and_scan().unwrap_err().is_corruption());
}

#[test]
fn eviction_leaves_the_buffered_runs_that_a_sealed_manifest_waits_for() {
    let file_system: std::sync::Arc<dyn folkring_storage::FileSystem> =
        std::sync::Arc::new(folkring_storage::MemoryFileSystem::new(0));
    let mut store = HistoryStore::open(&file_system, &Default::default(), Default::default()).unwrap();
    store.insert(&HistoryEntry { revision: 1, ..HistoryEntry::default() });
    store.buffer_memtables(0).unwrap();
    let mut manifest = store.seal_manifest();
    assert!(store.evict_oldest_run(1).is_none());
    let mut job = store.begin_spill(0, u64::MAX).unwrap();
    job.run_all_steps(|_| true).unwrap();
    manifest.apply_spill(&job);
    store.finish_job(job);
    assert!(!manifest.has_buffered_runs());
    assert!(store.evict_oldest_run(1).is_some());
}

/// Each text exceeds a chunk of the memtable, and does not compress. Each run takes several writes.
#[test]
fn large_entries_are_spilled_before_they_take_more_memory_than_usual_ones() {
    let (_, file_system, mut random) = create_disk(1);
    let options = HistoryOptions::with_memtable_bytes(1 << 20);
    let mut store = HistoryStore::open(&file_system, &HistoryManifest::default(), options).unwrap();
    let mut expected = Entries::new();
    let mut job = loop {
        while !store.needs_flush() {
            let text = Vec::from_iter((0..40_001).map(|_| random.random::<u8>()));
            let entry =
                HistoryEntry { text: &text, ..build_entry(HistoryKey::new(1, 0, random.random(), 0)) };
            store.insert(&entry);
            assert_eq!(store.find_recent_entry(entry.key), Some(entry));
            expected.push((entry.key, entry.into()));
        }
        store.buffer_memtables(0).unwrap();
        if let Some(job) = store.begin_spill(0, u64::MAX) {
            break job;
        }
    };
    assert!(store.get_buffered_bytes() < 3 << 20, "{} bytes are buffered", store.get_buffered_bytes());
    job.run_all_steps(|_| true).unwrap();
    store.finish_job(job);
    for (key, entry) in expected {
        assert_eq!(store.create_view().read_entry(key).unwrap(), Some(entry));
    }
}

//! The write-ahead log under crashes, corruption and truncation.

use std::sync::Arc;

use folkring_storage::{FileSystem, Log, LogOptions, LogPosition, LogRecord, Result, StorageError};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{corrupt_each_byte, create_disk, generate_payload};

fn open_log(file_system: &Arc<dyn FileSystem>) -> Result<Log> {
    Log::open(file_system, "test", LogOptions { initial_segment_bytes: 256, maximum_segment_bytes: 1024 })
}

fn read_records(log: &Log) -> Result<Vec<LogRecord>> {
    log.read_from(LogPosition::default()).collect()
}

fn write_groups(log: &Log, group_count: usize) -> Vec<LogRecord> {
    let write_group = |index| {
        let payload = vec![index as u8; 40];
        let position = log.append(&payload);
        log.sync().unwrap();
        if log.needs_maintenance() {
            log.run_maintenance().unwrap();
        }
        LogRecord { position, payload: payload.into() }
    };
    (0..group_count).map(write_group).collect()
}

#[derive(Default)]
struct Model {
    records: Vec<LogRecord>,
    truncated_count: usize,
    synced_count: usize,
}

impl Model {
    fn recover_and_write(
        &mut self,
        file_system: &Arc<dyn FileSystem>,
        random: &mut ChaCha8Rng,
    ) -> Result<()> {
        let log = open_log(file_system)?;
        let recovered = read_records(&log)?;
        let start = recovered
            .first()
            .map_or(0, |first| self.records.iter().position(|record| record == first).unwrap());
        let end = start + recovered.len();
        assert!(
            start <= self.truncated_count && end >= self.synced_count,
            "recovered records {start}..{end}"
        );
        assert_eq!(recovered, self.records[start..end]);
        self.records.truncate(end);
        self.synced_count = end;
        for _ in 0..random.random_range(0..30) {
            for _ in 0..random.random_range(1..4) {
                // Equal lengths align new records with those beyond an earlier torn tail.
                let payload =
                    if random.random() { vec![random.random(); 24] } else { generate_payload(random, 200) };
                self.records.push(LogRecord { position: log.append(&payload), payload: payload.into() });
            }
            log.sync()?;
            self.synced_count = self.records.len();
            if random.random_bool(0.1) {
                self.truncated_count = random.random_range(self.truncated_count..self.synced_count);
                log.truncate_before(self.records[self.truncated_count].position);
            }
            if random.random() {
                log.run_maintenance()?;
            }
        }
        Ok(())
    }
}

#[test]
fn recovers_every_synced_record_after_crashes() {
    for seed in 0..300 {
        let (disk, file_system, mut random) = create_disk(seed);
        let mut model = Model::default();
        for _ in 0..25 {
            disk.crash_after_operations(random.random_range(0..80));
            if random.random_bool(0.1) {
                disk.fail_next_sync();
            }
            if let Err(error) = model.recover_and_write(&file_system, &mut random) {
                assert!(matches!(error, StorageError::Io(_)), "seed {seed}: {error}");
            }
            if random.random() { disk.lose_power() } else { disk.clear_pending_failures() }
        }
        assert!(model.records.is_sorted_by(|left, right| left.position < right.position));
    }
}

#[test]
fn corruption_before_the_last_group_never_truncates_silently() {
    let (disk, file_system, _) = create_disk(0);
    let records = write_groups(&open_log(&file_system).unwrap(), 20);
    let mut detected_count = 0;
    corrupt_each_byte(&disk, |name, offset| {
        match open_log(&file_system).and_then(|log| read_records(&log)) {
            Ok(recovered) => {
                assert!(recovered == records || recovered == records[..19], "{name} offset {offset}")
            }
            Err(error) => {
                assert!(error.is_corruption(), "{error}");
                detected_count += 1;
            }
        }
    });
    assert!(detected_count >= 19 * 56);
}

#[test]
fn missing_middle_segment_is_corruption() {
    let (disk, file_system, _) = create_disk(0);
    write_groups(&open_log(&file_system).unwrap(), 40);
    disk.remove_file(&disk.list_files().unwrap()[1]).unwrap();
    assert!(open_log(&file_system).unwrap_err().is_corruption());
}

#[test]
fn failed_fsync_poisons_the_log_and_recovery_rewrites_its_pages() {
    let (disk, file_system, _) = create_disk(0);
    let log = open_log(&file_system).unwrap();
    write_groups(&log, 1);
    disk.fail_next_sync();
    log.append(b"only in the page cache");
    assert!(matches!(log.sync(), Err(StorageError::Io(_))));
    assert!(matches!(log.sync(), Err(StorageError::Poisoned { .. })));
    log.append(&[0; 2000]);
    assert!(matches!(log.sync(), Err(StorageError::Poisoned { .. })));

    let recovered = read_records(&open_log(&file_system).unwrap()).unwrap();
    assert_eq!(recovered.len(), 2);
    disk.lose_power();
    assert_eq!(read_records(&open_log(&file_system).unwrap()).unwrap(), recovered);
}

#[test]
fn iterator_is_unaffected_by_recycling() {
    let (disk, file_system, _) = create_disk(0);
    let log = open_log(&file_system).unwrap();
    let records = write_groups(&log, 100);
    let iterator = log.read_from(records[30].position);
    assert_eq!(log.count_bytes_from(records[30].position), 70 * 56);
    for _ in 0..50 {
        log.truncate_before(log.get_end_position());
        write_groups(&log, 20);
    }
    assert!(disk.list_files().unwrap().len() <= 8);
    assert_eq!(iterator.collect::<Result<Vec<_>>>().unwrap(), records[30..]);
}

#[test]
fn full_disk_fails_the_sync_and_keeps_earlier_records() {
    let (disk, file_system, _) = create_disk(0);
    let log = open_log(&file_system).unwrap();
    let records = write_groups(&log, 10);
    disk.set_capacity(disk.get_used_bytes() + 100);
    log.append(&[0; 5000]);
    assert!(log.sync().unwrap_err().is_disk_full());
    assert_eq!(read_records(&open_log(&file_system).unwrap()).unwrap(), records);
}

/// Returns how much each maintenance call adds to the disk while 8 MiB are logged in groups of `group_bytes`.
fn list_preallocated_bytes(group_bytes: usize) -> Vec<u64> {
    let (disk, file_system, _) = create_disk(0);
    let options = LogOptions { maximum_segment_bytes: 2 << 20, ..LogOptions::default() };
    let (log, group_count) = (Log::open(&file_system, "test", options).unwrap(), (8 << 20) / group_bytes);
    let write_group = |_| {
        log.append(&vec![1; group_bytes]);
        log.sync().unwrap();
        let used_bytes = disk.get_used_bytes();
        log.run_maintenance().unwrap();
        disk.get_used_bytes() - used_bytes
    };
    let increments = (0..group_count).map(write_group).collect();
    assert!((7..=10).contains(&disk.list_files().unwrap().len()));
    disk.lose_power();
    assert_eq!(read_records(&Log::open(&file_system, "test", options).unwrap()).unwrap().len(), group_count);
    increments
}

#[test]
fn preallocates_in_small_steps_and_only_for_small_groups() {
    let increments = list_preallocated_bytes(16 << 10);
    assert_eq!(increments.iter().max(), Some(&(256 << 10)));
    assert!(increments.iter().sum::<u64>() >= 8 << 20);
    assert!(list_preallocated_bytes(64 << 10).iter().sum::<u64>() < 4096);
}

#[test]
fn preallocates_again_soon_after_the_groups_become_small() {
    let (disk, file_system, _) = create_disk(0);
    let options = LogOptions { maximum_segment_bytes: 1 << 20, ..LogOptions::default() };
    let log = Log::open(&file_system, "test", options).unwrap();
    for index in 0..300 {
        let used_bytes = disk.get_used_bytes();
        log.append(&vec![1; if index < 40 { 64 << 10 } else { 100 }]);
        log.sync().unwrap();
        assert!(index < 140 || disk.get_used_bytes() == used_bytes, "group {index} extended its file");
        log.run_maintenance().unwrap();
    }
    disk.lose_power();
    assert_eq!(read_records(&Log::open(&file_system, "test", options).unwrap()).unwrap().len(), 300);
}

#[test]
fn padded_groups_of_equal_size_each_fit_in_one_disk_block() {
    let (_, file_system, _) = create_disk(0);
    let log = Log::open(&file_system, "padded", LogOptions::default()).unwrap();
    for _ in 0..10 {
        log.append(&[1; 1500]);
        log.append_padded(vec![2; 20]);
        log.sync().unwrap();
    }
    let name = file_system.list_files().unwrap().remove(0);
    let mut data = vec![0; 5 * 4096];
    file_system.open_file(&name).unwrap().read_at(0, &mut data).unwrap();
    for block in data.chunks(4096) {
        assert_eq!(block.chunk_by(PartialEq::eq).filter(|run| run[0] == 1 && run.len() >= 1500).count(), 2);
    }
    let log = Log::open(&file_system, "padded", LogOptions::default()).unwrap();
    assert_eq!(log.read_from(LogPosition::default()).filter(|record| record.is_ok()).count(), 20);
}

//! Checkpoint files under crashes and corruption.

use std::sync::Arc;

use bytes::Bytes;
use folkring_storage::{
    CheckpointReader, CheckpointWriter, FileSystem, Result, StorageError, read_atomic_file, write_atomic_file,
};

use crate::{corrupt_each_byte, create_disk};

fn write_checkpoint(file_system: &Arc<dyn FileSystem>, records: &[Vec<u8>]) -> u64 {
    let mut writer = CheckpointWriter::create(file_system, "checkpoint").unwrap();
    records.iter().for_each(|record| writer.write_record(record).unwrap());
    writer.commit().unwrap()
}

fn read_checkpoint(file_system: &Arc<dyn FileSystem>) -> Result<Vec<Bytes>> {
    let mut reader = CheckpointReader::open(file_system, "checkpoint")?.unwrap();
    std::iter::from_fn(|| reader.read_record().transpose()).collect()
}

#[test]
fn reads_records_of_any_length() {
    let (_, file_system, _) = create_disk(0);
    assert!(CheckpointReader::open(&file_system, "checkpoint").unwrap().is_none());
    let records = [0, 1, 700_001, 8, 30_000].map(|length| vec![length as u8; length]);
    write_checkpoint(&file_system, &records);
    assert_eq!(read_checkpoint(&file_system).unwrap(), records);
}

#[test]
fn crash_leaves_the_old_or_the_new_contents() {
    for seed in 0..200 {
        let (disk, file_system, _) = create_disk(seed);
        write_atomic_file(&file_system, "state", b"old").unwrap();
        disk.crash_after_operations(seed % 7);
        let result = write_atomic_file(&file_system, "state", b"new");
        disk.lose_power();
        let contents = read_atomic_file(&file_system, "state").unwrap().unwrap();
        assert!(contents == "new" || (contents == "old" && result.is_err()), "seed {seed}");
    }
}

#[test]
fn detects_each_corrupt_byte_and_each_truncation() {
    let (disk, file_system, _) = create_disk(0);
    let length = write_checkpoint(&file_system, &[vec![1; 16], vec![], vec![2; 8]]);
    corrupt_each_byte(&disk, |_, offset| {
        assert!(read_checkpoint(&file_system).unwrap_err().is_corruption(), "offset {offset}");
    });
    let mut contents = vec![0; length as usize];
    disk.open_file("checkpoint").unwrap().read_at(0, &mut contents).unwrap();
    for length in 0..contents.len() {
        disk.create_file("checkpoint").unwrap().write_at(0, &contents[..length]).unwrap();
        assert!(read_checkpoint(&file_system).unwrap_err().is_corruption(), "length {length}");
    }
}

#[test]
fn older_or_newer_format_version_is_not_corruption() {
    for other_version in [1_u32, 6] {
        let (disk, file_system, _) = create_disk(0);
        let mut header = [&b"FKCP"[..], &other_version.to_le_bytes(), &[0; 8]].concat();
        header.extend(xxhash_rust::xxh3::xxh3_64(&header).to_le_bytes());
        disk.create_file("checkpoint").unwrap().write_at(0, &header).unwrap();
        assert!(matches!(
        read_checkpoint(&file_system),
        Err(StorageError::UnsupportedVersion { version, .. }) if version == other_version ));
    }
}

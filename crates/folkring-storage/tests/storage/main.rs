//! Tests of the storage files against seeded disk faults.

mod checkpoint;
mod file_system;
mod history;
mod id_index;
mod log;

use std::sync::Arc;

use folkring_storage::{FileSystem, MemoryFileSystem};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_disk(seed: u64) -> (MemoryFileSystem, Arc<dyn FileSystem>, ChaCha8Rng) {
    let disk = MemoryFileSystem::new(seed);
    (disk.clone(), Arc::new(disk), ChaCha8Rng::seed_from_u64(!seed))
}

fn generate_payload(random: &mut ChaCha8Rng, maximum_length: usize) -> Vec<u8> {
    (0..random.random_range(0..=maximum_length)).map(|_| random.random()).collect()
}

/// Calls `check` once for each byte of each file, with one bit of only that byte inverted.
fn corrupt_each_byte(disk: &MemoryFileSystem, mut check: impl FnMut(&str, u64)) {
    let snapshot = disk.take_snapshot();
    disk.restore_snapshot(&snapshot);
    for name in disk.list_files().unwrap() {
        for offset in 0..disk.open_file(&name).unwrap().get_length().unwrap() {
            disk.corrupt_byte(&name, offset).unwrap();
            check(&name, offset);
            disk.restore_snapshot(&snapshot);
        }
    }
}

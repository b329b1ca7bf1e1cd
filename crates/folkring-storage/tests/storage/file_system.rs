//! The behavior that the file system implementations share.

use std::{io::ErrorKind, sync::Arc};

use folkring_storage::{
    FileSystem, MemoryFileSystem, RealFileSystem, VolatileFileSystem, complete_interrupted_erase,
    erase_storage, write_atomic_file,
};

use rand::RngExt;

use crate::{create_disk, generate_payload};

fn read_contents(file_system: &dyn FileSystem, name: &str) -> Vec<u8> {
    let file = file_system.open_file(name).unwrap();
    let mut contents = vec![0xff; file.get_length().unwrap() as usize];
    file.read_at(0, &mut contents).unwrap();
    contents
}

#[test]
fn implementations_have_equal_behavior() {
    let directory = tempfile::tempdir().unwrap();
    let open_real = |name| Arc::new(RealFileSystem::open(directory.path().join(name)).unwrap());
    let file_systems: [Arc<dyn FileSystem>; 3] = [
        open_real("a/b"),
        Arc::new(VolatileFileSystem::new(open_real("c"))),
        Arc::new(MemoryFileSystem::new(0)),
    ];
    for file_system in file_systems {
        let file = file_system.create_file("first").unwrap();
        file.write_at(0, b"abcd").unwrap();
        file.sync().unwrap();
        file.write_at(3, b"XY").unwrap();
        file.write_at(7, b"Z").unwrap();
        file_system.rename_file("first", "second").unwrap();
        assert_eq!(file_system.list_files().unwrap(), ["second"]);
        assert_eq!(read_contents(&*file_system, "second"), b"abcXY\0\0Z");
        assert_eq!(file_system.open_file("first").unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!(file.read_at(7, &mut [0; 2]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        file_system.create_file("second").unwrap();
        assert_eq!(read_contents(&*file_system, "second"), b"");
        assert_eq!(file.get_length().unwrap(), 8);
        file_system.remove_file("first").unwrap();
        assert!(file_system.get_free_bytes().unwrap() > 0);
    }
}

#[test]
fn unaligned_appends_are_readable_with_and_without_the_cache() {
    let (directory, (_, _, mut random)) = (tempfile::tempdir().unwrap(), create_disk(0));
    let file_system = RealFileSystem::open(directory.path()).unwrap();
    let (mut file, mut expected) = (file_system.create_file("file").unwrap(), Vec::new());
    for index in 0..100 {
        let data = match index {
            50 => (0..1_200_000).map(|offset| (offset % 251) as u8).collect(),
            _ => generate_payload(&mut random, 6000),
        };
        if index % 7 == 0 {
            file = file_system.open_file("file").unwrap();
        }
        if index % 5 == 4 {
            *expected.last_mut().unwrap() = 1;
            file.write_at(expected.len() as u64 - 1, &[1]).unwrap();
        }
        file.append_at(expected.len() as u64, &data).unwrap();
        expected.extend(data);
        let start = random.random_range(0..=expected.len());
        let mut contents = vec![0; expected.len() - start];
        file.read_uncached_at(start as u64, &mut contents).unwrap();
        assert!(contents == expected[start..], "append {index}");
        assert!(read_contents(&file_system, "file").starts_with(&expected), "append {index}");
    }
    let error = file.read_uncached_at(file.get_length().unwrap() - 1, &mut [0; 2]).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn volatile_file_system_withholds_unsynced_writes() {
    let (_, inner, _) = create_disk(0);
    let file = VolatileFileSystem::new(inner.clone()).create_file("file").unwrap();
    file.write_at(0, b"synced").unwrap();
    file.sync().unwrap();
    file.write_at(0, b"unsynced").unwrap();
    assert_eq!(read_contents(&*inner, "file"), b"synced");
}

#[test]
fn interrupted_erase_removes_all_files_or_none() {
    for seed in 0..200 {
        let (disk, file_system, _) = create_disk(seed);
        for name in ["a", "b", "retained"] {
            write_atomic_file(&file_system, name, b"").unwrap();
        }
        disk.crash_after_operations(seed % 9);
        let result = erase_storage(&file_system, |name| name != "retained");
        disk.lose_power();
        complete_interrupted_erase(&file_system, |name| name != "retained").unwrap();
        let names = disk.list_files().unwrap();
        assert!(names == ["retained"] || (result.is_err() && names == ["a", "b", "retained"]), "{names:?}");
    }
}

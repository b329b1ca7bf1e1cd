//! Small configuration and state files. Only their owner can read them, and every error names the path.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use folkring_storage::RealFileSystem;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

/// Creates `path` and its missing parents with mode 0700, durably.
pub fn create_private_directory(path: &Path) -> Result<()> {
    RealFileSystem::open(path)
        .map(drop)
        .with_context(|| format!("cannot create the directory {}", path.display()))
}

/// Opens `path` for appending, and creates it with mode 0600 if it is missing.
pub fn open_private_file(path: &Path) -> Result<File> {
    (File::options().create(true).append(true).mode(0o600).open(path))
        .with_context(|| format!("cannot open {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("invalid file {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file(path, serde_json::to_string_pretty(value)? + "\n")
}

/// Replaces `path` atomically and durably, with mode 0600.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    replace_file(path, |file| file.write_all(contents.as_ref()).and_then(|()| file.sync_all()))?;
    sync_parent_directory(path)
}

/// Replaces `path` atomically, with mode 0600, but not durably.
pub fn write_unsynced_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    replace_file(path, |file| file.write_all(contents.as_ref()))
}

/// Makes files of one directory durable. This is faster than syncing each one directly after its write.
pub fn sync_files(paths: &[PathBuf]) -> Result<()> {
    for path in paths {
        File::open(path)
            .and_then(|file| file.sync_all())
            .with_context(|| format!("cannot sync {}", path.display()))?;
    }
    paths.first().map_or(Ok(()), |path| sync_parent_directory(path))
}

/// Removes the file `path` durably, if it exists.
pub fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Ok(()) => sync_parent_directory(path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error).with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Removes the directory `path` with its contents, if it exists.
pub fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

fn replace_file(path: &Path, write_contents: impl FnOnce(&mut File) -> std::io::Result<()>) -> Result<()> {
    let result = NamedTempFile::new_in(get_parent_directory(path)).and_then(|mut file| {
        write_contents(file.as_file_mut())?;
        Ok(file.persist(path).map(drop)?)
    });
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent_directory(path: &Path) -> Result<()> {
    let parent = get_parent_directory(path);
    (File::open(parent).and_then(|directory| directory.sync_all()))
        .with_context(|| format!("cannot sync the directory {}", parent.display()))
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| parent != &"").unwrap_or(Path::new("."))
}

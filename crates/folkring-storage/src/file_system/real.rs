//! A directory of the operating system.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use rustix::fs::OFlags;

use super::{File, FileSystem, direct::DirectFile};

#[derive(Debug)]
pub struct RealFileSystem {
    path: PathBuf,
    directory: fs::File,
}

impl RealFileSystem {
    /// Opens the directory at `path`. A missing one is created durably, accessible only to its owner.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            fs::File::open(parent)?.sync_all()?;
        }
        Ok(Self { directory: fs::File::open(&path)?, path })
    }

    fn open_path(&self, name: &str, create_new: bool) -> io::Result<Arc<dyn File>> {
        let path = self.path.join(name);
        match RealFile::open(&path, create_new) {
            Ok(file) => Ok(Arc::new(file)),
            Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", path.display()))),
        }
    }
}

impl FileSystem for RealFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.remove_file(name)?;
        self.open_path(name, true)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_path(name, false)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

#[derive(Debug)]
struct RealFile {
    cached: fs::File,
    direct: DirectFile,
}

impl RealFile {
    fn open(path: &Path, create_new: bool) -> io::Result<Self> {
        let mut options = fs::File::options();
        let cached = options.read(true).write(true).create_new(create_new).mode(0o600).open(path)?;
        let direct = match options.create_new(false).custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
            // open(2) reports EINVAL for a file system without `O_DIRECT`.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => cached.try_clone(),
            result => result,
        };
        Ok(Self { cached, direct: DirectFile::new(direct?) })
    }
}

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.cached.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.direct.invalidate_tail();
        self.cached.write_all_at(data, offset)
    }

    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.direct.read_at(offset, buffer)
    }

    fn append_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.direct.append_at(offset, data)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.cached.metadata()?.len())
    }

    /// `O_DIRECT` alone is not durable. `fdatasync` acts on the file, whichever descriptor wrote it: it stores
    /// the length and block allocations, and flushes the disk's cache.
    fn sync(&self) -> io::Result<()> {
        self.cached.sync_data()
    }
}

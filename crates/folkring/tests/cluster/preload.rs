//! Libraries for `LD_PRELOAD`, which change what one process sees of its machine.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use folkring_deployment::local::LocalCluster;

use crate::support::build_command;

/// Compiles `NAME.c` of this directory.
pub fn build_library(name: &str, definitions: &[String], output_directory: &Path) -> PathBuf {
    let library = output_directory.join(format!("{name}.so"));
    let source = format!("{}/tests/cluster/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new("cc");
    command.args(["-shared", "-fPIC", &source]).args(definitions).arg("-o").arg(&library);
    assert!(command.status().unwrap().success());
    library
}

/// The wall clock of the processes that preload `library`.
pub struct OffsetClock {
    pub library: PathBuf,
    offset_file: File,
    _directory: tempfile::TempDir,
}

impl OffsetClock {
    pub fn new(offset_s: i64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let offset_path = directory.path().join("offset");
        let library =
            build_library("clock_offset", &[format!("-DOFFSET_FILE={offset_path:?}")], directory.path());
        let clock = Self { library, offset_file: File::create(offset_path).unwrap(), _directory: directory };
        clock.set_offset(offset_s);
        clock
    }

    /// Also steps the clocks of running processes.
    pub fn set_offset(&self, offset_s: i64) {
        self.offset_file.write_all_at(&offset_s.to_ne_bytes(), 0).unwrap();
    }

    /// Starts the stopped machines of `cluster` with this clock.
    pub fn start_machines(&self, cluster: &LocalCluster) {
        let mut command = build_command("cluster start --directory");
        let output =
            command.arg(cluster.directory().path()).env("LD_PRELOAD", &self.library).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

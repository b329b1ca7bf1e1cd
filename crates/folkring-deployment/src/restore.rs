//! The files of a restored cluster. Replicas are built in a staging directory, so a restore that fails
//! while it reads the archive leaves no cluster behind. Moving them into place takes many steps, so a marker file
//! covers those: no other command uses the directory while it exists, and the next restore removes what it lists.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use folkring_host::bundle::ClusterConfig;
use folkring_host::files::{
    create_private_directory, read_json, remove_directory, remove_file, sync_parent_directory, write_json,
};
use folkring_shard::restore::ClusterRestore;
use folkring_storage::{FileSystem, RealFileSystem};
use folkring_wire::{ClusterMap, MachineId, NodeId};

use crate::KeptCredentials;
use crate::directory::ClusterDirectory;
use crate::setting_limits::check_settings;

pub struct StagedRestore {
    directory: ClusterDirectory,
    staging_directory: PathBuf,
    map: Arc<ClusterMap>,
    config: ClusterConfig,
    _lock: File,
}

impl StagedRestore {
    /// The caller completes the returned [`ClusterRestore`], which writes the first replica of each shard.
    pub fn begin(
        directory: ClusterDirectory,
        map: Arc<ClusterMap>,
        config: ClusterConfig,
    ) -> Result<(Self, ClusterRestore)> {
        let settings = config.build_settings(&map)?;
        check_settings(&settings)?;
        let lock = directory.acquire_restore_lock()?;
        remove_incomplete_cluster(&directory)?;
        directory.check_unused(&map)?;
        let staging_directory = directory.path().join("restore.tmp");
        remove_directory(&staging_directory)?;
        let staged = Self { directory, staging_directory, map: map.clone(), config, _lock: lock };
        let mut file_systems: Vec<Arc<dyn FileSystem>> = Vec::new();
        for shard in &map.shards {
            let path = staged.get_staged_path(shard.replicas[0]);
            create_private_directory(&path)?;
            file_systems.push(Arc::new(RealFileSystem::open(&path)?));
        }
        Ok((staged, ClusterRestore::new(map, &settings, file_systems)?))
    }

    fn get_staged_path(&self, replica: NodeId) -> PathBuf {
        self.staging_directory.join(replica.to_string())
    }

    /// Creates the cluster, and moves each replica to the data directory of its machine.
    pub fn create_cluster(self, credentials: Option<&KeptCredentials>) -> Result<()> {
        for [first, others @ ..] in self.map.shards.iter().map(|shard| shard.replicas) {
            for destination in others.map(|replica| self.get_staged_path(replica)) {
                copy_files(&self.get_staged_path(first), &destination)
                    .with_context(|| format!("cannot write {}", destination.display()))?;
            }
        }
        let marker_file = self.directory.get_restore_marker_file();
        write_json(&marker_file, &Vec::from_iter(self.map.machines.keys()))?;
        self.directory.create_cluster_with_credentials(
            (*self.map).clone(),
            self.config.clone(),
            credentials,
        )?;
        for replica in self.map.shards.iter().flat_map(|shard| shard.replicas) {
            let machine = self.directory.get_machine(self.map.nodes[&replica].machine_id);
            create_private_directory(&machine.data_directory)?;
            std::fs::rename(self.get_staged_path(replica), machine.node_directory(replica))?;
            File::open(&machine.data_directory)?.sync_all()?;
        }
        sync_parent_directory(&marker_file)?;
        // The cluster exists from this removal on.
        remove_file(&marker_file)
    }
}

/// Removes the files of a restore that left its marker. No machine has run on them.
fn remove_incomplete_cluster(directory: &ClusterDirectory) -> Result<()> {
    let marker_file = directory.get_restore_marker_file();
    if !marker_file.exists() {
        return Ok(());
    }
    for machine_id in read_json::<Vec<MachineId>>(&marker_file)? {
        let machine = directory.get_machine(machine_id);
        remove_directory(&machine.data_directory)?;
        remove_directory(&machine.run_directory)?;
    }
    // Creating a cluster replaces the other files of the bundle, the secrets and the token.
    remove_file(&directory.get_bundle().config_file())?;
    sync_parent_directory(&marker_file)?;
    remove_file(&marker_file)
}

impl Drop for StagedRestore {
    fn drop(&mut self) {
        // The next restore into this directory repeats a failed removal.
        let _ = remove_incomplete_cluster(&self.directory);
        let _ = remove_directory(&self.staging_directory);
    }
}

fn copy_files(source: &Path, destination: &Path) -> Result<()> {
    create_private_directory(destination)?;
    for entry in source.read_dir()? {
        let name = entry?.file_name();
        std::fs::copy(source.join(&name), destination.join(&name))?;
        File::open(destination.join(name))?.sync_all()?;
    }
    Ok(File::open(destination)?.sync_all()?)
}

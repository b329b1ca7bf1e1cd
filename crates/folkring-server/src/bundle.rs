//! The bundle: the files that every machine of a cluster needs, and no signing key.
//!
//! ```text
//! cluster.json    identity, settings and the public keys of tokens
//! map             a cluster map from which a machine finds its peers; it may be outdated
//! ca.pem          the trusted certificate authorities
//! machine-N.pem   the certificate and key of machine N
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use folkring_protocol::{ClusterMap, MachineId, Settings};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::files::{open_private_file, read_json, read_text, write_file, write_json};
use crate::tls::MachineCredentials;
use crate::transport::frame::{FrameWriter, decode_frames};

/// The `cluster.json` of an earlier release may name these. They are ignored.
const REMOVED_SETTINGS: &[&str] = &[
    "gather_timeout_us",
    "max_tick_multiple",
    "report_timeout_us",
    "route_return_delay_ms",
    "tick_step_transactions_per_s",
    "permanent_ids_per_shard",
    "verdict_hold_timeout_ms",
];

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub cluster_id: Uuid,
    /// Overrides of the default [`Settings`].
    pub settings: serde_json::Map<String, serde_json::Value>,
    /// The newest key is last.
    pub token_public_keys: Vec<String>,
    /// Gateways use TLS on loopback addresses too.
    pub loopback_tls: bool,
    /// Nodes keep unsynced writes in their own memory, so that SIGKILL emulates a power loss. It is off by
    /// default because it copies every write; turn it on for fault tests. See `journal/local-faults.md`.
    pub fault_injection: bool,
    /// The directory or `s3://BUCKET/PREFIX` to which shards move their history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<String>,
}

impl ClusterConfig {
    /// Applies `name=value` assignments. An empty value restores the default.
    pub fn assign_settings(&mut self, assignments: &[String]) -> Result<()> {
        for assignment in assignments {
            let (name, text) = (assignment.split_once('='))
                .with_context(|| format!("setting {assignment:?} does not have the form name=value"))?;
            if text.is_empty() && self.settings.remove(name).is_some() {
                continue;
            }
            let value = serde_json::from_str(text).unwrap_or_else(|_| serde_json::Value::from(text));
            serde_json::from_value::<Settings>(serde_json::json!({ name: value }))
                .with_context(|| format!("invalid setting {assignment:?}"))?;
            anyhow::ensure!(value != 0 || is_zero_allowed(name), "setting {name} must be positive");
            self.settings.insert(name.to_owned(), value);
        }
        Ok(())
    }

    /// `None` changes nothing. An archive cannot be replaced, because it may hold the only copy of some history.
    pub fn assign_archive(&mut self, location: Option<String>) -> Result<()> {
        let Some(location) = location else { return Ok(()) };
        let current = self.archive.get_or_insert_with(|| location.clone());
        anyhow::ensure!(
            current.trim_end_matches('/') == location.trim_end_matches('/'),
            "the cluster's history is archived in {current}, not {location}; docs/history.md describes how to move it"
        );
        Ok(())
    }

    pub fn build_settings(&self, map: &ClusterMap) -> Result<Settings> {
        let defaults = if map.is_local { Settings::default() } else { Settings::for_network() };
        let mut settings = serde_json::to_value(defaults)?;
        for (name, value) in
            self.settings.iter().filter(|(name, _)| !REMOVED_SETTINGS.contains(&name.as_str()))
        {
            settings[name] = value.clone();
        }
        serde_json::from_value(settings).context("invalid settings in cluster.json")
    }
}

/// Any other timeout or bound of 0 would stop the cluster or make it forget at once, not remove a limit.
fn is_zero_allowed(setting_name: &str) -> bool {
    const OPTIONAL_SETTINGS: &[&str] = &[
        "proxy_cache_bytes",
        "disk_reserve_bytes",
        "id_filter_bytes",
        "sequencer_reserved_bytes",
        "stale_filter_entries",
    ];
    setting_name.ends_with("_us")
        || OPTIONAL_SETTINGS.contains(&setting_name)
        || serde_json::json!(Settings::default())[setting_name] == 0
}

#[derive(Clone, Debug)]
pub struct Bundle {
    pub path: PathBuf,
}

impl Bundle {
    pub fn exists(&self) -> bool {
        self.config_file().exists()
    }

    pub fn read_config(&self) -> Result<ClusterConfig> {
        read_json(&self.config_file())
    }

    pub fn write_config(&self, config: &ClusterConfig) -> Result<()> {
        write_json(&self.config_file(), config)
    }

    pub fn read_credentials(&self, machine_id: MachineId) -> Result<MachineCredentials> {
        let path = self.machine_certificate_file(machine_id);
        MachineCredentials::from_pem(&read_text(&self.ca_certificate_file())?, &read_text(&path)?)
            .with_context(|| format!("invalid certificate in {} or ca.pem", path.display()))
    }

    pub fn ca_certificate_file(&self) -> PathBuf {
        self.path.join("ca.pem")
    }

    pub fn machine_certificate_file(&self, machine_id: MachineId) -> PathBuf {
        self.path.join(format!("machine-{machine_id}.pem"))
    }

    fn config_file(&self) -> PathBuf {
        self.path.join("cluster.json")
    }
}

/// The contents of the file `map` in a bundle or a data directory, stored as one checksummed frame.
#[derive(Deserialize, Serialize)]
pub struct SavedMap {
    pub cluster_id: Uuid,
    pub map: Arc<ClusterMap>,
}

impl SavedMap {
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join("map");
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut saved = None;
        decode_frames(&bytes, |value| saved = Some(value))
            .with_context(|| format!("invalid file {}", path.display()))?;
        saved.with_context(|| format!("{} is truncated", path.display()))
    }

    /// Stores this map unless `directory` holds one that is as new. Returns whether it was stored.
    pub fn write_if_newer(&self, directory: &Path) -> Result<bool> {
        let is_newer = || Self::read(directory).ok().is_none_or(|old| old.map.version < self.map.version);
        if !is_newer() {
            return Ok(false);
        }
        let lock = open_private_file(&directory.join("map.lock"))?;
        lock.lock()?;
        if !is_newer() {
            return Ok(false);
        }
        let mut writer = FrameWriter::default();
        writer.push_message(self)?;
        write_file(&directory.join("map"), writer.get_unwritten_bytes())?;
        Ok(true)
    }
}

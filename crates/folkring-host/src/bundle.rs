//! The bundle: the files that every machine of a cluster needs, and no signing key.
//!
//! ```text
//! cluster.json    identity, settings and the public keys of tokens
//! map-5           a cluster map from which a machine finds its peers; it may be outdated
//! ca.pem          the trusted certificate authorities
//! machine-N.pem   the certificate and key of machine N
//! ```

mod saved_map;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use folkring_wire::{ClusterMap, MachineId, Settings};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

pub use self::saved_map::SavedMap;
use crate::files::{read_json, read_text, write_json};
use crate::tls::{MachineCredentials, compute_key_checksum};

/// The `cluster.json` of an earlier release may name these. They are ignored.
const REMOVED_SETTINGS: &[&str] = &[
    "gather_timeout_us",
    "max_proxy_requests",
    "target_latency_ms",
    "max_tick_multiple",
    "report_timeout_us",
    "route_return_delay_ms",
    "tick_step_transactions_per_s",
    "permanent_ids_per_shard",
    "verdict_hold_timeout_ms",
];

/// A machine must be able to roll back, so it ignores the fields and the settings of a later release, and only reports them.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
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
    /// The URL of a load balancer. Gateways list it to clients instead of their own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_endpoint: Option<String>,
    /// Every machine's certificate has these names, and the host of `public_endpoint`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tls_names: Vec<String>,
    /// The directory or `s3://BUCKET/PREFIX` to which shards move their history.
    /// The file stores it among the `settings`.
    #[serde(skip)]
    pub archive: Option<String>,
    #[serde(flatten)]
    pub unknown_fields: serde_json::Map<String, serde_json::Value>,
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
        for (name, value) in &self.settings {
            if let Some(setting) = settings.get_mut(name) {
                *setting = value.clone();
            }
        }
        serde_json::from_value(settings).context("invalid settings in cluster.json")
    }

    pub fn list_unknown_names(&self) -> Vec<String> {
        let known = serde_json::json!(Settings::default());
        let is_unknown =
            |name: &&String| known.get(name).is_none() && !REMOVED_SETTINGS.contains(&name.as_str());
        self.unknown_fields.keys().chain(self.settings.keys().filter(is_unknown)).cloned().collect()
    }

    /// The parts of a bundle, other than [`Settings`], on which all machines must agree. Defaults are omitted.
    pub fn list_shared_values(&self, credentials: Option<&MachineCredentials>) -> BTreeMap<String, String> {
        // Nodes with another `cluster_id` cannot connect.
        let Self {
            cluster_id: _,
            settings: _,
            token_public_keys,
            loopback_tls,
            fault_injection,
            archive,
            public_endpoint,
            tls_names,
            unknown_fields: _,
        } = self;
        let format_checksum = |checksum: u32| format!("checksum {checksum:08x}");
        let token_checksum = compute_key_checksum(token_public_keys.iter().map(String::as_bytes));
        let values = [
            ("archive", archive.as_ref().map(|location| format!("{:?}", location.trim_end_matches('/')))),
            ("loopback_tls", loopback_tls.then(|| true.to_string())),
            ("fault_injection", fault_injection.then(|| true.to_string())),
            ("public_endpoint", public_endpoint.clone()),
            ("tls_names", (!tls_names.is_empty()).then(|| tls_names.join(","))),
            ("token_public_keys", Some(format_checksum(token_checksum))),
            ("ca.pem", credentials.map(|credentials| format_checksum(credentials.authorities_checksum))),
            (
                "certificate_issuer",
                credentials.map(|credentials| format_checksum(credentials.issuer_checksum)),
            ),
        ];
        values.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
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
        "withdrawal_notice_ms",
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
        let mut config: ClusterConfig = read_json(&self.config_file())?;
        config.archive = serde_json::from_value(config.settings.remove("archive").unwrap_or_default())
            .context("the setting archive in cluster.json is not a string")?;
        Ok(config)
    }

    pub fn write_config(&self, config: &ClusterConfig) -> Result<()> {
        let mut config = config.clone();
        config.settings.extend(config.archive.take().map(|location| ("archive".to_owned(), location.into())));
        write_json(&self.config_file(), &config)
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

    pub fn config_file(&self) -> PathBuf {
        self.path.join("cluster.json")
    }
}

//! `folkring cluster init`.

use std::path::PathBuf;

use anyhow::Result;
use folkring_protocol::map::MachineAddress;
use folkring_protocol::topology::{TopologyOptions, plan_cluster};
use folkring_server::bundle::ClusterConfig;
use folkring_server::deployment::{DEFAULT_BASE_PORT, check_addresses, estimate_capacity, parse_host_list};
use folkring_server::files::read_text;
use serde_json::json;

use super::ArchiveOption;
use super::status::{count_values, format_endpoints, format_role_summary, format_roles};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    hosts: HostOptions,
    /// The number of shards [default: 4 per storage group, at least 8]
    #[arg(long = "shards", value_name = "N")]
    shard_count: Option<usize>,
    /// The number of groups of three storage machines [default: derived from the number of hosts]
    #[arg(long = "storage-groups", value_name = "N")]
    storage_group_count: Option<u8>,
    /// The number of proxies [default: derived from the number of hosts]
    #[arg(long = "proxies", value_name = "N")]
    proxy_count: Option<u8>,
    /// Override a setting
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    #[command(flatten)]
    archive: ArchiveOption,
    /// Serve clients with TLS on loopback hosts too
    #[arg(long)]
    loopback_tls: bool,
}

#[derive(clap::Args)]
pub struct HostOptions {
    /// The machines, each as HOST[:BASE_PORT][/FAILURE_DOMAIN]
    #[arg(value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// A file with one "HOST[:BASE_PORT] [FAILURE_DOMAIN]" per line
    #[arg(long, value_name = "FILE")]
    hosts_file: Option<PathBuf>,
    /// The port for clients; a machine's nodes listen on the ports that follow it
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
}

impl HostOptions {
    pub fn read_addresses(&self) -> Result<Vec<MachineAddress>> {
        let text = self.hosts_file.as_deref().map(read_text).transpose()?.unwrap_or_default();
        parse_host_list(&format!("{text}\n{}", self.hosts.join("\n")), self.base_port)
    }
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let options = TopologyOptions {
        shard_count: arguments.shard_count,
        storage_group_count: arguments.storage_group_count.map(usize::from),
        proxy_count: arguments.proxy_count.map(usize::from),
        ..TopologyOptions::default()
    };
    let map = plan_cluster(arguments.hosts.read_addresses()?, &options)?;
    check_addresses(&map, &[])?;
    let mut config = ClusterConfig { loopback_tls: arguments.loopback_tls, ..ClusterConfig::default() };
    config.assign_settings(&arguments.settings)?;
    config.assign_archive(arguments.archive.resolve_location(false)?)?;
    let directory = globals.require_cluster_directory()?;
    let _lock = directory.acquire_lock()?;
    directory.create_cluster(map.clone(), config)?;

    let (bundle, endpoints, capacity) =
        (directory.get_bundle().path, directory.read_endpoints()?, estimate_capacity(&map));
    let result = json!({
        "bundle": bundle,
        "endpoints": endpoints,
        "token_file": directory.admin_token_file(),
        "ca_file": directory.ca_certificate_file(),
        "machine_count": map.machines.len(),
        "shard_count": map.shards.len(),
        "node_counts": count_values(map.nodes.values().map(|node| node.role.as_str())),
        "capacity": capacity,
    });
    globals.print_result(&result, || {
        let machine_roles = map.machines.keys().map(|&machine_id| {
            format_roles(directory.get_machine(machine_id).list_nodes(&map).map(|(_, role)| role.as_str()))
        });
        format!(
            "{}\nEstimated capacity with 1 core and 4 GiB per machine: {} million open offers, {} requests/s\n\
             Endpoints: {}\n\n\
             Copy {} to every host, and keep the rest of {} private. Then run on each host:\n  \
             folkring machine --bundle BUNDLE --host HOST --data-directory DIR --initialize   # once\n  \
             folkring machine --bundle BUNDLE --host HOST --data-directory DIR",
            format_role_summary(machine_roles),
            capacity.open_offer_count / 1_000_000,
            capacity.requests_per_s,
            format_endpoints(&endpoints),
            bundle.display(),
            directory.path().display()
        )
    })
}

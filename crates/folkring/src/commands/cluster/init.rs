//! `folkring cluster init`.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::Result;
use folkring_deployment::{DEFAULT_BASE_PORT, check_addresses, parse_host_list};
use folkring_host::bundle::ClusterConfig;
use folkring_host::files::read_text;
use folkring_topology::{TopologyOptions, estimate_capacity, plan_cluster};
use folkring_wire::map::{Load, MachineAddress, Plan, WidePlan};
use serde_json::json;

use super::status::{count_values, format_endpoints, format_role_summary, format_roles};
use super::{ArchiveOption, PublicNameOptions, WidthOptions};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    hosts: HostOptions,
    /// The number of shards [default: 2 for each core of a storage machine, at most 8 per storage group]
    #[arg(long = "shards", value_name = "N")]
    shard_count: Option<usize>,
    #[command(flatten)]
    plan: PlanOptions,
    /// Override a setting
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    #[command(flatten)]
    archive: ArchiveOption,
    #[command(flatten)]
    public_names: PublicNameOptions,
    /// Serve clients with TLS on loopback hosts too
    #[arg(long)]
    loopback_tls: bool,
    /// Let benchmarks/multi_host.py emulate slow disks, slow links and the loss of unsynced writes
    #[arg(long)]
    fault_injection: bool,
}

#[derive(clap::Args)]
pub struct HostOptions {
    /// The machines, each as HOST[:BASE_PORT][/FAILURE_DOMAIN][/cores=N]
    #[arg(value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// A file with one "HOST[:BASE_PORT] [FAILURE_DOMAIN] [cores=N]" per line
    #[arg(long, value_name = "FILE")]
    hosts_file: Option<PathBuf>,
    /// The port for clients; a machine's nodes listen on the ports that follow it
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    /// The number of cores of each host that does not state its own
    #[arg(long = "cores", value_name = "N", default_value_t = NonZeroU16::MIN)]
    core_count: NonZeroU16,
}

impl HostOptions {
    /// Returns each host's address and core count.
    pub fn read_hosts(&self) -> Result<(Vec<MachineAddress>, Vec<u16>)> {
        let text = self.hosts_file.as_deref().map(read_text).transpose()?.unwrap_or_default();
        let hosts = parse_host_list(&format!("{text}\n{}", self.hosts.join("\n")), self.base_port)?;
        Ok(hosts
            .into_iter()
            .map(|host| (host.address, host.core_count.unwrap_or(self.core_count).get()))
            .unzip())
    }
}

#[derive(clap::Args)]
pub struct PlanOptions {
    /// The expected rate of trader writes and proposals together, without bursts
    #[arg(long, value_name = "N", default_value_t = Load::SCALE_ONE.requests_per_s)]
    requests_per_s: u64,
    /// The expected number of open offers
    #[arg(long = "offers", value_name = "N", default_value_t = Load::SCALE_ONE.open_offer_count)]
    open_offer_count: u64,
    /// The expected number of clients that follow the whole book
    #[arg(long = "feeds", value_name = "N", default_value_t = Load::SCALE_ONE.feed_count)]
    feed_count: u64,
    /// The expected mean number of wants of an open offer
    #[arg(long = "wants", value_name = "N", default_value_t = 1)]
    want_count: usize,
    /// The number of groups of three storage machines [default: derived from the load]
    #[arg(long = "storage-groups", value_name = "N")]
    storage_group_count: Option<u8>,
    /// The number of proxies, not counting those on standby [default: derived from the load]
    #[arg(long = "proxies", value_name = "N")]
    proxy_count: Option<u8>,
    /// The number of gateways to which clients send writes [default: derived from the load]
    #[arg(long = "write-gateways", value_name = "N")]
    write_gateway_count: Option<NonZeroU16>,
    #[command(flatten)]
    width: WidthOptions,
}

impl PlanOptions {
    pub fn build_wide_plan(&self) -> WidePlan {
        WidePlan { want_count: (self.want_count != 1).then_some(self.want_count), ..self.width.build_plan() }
    }

    pub fn build_plan(&self) -> Plan {
        let Self { requests_per_s, open_offer_count, feed_count, .. } = *self;
        Plan {
            load: Load { requests_per_s, open_offer_count, feed_count },
            storage_group_count: self.storage_group_count.map(|count| count.max(1).into()),
            proxy_count: self.proxy_count.map(|count| count.max(1).into()),
            write_gateway_count: self.write_gateway_count.map(|count| count.get().into()),
        }
    }
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let (addresses, core_counts) = arguments.hosts.read_hosts()?;
    let options = TopologyOptions {
        shard_count: arguments.shard_count,
        plan: arguments.plan.build_plan(),
        wide_plan: arguments.plan.build_wide_plan(),
        core_counts,
    };
    let map = plan_cluster(addresses, &options)?;
    check_addresses(&map, &[])?;
    let mut config = ClusterConfig {
        loopback_tls: arguments.loopback_tls,
        fault_injection: arguments.fault_injection,
        ..ClusterConfig::default()
    };
    config.assign_settings(&arguments.settings)?;
    arguments.public_names.build_change().apply_to(&mut config)?;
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
            format_roles(
                directory
                    .get_machine(machine_id)
                    .list_nodes(&map)
                    .map(|(node_id, _)| map.describe_job(node_id)),
            )
        });
        format!(
            "{}\nEstimated capacity with 4 GiB per core and a third in reserve: \
             {} million open offers, {} requests/s, {} feeds\n\
             Endpoints: {}\n\n\
             Copy {} to every host, and keep the rest of {} private. Then run on each host:\n  \
             folkring machine --bundle BUNDLE --host HOST --data-directory DIR --initialize   # once\n  \
             folkring machine --bundle BUNDLE --host HOST --data-directory DIR",
            format_role_summary(machine_roles),
            capacity.open_offer_count / 1_000_000,
            capacity.requests_per_s,
            capacity.feed_count,
            format_endpoints(&endpoints),
            bundle.display(),
            directory.path().display()
        )
    })
}

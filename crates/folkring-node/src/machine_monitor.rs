//! Measures what a node reports about its machine: release, settings, disk space, CPU load and exits of nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_host::bundle::ClusterConfig;
use folkring_host::host_usage::CpuTimes;
use folkring_host::machine::Machine;
use folkring_host::tls::MachineCredentials;
use folkring_role::Context;
use folkring_wire::status::MachineReport;
use folkring_wire::{ClusterMap, Settings};
use serde_json::json;

use crate::disk_forecast::DiskForecast;
use crate::exit_reports::{RemoteExits, list_node_exits};

const CPU_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct MachineMonitor {
    /// The map version for which `setting_overrides` was computed.
    map_version: u64,
    /// What this process loaded from the bundle, whose files can have changed since.
    bundle_values: BTreeMap<String, String>,
    unknown_settings: Vec<String>,
    forecast: DiskForecast,
    /// Initially zero, so the first load is the mean since the machine started.
    cpu_times: CpuTimes,
    next_cpu_sample_at: Duration,
    pub remote_exits: RemoteExits,
}

impl MachineMonitor {
    pub fn new(config: &ClusterConfig, credentials: Option<&MachineCredentials>) -> Self {
        let (bundle_values, unknown_settings) =
            (config.list_shared_values(credentials), config.list_unknown_names());
        Self { bundle_values, unknown_settings, ..Self::default() }
    }

    pub fn update_report(&mut self, report: &mut MachineReport, context: &Context, machine: &Machine) {
        let uptime = Duration::from_micros(context.now.0);
        if self.map_version != context.map().version {
            self.map_version = context.map().version;
            report.version = folkring_wire::build::get_release().into();
            report.setting_overrides = list_overrides(&context.settings, context.map());
            report.setting_overrides.extend(self.bundle_values.clone());
            report.unknown_settings.clone_from(&self.unknown_settings);
            report.disk_reserve_bytes = context.settings.disk_reserve_bytes;
        }
        report.node_exits = list_node_exits(&machine.read_processes());
        report.node_exits.extend(self.remote_exits.list_exits(context.now));
        report.wall_clock_s = folkring_host::token::get_unix_time_ms() / 1_000;
        report.disk_free_bytes = (rustix::fs::statvfs(&machine.data_directory).ok())
            .map(|statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize));
        report.disk_full_in_s = report.disk_free_bytes.and_then(|free_bytes| {
            self.forecast.add_sample(uptime, free_bytes.saturating_sub(report.disk_reserve_bytes))
        });
        if uptime >= self.next_cpu_sample_at
            && let Some(times) = CpuTimes::read()
        {
            self.next_cpu_sample_at = uptime + CPU_SAMPLE_INTERVAL;
            let previous = std::mem::replace(&mut self.cpu_times, times);
            let idle_share = (times.idle - previous.idle) / (times.total - previous.total);
            report.cpu_load_percent = Some((100.0 * (1.0 - idle_share)).round() as u8);
        }
    }
}

fn list_overrides(settings: &Settings, map: &ClusterMap) -> BTreeMap<String, String> {
    let defaults = json!(ClusterConfig::default().build_settings(map).expect("the defaults are valid"));
    let values = json!(settings);
    let overrides =
        values.as_object().into_iter().flatten().filter(|&(name, value)| defaults[name] != *value);
    overrides.map(|(name, value)| (name.clone(), value.to_string())).collect()
}

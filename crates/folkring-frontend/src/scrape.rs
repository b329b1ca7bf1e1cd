//! The routes for Prometheus. `/metrics` describes one gateway. `/metrics/cluster` describes every machine, from the
//! health reports that relays carry to the leader anyway, so no scraper needs to reach the other roles.
//!
//! Solvers compete, so a solver gets no series to which another fleet contributes.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;

use folkring_api::v1;
use folkring_host::addresses::format_endpoint;
use folkring_host::status::ClusterState;
use folkring_host::token::get_unix_time_ms;
use folkring_statistics::{LATENCY_BUCKETS_S, Statistics};
use folkring_wire::Role;
use folkring_wire::map::Controls;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde_json::json;

use crate::Service;
use crate::auth::Caller;
use crate::error::ApiResult;
use crate::metrics::{add_metric, create_registry};

type Series<M> = Family<Vec<(&'static str, String)>, M>;
type FloatGauge = Gauge<f64, AtomicU64>;

#[derive(Clone, Copy, PartialEq)]
pub enum ScrapeScope {
    Gateway,
    Cluster,
}

impl Service {
    pub async fn encode_gateway_metrics(&self, caller: &Caller) -> ApiResult<String> {
        let registry = &mut create_registry();
        let statistics = self.read_statistics(caller, false).await;
        add_metric::<Gauge>(registry, "ready", "1 if the gateway follows the log and reaches a proxy")
            .set(self.core.view.borrow().is_ready.into());
        // The token is unconfirmed, and `/healthz` shows this much without one.
        if statistics.as_ref().is_err_and(|error| error.reason == v1::Reason::Unavailable) {
            return Ok(encode_metrics(registry));
        }
        add_subject_metrics(registry, &statistics?);
        add_metric::<Gauge>(registry, "revision", "Last revision in the feed")
            .set(self.feed.get_last_revision().0 as i64);
        if caller.can_monitor() {
            let map = self.core.view.borrow().map.clone();
            add_control_metrics(registry, map.controls());
            let values: Series<Gauge> =
                add_metric(registry, "gateway_value", "Counters and gauges of the gateway node");
            for (name, value) in self.core.list_counters().await {
                values.get_or_create(&vec![("name", name.to_owned())]).set(value as i64);
            }
        }
        let mut text = String::new();
        if !caller.is_solver() {
            encode_registry(&mut text, &self.metrics.registry).expect("writing to a String cannot fail");
        }
        Ok(text + &encode_metrics(registry))
    }

    pub async fn encode_cluster_metrics(&self, caller: &Caller) -> ApiResult<String> {
        let registry = &mut create_registry();
        let statistics = if caller.is_solver() {
            Some(self.read_statistics(caller, true).await?)
        } else {
            caller.check_monitor_access()?;
            let (status, statistics) = tokio::join!(
                self.get_cluster_status(caller, Default::default()),
                self.read_statistics(caller, true)
            );
            let status = status?;
            add_state_metrics(registry, &status);
            if status.controls.is_some() {
                let (registry, map) =
                    (registry.sub_registry_with_prefix("cluster"), self.core.view.borrow().map.clone());
                add_control_metrics(registry, map.controls());
            }
            add_machine_metrics(registry, &status.machines);
            add_node_metrics(registry, status.machines);
            // The health matters most when the statistics are unavailable too.
            statistics.ok().inspect(|statistics| {
                // A time in the future must not hide that backups have stopped.
                let age_ms = statistics.totals.backup_time.map(|time| time.abs_diff(get_unix_time_ms()));
                add_metric::<FloatGauge>(registry, "backup_age_seconds", "Age of the last backup's contents")
                    .set(age_ms.map_or(f64::INFINITY, |age_ms| age_ms as f64 / 1e3));
            })
        };
        if let Some(statistics) = statistics {
            add_subject_metrics(registry.sub_registry_with_prefix("cluster"), &statistics);
        }
        Ok(encode_metrics(registry))
    }

    /// The response for Prometheus's HTTP service discovery: every gateway, or for the cluster one of each zone.
    pub fn list_scrape_targets(&self, caller: &Caller, scope: ScrapeScope) -> ApiResult<serde_json::Value> {
        caller.check_monitor_access()?;
        let (map, mut zones) = (self.core.view.borrow().map.clone(), BTreeSet::new());
        let gateways = (map.list_nodes(Role::Gateway))
            .filter(|&gateway| scope == ScrapeScope::Gateway || zones.insert(map.get_zone(gateway)));
        let groups = gateways.map(|gateway| {
            let endpoint = format_endpoint(&self.cluster, &map, gateway);
            let (scheme, address) = endpoint.split_once("://").expect("an endpoint is a URL");
            let mut labels = json!({ "__scheme__": scheme });
            // The cluster's series have a `machine_id` of their own.
            if scope == ScrapeScope::Gateway {
                labels["machine_id"] = map.nodes[&gateway].machine_id.to_string().into();
            }
            json!({ "targets": [address], "labels": labels })
        });
        Ok(groups.collect())
    }
}

fn encode_metrics(registry: &Registry) -> String {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to a String cannot fail");
    text
}

fn add_state_metrics(registry: &mut Registry, status: &v1::ClusterStatus) {
    add_metric::<Gauge>(registry, "cluster_revision", "Commit revision").set(status.revision as i64);
    add_metric::<Gauge>(registry, "cluster_problems", "Problems in `cluster status`")
        .set(status.problems.len() as i64);
    add_metric::<Gauge>(
        registry,
        "cluster_version",
        "Selects the formats and rules until the next upgrade is finalized",
    )
    .set(status.cluster_version.into());
    if let Some(layout) = status.layout {
        for (name, help, value) in [
            ("cluster_stripes", "Stripes to which proxies send writes", layout.stripe_count),
            ("cluster_cache_partitions", "Cache partitions that proxies ask", layout.cache_partition_count),
            (
                "cluster_layout_changing",
                "1 while stripes or partitions are added or removed",
                layout.is_changing.into(),
            ),
        ] {
            add_metric::<Gauge>(registry, name, help).set(value.into());
        }
    }
    let states: Series<Gauge> = add_metric(registry, "cluster_state", "1 for the state in `cluster status`");
    for state in ClusterState::ALL.map(ClusterState::as_str) {
        states.get_or_create(&vec![("state", state.to_owned())]).set((status.state == state).into());
    }
}

fn add_machine_metrics(registry: &mut Registry, machines: &[v1::MachineStatus]) {
    let versions: Series<Gauge> =
        add_metric(registry, "machine_version", "1 for the release that a machine runs");
    let measurements: [Series<FloatGauge>; 4] = [
        add_metric(registry, "disk_free_bytes", "Free space in the machine's data directory"),
        add_metric(registry, "disk_full_in_seconds", "Forecast time until only the reserve is free"),
        add_metric(registry, "cpu_load_ratio", "Busy share of the machine's cores"),
        add_metric(
            registry,
            "machine_max_cluster_version",
            "The newest cluster version of the machine's release",
        ),
    ];
    for machine in machines {
        let Some(version) = machine.version.clone() else { continue };
        let mut labels = vec![("machine_id", machine.machine_id.to_string()), ("host", machine.host.clone())];
        let values = [
            machine.disk_free_bytes.map(|free_bytes| free_bytes as f64),
            Some(machine.disk_full_in_s.map_or(f64::INFINITY, |duration_s| duration_s as f64)),
            machine.cpu_load_percent.map(|percent| f64::from(percent) / 100.0),
            machine.max_cluster_version.map(f64::from),
        ];
        for (series, value) in measurements.iter().zip(values) {
            value.map(|value| series.get_or_create(&labels).set(value));
        }
        labels.push(("version", version));
        versions.get_or_create(&labels).set(1);
    }
}

fn add_node_metrics(registry: &mut Registry, machines: Vec<v1::MachineStatus>) {
    let leader_count: Gauge = add_metric(registry, "cluster_leaders", "Sequencers that report leadership");
    let health: Series<Gauge> = add_metric(registry, "node_healthy", "1 if the node is healthy");
    let values: Series<Gauge> =
        add_metric(registry, "role_value", "Counters and gauges of nodes, summed by role");
    for machine in machines {
        for node in machine.nodes.into_iter().filter(|node| !node.is_health_unknown) {
            let role = ("role", node.role);
            let labels = vec![
                ("machine_id", machine.machine_id.to_string()),
                ("node_id", node.node_id.to_string()),
                role.clone(),
            ];
            health.get_or_create(&labels).set(node.healthy.into());
            leader_count.inc_by(node.is_leader.into());
            for (name, value) in node.counters {
                values.get_or_create(&vec![role.clone(), ("name", name)]).inc_by(value as i64);
            }
        }
    }
}

fn add_control_metrics(registry: &mut Registry, controls: &Controls) {
    add_metric::<Gauge>(registry, "market_halted", "1 while the market is halted")
        .set(controls.is_halted.into());
    add_metric::<Gauge>(registry, "suspended_members", "Members that are suspended")
        .set(controls.suspended_members.len() as i64);
    add_metric::<FloatGauge>(registry, "quota_open_offers_per_member", "The most open offers of a member")
        .set(controls.open_offers_per_member.map_or(f64::INFINITY, f64::from));
    let rates: Series<Gauge> =
        add_metric(registry, "quota_writes_per_second", "The quota of each subject that has one");
    for (subject, &rate) in &controls.write_rates {
        rates.get_or_create(&vec![("subject", subject.to_string())]).set(rate.into());
    }
}

fn add_subject_metrics(registry: &mut Registry, statistics: &Statistics) {
    let committed_counts: Series<Counter> =
        add_metric(registry, "trader_committed", "Committed writes by trader and operation");
    let reason_counts: Series<Counter> =
        add_metric(registry, "trader_not_committed", "Other writes by trader and reason");
    for trader in statistics.list_traders() {
        for (series, label, counts) in [
            (&committed_counts, "operation", trader.operation_counts),
            (&reason_counts, "reason", trader.reason_counts),
        ] {
            for (value, count) in counts {
                series
                    .get_or_create(&vec![("subject", trader.subject.clone()), (label, value)])
                    .inc_by(count);
            }
        }
    }
    add_fleet_metrics(registry, statistics.list_fleets());
}

fn add_fleet_metrics(registry: &mut Registry, fleets: Vec<v1::FleetStatistics>) {
    let proposal_counts: Series<Counter> = add_metric(registry, "fleet_proposals", "Proposals by fleet");
    let cleared_counts: Series<Counter> = add_metric(registry, "fleet_cleared", "Cleared proposals by fleet");
    let reason_counts: Series<Counter> =
        add_metric(registry, "fleet_not_cleared", "Other proposals by fleet and reason");
    let stream_counts: Series<Gauge> =
        add_metric(registry, "fleet_feed_streams", "Open feed streams by fleet");
    let lags: Series<Gauge> =
        add_metric(registry, "fleet_feed_lag_revisions", "Revisions not yet sent to the fleet");
    for fleet in &fleets {
        let subject = ("subject", fleet.subject.clone());
        for (reason, &count) in &fleet.reason_counts {
            reason_counts.get_or_create(&vec![subject.clone(), ("reason", reason.clone())]).inc_by(count);
        }
        let labels = vec![subject];
        proposal_counts.get_or_create(&labels).inc_by(fleet.proposal_count);
        cleared_counts.get_or_create(&labels).inc_by(fleet.cleared_count);
        stream_counts.get_or_create(&labels).set(fleet.feed_stream_count.into());
        lags.get_or_create(&labels).set(fleet.feed_lag_revisions as i64);
    }
    let help = "Time from a cleared proposal's arrival to its result";
    registry.register("fleet_clearing_duration_seconds", help, FleetLatencies(fleets));
}

/// A histogram for each fleet that has cleared a loop.
#[derive(Debug)]
struct FleetLatencies(Vec<v1::FleetStatistics>);

impl EncodeMetric for FleetLatencies {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        for fleet in self.0.iter().filter(|fleet| fleet.cleared_count > 0) {
            let bounds_s = LATENCY_BUCKETS_S.into_iter().chain([f64::INFINITY]);
            let buckets = Vec::from_iter(bounds_s.zip(fleet.latency_counts.iter().copied()));
            let (sum_s, count) = (fleet.latency_sum_us as f64 / 1e6, fleet.latency_counts.iter().sum());
            (encoder.encode_family(&[("subject", fleet.subject.as_str())])?)
                .encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

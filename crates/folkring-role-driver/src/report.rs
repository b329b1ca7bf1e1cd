//! The figures of one scale, and their text.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use folkring_host::host_usage::HostUsage;
use folkring_host::operator::{NodeReport, Operator};
use folkring_wire::{MachineId, NodeId};

use crate::layout::{LEADER, Layout};
use crate::measurements::{Durations, StepSamples};
use crate::requests::TRANSACTIONS_PER_S;

const MAX_REPORT_ATTEMPT_COUNT: usize = 5;

/// The cumulative counters of the driver's machine and of the targets' nodes that answered.
pub(crate) struct UsageSnapshot {
    driver: Option<HostUsage>,
    nodes: BTreeMap<NodeId, NodeReport>,
}

impl UsageSnapshot {
    pub fn fetch(layout: &Layout, operator: &Operator) -> Result<Self> {
        let node_ids =
            layout.map.nodes.keys().copied().filter(|&node_id| layout.find_target(node_id).is_some());
        let mut nodes = BTreeMap::new();
        // Each attempt asks every node, because the reports of one machine must be from the same time.
        for _ in 0..MAX_REPORT_ATTEMPT_COUNT {
            nodes = operator.fetch_reports(node_ids.clone())?;
            if nodes.len() == node_ids.clone().count() {
                break;
            }
        }
        Ok(Self { driver: HostUsage::read(), nodes })
    }
}

/// The rate of an event, and quantiles of its duration.
#[derive(Debug)]
pub struct Timing {
    pub count_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Timing {
    fn new(Durations(histogram): &Durations, duration: Duration) -> Self {
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
        Self { count_per_s: histogram.len() as f64 / duration.as_secs_f64(), p50_ms, p99_ms }
    }
}

/// A whole machine. Network rates count both directions.
#[derive(Debug)]
pub struct HostLoad {
    duration_s: f64,
    pub busy_percent: f64,
    pub stolen_percent: f64,
    pub packets_per_s: f64,
    pub bytes_per_s: f64,
}

impl HostLoad {
    fn new(start: Option<&HostUsage>, end: Option<&HostUsage>) -> Option<Self> {
        let (start, end) = start.zip(end)?;
        let (duration_s, tick_count) = (end.uptime_s - start.uptime_s, end.cpu.total - start.cpu.total);
        let stolen_percent = 100.0 * (end.cpu.stolen - start.cpu.stolen) / tick_count;
        // Traffic can pass through several interfaces, such as a tunnel and its carrier, so only the busiest counts.
        let differences = end.interfaces.iter().filter_map(|(name, end)| {
            let start = start.interfaces.get(name)?;
            Some((
                end.byte_count.checked_sub(start.byte_count)?,
                end.packet_count.checked_sub(start.packet_count)?,
            ))
        });
        let (byte_count, packet_count) = differences.max()?;
        Some(Self {
            duration_s,
            busy_percent: 100.0 - stolen_percent - 100.0 * (end.cpu.idle - start.cpu.idle) / tick_count,
            stolen_percent,
            packets_per_s: packet_count as f64 / duration_s,
            bytes_per_s: byte_count as f64 / duration_s,
        })
    }
}

/// What a target reports about itself.
#[derive(Debug)]
pub struct TargetUsage {
    pub is_leader: bool,
    /// The progress through the log of the slowest node.
    pub transactions_per_s: f64,
    /// Of one core, for all node processes together.
    pub process_cpu_percent: f64,
    pub resident_bytes: u64,
    pub open_offer_count: u64,
    /// Those that a leader has certified, as keys or whole, and their size.
    pub candidates_per_s: f64,
    pub candidate_bytes_per_s: f64,
    pub revalidations_per_s: f64,
    pub ordered_bodies_per_s: f64,
    pub host: HostLoad,
}

impl TargetUsage {
    fn new(layout: &Layout, machine_id: MachineId, [start, end]: [&UsageSnapshot; 2]) -> Option<Self> {
        let get_reports = |(node_id, _)| {
            let reports = [start.nodes.get(&node_id)?, end.nodes.get(&node_id)?];
            (reports[0].incarnation == reports[1].incarnation).then_some(reports)
        };
        let nodes = layout.directory.get_machine(machine_id).list_nodes(&layout.map);
        let reports = nodes.map(get_reports).collect::<Option<Vec<_>>>()?;
        let sum_counter = |index: usize, name: &str| -> u64 {
            let counters = reports.iter().flat_map(|pair| &pair[index].status.counters);
            counters.filter(|(other, _)| other == name).map(|(_, value)| value).sum()
        };
        let host = HostLoad::new(reports[0][0].host.as_ref(), reports[0][1].host.as_ref())?;
        let transaction_counts = reports
            .iter()
            .map(|[start, end]| end.status.role.revision.0.saturating_sub(start.status.role.revision.0));
        let compute_rate = |name| (sum_counter(1, name) - sum_counter(0, name)) as f64 / host.duration_s;
        Some(Self {
            is_leader: reports[0][1].status.role.is_leader,
            transactions_per_s: transaction_counts.min()? as f64 / host.duration_s,
            process_cpu_percent: compute_rate("cpu_us") / 1e4,
            candidates_per_s: compute_rate("sequencer_candidates"),
            candidate_bytes_per_s: compute_rate("sequencer_candidate_bytes"),
            revalidations_per_s: compute_rate("sequencer_revalidations"),
            ordered_bodies_per_s: compute_rate("sequencer_ordered_bodies"),
            resident_bytes: sum_counter(1, "resident_bytes"),
            open_offer_count: sum_counter(1, "shard_open_offers"),
            host,
        })
    }
}

#[derive(Debug)]
pub struct TargetReport {
    pub role_name: String,
    /// `None` if a node restarted or did not answer.
    pub usage: Option<TargetUsage>,
    pub log_lag: Timing,
    pub requests: Timing,
    pub failures_per_s: f64,
    pub validation_parts: Timing,
}

#[derive(Debug)]
pub struct StepReport {
    pub scale: f64,
    pub transactions_per_s: f64,
    pub log_bytes_per_s: f64,
    pub requests: Timing,
    pub failures_per_s: f64,
    pub driver: Option<HostLoad>,
    pub targets: Vec<TargetReport>,
}

impl StepReport {
    pub(crate) fn new(
        layout: &Layout,
        scale: f64,
        duration: Duration,
        mut step: StepSamples,
        usage: [&UsageSnapshot; 2],
    ) -> Self {
        let convert_to_rate = |count: u64| count as f64 / duration.as_secs_f64();
        let targets = layout.targets.iter().map(|(&machine_id, role_name)| {
            let samples = step.targets.remove(&machine_id).unwrap_or_default();
            TargetReport {
                role_name: role_name.clone(),
                usage: TargetUsage::new(layout, machine_id, usage),
                log_lag: Timing::new(&samples.log_lags, duration),
                requests: Timing::new(&samples.request_latencies, duration),
                failures_per_s: convert_to_rate(samples.failure_count),
                validation_parts: Timing::new(&samples.validation_latencies, duration),
            }
        });
        Self {
            scale,
            targets: targets.collect(),
            transactions_per_s: convert_to_rate(step.transaction_count),
            log_bytes_per_s: convert_to_rate(step.log_bytes as u64),
            requests: Timing::new(&step.cluster.request_latencies, duration),
            failures_per_s: convert_to_rate(step.cluster.failure_count),
            driver: HostLoad::new(usage[0].driver.as_ref(), usage[1].driver.as_ref()),
        }
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.0}/{:.0} ms", self.p50_ms, self.p99_ms)
    }
}

impl fmt::Display for HostLoad {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { busy_percent, stolen_percent, packets_per_s, bytes_per_s, .. } = self;
        write!(formatter, "{busy_percent:.0}% busy, {stolen_percent:.0}% stolen, ")?;
        write!(formatter, "{packets_per_s:.0} packets/s, {:.0} MB/s", bytes_per_s / 1e6)
    }
}

fn write_requests(formatter: &mut fmt::Formatter<'_>, requests: &Timing, failures_per_s: f64) -> fmt::Result {
    if requests.count_per_s > 0.0 {
        write!(formatter, "; {:.0} requests/s in {requests}", requests.count_per_s)?;
    }
    if failures_per_s > 0.0 {
        write!(formatter, "; {failures_per_s:.1} FAILURES/s")?;
    }
    Ok(())
}

impl fmt::Display for TargetReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: ", self.role_name)?;
        match &self.usage {
            None => write!(formatter, "RESTARTED OR SILENT")?,
            Some(usage) => {
                if usage.is_leader != (self.role_name == LEADER) {
                    write!(formatter, "LEADER CHANGED; ")?;
                }
                write!(formatter, "{:.0} transactions/s; {}", usage.transactions_per_s, usage.host)?;
                write!(
                    formatter,
                    "; processes {:.0}%, {} MiB",
                    usage.process_cpu_percent,
                    usage.resident_bytes >> 20
                )?;
                if let candidates_per_s @ 1.0.. = usage.candidates_per_s {
                    write!(
                        formatter,
                        "; {candidates_per_s:.0} candidates/s of {:.1} bytes, {:.2}% validated again, {:.0} bodies/s",
                        usage.candidate_bytes_per_s / candidates_per_s,
                        100.0 * usage.revalidations_per_s / candidates_per_s,
                        usage.ordered_bodies_per_s
                    )?;
                }
                if usage.open_offer_count > 0 {
                    write!(formatter, ", {} offers", usage.open_offer_count)?;
                }
            }
        }
        if self.log_lag.count_per_s > 0.0 {
            write!(formatter, "; lag {}", self.log_lag)?;
        }
        if let parts @ Timing { count_per_s, .. } = &self.validation_parts
            && *count_per_s > 0.0
        {
            write!(formatter, "; {count_per_s:.0} validation parts/s in {parts}")?;
        }
        write_requests(formatter, &self.requests, self.failures_per_s)
    }
}

impl fmt::Display for StepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scale, transactions_per_s, log_bytes_per_s, .. } = self;
        write!(
            formatter,
            "scale {scale}: {transactions_per_s:.0} of {:.0} transactions/s",
            scale * TRANSACTIONS_PER_S
        )?;
        write!(formatter, ", log {:.1} MB/s", log_bytes_per_s / 1e6)?;
        write_requests(formatter, &self.requests, self.failures_per_s)?;
        self.driver.iter().try_for_each(|driver| write!(formatter, "; driver {driver}"))?;
        writeln!(formatter)?;
        self.targets.iter().try_for_each(|target| writeln!(formatter, "  {target}"))
    }
}

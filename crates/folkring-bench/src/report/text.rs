//! The summary that `folkring bench` prints. The HTML report shows the same tables.

use std::fmt::{self, Display, Formatter};

use super::{LatencySummary, Report, Spread};
use crate::workload::format_keyword;

/// A table whose first row is its header.
pub(super) struct Table(pub Vec<Vec<String>>);

impl Table {
    fn new<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Self {
        Self(std::iter::once(header.map(str::to_owned)).chain(rows).map(Vec::from).collect())
    }
}

impl Display for Table {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let get_width =
            |column: usize| self.0.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
        let widths: Vec<usize> = (0..self.0[0].len()).map(get_width).collect();
        for row in &self.0 {
            write!(formatter, "{:<1$}", row[0], widths[0])?;
            row.iter()
                .zip(&widths)
                .skip(1)
                .try_for_each(|(cell, width)| write!(formatter, "  {cell:>width$}"))?;
            writeln!(formatter)?;
        }
        Ok(())
    }
}

/// Formats with at least three significant digits.
pub(super) fn format_number(value: impl Into<Option<f64>>) -> String {
    match value.into() {
        None => "-".into(),
        Some(value) if value >= f64::MAX => "infinite".into(),
        Some(value) if value >= 100.0 || value.fract() == 0.0 => format!("{value:.0}"),
        Some(value) if value >= 10.0 => format!("{value:.1}"),
        Some(value) if value >= 1.0 => format!("{value:.2}"),
        Some(value) => format!("{value:.4}"),
    }
}

fn build_latency_table(
    title: &str,
    summaries: impl IntoIterator<Item = (&'static str, LatencySummary)>,
) -> Table {
    let rows = summaries.into_iter().map(|(name, summary)| {
        let [p50, p90, p99, p999, max] =
            [summary.p50, summary.p90, summary.p99, summary.p999, summary.max].map(format_number);
        [name.to_owned(), summary.count.to_string(), p50, p90, p99, p999, max]
    });
    Table::new([title, "count", "p50", "p90", "p99", "p99.9", "max"], rows)
}

fn build_stage_table(title: &'static str, stages: &[super::StageSummary]) -> Table {
    let rows = stages.iter().map(|stage| {
        let [p50, p99, mean, tail_mean] =
            [stage.p50, stage.p99, stage.mean, stage.tail_mean].map(|time_ms| format!("{time_ms:.2}"));
        [stage.stage.clone(), stage.count.to_string(), p50, p99, mean, tail_mean]
    });
    Table::new([title, "count", "p50", "p99", "mean", "mean of slowest 2%"], rows)
}

impl Report {
    pub(super) fn format_title(&self) -> String {
        let verdict = if self.passed { "passed" } else { "FAILED" };
        format!("{} at scale {} for {} s: {verdict}", self.workload, self.scale, self.duration_s)
    }

    /// The non-empty tables of the summary.
    pub(super) fn list_tables(&self) -> Vec<Table> {
        let gaps =
            self.clearing_gaps.iter().map(|gap| [format!("{:.3}", gap.start_s), gap.duration_ms.to_string()]);
        let spreads = self.spreads.iter().map(|Spread { group, quantity, values }| {
            let worst =
                values.iter().take(3).map(|(name, value)| format!("{} ({name})", format_number(*value)));
            let median = format_number(values[values.len() / 2].1);
            [format!("{} {group}s: {quantity}", values.len()), median, Vec::from_iter(worst).join(" ")]
        });
        let has_excluded_phases = !self.faults.is_empty() || !self.overloads.is_empty();
        let latency_title =
            if has_excluded_phases { "latency outside faults and overload (ms)" } else { "latency (ms)" };
        let all_phases = self.all_phases_cleared_latency_ms.filter(|_| has_excluded_phases);
        let stall_free_stages =
            if self.stall_free.stalls_ms.is_some() { &self.stall_free.stages_ms[..] } else { &[] };
        let tables = [
            self.build_criterion_table(),
            build_latency_table(latency_title, self.latency_ms.clone()),
            build_latency_table("latency in all phases (ms)", all_phases.map(|summary| ("cleared", summary))),
            self.build_stall_free_table(),
            build_latency_table(
                "generators (ms)",
                self.stall_free.stalls_ms.map(|summary| ("stall", summary)),
            ),
            Table::new(["spread", "median", "worst"], spreads),
            build_stage_table("stage of cleared (ms)", &self.stages_ms),
            build_stage_table("stage of cleared, stall-free (ms)", stall_free_stages),
            build_stage_table("stage of overload_cancel (ms)", &self.overload_cancel_stages_ms),
            self.build_fault_table(),
            self.build_impact_table(),
            self.build_overload_table(),
            Table::new(["clearing gap at (s)", "length (ms)"], gaps),
            self.build_role_table(),
        ];
        tables.into_iter().filter(|table| table.0.len() > 1).collect()
    }

    /// Empty if no generator stalled.
    fn build_stall_free_table(&self) -> Table {
        let latencies = self.stall_free.latency_ms.iter().filter(|_| self.stall_free.stalls_ms.is_some());
        let summaries = latencies.clone().map(|(&name, latency)| (name, latency.summary));
        let Table(mut rows) = build_latency_table("stall-free latency (ms)", summaries);
        let shares = latencies.map(|(_, latency)| {
            format!(
                "{:.1}%{}",
                latency.omitted_share * 100.0,
                if latency.is_valid { "" } else { ", invalid" }
            )
        });
        rows.iter_mut()
            .zip(std::iter::once("omitted".to_owned()).chain(shares))
            .for_each(|(row, cell)| row.push(cell));
        Table(rows)
    }

    fn build_criterion_table(&self) -> Table {
        let criteria = self.criteria.iter().map(|criterion| {
            let verdict = criterion.passed.map_or("ignored", |passed| if passed { "ok" } else { "FAILED" });
            [
                criterion.key.into(),
                format_number(criterion.measured),
                format_number(criterion.limit),
                verdict.into(),
            ]
        });
        Table::new(["criterion", "measured", "limit", "result"], criteria)
    }

    fn build_fault_table(&self) -> Table {
        let faults = self.faults.iter().map(|fault| {
            let name = format!(
                "{} of {} {:?}",
                format_keyword(fault.kind),
                format_keyword(fault.target),
                fault.machine_ids
            );
            [
                name,
                format_number(fault.start_s),
                format_number(fault.recovery_ms),
                format_number(fault.max_recovery_ms),
            ]
        });
        Table::new(["fault", "start (s)", "recovery (ms)", "limit (ms)"], faults)
    }

    fn build_impact_table(&self) -> Table {
        let rows = self.faults.iter().flat_map(|fault| {
            let name = format!("{} of {}", format_keyword(fault.kind), format_keyword(fault.target));
            let after = fault
                .after
                .as_ref()
                .map(|impact| ("  after it".to_owned(), fault.start_s + fault.duration_s, impact));
            std::iter::once((name, fault.start_s, &fault.during)).chain(after)
        });
        let rows = rows.map(|(name, start_s, impact)| {
            [
                name,
                format_number(start_s),
                impact.gap_ms.to_string(),
                format_number(impact.worst_p99_ms),
                format_number(impact.worst_stall_free_p99_ms),
                impact.slow_second_count.to_string(),
                impact.failed_attempt_count.to_string(),
                impact.refused_attempt_count.to_string(),
            ]
        });
        let title = format!("impact (median second's p99: {} ms)", format_number(self.median_second_p99_ms));
        let header = [
            &title,
            "from (s)",
            "gap (ms)",
            "worst p99 (ms)",
            "stall-free",
            "slow seconds",
            "failed attempts",
            "refused",
        ];
        Table::new(header, rows)
    }

    fn build_overload_table(&self) -> Table {
        let overloads = self.overloads.iter().map(|burst| {
            [
                burst.fleet_class.clone(),
                format_number(burst.start_s),
                format_number(burst.goodput_ratio),
                format_number(burst.recovery_ms),
            ]
        });
        Table::new(["overload of class", "start (s)", "goodput ratio", "recovery (ms)"], overloads)
    }

    fn build_role_table(&self) -> Table {
        let roles = self.servers.iter().flat_map(|servers| &servers.roles).map(|(name, role)| {
            let [cores, max_cores] = [role.cores, role.max_node_cores].map(|cores| format!("{cores:.2}"));
            [
                name.clone(),
                role.node_count.to_string(),
                cores,
                max_cores,
                format!("{:.0}", role.max_node_memory_mib),
            ]
        });
        Table::new(["role", "nodes", "cores", "busiest node", "largest node (MiB)"], roles)
    }

    /// The lines of the summary that follow its tables.
    pub(super) fn list_details(&self) -> Vec<String> {
        let (book, generator) = (&self.book, &self.generator);
        let mut lines = Vec::from_iter(self.servers.as_ref().map(|servers| {
            format!(
                "servers: {} machines, {:.2} cores (busiest machine {:.2}), {:.1} CPU s per million requests, {} elections, {} map changes",
                servers.machine_count,
                servers.cores,
                servers.max_machine_cores,
                servers.cpu_s_per_million_requests, servers.election_count, servers.map_change_count
            )
        }));
        lines.push(format!(
            "generators: {} machines, {} workers at {:.2} us per request, {} feed streams with {} reconnects",
            generator.machine_count,
            generator.worker_count,
            generator.worker_us_per_request,
            generator.feed_count,
            generator.feed_reconnect_count
        ));
        if generator.sent_messages_per_s > 0 {
            lines.push(format!(
                "write streams: {} messages/s sent, {} received, {} gateway switches",
                generator.sent_messages_per_s,
                generator.received_messages_per_s,
                generator.gateway_switch_count
            ));
        }
        lines.push(format!(
            "book: {} offers found, {} loaded in {:.1} s; {} at the end, downloaded in {:.1} s",
            book.existing_offer_count,
            book.loaded_offer_count,
            book.load_s,
            book.final_offer_count,
            book.snapshot_s
        ));
        lines.extend(self.efficiency.get("overall").map(|overall| {
            format!(
                "clearable loops: {} cleared, {} missed ({} undetermined)",
                overall.cleared, overall.missed, generator.undetermined_proposal_count
            )
        }));
        let reasons: Vec<_> =
            self.reason_counts.iter().map(|(reason, count)| format!("{reason} {count}")).collect();
        lines.push(format!("reasons: {}", reasons.join(", ")));
        let filtered_share = self.servers.as_ref().and_then(|servers| servers.stale_filtered_share);
        lines.extend(
            filtered_share
                .map(|share| format!("stale proposals stopped at a gateway: {:.1}%", share * 100.0)),
        );
        lines.push(format!("history check {}", self.check));
        lines.extend(
            (!self.ignored_keys.is_empty())
                .then(|| format!("ignored keys: {}", self.ignored_keys.join(", "))),
        );
        lines.extend(self.notes.iter().map(|note| format!("note: {note}")));
        lines.extend((!self.passed).then(|| format!("failed: {}", self.failures.join("; "))));
        lines
    }

    /// Formats one row per measured second.
    pub fn format_timeline(&self) -> String {
        let timeline = &self.timeline;
        let rows = (0..timeline.cleared.len()).map(|index| {
            let [proposals, cleared, missed, failed] =
                [&timeline.proposals, &timeline.cleared, &timeline.missed, &timeline.failed_attempts]
                    .map(|counts| counts[index].to_string());
            let [p50, p99, stall_free_p99] =
                [&timeline.cleared_p50_ms, &timeline.cleared_p99_ms, &timeline.stall_free_p99_ms]
                    .map(|values| format_number(values[index]));
            [index.to_string(), proposals, cleared, missed, failed, p50, p99, stall_free_p99]
        });
        Table::new(["s", "proposals", "cleared", "missed", "failed", "p50", "p99", "stall-free p99"], rows)
            .to_string()
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}\n{}\n", self.format_title(), self.rates)?;
        self.list_tables().iter().try_for_each(|table| writeln!(formatter, "{table}"))?;
        self.list_details().iter().try_for_each(|line| writeln!(formatter, "{line}"))
    }
}

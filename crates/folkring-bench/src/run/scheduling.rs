//! Gives the workload its start time, and each fleet its events.

use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::clock::seconds_to_us;
use crate::generator::Context;
use crate::report::RunData;
use crate::schedule::{Schedule, ScheduledEvent};
use crate::workload::EventKind;

/// Also notes the schedule's times in `run_data`.
pub(super) fn create_schedule(
    context: &Context,
    earliest_us: u64,
    measure_at_unix_s: Option<f64>,
    run_data: &mut RunData,
) -> Result<Arc<Schedule>> {
    let Context { options, workload, .. } = context;
    let mut schedule = Schedule::new(workload, earliest_us);
    // External faults keep their wall-clock times, so a late start shortens the warmup.
    if let Some(origin_us) = measure_at_unix_s.map(seconds_to_us) {
        let late_s = earliest_us.saturating_sub(origin_us) as f64 / 1e6;
        ensure!(
            late_s == 0.0,
            "the book was loaded {late_s:.1} s after --measure-at-unix-s; another run will reuse it"
        );
        schedule = Schedule::new(workload, origin_us - seconds_to_us(workload.warmup_s));
        schedule.start_us = schedule.start_us.max(earliest_us);
    }
    schedule.has_provisional_faults = options.external_faults && !workload.faults.is_empty();
    run_data.measured_from_unix_s = schedule.measured_us().start as f64 / 1e6;
    run_data.warmup_s = (schedule.measured_us().start - schedule.start_us) as f64 / 1e6;
    options.print_progress(format_args!("warmup ends at Unix time {:.3}", run_data.measured_from_unix_s));
    Ok(Arc::new(schedule))
}

/// Selects every `1 / fraction`-th fleet for each fleet event, and spreads resynchronizations over its duration.
pub(super) fn list_fleet_events(
    schedule: &Schedule,
    fleet_index: usize,
    feed_count: usize,
) -> Vec<ScheduledEvent> {
    let count_selected = |fleet_count: usize, fraction: f64| (fleet_count as f64 * fraction - 1e-9).ceil();
    let events = schedule.events.iter().filter(|event| {
        event.kind.affects_fleets()
            && count_selected(fleet_index + 1, event.fraction) > count_selected(fleet_index, event.fraction)
    });
    let adjust_times = |mut event: ScheduledEvent| {
        let time_us = &mut event.time_us;
        time_us.end = time_us.end.min(schedule.measured_us().end);
        if event.kind == EventKind::FleetResync {
            time_us.start += (time_us.end - time_us.start) * fleet_index as u64 / feed_count as u64;
        }
        event
    };
    events.cloned().map(adjust_times).collect()
}

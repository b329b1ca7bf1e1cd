//! Injects the workload's faults at their times.

use anyhow::{Context as _, Result};
use rand::RngExt;

use crate::clock::seconds_to_us;
use crate::generator::Context;
use crate::schedule::Schedule;
use crate::servers::Servers;
use crate::workload::{FaultKind, format_keyword, seed_random};

/// Targets are selected this long before a fault, so that the status query does not delay it.
const SELECTION_LEAD_US: u64 = 1_000_000;

/// Blocks until fault `index` has ended, at the latest with the measured time. Returns its machines.
pub(super) fn inject_fault(
    context: &Context,
    schedule: &Schedule,
    servers: &dyn Servers,
    index: usize,
) -> Result<Vec<u32>> {
    let (fault, start_us) = (&context.workload.faults[index], schedule.faults_us[index].start);
    let sleep_until = |time_us| std::thread::sleep(context.clock.get_duration_until(time_us));
    let description = format!("{} at {} s", format_keyword(fault.kind), fault.start_s);

    sleep_until(start_us - SELECTION_LEAD_US);
    let random_value = seed_random(context.workload.seed, index, "fault").random();
    let targets = servers
        .select_targets(fault, random_value)
        .with_context(|| format!("cannot select the target of {description}"))?;
    sleep_until(start_us);
    let started_at = std::time::Instant::now();
    context.progress.set_faulted_offers(targets.offer_filter);
    servers
        .start_fault(fault, &targets.machine_ids)
        .with_context(|| format!("cannot start {description}"))?;
    context
        .options
        .print_progress(format_args!("fault: {description} on machines {:?}", targets.machine_ids));
    if fault.kind == FaultKind::Restart {
        let duration_s = started_at.elapsed().as_secs_f64();
        context.options.print_progress(format_args!("fault: {description} took {duration_s:.1} s"));
    } else if fault.kind != FaultKind::Destroy {
        sleep_until((start_us + seconds_to_us(fault.duration_s)).min(schedule.measured_us().end));
        servers.end_fault(&targets.machine_ids).with_context(|| format!("cannot end {description}"))?;
    }
    Ok(targets.machine_ids)
}

//! Merges what the generators measured.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::coordination::Generators;
use super::fault_times::find_real_faults;
use super::host::HostLoad;
use crate::generator::{Context, EfficiencyTracker};
use crate::measurements::{Counter, GatewayMeasurements, Measurements, Series};
use crate::report::{RunData, Spread};
use crate::schedule::Schedule;

const MAX_LISTED_ERROR_COUNT: usize = 3;
/// A gateway with fewer cleared loops only served as a standby, and has no meaningful p99.
const MIN_GATEWAY_SAMPLE_COUNT: u64 = 200;

/// What one generator measured.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GeneratorResult {
    pub measurements: Measurements,
    pub load: Option<HostLoad>,
    pub stalled_percent: f64,
    /// The synthetic offers in this generator's partition of the final book.
    pub final_offer_count: u64,
    pub snapshot_s: f64,
    /// Errors that fail the run without ending it.
    pub errors: Vec<String>,
}

/// Completes the clear efficiency of this generator's workers with the submit times of all generators.
pub(super) fn decide_efficiency(
    generators: &Generators,
    schedule: &Schedule,
    trackers: Vec<EfficiencyTracker>,
) -> Result<Measurements> {
    let own_revisions =
        BTreeSet::from_iter(trackers.iter().flat_map(EfficiencyTracker::list_unknown_revisions));
    let revisions: BTreeSet<u64> =
        generators.agree_on_value(own_revisions, |sets| sets.into_iter().flatten().collect())?;
    let entries = trackers.iter().flat_map(|tracker| tracker.submit_times.list_entries());
    let own_entries = Vec::from_iter(entries.filter(|(revision, _)| revisions.contains(revision)));
    // A duplicate reports the revision of its original, so the earliest time counts.
    let mut submit_times_us = BTreeMap::new();
    for (revision, time_us) in generators.agree_on_value(own_entries, |lists| lists.concat())? {
        let earliest_us = submit_times_us.entry(revision).or_insert(time_us);
        *earliest_us = time_us.min(*earliest_us);
    }
    let mut total = Measurements::default();
    trackers
        .into_iter()
        .for_each(|tracker| total += tracker.count_deferred_candidates(&submit_times_us, schedule));
    Ok(total)
}

/// Adds the results of all generators to `run_data` on generator 0, and `result` alone elsewhere.
pub(super) fn merge_results(
    context: &Context,
    generators: &Generators,
    schedule: &Schedule,
    mut result: GeneratorResult,
    run_data: &mut RunData,
) -> Result<()> {
    let deferred_observations = std::mem::take(&mut result.measurements.deferred_observations);
    result.measurements.stall_free.decide_all_samples(&context.stalls);
    let stalls_us = context.stalls.list_durations_us(&schedule.measured_us());
    result.stalled_percent = stalls_us.iter().sum::<u64>() as f64 / 1e4 / schedule.get_duration_s();
    stalls_us
        .into_iter()
        .for_each(|stall_us| result.measurements.stall_durations.record_latency(Some(stall_us)));
    let results = generators.gather_values(result)?;
    run_data.spreads = list_generator_spreads(&results);
    let mut errors = Vec::new();
    for (generator_id, result) in results {
        run_data.measurements += result.measurements;
        run_data.book.final_offer_count += result.final_offer_count;
        run_data.book.snapshot_s = run_data.book.snapshot_s.max(result.snapshot_s);
        errors.extend(result.errors.iter().map(|error| format!("generator {generator_id}: {error}")));
    }
    let omitted_count = errors.len().saturating_sub(MAX_LISTED_ERROR_COUNT);
    run_data.errors.extend(errors.into_iter().take(MAX_LISTED_ERROR_COUNT));
    run_data.errors.extend((omitted_count > 0).then(|| format!("{omitted_count} more errors of generators")));
    run_data.spreads.extend(list_gateway_spreads(&run_data.measurements));

    run_data.faults.clone_from(&context.workload.faults);
    if schedule.has_provisional_faults {
        run_data.faults = generators.agree_on_value((), |_| find_real_faults(context, run_data))?;
        let (schedule, mut measurements) =
            (schedule.with_real_faults(&run_data.faults), Measurements::default());
        for (scheduled_us, observation) in deferred_observations {
            measurements.record_observation(&schedule, scheduled_us, observation);
            measurements.stall_free.decide_all_samples(&context.stalls);
        }
        let results =
            generators.gather_values(GeneratorResult { measurements, ..GeneratorResult::default() })?;
        run_data.spreads.extend(list_generator_spreads(&results));
        results.into_iter().for_each(|(_, result)| run_data.measurements += result.measurements);
    }
    Ok(())
}

fn list_generator_spreads(results: &[(usize, GeneratorResult)]) -> Vec<Spread> {
    type Getter = fn(&GeneratorResult) -> Option<f64>;
    let quantities: [(&str, Getter); 14] = [
        ("cleared_p50_ms", |result| result.measurements[Series::Cleared].get_quantile_ms(0.5)),
        ("cleared_p99_ms", |result| result.measurements[Series::Cleared].get_quantile_ms(0.99)),
        ("overload_cancel_p99_ms", |result| {
            result.measurements[Series::OverloadCancel].get_quantile_ms(0.99)
        }),
        ("feed_lag_p99_ms", |result| result.measurements[Series::FeedLag].get_quantile_ms(0.99)),
        ("send_delay_p99_ms", |result| result.measurements[Series::SendDelay].get_quantile_ms(0.99)),
        ("busy_percent", |result| Some(result.load?.busy_percent)),
        ("stolen_percent", |result| Some(result.load?.stolen_percent)),
        ("stalled_percent", |result| result.load.and(Some(result.stalled_percent))),
        ("memory_mib", |result| Some(result.load?.peak_memory_mib)),
        ("timeouts", |result| omit_zero(*result.measurements.reason_counts.get("TIMEOUT")?)),
        ("sent_messages_per_s", |result| omit_zero(result.measurements[Counter::SentMessagesPerS])),
        ("received_messages_per_s", |result| omit_zero(result.measurements[Counter::ReceivedMessagesPerS])),
        ("gateway_switches", |result| omit_zero(result.measurements[Counter::GatewaySwitches])),
        ("feed_reconnects", |result| omit_zero(result.measurements[Counter::FeedReconnects])),
    ];
    let create_spread = |(quantity, get_value): (&'static str, Getter)| {
        let values = results.iter().filter_map(|(id, result)| Some((id.to_string(), get_value(result)?)));
        Spread::new("generator", quantity, values.collect()).filter(|_| results.len() > 1)
    };
    quantities.into_iter().filter_map(create_spread).collect()
}

fn list_gateway_spreads(measurements: &Measurements) -> impl Iterator<Item = Spread> {
    type Getter = fn(&GatewayMeasurements) -> Option<f64>;
    let quantities: [(&str, Getter); 4] = [
        ("cleared_p50_ms", |gateway| get_cleared_quantile_ms(gateway, 0.5)),
        ("cleared_p99_ms", |gateway| get_cleared_quantile_ms(gateway, 0.99)),
        ("attempts", |gateway| Some(gateway.attempt_count as f64)),
        ("failed_attempts", |gateway| omit_zero(gateway.failed_attempt_count)),
    ];
    quantities.into_iter().filter_map(|(quantity, get_value)| {
        let values = measurements
            .by_gateway
            .iter()
            .filter_map(|(name, gateway)| Some((name.clone(), get_value(gateway)?)));
        Spread::new("gateway", quantity, values.collect()).filter(|_| measurements.by_gateway.len() > 1)
    })
}

fn get_cleared_quantile_ms(gateway: &GatewayMeasurements, quantile: f64) -> Option<f64> {
    gateway
        .cleared
        .get_quantile_ms(quantile)
        .filter(|_| gateway.cleared.count_samples() >= MIN_GATEWAY_SAMPLE_COUNT)
}

/// The spread of a rare event lists only where it occurred.
fn omit_zero(count: u64) -> Option<f64> {
    (count > 0).then_some(count as f64)
}

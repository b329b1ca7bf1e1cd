//! Range checks of a workload, so that a mistyped value fails before a cluster starts.

use anyhow::{Result, ensure};

use super::{FaultKind, QuantileList, WeightedList, Workload};

const MAX_TIME_S: f64 = 86_400.0;
const MAX_DELAY_MS: f64 = 600_000.0;
const MAX_DUPLICATE_DELAY_MS: f64 = 3_600_000.0;
const MAX_EXPONENT: f64 = 4.0;

pub(crate) fn check_range(key: &str, value: f64, minimum: f64, maximum: f64) -> Result<()> {
    ensure!((minimum..=maximum).contains(&value), "{key} = {value} must be between {minimum} and {maximum}");
    Ok(())
}

fn check_probabilities(key: &str, probabilities: impl IntoIterator<Item = f64>) -> Result<()> {
    let mut sum = 0.0;
    for probability in probabilities {
        check_range(key, probability, 0.0, 1.0)?;
        sum += probability;
    }
    ensure!((sum - 1.0).abs() <= 0.011, "the probabilities of {key} sum to {sum}, expected 1");
    Ok(())
}

fn check_weighted_list(key: &str, list: &WeightedList, maximum: f64) -> Result<()> {
    list.0.iter().try_for_each(|entry| check_range(key, entry.0.into(), 1.0, maximum))?;
    check_probabilities(key, list.0.iter().map(|entry| entry.1))
}

fn check_quantile_list(key: &str, list: &QuantileList, maximum: f64) -> Result<()> {
    ensure!(!list.0.is_empty(), "{key} is empty");
    for &(quantile, value) in &list.0 {
        check_range(key, quantile, 0.0, 1.0)?;
        check_range(key, value, 0.0, maximum)?;
    }
    let is_ascending = list.0.is_sorted_by(|low, high| low.0 <= high.0 && low.1 <= high.1);
    ensure!(is_ascending, "the quantiles and values of {key} = {:?} must ascend", list.0);
    Ok(())
}

fn check_recurrence(table: &str, start_s: f64, period_s: f64, duration_s: f64) -> Result<()> {
    check_range(&format!("{table}.start_s"), start_s, 0.0, MAX_TIME_S)?;
    check_range(&format!("the duration of {table} in seconds"), duration_s, 0.0, MAX_TIME_S)?;
    if period_s != 0.0 {
        check_range(&format!("{table}.period_s"), period_s, duration_s.max(0.01), MAX_TIME_S)?;
    }
    Ok(())
}

/// Checks the inputs that depend on the scale.
pub(super) fn validate_sizes(workload: &Workload) -> Result<()> {
    check_range("book.member_count", workload.book.member_count as f64, 16.0, 4e9)?;
    check_range("book.offer_count", workload.book.offer_count as f64, 50.0, 4e9)?;
    check_range("traders.operations_per_s", workload.traders.operations_per_s, 0.0, 1e8)?;
    check_range("proposals.proposals_per_s", workload.proposals.proposals_per_s, 0.0, 1e8)
}

pub(super) fn validate_workload(workload: &Workload) -> Result<()> {
    let Workload { book, traders, proposals, hot_set, herding, retries, .. } = workload;
    ensure!(workload.schema_version == 1, "schema_version = {} is not 1", workload.schema_version);
    for (key, value, minimum, maximum) in [
        ("warmup_s", workload.warmup_s, 0.0, MAX_TIME_S),
        ("duration_s", workload.duration_s, 0.25, MAX_TIME_S),
        ("book.goods_count", book.goods_count.into(), 3.0, 1e6),
        ("book.goods_zipf_exponent", book.goods_zipf_exponent, 0.0, MAX_EXPONENT),
        ("book.owner_zipf_exponent", book.owner_zipf_exponent, 0.0, MAX_EXPONENT),
        ("traders.hot_target_share", traders.hot_target_share, 0.0, 1.0),
        ("traders.hot_target_zipf_exponent", traders.hot_target_zipf_exponent, 0.0, MAX_EXPONENT),
        ("traders.recent_target_share", traders.recent_target_share, 0.0, 1.0001 - traders.hot_target_share),
        ("traders.recent_window_ms", traders.recent_window_ms, 0.0, MAX_DELAY_MS),
        ("proposals.max_fill_share", proposals.max_fill_share, 0.0, 1.0),
        ("proposals.recent_offer_share", proposals.recent_offer_share, 0.0, 1.0),
        ("proposals.invalid_share", proposals.invalid_share, 0.0, 1.0),
        ("hot_set.offer_fraction", hot_set.offer_fraction, 0.0, 0.9),
        ("hot_set.proposal_share", hot_set.proposal_share, 0.0, 1.0),
        ("hot_set.zipf_exponent", hot_set.zipf_exponent, 0.0, MAX_EXPONENT),
        ("hot_set.drift_interval_s", hot_set.drift_interval_s, 0.0, MAX_TIME_S),
        ("hot_set.drift_fraction", hot_set.drift_fraction, 0.0, 1.0),
        ("herding.proposal_share", herding.proposal_share, 0.0, 1.0),
        ("herding.spread_ms", herding.spread_ms, 0.0, MAX_DELAY_MS),
        ("herding.identical_share", herding.identical_share, 0.0, 1.0),
        ("retries.timeout_ms", retries.timeout_ms, 1.0, MAX_DELAY_MS),
        ("retries.max_attempts", retries.max_attempts.into(), 1.0, 1000.0),
        ("retries.backoff_ms", retries.backoff_ms, 0.0, MAX_DELAY_MS),
        ("retries.backoff_jitter", retries.backoff_jitter, 0.0, 1.0),
        ("retries.duplicate_share", retries.duplicate_share, 0.0, 1.0),
        ("retries.changed_payload_share", retries.changed_payload_share, 0.0, 1.0),
    ] {
        check_range(key, value, minimum, maximum)?;
    }
    check_weighted_list("book.quantity_lots", &book.quantity_lots, 4e9)?;
    check_weighted_list("hot_set.quantity_lots", &hot_set.quantity_lots, 4e9)?;
    check_weighted_list("herding.group_size", &herding.group_size, 1e5)?;
    check_probabilities("traders.operation_mix", traders.operation_mix.to_weights())?;
    check_probabilities("proposals.leg_count_weights", proposals.leg_count_weights)?;
    check_probabilities("hot_set.hot_leg_count_weights", hot_set.hot_leg_count_weights)?;
    check_quantile_list("retries.duplicate_delay_ms", &retries.duplicate_delay_ms, MAX_DUPLICATE_DELAY_MS)?;
    validate_fleet_classes(workload)?;
    validate_schedules(workload)
}

fn validate_fleet_classes(workload: &Workload) -> Result<()> {
    let classes = &workload.fleet_classes;
    check_range("the number of fleet_classes", classes.len() as f64, 1.0, 64.0)?;
    for class in classes {
        check_range("fleet_classes.fleet_count", class.fleet_count as f64, 1.0, 1e5)?;
        check_range("fleet_classes.batch_size", class.batch_size as f64, 1.0, 1e5)?;
        check_quantile_list("fleet_classes.snapshot_age_ms", &class.snapshot_age_ms, MAX_DELAY_MS)?;
    }
    check_probabilities("fleet_classes.proposal_share", classes.iter().map(|class| class.proposal_share))
}

fn validate_schedules(workload: &Workload) -> Result<()> {
    for burst in &workload.bursts {
        check_recurrence("bursts", burst.start_s, burst.period_s, burst.duration_ms / 1e3)?;
        check_range("bursts.trader_multiplier", burst.trader_multiplier, 0.0, 1000.0)?;
        check_range("bursts.proposal_multiplier", burst.proposal_multiplier, 0.0, 1000.0)?;
        let name = &burst.fleet_class;
        ensure!(
            name == "all" || workload.fleet_classes.iter().any(|class| class.name == *name),
            "bursts.fleet_class = {name:?} is neither \"all\" nor the name of a class"
        );
    }
    for event in &workload.events {
        check_recurrence("events", event.start_s, event.period_s, event.duration_s)?;
        check_range("events.fraction", event.fraction, 0.0, 1.0)?;
    }
    for fault in &workload.faults {
        check_recurrence("faults", fault.start_s, 0.0, fault.duration_s)?;
        check_range("faults.max_recovery_ms", fault.max_recovery_ms, 0.0, MAX_DELAY_MS)?;
        match fault.kind {
            FaultKind::SlowDisk => check_range("faults.magnitude", fault.magnitude, 1.0, 1e6)?,
            FaultKind::Delay => check_range("faults.magnitude", fault.magnitude, 0.0, MAX_DELAY_MS)?,
            FaultKind::BandwidthLimit => check_range("faults.magnitude", fault.magnitude, 0.01, 1e6)?,
            _ => check_range("faults.magnitude", fault.magnitude, 0.0, 100.0)?,
        }
    }
    Ok(())
}

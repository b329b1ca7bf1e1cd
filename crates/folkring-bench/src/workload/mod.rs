//! The workload file. `benchmarks/workloads/README.md` defines every key; an unknown key is an error.

mod distributions;
mod overrides;
mod validation;

use std::path::Path;

use anyhow::{Context, Result, ensure};
pub use distributions::{QuantileList, WeightedList};
pub(crate) use distributions::{Random, ZipfIndex, draw_index, draw_interval_us, seed_random};
use serde::{Deserialize, Serialize};
pub(crate) use validation::check_range;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub schema_version: u32,
    pub name: String,
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub book: Book,
    pub traders: Traders,
    pub proposals: Proposals,
    pub hot_set: HotSet,
    pub herding: Herding,
    pub retries: Retries,
    pub fleet_classes: Vec<FleetClass>,
    #[serde(default)]
    pub bursts: Vec<Burst>,
    #[serde(default)]
    pub events: Vec<Event>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub expected: Expected,
    #[serde(default)]
    pub pass: PassLimits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Book {
    pub member_count: u64,
    pub offer_count: u64,
    pub goods_count: u32,
    pub goods_zipf_exponent: f64,
    pub owner_zipf_exponent: f64,
    pub quantity_lots: WeightedList,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traders {
    pub operations_per_s: f64,
    pub operation_mix: OperationMix,
    pub hot_target_share: f64,
    pub hot_target_zipf_exponent: f64,
    pub recent_target_share: f64,
    pub recent_window_ms: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OperationMix {
    pub post: f64,
    pub edit: f64,
    pub reduce: f64,
    pub cancel: f64,
}

impl OperationMix {
    pub(crate) fn to_weights(&self) -> [f64; 4] {
        [self.post, self.edit, self.reduce, self.cancel]
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposals {
    pub proposals_per_s: f64,
    pub leg_count_weights: [f64; 6],
    pub max_fill_share: f64,
    pub recent_offer_share: f64,
    pub invalid_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotSet {
    pub offer_fraction: f64,
    pub proposal_share: f64,
    pub zipf_exponent: f64,
    pub hot_leg_count_weights: [f64; 3],
    pub quantity_lots: WeightedList,
    pub selection: HotSelection,
    pub drift_interval_s: f64,
    pub drift_fraction: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HotSelection {
    Random,
    TopGoods,
    TopOwners,
    Newest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Herding {
    pub proposal_share: f64,
    pub group_size: WeightedList,
    pub spread_ms: f64,
    pub identical_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retries {
    pub timeout_ms: f64,
    pub max_attempts: u32,
    pub backoff_ms: f64,
    pub backoff_jitter: f64,
    pub switch_endpoint: bool,
    pub duplicate_share: f64,
    pub duplicate_delay_ms: QuantileList,
    pub changed_payload_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetClass {
    pub name: String,
    pub fleet_count: usize,
    pub proposal_share: f64,
    pub snapshot_age_ms: QuantileList,
    pub batch_size: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub start_s: f64,
    #[serde(default)]
    pub period_s: f64,
    pub duration_ms: f64,
    pub trader_multiplier: f64,
    pub proposal_multiplier: f64,
    pub fleet_class: String,
    #[serde(default)]
    pub overload: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub kind: EventKind,
    pub start_s: f64,
    #[serde(default)]
    pub period_s: f64,
    pub duration_s: f64,
    pub fraction: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    BulkEdit,
    BulkCancel,
    BulkExpiry,
    FleetResync,
    FleetStall,
}

impl EventKind {
    pub(crate) fn affects_fleets(self) -> bool {
        matches!(self, Self::FleetResync | Self::FleetStall)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub start_s: f64,
    #[serde(default)]
    pub duration_s: f64,
    pub target: FaultTarget,
    #[serde(default)]
    pub magnitude: f64,
    pub recovery_origin: RecoveryOrigin,
    pub max_recovery_ms: f64,
}

impl Fault {
    /// The time from which recovery is measured, in seconds after warmup.
    pub(crate) fn get_origin_s(&self) -> f64 {
        match self.recovery_origin {
            RecoveryOrigin::Start => self.start_s,
            RecoveryOrigin::End => self.start_s + self.duration_s,
        }
    }

    pub(crate) fn get_deadline_s(&self) -> f64 {
        self.get_origin_s() + self.max_recovery_ms / 1e3
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    PowerLoss,
    Pause,
    SlowDisk,
    PacketLoss,
    Delay,
    BandwidthLimit,
    Partition,
    OneWayPartition,
    Destroy,
    /// `folkring cluster restart` of the targets.
    Restart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    Random,
    BusiestCoordinator,
    BusiestShardLeader,
    BusiestProxy,
    BusiestFeedServer,
    BusiestLogServer,
    BusiestCache,
    FailureDomain,
    CoordinatorDomain,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryOrigin {
    Start,
    End,
}

/// Rates of the serial reference at scale 1.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expected {
    pub cleared_per_s: Option<f64>,
    pub feed_records_per_s: Option<f64>,
    pub top_rank_proposals_per_s: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PassLimits {
    pub max_safety_violations: Option<f64>,
    pub cleared_p99_ms: Option<f64>,
    pub cleared_p999_ms: Option<f64>,
    pub rejected_p99_ms: Option<f64>,
    pub trader_p99_ms: Option<f64>,
    pub feed_lag_p99_ms: Option<f64>,
    pub min_clear_efficiency: Option<f64>,
    pub min_slice_clear_efficiency: Option<f64>,
    pub min_ideal_ratio: Option<f64>,
    pub max_refused_share: Option<f64>,
    pub max_memory_mib: Option<f64>,
    pub max_resync_s: Option<f64>,
    pub max_in_doubt_ms: Option<f64>,
    pub min_overload_goodput_ratio: Option<f64>,
    pub overload_cancel_p99_ms: Option<f64>,
    pub max_overload_recovery_ms: Option<f64>,
    pub max_memory_growth_ratio: Option<f64>,
}

impl Workload {
    /// Reads and validates a workload file. Each override has the form `dotted.key=TOML value`.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, overrides).with_context(|| format!("invalid workload {}", path.display()))
    }

    pub fn parse(text: &str, overrides: &[String]) -> Result<Self> {
        let mut document = toml::Value::Table(toml::from_str(text)?);
        for assignment in overrides {
            overrides::apply_override(&mut document, assignment)?;
        }
        let workload: Self = document.try_into()?;
        validation::validate_workload(&workload)?;
        Ok(workload)
    }

    /// Multiplies the four inputs that `--scale` applies to.
    pub fn apply_scale(&self, scale: f64) -> Result<Self> {
        ensure!(scale.is_finite() && scale > 0.0, "scale {scale} must be greater than 0");
        let mut scaled = self.clone();
        scaled.book.member_count = (self.book.member_count as f64 * scale).round() as u64;
        scaled.book.offer_count = (self.book.offer_count as f64 * scale).round() as u64;
        scaled.traders.operations_per_s *= scale;
        scaled.proposals.proposals_per_s *= scale;
        validation::validate_sizes(&scaled).with_context(|| format!("scale {scale} is out of range"))?;
        Ok(scaled)
    }

    /// The base rate of trader operations and proposals together.
    pub fn get_requests_per_s(&self) -> f64 {
        self.traders.operations_per_s + self.proposals.proposals_per_s
    }

    /// The posts of the warmup and the measured time, without bursts and events.
    pub(crate) fn estimate_post_count(&self) -> u64 {
        (self.traders.operations_per_s * self.traders.operation_mix.post * (self.warmup_s + self.duration_s))
            as u64
    }

    /// The additional offers of all `bulk_expiry` events.
    pub(crate) fn count_expiring_offers(&self) -> u64 {
        crate::schedule::Schedule::new(self, 0).list_expiry_times_ms(self).count() as u64
    }

    pub fn count_fleets(&self) -> usize {
        self.fleet_classes.iter().map(|class| class.fleet_count).sum()
    }

    /// At least 4 unless the hot set is disabled, so that a loop can have three hot legs.
    pub(crate) fn count_hot_ranks(&self) -> u32 {
        let fraction = self.hot_set.offer_fraction;
        if fraction == 0.0 { 0 } else { ((self.book.offer_count as f64 * fraction).round() as u32).max(4) }
    }
}

/// Returns the spelling of an enum value in the workload file.
pub(crate) fn format_keyword(value: impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|value| value.as_str().map(str::to_owned)).unwrap_or_default()
}

//! The statistics of fleets and traders and the time of the last backup, for the whole cluster.
//!
//! Nine in ten proposals are rejected and never reach the log, so only their gateways can count them. One gateway,
//! the collector, polls the others for what they have counted since it last asked, and copies the sums to a gateway
//! in each zone. No other role takes part. There is no election: two collectors at once each have correct sums.
//!
//! A gateway that crashes loses what it has counted since the last round. See `journal/fleet-statistics.md`.

mod collector;
mod exchange;
mod message;
mod operation_kind;
#[cfg(test)]
mod tests;
mod totals;
mod traders;

use std::collections::{BTreeMap, BTreeSet};

use folkring_api::v1::{self, Reason};
use folkring_book::Subject;

pub use self::exchange::Exchange;
pub use self::message::{FeedState, Statistics, StatisticsMessage};
pub use self::operation_kind::OperationKind;
pub use self::totals::{FirstLedger, FleetCounts, Ledger};
pub use self::traders::{TraderCounters, TraderRegistry};

pub const LATENCY_BUCKETS_S: [f64; 15] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.035, 0.05, 0.1, 0.25, 0.5, 1.0, 5.0];
/// Further subjects are served but not listed.
pub const MAX_LISTED_FLEET_COUNT: usize = 10_000;
/// Exceeds every `Reason` number.
pub const REASON_CAPACITY: usize = 32;
/// The last bucket has no upper bound.
pub const LATENCY_BUCKET_COUNT: usize = LATENCY_BUCKETS_S.len() + 1;
pub const RECENT_LOOP_COUNT: usize = 4;

/// Omits the unspecified reason and those without a count.
fn name_reason_counts(counts: [u64; REASON_CAPACITY]) -> BTreeMap<String, u64> {
    let counts = (0..).zip(counts).skip(1).filter(|(_, count)| *count > 0);
    counts
        .filter_map(|(number, count)| Some((Reason::try_from(number).ok()?.as_str_name().to_owned(), count)))
        .collect()
}

impl Statistics {
    pub fn list_traders(&self) -> Vec<v1::TraderStatistics> {
        self.totals.traders.iter().map(|(subject, counts)| counts.describe_trader(subject)).collect()
    }

    pub fn list_fleets(&self) -> Vec<v1::FleetStatistics> {
        let subjects = BTreeSet::from_iter(self.totals.fleets.keys().chain(self.feeds.keys()));
        subjects.into_iter().map(|subject| self.describe_fleet(subject)).collect()
    }

    fn describe_fleet(&self, subject: &Subject) -> v1::FleetStatistics {
        let counts = self.totals.fleets.get(subject).cloned().unwrap_or_default();
        let feed = self.feeds.get(subject).copied().unwrap_or_default();
        let cleared_count = counts.proposal_counts[Reason::Unspecified as usize];
        v1::FleetStatistics {
            subject: subject.to_string(),
            proposal_count: counts.count_proposals(),
            cleared_count,
            win_rate: cleared_count as f64 / counts.count_proposals().max(1) as f64,
            reason_counts: name_reason_counts(counts.proposal_counts),
            feed_lag_revisions: feed.lag_revisions,
            feed_stream_count: feed.stream_count,
            latency_counts: counts.latency_counts.into(),
            latency_sum_us: counts.latency_sum_us,
        }
    }
}

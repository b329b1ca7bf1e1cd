//! Fleet statistics and the time of the last backup, for the whole cluster.
//!
//! Nine in ten proposals are rejected and never reach the log, so only their gateways can count them. One gateway,
//! the collector, polls the others for what they have counted since it last asked, and copies the sums to a gateway
//! in each zone. No other role takes part. There is no election: two collectors at once each have correct sums.
//!
//! A gateway that crashes loses what it has counted since the last round. See `journal/fleet-statistics.md`.

mod collector;
mod exchange;
mod message;
mod task;
#[cfg(test)]
mod tests;
mod totals;
mod traders;

use std::collections::{BTreeMap, BTreeSet};

use folkring_api::v1::{self, Reason};
use folkring_book::Subject;

pub use self::message::{FeedState, Statistics, StatisticsMessage};
pub use self::task::{StatisticsHandle, StatisticsLink, create_task};
pub use self::totals::FleetCounts;
pub use self::traders::{TraderCounters, TraderRegistry};
use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::fleets::REASON_CAPACITY;
use crate::metrics::LATENCY_BUCKETS_S;

impl Service {
    pub async fn get_fleet_statistics(
        &self,
        caller: &Caller,
        request: v1::GetFleetStatisticsRequest,
    ) -> ApiResult<v1::FleetStatisticsList> {
        let statistics = self.read_statistics(caller, request.whole_cluster).await?;
        let (fleets, traders) = (statistics.list_fleets(), statistics.list_traders());
        Ok(v1::FleetStatisticsList { fleets, traders, latency_bounds_s: LATENCY_BUCKETS_S.into() })
    }

    /// The result has every fleet for an admin or a monitor, and exactly the caller's own for other roles.
    pub async fn read_statistics(&self, caller: &Caller, is_whole_cluster: bool) -> ApiResult<Statistics> {
        let own_subject = (!caller.can_monitor()).then(|| caller.subject.clone());
        if own_subject.is_some() {
            caller.check_book_access()?;
        }
        if !self.try_confirm_caller(caller).await? {
            return Err(ApiError::new(
                Reason::Unavailable,
                "statistics need a leader that confirms the token",
            ));
        }
        let mut statistics = match &own_subject {
            _ if is_whole_cluster => self.statistics.fetch_statistics(own_subject.clone()).await?,
            Some(subject) => {
                let mut statistics = self.fleets.read_fleet_statistics([(subject, &caller.fleet)]);
                statistics.totals.traders = self.fleets.traders.read_counts(Some(subject));
                statistics
            }
            None => self.fleets.read_statistics(),
        };
        if let Some(subject) = own_subject {
            statistics.totals.fleets.entry(subject).or_default();
        }
        Ok(statistics)
    }
}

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

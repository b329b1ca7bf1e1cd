//! Serves the statistics of fleets and traders, which [`folkring_statistics`] sums over the gateways.

mod task;

use folkring_api::v1::{self, Reason};
use folkring_statistics::{LATENCY_BUCKETS_S, Statistics};

pub use self::task::{StatisticsHandle, StatisticsLink, create_task};
use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};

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

//! The mean rates of a run, and their comparison with the workload's `[expected]` table.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::measurements::{Counter, Measurements};
use crate::workload::{Expected, Workload};

/// The relative difference from an `[expected]` rate above which the generator should be investigated.
const EXPECTED_TOLERANCE: f64 = 0.25;

/// Means over the measured time, bursts and faults included.
#[derive(Clone, Debug, Serialize)]
pub struct Rates {
    pub cleared_per_s: f64,
    pub proposals_per_s: f64,
    pub trader_operations_per_s: f64,
    /// Transmissions, with retries and duplicates.
    pub attempts_per_s: f64,
    pub feed_records_per_s: f64,
    pub top_rank_proposals_per_s: f64,
    /// Arrivals that were not sent because the book held no loop.
    pub unbuilt_proposals_per_s: f64,
    pub hot_proposal_share: f64,
    pub recent_proposal_share: f64,
}

impl Rates {
    pub(crate) fn new(workload: &Workload, measurements: &Measurements) -> Self {
        let to_rate = |count: u64| count as f64 / workload.duration_s;
        let proposal_count: u64 = measurements.seconds.iter().map(|second| second.proposal_count).sum();
        let to_share = |counter: Counter| measurements[counter] as f64 / proposal_count.max(1) as f64;
        Self {
            cleared_per_s: measurements.get_cleared_per_s(0.0..workload.duration_s),
            proposals_per_s: to_rate(proposal_count),
            trader_operations_per_s: to_rate(
                measurements.seconds.iter().map(|second| second.trader_operation_count).sum(),
            ),
            attempts_per_s: to_rate(measurements[Counter::Attempts]),
            feed_records_per_s: to_rate(measurements[Counter::FeedRecords]),
            top_rank_proposals_per_s: to_rate(measurements[Counter::TopRankProposals]),
            unbuilt_proposals_per_s: to_rate(measurements[Counter::UnbuiltProposals]),
            hot_proposal_share: to_share(Counter::HotProposals),
            recent_proposal_share: to_share(Counter::RecentProposals),
        }
    }

    pub fn get_requests_per_s(&self) -> f64 {
        self.proposals_per_s + self.trader_operations_per_s
    }

    /// Describes each rate of a reference run at `scale` that is far from the workload's `[expected]` table.
    pub fn compare_with_expected(&self, expected: &Expected, scale: f64) -> Vec<String> {
        let rows = [
            ("cleared_per_s", expected.cleared_per_s, self.cleared_per_s),
            ("feed_records_per_s", expected.feed_records_per_s, self.feed_records_per_s),
            ("top_rank_proposals_per_s", expected.top_rank_proposals_per_s, self.top_rank_proposals_per_s),
        ];
        let describe_row = |(key, expected, actual): (&str, Option<f64>, f64)| {
            let expected = expected? * scale;
            ((actual - expected).abs() > EXPECTED_TOLERANCE * expected).then(|| {
                format!("the reference run has {key} = {actual:.0}, expected {expected:.0} at scale {scale}")
            })
        };
        rows.into_iter().filter_map(describe_row).collect()
    }
}

impl Display for Rates {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "per second: {:.0} cleared of {:.0} proposals, {:.0} trader operations, {:.0} feed records\n\
             proposals: {:.1}% with a hot leg, {:.1}% with a recent leg, {:.0} per second on the top rank",
            self.cleared_per_s,
            self.proposals_per_s,
            self.trader_operations_per_s,
            self.feed_records_per_s,
            self.hot_proposal_share * 100.0,
            self.recent_proposal_share * 100.0,
            self.top_rank_proposals_per_s,
        )
    }
}

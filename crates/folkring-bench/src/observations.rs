//! The measurements that depend on the phase of a request's scheduled time.
//!
//! A fault excludes the requests from its start to its recovery deadline. If another program injects it, its
//! real start is known only after the run, so observations are kept until then.

use crate::generator::ProposalAttributes;
use crate::measurements::{ClearCounts, Counter, Measurements, Series, get_or_extend};
use crate::schedule::{Phase, Schedule};

const TOP_RANK_COUNT: u32 = 100;

/// A time of `None` means that the event never occurred.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Observation {
    /// What the workload's client saw.
    Result {
        series: Series,
        latency_us: Option<u64>,
    },
    /// A clearable proposal.
    Clearing {
        attributes: ProposalAttributes,
        leg_count: u8,
        is_cleared: bool,
        is_undetermined: bool,
    },
    FeedLag {
        lag_us: Option<u64>,
    },
    /// A proposal got its final state, or one of its offers accepted a cancel.
    Resolution {
        resolved_at_us: Option<u64>,
    },
}

impl Measurements {
    pub fn record_observation(&mut self, schedule: &Schedule, scheduled_us: u64, observation: Observation) {
        if schedule.has_provisional_faults {
            return self.deferred_observations.push((scheduled_us, observation));
        }
        let get_phase = || schedule.get_phase(scheduled_us);
        match observation {
            Observation::Result { series, latency_us } => {
                self.count_result(get_phase(), series, scheduled_us, latency_us)
            }
            Observation::Clearing { attributes, leg_count, is_cleared, is_undetermined } => {
                let (sample, class_index) =
                    (ClearCounts::from_result(is_cleared), attributes.class_index.into());
                match get_phase() {
                    Phase::Ordinary => {
                        self[Counter::UndeterminedProposals] += u64::from(is_undetermined);
                        self.count_clearing(attributes, leg_count, sample);
                    }
                    Phase::Overload if schedule.is_other_class_overloaded(scheduled_us, class_index) => {
                        *get_or_extend(&mut self.efficiency.by_class_in_overload, class_index) += sample;
                    }
                    _ => {}
                }
            }
            Observation::FeedLag { lag_us } if get_phase() == Phase::Ordinary => {
                self.record_latency(Series::FeedLag, scheduled_us, lag_us)
            }
            Observation::FeedLag { .. } => {}
            Observation::Resolution { resolved_at_us } => {
                if let Some(deadline_us) = schedule.find_next_deadline_us(scheduled_us) {
                    let delay_ms =
                        resolved_at_us.map(|time_us| time_us.saturating_sub(deadline_us) as f64 / 1e3);
                    self.in_doubt_ms = self.in_doubt_ms.max(delay_ms.unwrap_or(f64::INFINITY));
                }
            }
        }
    }

    fn count_result(&mut self, phase: Phase, series: Series, scheduled_us: u64, latency_us: Option<u64>) {
        match phase {
            Phase::Ordinary => {
                self[Counter::OrdinaryRequests] += 1;
                self[Counter::OrdinaryFailures] += u64::from(latency_us.is_none());
                self.record_latency(series, scheduled_us, latency_us);
                if series == Series::HotCancel {
                    self.record_latency(Series::Cancel, scheduled_us, latency_us);
                }
            }
            Phase::Overload if matches!(series, Series::Cancel | Series::HotCancel) => {
                self.record_latency(Series::OverloadCancel, scheduled_us, latency_us);
            }
            _ => {}
        }
    }

    fn count_clearing(&mut self, attributes: ProposalAttributes, leg_count: u8, sample: ClearCounts) {
        let counts = &mut self.efficiency;
        counts.overall += sample;
        *get_or_extend(&mut counts.by_leg_count, leg_count.into()) += sample;
        *get_or_extend(&mut counts.by_class, attributes.class_index.into()) += sample;
        if attributes.best_hot_rank.is_some_and(|rank| rank < TOP_RANK_COUNT) {
            counts.top_ranks += sample;
        }
        if attributes.has_old_snapshot {
            counts.old_snapshots += sample;
        }
    }
}

//! Turns the events in the life of requests into measurements.

use std::sync::Arc;

use folkring_checker::event::{Commit, Operation, Outcome};
use rustc_hash::FxHashMap;

use super::Context;
use super::dispatcher::Observer;
use super::efficiency::{EfficiencyTracker, Verdict};
use super::handoff::HandoffSender;
use super::progress::LagSample;
use super::replica::Replica;
use super::request::{PendingRequest, Purpose};
use crate::clock::ms_to_us;
use crate::measurements::{Counter, GatewayMeasurements, Measurements, Series};
use crate::observations::Observation;
use crate::schedule::{Phase, Schedule};
use crate::stalls::Sample;
use crate::system::Response;

/// Each generator measures the feed lag of about this many changes per second, on every stream.
const LAG_SAMPLES_PER_S: f64 = 200.0;
/// An estimate, which only sets the sampling interval of the feed lag.
const PROPOSALS_PER_CLEARED_LOOP: f64 = 10.0;
/// The most cancels per worker and fault that test the offers of in-doubt proposals.
const MAX_CANCEL_PROBES: usize = 64;

/// The state that a [`Recorder`] accumulates.
pub(crate) struct Records {
    pub measurements: Measurements,
    pub efficiency: EfficiencyTracker,
    pub handoffs: HandoffSender,
    pub reason_counts: FxHashMap<&'static str, u64>,
    pub acknowledged_revision: u64,
    pub loaded_offer_count: u64,
    /// The reason for which a post of the initial book was rejected.
    pub load_rejection: Option<&'static str>,
    /// Hot ranks whose post did not commit.
    pub unclaimed_ranks: Vec<u32>,
    /// Cancels to send, each with the scheduled time of the proposal that it tests.
    pub cancel_probes: Vec<(Operation, u64)>,
    pub by_server: FxHashMap<Arc<str>, GatewayMeasurements>,
    /// By the number of faults that were planned to have started.
    probe_counts: FxHashMap<usize, usize>,
    commit_count: u64,
}

impl Records {
    pub fn new(context: &Context) -> Self {
        Self {
            measurements: Measurements::default(),
            efficiency: EfficiencyTracker::new(),
            handoffs: HandoffSender::new(&context.mailboxes),
            reason_counts: FxHashMap::default(),
            acknowledged_revision: 0,
            loaded_offer_count: 0,
            load_rejection: None,
            unclaimed_ranks: Vec::new(),
            cancel_probes: Vec::new(),
            by_server: FxHashMap::default(),
            probe_counts: FxHashMap::default(),
            commit_count: 0,
        }
    }
}

pub(crate) struct Recorder<'a> {
    pub context: &'a Context,
    pub worker_index: usize,
    pub schedule: &'a Schedule,
    pub replica: &'a Replica,
    pub records: &'a mut Records,
}

impl Observer for Recorder<'_> {
    fn handle_attempt(&mut self, request: &PendingRequest, now_us: u64) {
        if !self.schedule.measured_us().contains(&now_us) {
            return;
        }
        let measurements = &mut self.records.measurements;
        measurements[Counter::Attempts] += 1;
        let second = measurements.get_second_mut(now_us - self.schedule.measured_us().start);
        match request.purpose {
            _ if request.attempt_count > 1 => return,
            Purpose::Trader { .. } => second.trader_operation_count += 1,
            Purpose::Proposal(attributes) => {
                second.proposal_count += 1;
                measurements[Counter::HotProposals] += u64::from(attributes.best_hot_rank.is_some());
                measurements[Counter::TopRankProposals] += u64::from(attributes.best_hot_rank == Some(0));
                measurements[Counter::RecentProposals] += u64::from(attributes.has_recent_leg);
            }
            _ => return,
        }
        if self.schedule.get_phase(request.scheduled_us) != Phase::Overload {
            let scheduled_us = request.scheduled_us;
            measurements.record_latency(Series::SendDelay, scheduled_us, Some(now_us - scheduled_us));
        }
    }

    fn handle_failed_attempt(&mut self, response: &Response, now_us: u64) {
        *self.records.reason_counts.entry(response.reason).or_default() +=
            u64::from(now_us >= self.schedule.measured_us().start);
        if let Some(offset_us) = self.schedule.get_offset_us(now_us) {
            let second = self.records.measurements.get_second_mut(offset_us);
            second.failed_attempt_count += 1;
            second.refused_attempt_count += u64::from(response.outcome == Outcome::Refused);
        }
        if let Some(server) = self.count_answer(response, now_us) {
            server.failed_attempt_count += 1;
        }
    }

    fn handle_failure(&mut self, request: &PendingRequest, now_us: u64) {
        self.record_result(request, None, now_us);
    }

    fn handle_verdict(&mut self, request: &PendingRequest, response: &Response, now_us: u64) {
        if let Some(server) = self.count_answer(response, now_us)
            && let (Outcome::Committed(_), Purpose::Proposal(_), 1) =
                (&response.outcome, request.purpose, request.attempt_count)
        {
            server.cleared.record_latency(Some(now_us - request.scheduled_us));
            if let Some(times) = self.list_stage_times(request, response, now_us) {
                let measurements = &mut self.records.measurements;
                measurements
                    .stall_free
                    .add_sample(request.scheduled_us, Sample::Stages(Box::new(times.clone())));
                measurements.stage_samples.push(times);
            }
        }
        if let Purpose::Trader { series: Series::Cancel | Series::HotCancel, .. } = request.purpose
            && let Some(sample) = self.list_stage_times(request, response, now_us)
            && self.schedule.get_phase(request.scheduled_us) == Phase::Overload
        {
            self.records.measurements.overload_cancel_stage_samples.push(sample);
        }
        match (&response.outcome, request.purpose) {
            (Outcome::Committed(commit), _) => self.record_commit(request, commit, now_us),
            (_, Purpose::Load) => self.records.load_rejection = Some(response.reason),
            _ if now_us < self.schedule.measured_us().start => {}
            _ => *self.records.reason_counts.entry(response.reason).or_default() += 1,
        }
        if !request.has_failed {
            self.record_result(request, Some(response), now_us);
        }
        self.record_resolution(request, Some(now_us));
    }
}

impl Recorder<'_> {
    /// Returns the measurements of the server that sent `response`, after the warmup.
    fn count_answer(&mut self, response: &Response, now_us: u64) -> Option<&mut GatewayMeasurements> {
        let name = response.server_name.as_ref().filter(|_| now_us >= self.schedule.measured_us().start)?;
        let server = self.records.by_server.entry(Arc::clone(name)).or_default();
        server.attempt_count += 1;
        Some(server)
    }

    fn list_stage_times(
        &self,
        request: &PendingRequest,
        response: &Response,
        now_us: u64,
    ) -> Option<crate::system::StageTimes> {
        (!response.stage_times.is_empty() && self.schedule.measured_us().contains(&request.scheduled_us))
            .then(|| {
                let system_us = response.stage_times.iter().map(|(_, duration_us)| duration_us).sum();
                let generator =
                    ("generator".to_owned(), (now_us - request.scheduled_us).saturating_sub(system_us));
                [&[generator], &response.stage_times[..]].concat()
            })
    }

    fn record_commit(&mut self, request: &PendingRequest, commit: &Commit, now_us: u64) {
        let (records, Context { progress, workload, options, .. }) = (&mut *self.records, self.context);
        records.acknowledged_revision = records.acknowledged_revision.max(commit.revision);
        if matches!(request.purpose, Purpose::Load) {
            records.loaded_offer_count += 1;
            return;
        }
        progress.record_submit_time(commit.revision, request.first_sent_us);
        records.efficiency.submit_times.push_entry(commit.revision, request.first_sent_us);
        match request.purpose {
            Purpose::Proposal(attributes) => {
                records.measurements[Counter::ClearedInvalidProposals] += u64::from(!attributes.is_valid);
                if let Some(offset_us) = self.schedule.get_offset_us(now_us) {
                    let latency_us = now_us - request.scheduled_us;
                    records.measurements.record_clearing(offset_us, request.scheduled_us, latency_us);
                }
            }
            // The cancel of a closed offer changes nothing, so it has no feed lag.
            Purpose::Trader { .. }
                if commit.offer.as_ref().is_none_or(|offer| offer.version == commit.revision) => {}
            _ => return,
        }
        records.commit_count += 1;
        let commits_per_s = (workload.traders.operations_per_s
            + workload.proposals.proposals_per_s / PROPOSALS_PER_CLEARED_LOOP)
            / options.generator_count as f64;
        if records.commit_count.is_multiple_of((commits_per_s / LAG_SAMPLES_PER_S) as u64 + 1) {
            let (revision, scheduled_us) = (commit.revision, request.scheduled_us);
            progress.add_lag_sample(LagSample { revision, scheduled_us });
        }
    }

    /// Records the result that the workload's client saw. `response` is `None` if it ran out of attempts.
    fn record_result(&mut self, request: &PendingRequest, response: Option<&Response>, now_us: u64) {
        let is_committed = response.is_some_and(|response| matches!(response.outcome, Outcome::Committed(_)));
        let series = match request.purpose {
            Purpose::Trader { series, claimed_rank } => {
                self.records.unclaimed_ranks.extend(claimed_rank.filter(|_| !is_committed));
                series
            }
            Purpose::Proposal(_) => {
                self.classify_proposal(request, response, is_committed, now_us);
                if is_committed { Series::Cleared } else { Series::Rejected }
            }
            _ => return,
        };
        let result =
            Observation::Result { series, latency_us: response.map(|_| now_us - request.scheduled_us) };
        self.records.measurements.record_observation(self.schedule, request.scheduled_us, result);
    }

    fn classify_proposal(
        &mut self,
        request: &PendingRequest,
        response: Option<&Response>,
        is_cleared: bool,
        now_us: u64,
    ) {
        let (Purpose::Proposal(attributes), Operation::Propose { legs, .. }) =
            (request.purpose, &request.operation)
        else {
            return;
        };
        // With `ID_CONFLICT`, a duplicate with a changed payload arrived first and cleared under this id.
        if !attributes.is_valid
            || !self.schedule.measured_us().contains(&request.scheduled_us)
            || response.is_some_and(|response| response.reason == "ID_CONFLICT")
        {
            return;
        }
        let limit_us = self.context.workload.pass.cleared_p99_ms.map_or(u64::MAX, ms_to_us);
        let cutoff_us = now_us.min(request.scheduled_us.saturating_add(limit_us));
        let verdict = Verdict {
            attributes,
            is_cleared,
            scheduled_us: request.scheduled_us,
            received_at_us: now_us,
            cutoff_us,
            known_revision: response
                .filter(|_| cutoff_us == now_us)
                .map_or(0, |response| response.current_version),
            offer_versions: legs.iter().map(|leg| (leg.offer_id, leg.version)).collect(),
            leg_index: response.and_then(|response| response.leg_index).unwrap_or(0),
        };
        let builder_index = request.builder_index.unwrap_or(self.worker_index);
        self.records.handoffs.send_verdict(&self.context.mailboxes, builder_index, verdict);
    }

    /// Measures `max_in_doubt_ms`. `resolved_at_us` is `None` if the request never got a final result.
    pub fn record_resolution(&mut self, request: &PendingRequest, resolved_at_us: Option<u64>) {
        let (records, faults_us) = (&mut *self.records, &self.schedule.faults_us);
        let scheduled_us = match request.purpose {
            Purpose::CancelProbe { proposal_scheduled_us } => proposal_scheduled_us,
            Purpose::Proposal(_) if !faults_us.is_empty() => request.scheduled_us,
            _ => return,
        };
        records.measurements.record_observation(
            self.schedule,
            scheduled_us,
            Observation::Resolution { resolved_at_us },
        );
        if request.is_in_doubt
            && let Operation::Propose { legs, .. } = &request.operation
            && let started_count = faults_us.partition_point(|fault| Some(fault.start) <= resolved_at_us)
            && let probe_count = records.probe_counts.entry(started_count).or_default()
            && *probe_count < MAX_CANCEL_PROBES
            && let Some(entry) = legs.iter().find_map(|leg| self.replica.get_entry(leg.offer_id))
        {
            *probe_count += 1;
            let cancel = Operation::Cancel { offer_id: entry.offer_id, member_id: entry.member_id.into() };
            records.cancel_probes.push((cancel, scheduled_us));
        }
    }
}

//! Executes `accept-surviving-disks`: lets the running sequencers continue without losing an acknowledged write.
//!
//! A write is acknowledged only after a majority of each touched shard has synced it, so the shards have what the
//! surviving sequencers may lack. The sequencer with the longest log asks every machine but the `lost_machines` for its
//! map, pauses the replicas of the newest one and takes a `survey` of their positions.
//!
//! If a majority of the voters still have logs, every voter and replica runs, and no replica is beyond
//! the longest log, that log simply continues. Otherwise the sequencer reads the replicas' last slices, and `merge` turns
//! them into the snapshot with which a new [`LogGeneration`] starts. Nothing changes before that snapshot is complete, and
//! the replicas have stored their parts of it through a `reservation`.
//!
//! The leader of a striped log runs the same recovery when a body is lost, but always starts a new generation.
//!
//! The replicas are used only through [`RecoveryRequest`]. See `journal/log-recovery.md`.

mod coverage;
mod cut;
mod lost_machines;
mod merge;
mod outdated_shards;
mod pending_requests;
mod reading;
mod reservation;
mod suffixes;
mod survey;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkring_consensus::Consensus;
use folkring_role::{Context, Pacer};
use folkring_wire::admin::LOG_RECOVERY_TIMEOUT;
use folkring_wire::batch::LogGeneration;
use folkring_wire::recovery::{
    Acceptance, AcceptanceRequest, AcceptanceResult, LogEnd, LogExcerpt, RecoveryReply, RecoveryRequest,
    ReplicaSummary,
};
use folkring_wire::{ClusterMap, Instant, MachineId, Message, NodeId, Role, ShardId};

use self::lost_machines::{check_absent_machines, check_silent_share};
use self::pending_requests::PendingRequests;
use self::reading::Reading;
use self::reservation::Reservation;
use self::survey::{ReplicaStates, Survey};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Initiator {
    /// The sender of the newest request, while no sequencer leads.
    Operator(NodeId),
    /// The leader of a log that has stalled. It knows the newest map, so absent machines need not be declared lost.
    Leader { term: u64, is_commanded: bool },
}

/// One attempt. Pass it the replies, and call [`Self::poll`] until that returns a result.
pub struct LogRecovery {
    attempt_id: u64,
    pub initiator: Initiator,
    pub request: AcceptanceRequest,
    progressed_at: Instant,
    /// When a reply last came from another machine.
    heard_at: Instant,
    /// When such a reply last ended a silence of more than `health_timeout`.
    resumed_at: Instant,
    /// Adds one `shard_tick` per round of requests, so that a long merge makes no replica look silent.
    request_duration: Duration,
    request_pacer: Pacer,
    /// The newest generation that a replica is known to have entered.
    followed_generation: LogGeneration,
    /// The most sequencers that were heard at one time.
    sequencer_count: usize,
    states: ReplicaStates,
    /// The nodes that have no newer map than this sequencer.
    responders: BTreeMap<NodeId, MachineId>,
    /// The `request_duration` at the last addition to `responders`.
    response_time: Duration,
    /// Each replica's last summary, and the `request_duration` at its arrival.
    summaries: BTreeMap<NodeId, (ReplicaSummary, Duration)>,
    pending_requests: PendingRequests,
    reading: Option<Reading>,
    reservation: Option<Reservation>,
}

fn list_replicas(context: &Context) -> Vec<(NodeId, ShardId)> {
    let replicas = context.map().nodes.iter().filter_map(|(&node_id, spec)| match spec.role {
        Role::Shard(shard_id) => Some((node_id, shard_id)),
        _ => None,
    });
    replicas.collect()
}

impl LogRecovery {
    pub fn new(context: &Context, initiator: Initiator, request: AcceptanceRequest) -> Self {
        Self {
            attempt_id: context.incarnation.wrapping_add(context.now.0),
            initiator,
            request,
            progressed_at: context.now,
            heard_at: context.now,
            resumed_at: context.now,
            request_duration: Duration::ZERO,
            followed_generation: LogGeneration::default(),
            request_pacer: Pacer::default(),
            sequencer_count: 0,
            states: ReplicaStates::new(),
            responders: context
                .get_own_spec()
                .map(|spec| (context.node_id, spec.machine_id))
                .into_iter()
                .collect(),
            response_time: Duration::ZERO,
            summaries: BTreeMap::new(),
            pending_requests: PendingRequests::default(),
            reading: None,
            reservation: None,
        }
    }

    /// The sender of an equal request receives the result of this attempt.
    pub fn handle_repeated_request(
        &mut self,
        context: &mut Context,
        from: NodeId,
        request: &AcceptanceRequest,
    ) {
        if request.lost_machines == self.request.lost_machines
            && request.is_confirmed == self.request.is_confirmed
        {
            self.initiator = Initiator::Operator(from);
        } else {
            let reason = "an earlier command with other options is still running; repeat this one";
            context.send_message(from, Message::DisksAccepted(Err(reason.to_owned())));
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        from: NodeId,
        attempt_id: u64,
        reply: RecoveryReply,
    ) {
        if attempt_id != self.attempt_id {
            return;
        }
        let get_machine = |node_id| context.map().nodes.get(&node_id).map(|spec| spec.machine_id);
        if get_machine(from) != get_machine(context.node_id) {
            if context.now > self.heard_at + context.settings.health_timeout() {
                self.resumed_at = context.now;
            }
            self.heard_at = context.now;
        }
        self.pending_requests.record_reply(from, &reply);
        match reply {
            RecoveryReply::Probed { .. } => {}
            RecoveryReply::Map { newer_map } => self.record_map(context, from, newer_map),
            RecoveryReply::Paused(summary) => {
                self.summaries.insert(from, (summary, self.request_duration));
                let is_known = self.states.get(&from).is_some_and(|state| state.get_summary() == summary);
                if !is_known && self.reading.is_none() && self.pending_requests.try_start_request(from) {
                    let request = RecoveryRequest::ReadState { map_version: context.map().version };
                    context.send_message(from, Message::Recover { attempt_id, request });
                }
            }
            RecoveryReply::State { state, newer_map } => {
                self.record_map(context, from, newer_map);
                let generation = LogGeneration::from_index(state.position.index);
                if state.has_data && generation > self.followed_generation && self.reading.is_none() {
                    // The survey starts again, after the other replicas have entered that generation too.
                    *self = Self {
                        attempt_id: self.attempt_id.wrapping_add(1),
                        followed_generation: generation,
                        sequencer_count: self.sequencer_count,
                        ..Self::new(context, self.initiator, self.request.clone())
                    };
                    return;
                }
                self.summaries.insert(from, (state.get_summary(), self.request_duration));
                if self.states.insert(from, *state).is_none() {
                    self.progressed_at = context.now;
                }
            }
            RecoveryReply::Excerpt { cursor, page, next_cursor } => {
                if let Some(reading) = &mut self.reading {
                    reading.add_page(from, cursor, page, next_cursor);
                    self.progressed_at = context.now;
                }
            }
            RecoveryReply::DiskFull => {
                self.reservation.iter_mut().for_each(|reservation| reservation.record_full_disk(from))
            }
            RecoveryReply::Reserved { page_count } => {
                if self.reservation.as_mut().is_some_and(|pending| pending.record_reply(from, page_count)) {
                    self.progressed_at = context.now;
                }
            }
        }
    }

    fn record_map(&mut self, context: &mut Context, from: NodeId, newer_map: Option<Arc<ClusterMap>>) {
        if let Some(spec) = context.map().nodes.get(&from)
            && self.responders.insert(from, spec.machine_id).is_none()
        {
            self.response_time = self.request_duration;
        }
        newer_map.iter().for_each(|map| context.update_map(map));
    }

    /// Adds the excerpt of this sequencer's own log.
    pub fn add_excerpt(&mut self, sequencer: NodeId, attempt_id: u64, excerpt: LogExcerpt) {
        if let Some(reading) = self.reading.as_mut().filter(|_| attempt_id == self.attempt_id) {
            reading.excerpts.insert(sequencer, excerpt);
        }
    }

    /// Returns the result once the attempt has ended.
    pub fn poll(&mut self, context: &mut Context, consensus: &mut Consensus) -> Option<AcceptanceResult> {
        let Some(result) = self.advance_attempt(context, consensus).transpose() else {
            self.send_requests(context);
            return None;
        };
        self.finish_attempt(context, &result);
        Some(result)
    }

    /// Returns `None` while replies are missing.
    fn advance_attempt(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
    ) -> Result<Option<Acceptance>, String> {
        if let Initiator::Leader { term, .. } = self.initiator {
            if !consensus.is_leader() || consensus.term() != term {
                return Err("the leader has changed; repeat the command".to_owned());
            }
        } else if let Some(leader) = consensus.get_leader() {
            return Err(format!("sequencer {leader} is the leader, so no disk has to be accepted"));
        } else if !consensus.can_accept_disks() {
            return Err("a sequencer with a longer log has started; repeat the command".to_owned());
        }
        if context.now >= self.progressed_at + LOG_RECOVERY_TIMEOUT {
            return Err(format!("no page of a log was transferred for {LOG_RECOVERY_TIMEOUT:?}"));
        }
        // A page on a slow link delays the other sequencers' messages, so their absence counts only after it has arrived.
        // The first reply after that delay need not be progress, and can precede those messages.
        let sequencer_count = consensus.list_live_sequencers().len();
        self.sequencer_count = self.sequencer_count.max(sequencer_count);
        if sequencer_count < self.sequencer_count
            && (context.now < self.progressed_at.max(self.resumed_at) + context.settings.health_timeout()
                || context.now > self.heard_at + context.settings.shard_tick() * 2)
        {
            return Ok(None);
        }
        if self.reading.is_some() {
            return self.finish_reading(context, consensus);
        }
        let is_complete = list_replicas(context).iter().all(|(replica, _)| self.states.contains_key(replica));
        // The state of a replica that still confirms its pause is in transit.
        let reply_times = (self.summaries.iter())
            .filter(|(replica, _)| !self.states.contains_key(replica))
            .map(|(_, &(_, reply_time))| reply_time);
        let deadline =
            reply_times.fold(self.response_time, Duration::max) + context.settings.health_timeout();
        // The nodes of one machine can have different maps, so one answer per machine suffices only at the deadline.
        let have_all_answered =
            context.map().nodes.keys().all(|node_id| self.responders.contains_key(node_id));
        if !(is_complete && have_all_answered) && self.request_duration <= deadline {
            return Ok(None);
        }
        let lost_machines = &self.request.lost_machines;
        match self.initiator {
            Initiator::Leader { is_commanded: false, .. } if !self.request.is_confirmed => {
                check_silent_share(context.map(), &self.responders)?
            }
            Initiator::Leader { .. } if lost_machines.is_empty() => {}
            _ => check_absent_machines(context.map(), &self.responders, lost_machines)?,
        }
        if !consensus.has_surviving_majority() {
            consensus.plan_new_membership(context, context.map(), lost_machines)?;
        }
        // A surviving disk may be old. An absent node can then have committed entries whose indexes this log would use again.
        let is_any_node_absent =
            !is_complete || !consensus.are_all_voters_running() || !lost_machines.is_empty();
        let mut survey =
            Survey::new(context.map(), &self.states, lost_machines, consensus.log(), is_any_node_absent)?;
        let may_continue_log = matches!(self.initiator, Initiator::Operator(_)) && !is_any_node_absent;
        if survey.is_within_log(consensus.log())? && consensus.has_surviving_majority() && may_continue_log {
            let generation = LogGeneration::from_index(consensus.applied().index());
            let mut acceptance = survey.describe_acceptance(consensus.log(), generation);
            if let Some(last) = consensus.log().list_uncommitted_batches().last() {
                acceptance.end = LogEnd { revision: last.position.revision, log_time: last.log_time };
            }
            if self.request.is_confirmed {
                consensus.accept_surviving_disks(context);
            }
            return Ok(Some(acceptance));
        }
        survey.add_outdated_shards(&self.states)?;
        let last_generation = survey.find_last_generation().max(consensus.find_last_generation());
        let reading = Reading::new(survey, LogGeneration(last_generation.0 + 1), lost_machines)?;
        consensus.log().start_excerpt(context, self.attempt_id, reading.filter.clone());
        self.reading = Some(reading);
        Ok(None)
    }

    fn finish_reading(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
    ) -> Result<Option<Acceptance>, String> {
        let reading @ Reading { survey, generation, first_map, excerpts, .. } =
            self.reading.as_ref().expect("the caller has checked reading");
        let lost_machines = &self.request.lost_machines;
        if context.map().version != survey.map.version {
            return Err("a node with a newer cluster map has started; repeat the command".to_owned());
        }
        for (replica, state) in &survey.states {
            let (newest, reply_time) = self.summaries[replica];
            if newest.reserved_generation >= *generation && newest.reserving_attempt_id != self.attempt_id {
                return Err("another sequencer has also executed the command; repeat it".to_owned());
            }
            let is_silent = self.request_duration > reply_time + context.settings.health_timeout() * 2;
            let is_awaited = match &self.reservation {
                Some(reservation) => reservation.is_awaiting(*replica),
                None => !excerpts.contains_key(replica),
            };
            if newest.position != state.position || is_silent && is_awaited {
                return Err(format!("replica node {replica} has stopped or restarted; repeat the command"));
            }
        }
        if let Some(reservation @ Reservation { snapshot, .. }) = &self.reservation {
            reservation.check_disk_space(survey)?;
            if !reservation.is_complete() {
                return Ok(None);
            }
            if *snapshot.state.membership
                != consensus.plan_new_membership(context, first_map, lost_machines)?
            {
                return Err("a sequencer has started or stopped; repeat the command".to_owned());
            }
            let acceptance = survey.describe_acceptance(consensus.log(), *generation);
            consensus.start_generation(context, snapshot);
            return Ok(Some(acceptance));
        }
        if survey.states.keys().chain([&context.node_id]).all(|source| excerpts.contains_key(source)) {
            let membership = consensus.plan_new_membership(context, first_map, lost_machines)?;
            let snapshot = merge::build_snapshot(reading, consensus.log(), membership)?;
            if !self.request.is_confirmed {
                return Ok(Some(survey.describe_acceptance(consensus.log(), *generation)));
            }
            self.reservation = Some(Reservation::new(context, survey, snapshot));
            self.request_pacer = Pacer::default();
        }
        Ok(None)
    }

    fn send_requests(&mut self, context: &mut Context) {
        let mut requests = Vec::new();
        if self.request_pacer.poll_periodic(context, context.settings.shard_tick()) {
            if self.reading.is_none() {
                let node_ids =
                    context.map().nodes.keys().filter(|node_id| !self.responders.contains_key(node_id));
                let request = RecoveryRequest::ReadMap { map_version: context.map().version };
                requests.extend(node_ids.map(|&node_id| (node_id, request.clone())));
            }
            self.request_duration += context.settings.shard_tick();
            let pause = RecoveryRequest::Pause { generation: self.followed_generation };
            requests.extend(list_replicas(context).into_iter().map(|(replica, _)| (replica, pause.clone())));
            requests.extend(self.pending_requests.list_probes());
        }
        let mut due_requests = Vec::new();
        if let Some(reading) = &mut self.reading {
            due_requests.extend(reading.take_due_requests(context));
        }
        if let Some(reservation) = &mut self.reservation {
            due_requests.extend(reservation.take_due_requests(context));
        }
        due_requests.retain(|&(replica, _)| self.pending_requests.try_start_request(replica));
        for (replica, request) in requests.into_iter().chain(due_requests) {
            context.send_message(replica, Message::Recover { attempt_id: self.attempt_id, request });
        }
    }

    fn finish_attempt(&self, context: &mut Context, result: &AcceptanceResult) {
        let reading = self.reading.as_ref().filter(|_| result.is_ok() && self.request.is_confirmed);
        for (replica, shard_id) in list_replicas(context) {
            let request = reading.and_then(|Reading { generation, .. }| {
                let last_index = self.reservation.as_ref()?.find_last_kept_index(shard_id)?;
                Some(RecoveryRequest::ResumeIn { generation: *generation, last_index })
            });
            let request = request.unwrap_or(RecoveryRequest::Resume);
            context.send_message(replica, Message::Recover { attempt_id: self.attempt_id, request });
        }
        if let Err(reason) = result {
            tracing::warn!(reason, "the surviving disks were not accepted");
            context.count_event("sequencer_disk_acceptances_refused");
        }
    }
}

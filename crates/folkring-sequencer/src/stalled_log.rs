//! Recovers a striped log that no shard can follow, because an ordered body is lost.
//!
//! That takes the loss of two log servers and of the body's proxy. The leader cannot tell it from a long outage of those, but
//! a recovery is safe at any time, and drops only writes that nobody has seen. It proceeds in three steps:
//!
//! 1. When no shard that delays the stable revision has advanced for `replacement_delay`, or at the operator's command, it makes a dry run.
//! 2. If that succeeds and the log still stalls, it commits a map that *seals* the log. No leader of a sealed log counts
//!    further reports, so nothing is acknowledged or shown that the survey has missed.
//! 3. Any leader of a sealed log runs the recovery until a new generation starts. A seal is never removed, because an earlier
//!    leader may have built that generation already.
//!
//! See `journal/stable-prefix.md`.

use std::time::Duration;

use folkring_book::Revision;
use folkring_consensus::Consensus;
use folkring_recovery::{Initiator, LogRecovery};
use folkring_role::Context;
use folkring_wire::recovery::{AcceptanceRequest, AcceptanceResult};
use folkring_wire::{Instant, Message, NodeId};

use crate::leader::Leader;

/// In `health_timeout`s: the shortest stall after which the leader starts by itself, and at a command.
const MIN_AUTOMATIC_TIMEOUT_COUNT: u32 = 5;
const MIN_COMMAND_TIMEOUT_COUNT: u32 = 1;

/// The state of one leader.
#[derive(Default)]
pub(crate) struct StallMonitor {
    /// The stable revision and each shard's durable one, and since when they have not changed while a commit was unstable.
    stall: Option<(Vec<Revision>, Instant)>,
    next_attempt_at: Instant,
    /// After a successful dry run. The replicas were paused during it, so they first get time to advance.
    seal_at: Option<Instant>,
    command: Option<(NodeId, AcceptanceRequest)>,
    /// Of the last attempt that failed.
    refusal: Option<String>,
}

impl StallMonitor {
    fn measure_stall(&self, context: &Context) -> Duration {
        self.stall.as_ref().map_or(Duration::ZERO, |&(_, since)| context.now.duration_since(since))
    }

    pub fn describe_problem(&self, context: &Context) -> Option<String> {
        let refusal =
            self.refusal.as_ref().map(|refusal| format!(", but the last attempt failed: {refusal}"));
        (self.measure_stall(context) > context.settings.health_timeout() * 2).then(|| {
            format!(
                "no shard has advanced for {} s. If log servers have lost a body, the leader recovers the log from the shards{}",
                self.measure_stall(context).as_secs(),
                refusal.unwrap_or_default()
            )
        })
    }

    pub fn handle_command(&mut self, context: &mut Context, from: NodeId, request: AcceptanceRequest) {
        if self.measure_stall(context) < context.settings.health_timeout() * MIN_COMMAND_TIMEOUT_COUNT {
            let reason =
                format!("sequencer {} is the leader, so no disk has to be accepted", context.node_id);
            return context.send_message(from, Message::DisksAccepted(Err(reason)));
        }
        (self.command, self.next_attempt_at) = (Some((from, request)), context.now);
    }

    /// Returns an attempt that must start now. No other may be running.
    pub fn poll(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        leader: &mut Leader,
    ) -> Option<LogRecovery> {
        let (state, durability) = (consensus.applied(), leader.durability.durability());
        let is_sealed = state.map.extension.is_log_sealed;
        let is_unstable =
            durability.stable_revision < state.position.revision && !state.map.wide().stripes.is_empty();
        // A shard beyond the stable revision does not delay it, and can advance while another lacks a body.
        let progress = || {
            let revisions = durability.shard_revisions.iter().chain([&durability.stable_revision]);
            revisions.map(|&revision| revision.min(durability.stable_revision))
        };
        // A map resets the durable revisions for a moment.
        let has_advanced = self
            .stall
            .as_ref()
            .is_none_or(|(revisions, _)| progress().zip(revisions).any(|(new, old)| new > *old));
        if !is_sealed && (has_advanced || !is_unstable) {
            if let Some((operator, _)) = self.command.take() {
                let reason = "the shards follow the log again".to_owned();
                context.send_message(operator, Message::DisksAccepted(Err(reason)));
            }
            // The allocation is reused, because under load this runs for every entry.
            let mut revisions = self.stall.take().map(|(revisions, _)| revisions).unwrap_or_default();
            revisions.clear();
            revisions.extend(progress());
            *self = Self { stall: is_unstable.then_some((revisions, context.now)), ..Self::default() };
            return None;
        }
        self.stall.get_or_insert_with(|| (progress().collect(), context.now));
        if let Some(seal_at) = self.seal_at.filter(|_| !is_sealed) {
            if context.is_due(seal_at) {
                leader.request_seal();
            }
            return None;
        }
        let settings = &context.settings;
        let delay = settings.replacement_delay().max(settings.health_timeout() * MIN_AUTOMATIC_TIMEOUT_COUNT);
        let is_due = is_sealed || self.command.is_some() || self.measure_stall(context) >= delay;
        if !is_due || context.now < self.next_attempt_at {
            return None;
        }
        self.next_attempt_at =
            context.now + if is_sealed { context.settings.health_timeout() } else { delay };
        let lost_machines = self.command.as_ref().map(|(_, request)| request.lost_machines.clone());
        let initiator = Initiator::Leader { term: leader.term, is_commanded: lost_machines.is_some() };
        let (map, lost_machines) = (state.map.clone(), lost_machines.unwrap_or_default());
        Some(LogRecovery::new(
            context,
            initiator,
            AcceptanceRequest { map, lost_machines, is_confirmed: is_sealed },
        ))
    }

    pub fn finish_attempt(
        &mut self,
        context: &mut Context,
        request: &AcceptanceRequest,
        result: AcceptanceResult,
    ) {
        self.refusal = result.clone().err();
        let is_dry_run_only = self.command.as_ref().is_some_and(|(_, command)| !command.is_confirmed);
        // The operator may have named lost machines after the start of this attempt.
        if self.command.as_ref().is_some_and(|(_, command)| command.lost_machines != request.lost_machines) {
            self.next_attempt_at = context.now;
        } else if result.is_ok() && !request.is_confirmed && !is_dry_run_only {
            (self.seal_at, self.next_attempt_at) =
                (Some(context.now + context.settings.health_timeout()), context.now);
        } else if let Some((operator, _)) = self.command.take() {
            context.send_message(operator, Message::DisksAccepted(result));
        }
    }
}

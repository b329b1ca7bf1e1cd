//! The work of a leader that has committed an entry of its term, and so knows the whole committed log.

mod batches;
mod duplicates;
pub(crate) mod durability;
mod hints;
mod horizons;
mod intake;
pub(crate) mod log_time;
pub mod maintenance;
mod next_entry;
mod verdicts;

use std::sync::Arc;

use folkring_book::Revision;
use folkring_certifier::{Certifier, compute_window_entry_count};
use folkring_consensus::Consensus;
use folkring_controller::health::HealthTable;
use folkring_flow::{CreditController, ReplicaLagMeter};
use folkring_role::Context;
use folkring_role::pacing::{TickBarrier, TickController};
use folkring_wire::batch::Control;
use folkring_wire::credit::Demand;
use folkring_wire::map::LogSource;
use folkring_wire::sequencer::entry::EntryHeader;
use folkring_wire::{ClusterMap, Message, NodeId, Role};

use self::duplicates::DuplicateFilter;
use self::durability::DurabilityTracker;
use self::hints::HintWriter;
use self::horizons::Horizons;
use self::intake::Intake;
use self::log_time::LogClock;
use self::maintenance::Maintenance;
use self::next_entry::{BodyHorizon, NextEntry};
use self::verdicts::VerdictQueue;

pub(crate) struct Leader {
    pub term: u64,
    pub health: HealthTable,
    pub durability: DurabilityTracker,
    pub hints: HintWriter,
    intake: Intake,
    certifier: Certifier,
    duplicates: DuplicateFilter,
    verdicts: VerdictQueue,
    maintenance: Maintenance,
    /// The last revision of the earlier terms.
    start_revision: Revision,
    /// The last map that this leader has proposed or found committed, after the index at which it has committed.
    newest_map: (u64, Arc<ClusterMap>),
    body_horizon: BodyHorizon,
    next_entry: NextEntry,
    /// The time at which the batches of the next entry were certified.
    clock: LogClock,
    horizons: Horizons,
    entry_barrier: TickBarrier,
    tick_controller: TickController,
    credits: CreditController,
    replica_lag: ReplicaLagMeter,
}

impl Leader {
    pub fn new(context: &mut Context, consensus: &Consensus, mut certifier: Certifier) -> Self {
        let (term, state) = (consensus.term(), consensus.applied());
        tracing::info!(term, index = state.index(), "this sequencer is the leader");
        context.count_event("sequencer_elections_won");
        for (&node_id, spec) in &state.map.nodes {
            if spec.role == Role::Proxy {
                let (revision, index) = (state.position.revision, state.index());
                context.send_message(node_id, Message::TermStarted { term, revision, index });
            } else if spec.role == Role::STORAGE_RELAY || spec.log_sources.contains(&LogSource::Leader) {
                context.send_message(node_id, Message::Leader { term, leader: context.node_id });
            }
        }
        certifier.start_at(state.position.revision);
        certifier.time_floors = state.map.extension.time_floors.clone();
        let mut durability = DurabilityTracker::default();
        durability.update_map(context, state);
        durability.advance_stable_revision(state, consensus.stable_revision());
        Self {
            term,
            health: HealthTable::default(),
            durability,
            hints: HintWriter::default(),
            intake: Intake::default(),
            certifier,
            duplicates: DuplicateFilter::default(),
            verdicts: VerdictQueue::default(),
            maintenance: Maintenance::default(),
            start_revision: state.position.revision,
            newest_map: (state.index(), state.map.clone()),
            body_horizon: BodyHorizon::new(state.index()),
            next_entry: NextEntry::default(),
            clock: LogClock::new(context, consensus),
            horizons: Horizons::new(context, state),
            entry_barrier: TickBarrier::default(),
            tick_controller: TickController::default(),
            credits: CreditController::new(context.now),
            replica_lag: ReplicaLagMeter::default(),
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        from: NodeId,
        message: Message,
    ) {
        let state = consensus.applied();
        self.durability.update_map(context, state);
        match message {
            Message::Certify { .. } | Message::CertifyKeys { .. } => {
                self.queue_batches(context, consensus, from, message)
            }
            Message::GetLogBounds => {
                let (log, horizon) = (consensus.log(), self.body_horizon.index);
                let last_index = log.get_last_index() + u64::from(self.next_entry.has_bodies());
                context.send_message(
                    from,
                    Message::LogBounds { first_index: log.get_base_index(), horizon, last_index },
                );
            }
            Message::Health { nodes, .. } => self.health.record_reports(context, nodes),
            Message::Admin { tag, command } => self.maintenance.queue_command(from, tag, command),
            _ => {}
        }
    }

    fn update_credits(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        proxy: NodeId,
        demand: Demand,
    ) {
        let state = consensus.applied();
        // A replica applies only stable entries, so a shard without a majority must not make the others count as slow.
        let stable_revision = self.durability.durability().stable_revision;
        let get_progress = |replica| {
            let report = self.durability.reports().get(&replica);
            report
                .map(|report| (report.applied_revision, report.durable_revision.min(stable_revision)))
                .unwrap_or_default()
        };
        let shards =
            state.map.list_shards().map(|shard_id| state.map.get_replicas(shard_id).map(get_progress));
        let replica_lag = self.replica_lag.measure_lag(context.now, stable_revision, shards);
        let load_percent = self.intake.adjust_load_percent(self.entry_barrier.get_tick(context).load_percent);
        self.credits.record_demand(context, proxy, demand, load_percent, replica_lag);
    }

    /// All batches of one entry are certified at the same time.
    fn advance_log_time(&mut self, context: &Context, consensus: &Consensus) {
        if !self.verdicts.needs_entry(consensus.log().get_last_index() + 1) {
            self.clock.advance_time(context, consensus, self.certifier.revision());
        }
    }

    /// Proposes the certified transactions, followed by whatever `header` carries.
    fn propose_entry(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        header: EntryHeader,
    ) -> u64 {
        // An order has no control.
        if header.control.is_some() && self.next_entry.has_bodies() {
            self.propose_entry(context, consensus, EntryHeader::default());
        }
        self.advance_log_time(context, consensus);
        let header = EntryHeader {
            revision: self.certifier.revision(),
            log_time: self.clock.get_log_time(),
            ..header
        };
        let state = consensus.applied();
        assert_eq!(state.term, self.term, "the last committed entry must have this leader's term");
        assert!(
            header.revision >= state.position.revision,
            "the certifier's revision {} is below the commit revision {}",
            header.revision,
            state.position.revision
        );
        if let Some(Control::Map(map)) = &header.control {
            assert_eq!(map.version, state.map.version + 1, "a proposed map must follow the committed map");
            self.newest_map = (consensus.log().get_last_index() + 1, map.clone());
        }
        let (index, transactions) = (consensus.log().get_last_index() + 1, self.next_entry.take_payload());
        context.count_event("sequencer_entries");
        self.verdicts.record_proposal(context, index);
        consensus.propose_entry(context, header, transactions)
    }

    pub fn poll(&mut self, context: &mut Context, consensus: &mut Consensus) {
        self.certifier.grow_window(compute_window_entry_count(context), context.advise_huge_pages);
        self.poll_intake(context, consensus);
        let state = consensus.applied();
        self.durability.follow_commits(context, state);
        self.body_horizon.follow_commits(context, state.index());
        self.verdicts.record_commits(context, state, &mut self.durability);
        self.hints.poll(context, consensus.log(), &self.health, &mut self.durability);
        let stable_revision = self.durability.advance_stable_revision(state, consensus.stable_revision());
        consensus.record_stable_revision(stable_revision);
        consensus.set_overloaded(self.credits.is_overloaded(), self.credits.has_scarce_credits());
        if consensus.can_propose() {
            let needs_entry = self.verdicts.needs_entry(consensus.log().get_last_index() + 1);
            self.entry_barrier.defers_late_work = !context.map().wide().stripes.is_empty();
            if self.entry_barrier.try_release(context, needs_entry) {
                self.propose_entry(context, consensus, EntryHeader::default());
            }
            self.run_maintenance(context, consensus);
        }
        if let Some(latency) =
            self.verdicts.release_verdicts(context, consensus, &self.durability, self.credits.grant())
        {
            let load_percent = self.entry_barrier.get_tick(context).load_percent;
            self.tick_controller.exceeds_plan = self.credits.exceeds_plan(context);
            self.tick_controller.record_entry(
                context,
                latency,
                self.durability.pipeline_depth(),
                load_percent,
            );
        }
    }
}

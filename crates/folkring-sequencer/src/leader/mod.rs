//! The work of a leader that has committed an entry of its term, and so knows the whole committed log.

mod dependencies;
pub(crate) mod durability;
mod hints;
mod horizons;
pub(crate) mod log_time;
pub mod maintenance;
mod verdicts;

use folkring_book::{Refusal, Revision};
use folkring_certifier::{Certifier, Conditions, Output, compute_window_entry_count};
use folkring_consensus::Consensus;
use folkring_controller::health::HealthTable;
use folkring_flow::{CreditController, ReplicaLagMeter};
use folkring_role::Context;
use folkring_role::pacing::{TickBarrier, TickController};
use folkring_wire::batch::{Control, EntryExcerpt, Position, TransactionWriter};
use folkring_wire::certification::{CandidateReader, Verdict, VerdictWriter};
use folkring_wire::credit::Demand;
use folkring_wire::map::LogSource;
use folkring_wire::sequencer::entry::EntryHeader;
use folkring_wire::validation::BatchName;
use folkring_wire::{Message, NodeId, Role};

use self::dependencies::DependencyCopier;
use self::durability::DurabilityTracker;
use self::hints::HintWriter;
use self::horizons::Horizons;
use self::log_time::LogClock;
use self::maintenance::Maintenance;
use self::verdicts::{DuplicateFilter, PendingVerdicts, VerdictQueue};

/// An entry of this size is proposed without waiting for the other proxies.
const TARGET_ENTRY_BYTES: usize = 512 << 10;
/// During a handover nothing is proposed. Writes are then refused before the entry outgrows a message.
const MAX_ENTRY_BYTES: usize = 4 * TARGET_ENTRY_BYTES;
/// Further batches are dropped, and their proxies submit them again.
const MAX_UNCOMMITTED_BATCH_COUNT: usize = 16_384;

pub(crate) struct Leader {
    pub term: u64,
    pub health: HealthTable,
    pub durability: DurabilityTracker,
    pub hints: HintWriter,
    certifier: Certifier,
    dependencies: DependencyCopier,
    duplicates: DuplicateFilter,
    verdicts: VerdictQueue,
    maintenance: Maintenance,
    /// The transactions of the next entry, and the time at which they were certified.
    transactions: TransactionWriter,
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
                context
                    .send_message(node_id, Message::TermStarted { term, revision: state.position.revision });
            } else if spec.role == Role::STORAGE_RELAY || spec.log_sources.contains(&LogSource::Leader) {
                context.send_message(node_id, Message::Leader { term, leader: context.node_id });
            }
        }
        certifier.start_at(state.position.revision);
        if !state.map.slot_moves.is_empty() {
            certifier.move_start_revision = state.position.revision;
        }
        certifier.time_floors = state.map.extension.time_floors.clone();
        let mut durability = DurabilityTracker::default();
        durability.update_map(context, state);
        durability.advance_stable_revision(state, consensus.stable_revision());
        Self {
            term,
            health: HealthTable::default(),
            durability,
            hints: HintWriter::default(),
            certifier,
            dependencies: DependencyCopier::new(state.position.revision),
            duplicates: DuplicateFilter::default(),
            verdicts: VerdictQueue::default(),
            maintenance: Maintenance::default(),
            transactions: TransactionWriter::default(),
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
            Message::Certify { term, .. } if term != self.term => {
                context.send_message(from, Message::Leader { term: self.term, leader: context.node_id });
            }
            Message::Certify { name, tick, map_version, positions, demand, candidates, .. } => {
                self.update_credits(context, consensus, from, demand);
                self.entry_barrier.record_arrival(context, from, tick);
                if map_version < state.map.version {
                    context.send_message(from, Message::Map(state.map.clone()));
                }
                if !self.duplicates.insert_name(name) {
                    context.count_event("sequencer_duplicate_batches_dropped");
                } else if map_version < state.map.get_revocation_version() {
                    context.count_event("sequencer_batches_refused_for_revocations");
                    context.send_message(from, Message::CertifyRefused(name));
                } else if self.verdicts.count_uncommitted() < MAX_UNCOMMITTED_BATCH_COUNT {
                    self.certify_batch(context, consensus, name, &positions, &candidates);
                }
                if self.transactions.as_bytes().len() >= TARGET_ENTRY_BYTES && consensus.can_propose() {
                    self.propose_entry(context, consensus, EntryHeader::default());
                }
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
        let get_progress = |replica| {
            let report = self.durability.reports().get(&replica);
            report.map(|report| (report.applied_revision, report.durable_revision)).unwrap_or_default()
        };
        let shards =
            state.map.list_shards().map(|shard_id| state.map.get_replicas(shard_id).map(get_progress));
        let replica_lag = self.replica_lag.measure_lag(context.now, state.position.revision, shards);
        let load_percent = self.entry_barrier.get_tick(context).load_percent;
        self.credits.record_demand(context, proxy, demand, load_percent, replica_lag);
    }

    fn certify_batch(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        name: BatchName,
        positions: &[Position],
        candidates: &[u8],
    ) {
        let state = consensus.applied();
        self.advance_log_time(context, consensus);
        self.certifier.can_copy_dependencies =
            self.dependencies.can_copy(self.durability.durability().stable_revision);
        let own_refusals = self.find_own_refusal(context, consensus).map(|own| {
            self.durability
                .refusals()
                .iter()
                .map(|refusal| match refusal {
                    Some(Refusal::Unavailable) => *refusal,
                    _ => Some(own),
                })
                .collect::<Vec<_>>()
        });
        let conditions = Conditions {
            times: self.clock.get_expiry_times(),
            id_horizon: self.horizons.id.time,
            fill_horizon: self.horizons.fill.time,
            slot_owners: &state.map.slot_owners,
            shard_refusals: own_refusals.as_deref().unwrap_or(self.durability.refusals()),
            durability: self.durability.durability(),
        };
        let mut verdicts = VerdictWriter::default();
        let mut shard_revisions = vec![Revision(0); state.map.shards.len()];
        let mut output = Output {
            transactions: &mut self.transactions,
            verdicts: &mut verdicts,
            shard_revisions: &mut shard_revisions,
        };
        let is_proven = positions.iter().all(|&position| consensus.log().positions().contains(position));
        let (candidate_count, revalidation_count) = if is_proven && !self.clock.is_change_pending {
            self.certifier.certify_batch(candidates, &conditions, &mut output)
        } else {
            context.count_event("sequencer_unproven_validations");
            let candidate_count = request_revalidation(candidates, state.position.revision, output.verdicts);
            (candidate_count, candidate_count)
        };
        context.add_to_counter("sequencer_candidates", candidate_count);
        let verdicts = verdicts.into_bytes();
        context.add_to_counter("sequencer_candidate_bytes", candidates.len() as u64);
        context.add_to_counter("sequencer_verdict_bytes", verdicts.len() as u64);
        context.add_to_counter("sequencer_revalidations", revalidation_count);
        self.verdicts.push_verdicts(PendingVerdicts {
            name,
            verdicts,
            shard_revisions,
            map_version: state.map.version,
            entry_index: consensus.log().get_last_index() + 1,
            log_time: self.clock.get_log_time(),
            queued_at: context.now,
            arrived_at: context.now,
            proposed_at: context.now,
            stage_times: Default::default(),
        });
    }

    /// A reason, in this sequencer rather than in a shard, to accept no new transaction.
    fn find_own_refusal(&self, context: &Context, consensus: &Consensus) -> Option<Refusal> {
        let log = consensus.log();
        let backlog_bytes =
            log.unapplied_bytes().max(log.queued_bytes()) + self.transactions.as_bytes().len();
        if backlog_bytes > context.settings.max_uncommitted_bytes
            || self.transactions.as_bytes().len() > MAX_ENTRY_BYTES
        {
            return Some(Refusal::Overloaded);
        }
        log.is_disk_full(context).then_some(Refusal::DiskFull)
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
        // An entry has one control, which its transactions may need for their dependencies.
        if header.control.is_some() && !self.certifier.unstable_versions.is_empty() {
            self.propose_entry(context, consensus, EntryHeader::default());
        }
        self.advance_log_time(context, consensus);
        let mut header = EntryHeader {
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
            if !map.slot_moves.is_empty() {
                self.certifier.move_start_revision = header.revision;
            }
        }
        let transactions = self.transactions.take_bytes();
        let (index, versions) =
            (consensus.log().get_last_index() + 1, std::mem::take(&mut self.certifier.unstable_versions));
        let entry = EntryExcerpt {
            index,
            revision: header.revision,
            log_time: header.log_time,
            transactions: transactions.clone(),
        };
        if let Some(copies) =
            self.dependencies.append_entry(entry, versions, self.durability.durability().stable_revision)
        {
            context.count_event("sequencer_entries_with_dependencies");
            header.control = Some(copies);
        }
        context.count_event("sequencer_entries");
        self.verdicts.record_proposal(context, index);
        consensus.propose_entry(context, header, transactions)
    }

    pub fn poll(&mut self, context: &mut Context, consensus: &mut Consensus) {
        self.certifier.grow_window(compute_window_entry_count(context));
        let state = consensus.applied();
        self.durability.follow_commits(context, state);
        self.verdicts.record_commits(context, state, &mut self.durability);
        self.hints.poll(context, consensus.log(), &self.health, &mut self.durability);
        let stable_revision = self.durability.advance_stable_revision(state, consensus.stable_revision());
        consensus.record_stable_revision(stable_revision);
        consensus.set_overloaded(self.credits.is_overloaded(), self.credits.has_scarce_credits());
        if consensus.can_propose() {
            let needs_entry = self.verdicts.needs_entry(consensus.log().get_last_index() + 1);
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

/// Appends `Revalidate` for each candidate, and returns their number.
fn request_revalidation(candidates: &[u8], min_revision: Revision, verdicts: &mut VerdictWriter) -> u64 {
    let (mut reader, mut candidate_count) = (CandidateReader::new(candidates), 0);
    while reader.take_candidate(drop).is_some() {
        verdicts.append_verdict(&Verdict::Revalidate { min_revision });
        candidate_count += 1;
    }
    candidate_count
}

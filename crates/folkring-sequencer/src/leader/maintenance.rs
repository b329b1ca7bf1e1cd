//! The entries that the leader proposes by itself: maps, memberships, retention and hash comparisons.

use std::collections::VecDeque;
use std::sync::Arc;

use folkring_book::{Revision, UnixMillis};
use folkring_consensus::Consensus;
use folkring_consensus::voter_changes::plan_voter_change;
use folkring_controller::health::HealthTable;
use folkring_controller::upgrade::{Finalizer, check_finalization};
use folkring_controller::{Controller, Observations};
use folkring_role::{Context, DiskLane, Pacer};
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::Control;
use folkring_wire::sequencer::entry::{AppliedState, EntryHeader};
use folkring_wire::{ClusterMap, Instant, Message, NodeId, Role};

use super::Leader;

const MAX_QUEUED_COMMAND_COUNT: usize = 256;

/// The result of a controller run that observed the log at `term` and `index`.
pub(crate) struct Plan {
    term: u64,
    index: u64,
    map: Option<ClusterMap>,
}

/// The reply to a command. It waits for a shard to sync the map, which then survives the loss of the sequencers' logs.
struct PendingReply {
    recipient: NodeId,
    message: Message,
    map_version: u64,
    /// An operator must be able to change the machines while no shard has a majority, so only a change of admission
    /// always waits. It also waits until this revision is stable, so that no earlier write first appears after a halt.
    admission_revision: Option<Revision>,
    queued_at: Instant,
    /// Later maps do not postpone the reply.
    committed_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Maintenance {
    commands: VecDeque<(NodeId, u64, AdminCommand)>,
    /// The entry with the last map or membership. The next one is derived only after it has committed, so each
    /// change is a compare-and-set on its predecessor.
    change_index: u64,
    replies: Vec<PendingReply>,
    controller: Controller,
    finalizer: Finalizer,
    is_planning: bool,
    is_seal_requested: bool,
    /// The last run's map, with the log index that the run observed. It waits until its replicas have every acknowledged
    /// write.
    planned_map: Option<(u64, Arc<ClusterMap>)>,
    check_pacer: Pacer,
    controller_pacer: Pacer,
    resume_index_pacer: Pacer,
    hash_pacer: Pacer,
}

impl Maintenance {
    pub fn queue_command(&mut self, from: NodeId, tag: u64, command: AdminCommand) {
        if self.commands.len() < MAX_QUEUED_COMMAND_COUNT {
            self.commands.push_back((from, tag, command));
        }
    }
}

impl Leader {
    pub(super) fn run_maintenance(&mut self, context: &mut Context, consensus: &mut Consensus) {
        let is_check_due =
            self.maintenance.check_pacer.poll_periodic(context, context.settings.health_interval() / 8);
        let is_time_confirmed =
            self.maintenance.commands.iter().any(|(.., command)| *command == AdminCommand::ConfirmTime);
        if (is_check_due || is_time_confirmed || self.clock.is_change_pending)
            && consensus.applied().index() >= self.maintenance.change_index
            && let Some(map) = self.change_log_time(context, consensus, is_time_confirmed)
        {
            self.maintenance.change_index = self.propose_entry(context, consensus, build_map_header(map));
        }
        if is_check_due {
            self.durability.update_fences(context, consensus.applied());
            self.propose_periodic_entry(context, consensus);
        }
        self.propose_planned_map(context, consensus);
        if consensus.applied().index() < self.maintenance.change_index {
            return;
        }
        self.send_due_replies(context);
        let is_sealed = consensus.applied().map.extension.is_log_sealed;
        let header = if let Some(map) = self.start_stable_prefix(consensus.applied()) {
            Some(build_map_header(map))
        } else if std::mem::take(&mut self.maintenance.is_seal_requested) && !is_sealed {
            context.count_event("sequencer_logs_sealed");
            let mut map = ClusterMap::clone(&consensus.applied().map);
            map.extension.is_log_sealed = true;
            Some(build_map_header(map))
        } else if is_sealed {
            // Another map would make the recovery start again.
            None
        } else if !self.maintenance.commands.is_empty() {
            Some(self.execute_commands(context, &consensus.applied().map))
        } else if is_check_due
            && let Some(map) =
                self.maintenance.finalizer.plan_map(context, &self.health, &consensus.applied().map)
        {
            Some(build_map_header(map))
        } else if is_check_due {
            self.start_controller_run(context, consensus);
            plan_membership(context, consensus, &self.health, self.clock.get_expiry_times().clock_time)
        } else {
            None
        };
        if let Some(header) = header.filter(|_| consensus.can_propose()) {
            self.maintenance.change_index = self.propose_entry(context, consensus, header);
        }
    }

    /// Storage format 4 and earlier applied and acknowledged unstable transactions, so a recovery must keep all of those.
    /// Returns the map that ends this rule, once they are stable. No transaction is certified before it.
    fn start_stable_prefix(&self, state: &AppliedState) -> Option<ClusterMap> {
        let is_log_stable = self.durability.durability().stable_revision >= state.position.revision;
        (!state.map.extension.has_stable_prefix && is_log_stable).then(|| {
            let mut map = ClusterMap::clone(&state.map);
            map.extension.has_stable_prefix = true;
            map
        })
    }

    /// Makes the next map seal the log; see [`crate::stalled_log`].
    pub fn request_seal(&mut self) {
        self.maintenance.is_seal_requested = true;
    }

    fn send_due_replies(&mut self, context: &mut Context) {
        let (now, settings) = (context.now, context.settings.clone());
        let stable_revision = self.durability.durability().stable_revision;
        let is_due = |reply: &mut PendingReply| {
            let is_map_overdue = now >= *reply.committed_at.get_or_insert(now) + settings.fence_timeout();
            let is_map_durable = self.durability.is_map_durable(reply.map_version);
            match reply.admission_revision {
                Some(revision) => is_map_durable && revision <= stable_revision,
                None => is_map_durable || is_map_overdue,
            }
        };
        for reply in self.maintenance.replies.extract_if(.., is_due) {
            context.send_message(reply.recipient, reply.message);
        }
        // The caller has given up or repeated the command by then.
        self.maintenance.replies.retain(|reply| now < reply.queued_at + settings.request_timeout() * 2);
    }

    /// The health reports, the controller and the slot loads.
    pub fn get_transferable_state(&mut self) -> (&mut HealthTable, &mut Controller, &mut [u32]) {
        (&mut self.health, &mut self.maintenance.controller, self.certifier.slot_loads_mut())
    }

    fn propose_periodic_entry(&mut self, context: &mut Context, consensus: &mut Consensus) {
        let (state, settings) = (consensus.applied(), context.settings.clone());
        let mut header = EntryHeader::default();
        if self.maintenance.resume_index_pacer.try_acquire(context, settings.health_interval()) {
            header.resume_indexes = Some(Arc::new(self.durability.compute_resume_indexes(state)));
        }
        if let Some(control) = self.horizons.take_due_control(context, consensus) {
            header.control = Some(control);
        } else if self.maintenance.hash_pacer.try_acquire(context, settings.hash_comparison_interval()) {
            header.control = Some(Control::CompareHashes);
        }
        // The commit of a membership becomes durable with the entry after it.
        let is_needed = state.membership_index == consensus.log().get_last_index()
            || !consensus.list_recovering_incarnations(context).is_empty();
        if is_needed || header.control.is_some() || header.resume_indexes.is_some() {
            self.propose_entry(context, consensus, header);
        }
    }

    /// Commands take an entry even if they change nothing, because a deposed leader's map may be outdated.
    fn execute_commands(&mut self, context: &Context, map: &ClusterMap) -> EntryHeader {
        // This time deletes revocations, so like the id horizon it must not follow a jump of the clocks.
        let horizon_time = self.horizons.id.time.saturating_add(context.settings.id_retention_ms);
        let now = self.clock.get_log_time().min(context.wall_clock).min(horizon_time);
        let mut next = map.clone();
        let commands = self.maintenance.commands.drain(..);
        let results: Vec<_> = commands
            .map(|(from, tag, command)| {
                let changes_admission = command.changes_admission();
                let result = match command {
                    AdminCommand::FinalizeUpgrade { version } => {
                        check_finalization(context, &self.health, &next, version)
                    }
                    _ => Ok(()),
                };
                let result =
                    result.and_then(|()| folkring_controller::execute_command(&mut next, command, now));
                (from, tag, changes_admission, result)
            })
            .collect();
        let version = map.version + u64::from(next != *map);
        for (recipient, tag, changes_admission, result) in results {
            self.maintenance.replies.push(PendingReply {
                recipient,
                message: Message::AdminReply { tag, result: result.map(|()| version) },
                map_version: version,
                admission_revision: changes_admission.then(|| self.certifier.revision()),
                queued_at: context.now,
                committed_at: None,
            });
        }
        if version == map.version { EntryHeader::default() } else { build_map_header(next) }
    }

    fn start_controller_run(&mut self, context: &mut Context, consensus: &Consensus) {
        let maintenance = &mut self.maintenance;
        if maintenance.is_planning
            || !maintenance.controller_pacer.try_acquire(context, context.settings.health_interval())
        {
            return;
        }
        maintenance.is_planning = true;
        let observations = Observations {
            state: consensus.applied(),
            health: &self.health,
            reports: self.durability.reports(),
            waiting_successors: self.hints.list_waiting_successors(consensus.log(), &self.durability),
            slot_loads: self.certifier.slot_loads_mut(),
        };
        let (run, term, index) = (
            maintenance.controller.prepare_run(context, observations),
            self.term,
            consensus.applied().index(),
        );
        context.run_disk_job(DiskLane::Background, move || Plan { term, index, map: run.plan_map() });
    }

    /// Adopts the planned map, unless the map or the membership has changed since the run started.
    pub fn finish_controller_run(&mut self, context: &mut Context, consensus: &mut Consensus, plan: Plan) {
        if plan.term != self.term {
            return;
        }
        self.maintenance.is_planning = false;
        if plan.index >= self.maintenance.change_index {
            let map = plan.map.map(Arc::new);
            self.durability.set_next_map(context, consensus.applied(), map.clone());
            self.maintenance.planned_map = map.map(|map| (plan.index, map));
            self.propose_planned_map(context, consensus);
        }
    }

    fn propose_planned_map(&mut self, context: &mut Context, consensus: &mut Consensus) {
        // Another transaction can have become stable through hints since the run. Only a dead predecessor leaves regardless.
        let lacks_hints = |next: &ClusterMap| {
            let successors = self.hints.list_waiting_successors(consensus.log(), &self.durability);
            let mut predecessors =
                successors.iter().filter_map(|successor| consensus.applied().map.joining_nodes[successor]);
            predecessors.any(|node_id| {
                !next.nodes.contains_key(&node_id) && self.health.get_report(context, node_id).is_some()
            })
        };
        let is_due = |(index, map): &mut (u64, Arc<ClusterMap>)| {
            *index >= self.maintenance.change_index
                && consensus.can_propose()
                && self.durability.is_next_map_durable(consensus.applied())
                && !lacks_hints(map)
        };
        if let Some((_, map)) = self.maintenance.planned_map.take_if(is_due) {
            context.count_event("controller_map_changes");
            let header = build_map_header(Arc::unwrap_or_clone(map));
            self.maintenance.change_index = self.propose_entry(context, consensus, header);
        }
    }
}

fn build_map_header(mut map: ClusterMap) -> EntryHeader {
    map.version += 1;
    EntryHeader { control: Some(Control::Map(Arc::new(map))), ..EntryHeader::default() }
}

fn plan_membership(
    context: &mut Context,
    consensus: &mut Consensus,
    health: &HealthTable,
    clock_time: UnixMillis,
) -> Option<EntryHeader> {
    let (map, membership) = (consensus.applied().map.clone(), consensus.applied().membership.clone());
    let is_retiring = |node_id| !map.is_node_in_service(node_id);
    if is_retiring(context.node_id) || !membership.voters.contains(&consensus.raft_id()) {
        consensus.hand_over_leadership(context, |voter| !is_retiring(voter.node_id()));
    }
    // The controller puts a successor on the leader's machine only if no other one of the zone can take it.
    let is_receiving_replica = |node_id| {
        map.nodes.get(&node_id).is_some_and(|own| {
            let mut joining = map.joining_nodes.keys().map(|joining_id| &map.nodes[joining_id]);
            joining.any(|spec| spec.machine_id == own.machine_id && matches!(spec.role, Role::Shard(_)))
        })
    };
    if is_receiving_replica(context.node_id) {
        consensus.hand_over_leadership(context, |voter| {
            !is_retiring(voter.node_id()) && !is_receiving_replica(voter.node_id())
        });
    }
    // Two wrong clocks would be a majority of three voters and set the log time, so silent voters then stay.
    let has_right_clocks = consensus.count_wrong_clocks(context, clock_time) < 2;
    let lacks_report = |node_id| has_right_clocks && health.lacks_report(context, node_id);
    let next = plan_voter_change(&membership, &consensus.list_live_sequencers(), &map, lacks_report)?;
    tracing::info!(membership = ?next, "changing the sequencer group");
    context.count_event("sequencer_membership_changes");
    Some(EntryHeader { membership: Some(Arc::new(next)), ..EntryHeader::default() })
}

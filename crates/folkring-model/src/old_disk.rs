//! Raft with voters that may restart from an older copy of their disk, which they cannot detect.
//!
//! A restarted voter is *recovering* until it holds a committed entry that was proposed after its restart,
//! and a quorum that counts a recovering voter needs one extra member. That rule alone is not safe: see
//! [`Guard::IncarnationCheck`] and [`Guard::UnusedTerm`], which this model showed to be necessary.
//!
//! A supervisor that outlives a process keeps a mark of its disk, and a successor whose disk contains the mark is not
//! recovering. A voter that has lost its disk counts in no quorum until it is rebuilt. A copy from before the rebuild
//! is then an old disk like any other.
//!
//! An append carries the leader's whole log. A request and its response are one step, except for a bounded
//! number that are delayed arbitrarily. Pre-vote, snapshots and membership changes are not modelled.

use smallvec::SmallVec;
use stateright::{Model, Property, Representative};

const MAX_VOTER_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    ExtraElectionMember,
    ExtraCommitMember,
    ExtraReadMember,
    /// The entry that ends recovery is committed.
    RecoveryEntryCommitted,
    /// The entry that ends recovery was proposed after the restart.
    RecoveryEntryNew,
    /// A voter drops responses to the requests of its earlier incarnations.
    IncarnationCheck,
    /// A recovering candidate gets a vote only in a term that is new to the voter, so that it cannot lead
    /// a term that it has led before.
    UnusedTerm,
    /// A process that its supervisor restarts skips recovery only if its disk has the mark's term and vote.
    MarkedVote,
    /// ... and the mark's last entry.
    MarkedEntry,
    /// A recovering process leaves no mark.
    MarkAfterRecovery,
    /// Only an old disk resumes its voter's identity, and an empty one does not.
    ProvenRollback,
    /// The fault assumption: no disk rolls back until the last voter whose disk did has recovered.
    SingleRollback,
}

#[derive(Clone, Copy, Debug)]
pub struct OldDiskModel {
    pub voter_count: usize,
    pub max_term: u8,
    pub max_entry_count: u8,
    pub max_restart_count: u8,
    pub max_delayed_count: u8,
    /// How often a disk may be copied. A voter's first copy is its initial disk.
    pub max_copy_count: u8,
    pub has_supervisors: bool,
    pub has_disk_losses: bool,
    pub removed_guard: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    term: u8,
    /// The number of entries proposed before this one, by any leader.
    id: u8,
}

type Log = SmallVec<[Entry; 8]>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    vote: Option<usize>,
    log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader {
        commit_length: u8,
    },
}

/// A granted vote (`log_length` 0) or an acknowledged append, with the sender's state when it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Response {
    log_length: u8,
    is_recovering: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    disk: Disk,
    old_disk: Disk,
    role: Role,
    responses: [Option<Response>; MAX_VOTER_COUNT],
    incarnation: u8,
    /// While recovering, the id of the first entry proposed after the restart.
    recovery_entry_id: Option<u8>,
    /// Known to the fault assumption, not to the voter.
    is_rolled_back: bool,
    /// It has lost its disk. It receives the log, but neither responds nor campaigns until its recovery ends.
    is_learner: bool,
}

impl Voter {
    fn set_role(&mut self, role: Role) {
        (self.role, self.responses) = (role, Default::default());
    }

    /// The responses that this candidate or leader has received, and its own.
    fn list_responses(&self) -> impl Iterator<Item = Response> + Clone + use<> {
        self.responses.into_iter().flatten().chain([self.create_response(self.disk.log.len())])
    }

    fn create_response(&self, log_length: usize) -> Response {
        Response { log_length: log_length as u8, is_recovering: self.recovery_entry_id.is_some() }
    }
}

/// A vote request or an append, and later its response.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Call {
    from: usize,
    to: usize,
    incarnation: u8,
    is_recovering: bool,
    is_vote: bool,
    term: u8,
    log: Log,
    response: Option<Response>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    voters: Vec<Voter>,
    delayed_calls: Vec<Call>,
    committed: Log,
    has_conflicting_commit: bool,
    entry_count: u8,
    restart_count: u8,
    delayed_count: u8,
    copy_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(usize),
    Propose(usize),
    /// A candidate's vote request or a leader's append, with its response.
    Call(usize, usize),
    SendDelayed(usize, usize),
    /// Delivers a delayed request, or else its response.
    DeliverDelayed(usize),
    CopyDisk(usize),
    Restart(usize),
    RestartFromOldDisk(usize),
    RestartUnderSupervisor {
        index: usize,
        is_disk_old: bool,
    },
    RestartWithEmptyDisk(usize),
}

impl OldDiskModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    /// A majority of voters that are not recovering, or one more than a majority of any voters.
    fn is_quorum(&self, guard: Guard, members: impl Iterator<Item = Response> + Clone) -> bool {
        let majority = self.voter_count / 2 + 1;
        let certain_members =
            members.clone().filter(|member| !(member.is_recovering && self.has_guard(guard)));
        certain_members.count() >= majority || members.count() > majority
    }

    fn handle_request(&self, state: &mut State, call: &Call) -> Option<Response> {
        self.apply_request(state, call).filter(|_| !state.voters[call.to].is_learner)
    }

    fn apply_request(&self, state: &mut State, call: &Call) -> Option<Response> {
        let voter = &mut state.voters[call.to];
        let is_new_term = call.term > voter.disk.term;
        if call.term < voter.disk.term {
            return None;
        }
        if is_new_term {
            (voter.disk.term, voter.disk.vote) = (call.term, None);
        }
        if is_new_term || !call.is_vote {
            voter.set_role(Role::Follower);
        }
        let Disk { vote, log, .. } = &mut voter.disk;
        if call.is_vote {
            let get_position = |log: &Log| (log.last().map(|entry| entry.term), log.len());
            let is_granted = vote.is_none_or(|vote| vote == call.from)
                && get_position(&call.log) >= get_position(log)
                && (is_new_term || !call.is_recovering || !self.has_guard(Guard::UnusedTerm));
            if !is_granted {
                return None;
            }
            *vote = Some(call.from);
            return Some(voter.create_response(0));
        }
        // Raft assumes that logs with the same term at an index are equal up to that index.
        let last_match = log.iter().zip(&call.log).rposition(|(own, sent)| own.term == sent.term);
        let match_length = last_match.map_or(0, |index| index + 1);
        if match_length < call.log.len() {
            log.truncate(match_length);
            log.extend_from_slice(&call.log[match_length..]);
        }
        Some(voter.create_response(call.log.len()))
    }

    fn handle_response(&self, state: &mut State, call: &Call) {
        let voter = &mut state.voters[call.from];
        let is_expected = voter.role != Role::Follower && call.is_vote == (voter.role == Role::Candidate);
        let is_own = call.incarnation == voter.incarnation || !self.has_guard(Guard::IncarnationCheck);
        if call.response.is_none() || call.term != voter.disk.term || !is_expected || !is_own {
            return;
        }
        voter.responses[call.to] = call.response;
        if !call.is_vote {
            self.advance_commit(state, call.from);
        } else if self.is_quorum(Guard::ExtraElectionMember, voter.list_responses()) {
            voter.set_role(Role::Leader { commit_length: 0 });
        }
    }

    /// Commits each entry of the leader's term that a quorum holds, and records a conflict with earlier commits.
    fn advance_commit(&self, state: &mut State, leader_index: usize) {
        let voter = &mut state.voters[leader_index];
        for (commit_length, entry) in (1..).zip(&voter.disk.log) {
            let holders = voter.list_responses().filter(|member| member.log_length >= commit_length);
            if entry.term == voter.disk.term && self.is_quorum(Guard::ExtraCommitMember, holders) {
                voter.role = voter.role.max(Role::Leader { commit_length });
                let prefix = &voter.disk.log[..usize::from(commit_length)];
                if prefix.starts_with(&state.committed) {
                    state.committed = prefix.into();
                }
                state.has_conflicting_commit |= !state.committed.starts_with(prefix);
            }
        }
    }

    /// Ends each recovery at the earliest permitted moment; a later end only allows fewer behaviours.
    fn end_recoveries(&self, state: &mut State) {
        for voter in &mut state.voters {
            let Some(first_id) = voter.recovery_entry_id else { continue };
            let ends_recovery = |entry: &Entry| {
                (entry.id >= first_id || !self.has_guard(Guard::RecoveryEntryNew))
                    && (state.committed.contains(entry) || !self.has_guard(Guard::RecoveryEntryCommitted))
            };
            if voter.disk.log.iter().any(ends_recovery) {
                (voter.recovery_entry_id, voter.is_rolled_back, voter.is_learner) = (None, false, false);
            }
        }
    }

    /// Whether `disk` contains the mark that the process `previous` has left with its supervisor.
    fn verify_mark(&self, previous: &Voter, disk: &Disk) -> bool {
        let mark = &previous.disk;
        let has_vote = disk.term > mark.term
            || (disk.term == mark.term && (mark.vote.is_none() || mark.vote == disk.vote));
        let get_last_term = |log: &Log| Some(log.get(..mark.log.len())?.last().map(|entry| entry.term));
        (previous.recovery_entry_id.is_none() || !self.has_guard(Guard::MarkAfterRecovery))
            && (has_vote || !self.has_guard(Guard::MarkedVote))
            && (get_last_term(&disk.log) == get_last_term(&mark.log) || !self.has_guard(Guard::MarkedEntry))
    }

    /// Whether `leader` could confirm a ReadIndex below the commit index.
    fn can_serve_stale_read(&self, state: &State, leader: &Voter) -> bool {
        let Role::Leader { commit_length: commit_length @ 1.. } = leader.role else { return false };
        let supporters =
            state.voters.iter().filter(|voter| !voter.is_learner && voter.disk.term <= leader.disk.term);
        usize::from(commit_length) < state.committed.len()
            && self.is_quorum(Guard::ExtraReadMember, supporters.map(|voter| voter.create_response(0)))
    }
}

impl State {
    fn create_call(&self, from: usize, to: usize) -> Call {
        let Voter { disk, role, incarnation, recovery_entry_id, .. } = &self.voters[from];
        let (is_recovering, is_vote) = (recovery_entry_id.is_some(), *role == Role::Candidate);
        Call {
            from,
            to,
            incarnation: *incarnation,
            is_recovering,
            is_vote,
            term: disk.term,
            log: disk.log.clone(),
            response: None,
        }
    }

    fn restart_voter(&mut self, index: usize, is_disk_old: bool) -> &mut Voter {
        self.restart_count += 1;
        let voter = &mut self.voters[index];
        if is_disk_old {
            (voter.disk, voter.is_rolled_back, voter.is_learner) = (voter.old_disk.clone(), true, false);
        }
        voter.set_role(Role::Follower);
        (voter.incarnation, voter.recovery_entry_id) = (voter.incarnation + 1, Some(self.entry_count));
        voter
    }

    fn has_matching_logs(&self) -> bool {
        let logs = self.voters.iter().map(|voter| &voter.disk.log);
        logs.clone().all(|left| {
            logs.clone()
                .flat_map(|right| left.iter().zip(right))
                .all(|(left, right)| left.term != right.term || left == right)
        })
    }

    pub fn count_recovering_voters(&self) -> usize {
        self.voters.iter().filter(|voter| voter.recovery_entry_id.is_some()).count()
    }
}

impl Model for OldDiskModel {
    type State = State;
    type Action = Action;

    /// Voter 0 leads term 1.
    fn init_states(&self) -> Vec<State> {
        let disk = Disk { term: 1, ..Disk::default() };
        let mut voters = vec![Voter { old_disk: disk.clone(), disk, ..Voter::default() }; self.voter_count];
        voters[0].role = Role::Leader { commit_length: 0 };
        vec![State { voters, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..state.delayed_calls.len()).map(Action::DeliverDelayed));
        let may_restart = state.restart_count < self.max_restart_count;
        let has_rollback = state.voters.iter().any(|voter| voter.is_rolled_back);
        for (index, voter) in state.voters.iter().enumerate() {
            let mut add_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
            let is_leader = matches!(voter.role, Role::Leader { .. });
            add_if(
                !is_leader && !voter.is_learner && voter.disk.term < self.max_term,
                Action::Campaign(index),
            );
            add_if(is_leader && state.entry_count < self.max_entry_count, Action::Propose(index));
            for peer in (0..self.voter_count).filter(|&peer| peer != index && voter.role != Role::Follower) {
                add_if(true, Action::Call(index, peer));
                add_if(state.delayed_count < self.max_delayed_count, Action::SendDelayed(index, peer));
            }
            add_if(may_restart, Action::Restart(index));
            let build_restart = |is_disk_old| Action::RestartUnderSupervisor { index, is_disk_old };
            add_if(may_restart && self.has_supervisors, build_restart(false));
            add_if(may_restart && self.has_disk_losses, Action::RestartWithEmptyDisk(index));
            if may_restart && voter.disk != voter.old_disk {
                let is_allowed =
                    voter.is_rolled_back || !has_rollback || !self.has_guard(Guard::SingleRollback);
                add_if(is_allowed, Action::RestartFromOldDisk(index));
                add_if(is_allowed && self.has_supervisors, build_restart(true));
                add_if(state.copy_count < self.max_copy_count && !voter.is_learner, Action::CopyDisk(index));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Campaign(index) => {
                let voter = &mut state.voters[index];
                (voter.disk.term, voter.disk.vote) = (voter.disk.term + 1, Some(index));
                voter.set_role(Role::Candidate);
            }
            Action::Propose(index) => {
                let disk = &mut state.voters[index].disk;
                disk.log.push(Entry { term: disk.term, id: state.entry_count });
                state.entry_count += 1;
            }
            Action::Call(from, to) => {
                let mut call = state.create_call(from, to);
                call.response = self.handle_request(&mut state, &call);
                self.handle_response(&mut state, &call);
            }
            Action::SendDelayed(from, to) => {
                state.delayed_calls.push(state.create_call(from, to));
                state.delayed_count += 1;
            }
            Action::DeliverDelayed(index) => {
                let call = state.delayed_calls.remove(index);
                if call.response.is_some() {
                    self.handle_response(&mut state, &call);
                } else if let response @ Some(_) = self.handle_request(&mut state, &call) {
                    state.delayed_calls.insert(index, Call { response, log: Log::new(), ..call });
                }
            }
            Action::CopyDisk(index) => {
                state.voters[index].old_disk = state.voters[index].disk.clone();
                state.copy_count += 1;
            }
            Action::Restart(index) => _ = state.restart_voter(index, false),
            Action::RestartFromOldDisk(index) => _ = state.restart_voter(index, true),
            Action::RestartUnderSupervisor { index, is_disk_old } => {
                let voter = state.restart_voter(index, is_disk_old);
                if self.verify_mark(&previous.voters[index], &voter.disk) {
                    voter.recovery_entry_id = None;
                }
            }
            Action::RestartWithEmptyDisk(index) => {
                let voter = state.restart_voter(index, false);
                (voter.disk, voter.is_learner) = (Disk::default(), self.has_guard(Guard::ProvenRollback));
            }
        }
        self.end_recoveries(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("committed entries are permanent", |_, state: &State| {
                !state.has_conflicting_commit
            }),
            Property::always("a term and index name one entry", |_, state: &State| state.has_matching_logs()),
            Property::always("reads are linearizable", |model: &Self, state: &State| {
                !state.voters.iter().any(|voter| model.can_serve_stale_read(state, voter))
            }),
        ]
    }
}

impl Representative for State {
    /// Renumbers the voters in the order of their contents.
    fn representative(&self) -> Self {
        let mut order: SmallVec<[usize; MAX_VOTER_COUNT]> = (0..self.voters.len()).collect();
        order.sort_by_key(|&index| {
            let Voter { disk, old_disk, role, recovery_entry_id, incarnation, .. } = &self.voters[index];
            let call_index = self.delayed_calls.iter().position(|call| call.to == index);
            let disks =
                [disk, old_disk].map(|disk| (disk.term, &disk.log, disk.vote.map(|vote| vote == index)));
            (role, disks, recovery_entry_id, incarnation, call_index)
        });
        let renumber_voter =
            |index: &mut usize| *index = order.iter().take_while(|old| *old != index).count();
        let mut state = self.clone();
        for (voter, &old_index) in state.voters.iter_mut().zip(&order) {
            let old_voter = &self.voters[old_index];
            voter.clone_from(old_voter);
            voter.disk.vote.iter_mut().chain(&mut voter.old_disk.vote).for_each(renumber_voter);
            for (response, &old_peer) in voter.responses.iter_mut().zip(&order) {
                *response = old_voter.responses[old_peer];
            }
        }
        state
            .delayed_calls
            .iter_mut()
            .flat_map(|call| [&mut call.from, &mut call.to])
            .for_each(renumber_voter);
        state
    }
}

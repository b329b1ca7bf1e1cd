//! The life of one body on a stripe of three log servers, from its first sync to its deletion.
//!
//! The leader orders the body after two syncs. Two shards then need its part, and so does a witness if the second shard
//! lags. Log servers lose their disks or stop for good, and the proxy crashes. A later entry has only bodies of other
//! stripes, and progress means that both shards pass it.
//!
//! A *horizon* is an entry after which the leader refuses the body for its age. The product has no such entry, and
//! [`super::body_bounds`] checks the rule that it has instead.

use stateright::{Model, Property};

use super::require;
use crate::progress::ProgressModel;

/// Five voters survive this many failures without a recovery, so a stripe and its proxy must too.
const TOLERATED_FAILURE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A log server confirms a body only after its sync.
    SyncBeforeConfirmation,
    /// The leader orders a body only after two confirmations.
    TwoConfirmations,
    /// A body is named by its hash, so a damaged or different one counts as missing.
    NameByHash,
    /// A part depends only on the entry and the body, not on the server's clock or newest map.
    InputsFromEntry,
    /// The leader refuses a body from before its horizon.
    RefuseBeforeHorizon,
    /// A log server acts only on a committed horizon.
    CommittedHorizon,
    /// An ordered body stays until every shard has its part, or has hints of it.
    RetainUntilStable,
    /// A server with a new disk is healthy only after it has copied the ordered bodies.
    RefillBeforeHealthy,
    /// It also waits for the horizon, because a body that it has confirmed can be ordered until then.
    HorizonBeforeHealthy,
    /// For progress: the proxy keeps the body until its transactions are stable, and supplies it to any log server.
    ProxyRetainsBody,
    /// For progress: a lagging shard can catch up from its hints.
    CatchUpFromHints,
    /// For progress: an entry lists the stripes that have a part of it, and consumers wait for no other.
    SkipEmptyParts,
    /// For progress: a new generation continues without a body that no running node has.
    RecoverLostBody,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stored {
    #[default]
    Nothing,
    Unsynced,
    Synced,
    /// Other bytes under the same proxy and sequence number.
    Damaged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Health {
    #[default]
    Healthy,
    Refilling,
    Stopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct LogServer {
    stored: Stored,
    /// The confirmation can be in the network for any time.
    has_confirmed: bool,
    health: Health,
    /// It has received a map that follows the body's entry.
    has_later_map: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Part {
    Expected,
    Different,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Horizon {
    #[default]
    Absent,
    Proposed,
    Committed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, because they are interchangeable.
    servers: [LogServer; 3],
    has_proxy_crashed: bool,
    is_ordered: bool,
    horizon: Horizon,
    /// Those of the two shards, then the hints for the second.
    parts: [Option<Part>; 3],
    is_recovered: bool,
    has_passed_later_entry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    LogServer(usize),
    /// A log server of any stripe builds the part from the proxy's copy.
    Proxy,
    Hints,
}

/// A number is the index of a log server.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    ReceiveBody(usize),
    SyncBody(usize),
    Confirm(usize),
    Order,
    ProposeHorizon,
    CommitHorizon,
    /// The entry of the horizon is lost.
    Failover,
    ReceiveLaterMap(usize),
    SyncPart {
        consumer: usize,
        source: Source,
    },
    DeleteBody(usize),
    CopyFromPeer(usize),
    BecomeHealthy(usize),
    Recover,
    PassLaterEntry,
    LosePower(usize),
    LoseDisk(usize),
    DamageBody(usize),
    StopServer(usize),
    CrashProxy,
}

impl State {
    fn is_stable(&self) -> bool {
        self.parts[0].is_some() && self.parts[1].or(self.parts[2]).is_some()
    }

    fn is_needed(&self) -> bool {
        self.is_ordered && !self.is_stable() && !self.is_recovered
    }

    fn count_failed_servers(&self) -> usize {
        self.servers.iter().filter(|server| server.health != Health::Healthy).count()
    }

    fn has_running_copy(&self) -> bool {
        self.servers.iter().any(|server| server.stored == Stored::Synced && server.health != Health::Stopped)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct StripeModel {
    /// The most log servers that are stopped or refilling at one time. Any number can fail in turn.
    pub max_failed_server_count: usize,
    pub removed_guard: Option<Guard>,
}

impl StripeModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn has_proxy_copy(&self, state: &State) -> bool {
        !state.has_proxy_crashed && !state.is_stable() && self.has_guard(Guard::ProxyRetainsBody)
    }

    fn build_part(&self, state: &State, consumer: usize, source: Source) -> Option<Part> {
        let server = match source {
            Source::LogServer(index) => state.servers[index],
            Source::Proxy => return self.has_proxy_copy(state).then_some(Part::Expected),
            Source::Hints => {
                return state.parts[2].filter(|_| consumer == 1 && self.has_guard(Guard::CatchUpFromHints));
            }
        };
        match server.stored {
            _ if server.health == Health::Stopped => None,
            Stored::Nothing => None,
            Stored::Damaged => (!self.has_guard(Guard::NameByHash)).then_some(Part::Different),
            _ if server.has_later_map => Some(Part::Different),
            Stored::Unsynced | Stored::Synced => Some(Part::Expected),
        }
    }

    fn apply_server_action(&self, last: &State, mut server: LogServer, action: Action) -> Option<LogServer> {
        require(server.health != Health::Stopped)?;
        let can_fail =
            server.health != Health::Healthy || last.count_failed_servers() < self.max_failed_server_count;
        let is_past_horizon = last.horizon == Horizon::Committed;
        match action {
            Action::ReceiveBody(_)
                if server.stored == Stored::Nothing && !last.has_proxy_crashed && !last.is_ordered =>
            {
                server.stored = Stored::Unsynced;
            }
            Action::SyncBody(_) if server.stored == Stored::Unsynced => server.stored = Stored::Synced,
            Action::Confirm(_) => {
                let is_early =
                    server.stored == Stored::Unsynced && !self.has_guard(Guard::SyncBeforeConfirmation);
                server.has_confirmed |= server.stored == Stored::Synced || is_early;
            }
            // With the guard nothing reads the map, so it would only multiply the states.
            Action::ReceiveLaterMap(_) if last.is_ordered && !self.has_guard(Guard::InputsFromEntry) => {
                server.has_later_map = true
            }
            Action::DeleteBody(_) => {
                require(
                    is_past_horizon
                        || last.horizon == Horizon::Proposed && !self.has_guard(Guard::CommittedHorizon),
                )?;
                require(!last.is_needed() || !self.has_guard(Guard::RetainUntilStable))?;
                server.stored = Stored::Nothing;
            }
            Action::CopyFromPeer(_) if last.is_ordered && last.has_running_copy() => {
                server.stored = Stored::Synced
            }
            Action::BecomeHealthy(_) => {
                require(is_past_horizon || !self.has_guard(Guard::HorizonBeforeHealthy))?;
                let lacks_body = last.is_needed() && server.stored != Stored::Synced;
                require(!lacks_body || !self.has_guard(Guard::RefillBeforeHealthy))?;
                server.health = Health::Healthy;
            }
            Action::LosePower(_) if server.stored == Stored::Unsynced => server.stored = Stored::Nothing,
            Action::LoseDisk(_) if can_fail => {
                (server.stored, server.health) = (Stored::Nothing, Health::Refilling)
            }
            Action::DamageBody(_) if can_fail => {
                (server.stored, server.health) = (Stored::Damaged, Health::Refilling)
            }
            Action::StopServer(_) if can_fail => {
                (server.stored, server.health) = (Stored::Nothing, Health::Stopped)
            }
            _ => return None,
        }
        Some(server)
    }
}

impl Model for StripeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let ordinary =
            [ReceiveBody, SyncBody, Confirm, ReceiveLaterMap, DeleteBody, CopyFromPeer, BecomeHealthy];
        for build in ordinary.into_iter().chain([LosePower, LoseDisk, DamageBody, StopServer]) {
            actions.extend((0..3).map(build));
        }
        for source in (0..3).map(Source::LogServer).chain([Source::Proxy, Source::Hints]) {
            actions.extend((0..3).map(|consumer| SyncPart { consumer, source }));
        }
        actions.extend([Order, ProposeHorizon, CommitHorizon, Failover, Recover, PassLaterEntry, CrashProxy]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        use Action::*;
        require(!last.has_passed_later_entry)?;
        let mut state = last.clone();
        match action {
            ReceiveBody(index)
            | SyncBody(index)
            | Confirm(index)
            | ReceiveLaterMap(index)
            | DeleteBody(index)
            | CopyFromPeer(index)
            | BecomeHealthy(index)
            | LosePower(index)
            | LoseDisk(index)
            | DamageBody(index)
            | StopServer(index) => {
                state.servers[index] = self.apply_server_action(last, last.servers[index], action)?
            }
            Order => {
                let min_count = if self.has_guard(Guard::TwoConfirmations) { 2 } else { 1 };
                require(last.servers.iter().filter(|server| server.has_confirmed).count() >= min_count)?;
                require(last.horizon == Horizon::Absent || !self.has_guard(Guard::RefuseBeforeHorizon))?;
                state.is_ordered = true;
            }
            ProposeHorizon if last.horizon == Horizon::Absent => state.horizon = Horizon::Proposed,
            CommitHorizon if last.horizon == Horizon::Proposed => state.horizon = Horizon::Committed,
            Failover if last.horizon == Horizon::Proposed => state.horizon = Horizon::Absent,
            ProposeHorizon | CommitHorizon | Failover => return None,
            SyncPart { consumer, source } => {
                require(last.is_ordered && !last.is_recovered)?;
                state.parts[consumer].get_or_insert(self.build_part(last, consumer, source)?);
            }
            Recover => {
                let failure_count = last.count_failed_servers() + usize::from(last.has_proxy_crashed);
                require(failure_count > TOLERATED_FAILURE_COUNT && self.has_guard(Guard::RecoverLostBody))?;
                require(last.is_needed())?;
                state.is_recovered = true;
            }
            PassLaterEntry => {
                let has_parts = last.parts[..2].iter().all(Option::is_some);
                require(!last.is_ordered || has_parts || last.is_recovered)?;
                let is_stripe_running = last.servers.iter().any(|server| server.health != Health::Stopped);
                require(is_stripe_running || self.has_guard(Guard::SkipEmptyParts))?;
                state.has_passed_later_entry = true;
            }
            CrashProxy => state.has_proxy_crashed = true,
        }
        state.servers.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every consumer receives the ordered bytes", |_, state: &State| {
                !state.parts.contains(&Some(Part::Different))
            }),
            Property::always(
                "a needed body survives one failure at a time",
                |model: &Self, state: &State| {
                    model.max_failed_server_count > 1 || !state.is_needed() || state.has_running_copy()
                },
            ),
        ]
    }
}

impl ProgressModel for StripeModel {
    const GOAL_NAME: &'static str = "the shards pass a later entry of the other stripes";

    fn is_goal(&self, state: &State) -> bool {
        state.has_passed_later_entry
    }

    fn is_fair(&self, action: &Action) -> bool {
        use Action::*;
        !matches!(action, LosePower(_) | LoseDisk(_) | DamageBody(_) | StopServer(_) | CrashProxy | Failover)
    }
}

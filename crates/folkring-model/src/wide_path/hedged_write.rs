//! One write of which several copies travel at once.
//!
//! A client or a gateway sends the write to two proxies. Each proxy's batch can reach the leader several times, because any
//! server of a stripe may carry its keys and the proxy may store it on a second stripe. The leader refuses a batch while
//! a shard is fenced. A verdict exists once its entry has committed, and survives an election.

use stateright::{Model, Property};

use super::require;

const PROXY_COUNT: usize = 2;
const MAX_TERM: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The leader certifies a batch name once, whichever server or stripe carries it.
    CertifyNameOnce,
    /// A body states its term, because a new leader does not know the names that its predecessor has certified.
    TermInBody,
    /// A proxy that has sent a body reports `REFUSED` only for the leader's refusal, not for a log server's or a timeout.
    RefuseByVerdictOnly,
    /// A hedged write is `REFUSED` only if every copy was refused.
    RefuseEveryCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Outcome {
    Committed,
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Batch {
    /// The term for which the proxy has sent the batch.
    sent_term: Option<u8>,
    /// The current leader has certified its name.
    is_certified: bool,
    /// The first verdict.
    verdict: Option<Outcome>,
    /// What the proxy has answered.
    outcome: Option<Outcome>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    batches: [Batch; PROXY_COUNT],
    term: u8,
    is_fenced: bool,
    has_committed: bool,
    /// What the client has reported.
    outcome: Option<Outcome>,
}

/// A number is the index of a proxy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SendBody(usize),
    CarryKeys(usize),
    ReceiveVerdict(usize),
    /// A log server has refused the body, or the proxy's timeout has passed.
    AbandonBody(usize),
    ToggleFence,
    Failover,
    Report,
}

#[derive(Clone, Copy, Debug)]
pub struct HedgedWriteModel {
    pub removed_guard: Option<Guard>,
}

impl HedgedWriteModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn combine_outcomes(&self, state: &State) -> Option<Outcome> {
        let outcomes =
            state.batches.iter().filter(|batch| batch.sent_term.is_some()).map(|batch| batch.outcome);
        let count_outcomes = |expected| outcomes.clone().filter(|&outcome| outcome == Some(expected)).count();
        let min_refusal_count =
            if self.has_guard(Guard::RefuseEveryCopy) { outcomes.clone().count() } else { 1 };
        require(outcomes.clone().any(|outcome| outcome.is_some()))?;
        Some(if count_outcomes(Outcome::Committed) > 0 {
            Outcome::Committed
        } else if count_outcomes(Outcome::Refused) >= min_refusal_count {
            Outcome::Refused
        } else {
            Outcome::Unknown
        })
    }
}

impl Model for HedgedWriteModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for build in [Action::SendBody, Action::CarryKeys, Action::ReceiveVerdict, Action::AbandonBody] {
            actions.extend((0..PROXY_COUNT).map(build));
        }
        actions.extend([Action::ToggleFence, Action::Failover, Action::Report]);
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::SendBody(proxy) => {
                require(last.outcome.is_none() && last.batches[proxy].sent_term.is_none())?;
                state.batches[proxy].sent_term = Some(last.term);
            }
            Action::CarryKeys(proxy) => {
                let batch = &mut state.batches[proxy];
                require(batch.sent_term? == last.term || !self.has_guard(Guard::TermInBody))?;
                require(!batch.is_certified || !self.has_guard(Guard::CertifyNameOnce))?;
                batch.is_certified = true;
                batch.verdict.get_or_insert(if last.is_fenced {
                    Outcome::Refused
                } else {
                    Outcome::Committed
                });
                state.has_committed |= !last.is_fenced;
            }
            Action::ReceiveVerdict(proxy) => {
                state.batches[proxy].outcome.get_or_insert(last.batches[proxy].verdict?);
            }
            Action::AbandonBody(proxy) => {
                last.batches[proxy].sent_term?;
                let outcome = if self.has_guard(Guard::RefuseByVerdictOnly) {
                    Outcome::Unknown
                } else {
                    Outcome::Refused
                };
                state.batches[proxy].outcome.get_or_insert(outcome);
            }
            Action::ToggleFence => state.is_fenced = !last.is_fenced,
            Action::Failover => {
                require(last.term < MAX_TERM)?;
                state.term += 1;
                state.batches.iter_mut().for_each(|batch| batch.is_certified = false);
            }
            Action::Report => state.outcome = Some(last.outcome.or(self.combine_outcomes(last))?),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("a refused write has no effect", |_, state: &State| {
            state.outcome != Some(Outcome::Refused) || !state.has_committed
        })]
    }
}

//! An operator who sets one random control at a time and lifts it later. The checker verifies each period.

use folkring_book::{MemberId, WriteRequest, WriteResult};
use folkring_checker::event::{Attempt, Control, Event, Operation, Outcome, RequestKey, Restriction};
use folkring_gateway::ReadRequest;
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::{ControlChange, ControlCommand};
use rand::RngExt;

use crate::workload::MEMBER_COUNT;
use crate::{Microseconds, RequestIndex, SECOND, Simulation, trace};

enum Step {
    Set(Command),
    /// The second half of a suspension, which the front end sends.
    CancelOffers(Command),
    /// What a front end of the first build sends instead.
    CancelAll(WriteRequest, RequestIndex),
    Wait {
        acknowledged_at: Microseconds,
    },
    Lift(Command),
}

/// Is repeated with the same id, through random gateways, until one copy is acknowledged.
struct Command {
    request: ReadRequest,
    read_ids: Vec<u64>,
    retry_time: Microseconds,
}

pub(crate) struct ControlPeriod {
    step: Step,
    /// `None` for a write rate, which is not exact.
    control: Option<Control>,
    lifting_change: ControlChange,
    duration: Microseconds,
    started_at: Microseconds,
    cancel_timing: CancelTiming,
}

/// When the front end cancels the offers of a suspended member.
#[derive(Clone, Copy)]
enum CancelTiming {
    Prompt,
    /// As if its gateway had failed, so that the shards' notices come first.
    Late,
    /// The operator resumes the member without waiting for it.
    DuringResume,
}

impl Simulation {
    /// Does nothing while an earlier control is in force.
    pub(crate) fn start_random_control(&mut self, duration: Microseconds) {
        use ControlChange::*;
        if self.control_period.is_some() {
            return;
        }
        let random = &mut self.cluster.random;
        let (member_id, limit) = (random.random_range(1..=MEMBER_COUNT), random.random_range(0..4));
        let (change, lifting_change, control) = match random.random_range(0..4) {
            0 => (HaltMarket, ResumeMarket, Some(Control::Halt)),
            1 => (
                SuspendMember(MemberId(member_id)),
                ResumeMember(MemberId(member_id)),
                Some(Control::Suspension { member_id }),
            ),
            2 => (
                SetOpenOffersPerMember(Some(limit)),
                SetOpenOffersPerMember(None),
                Some(Control::OpenOfferQuota { limit: limit.into() }),
            ),
            _ => {
                (SetWriteRate("subject-0".into(), Some(limit)), SetWriteRate("subject-0".into(), None), None)
            }
        };
        let step = Step::Set(self.create_command(change));
        let cancel_timing = match limit {
            0 => CancelTiming::Late,
            1 => CancelTiming::DuringResume,
            _ => CancelTiming::Prompt,
        };
        let started_at = self.cluster.now;
        self.control_period =
            Some(ControlPeriod { step, control, lifting_change, duration, started_at, cancel_timing });
        self.advance_control();
    }

    /// Requires a cluster without faults.
    pub(crate) fn lift_control(&mut self) {
        self.control_period.iter_mut().for_each(|period| period.duration = 0);
        self.wait_until("the control is lifted", |simulation| simulation.control_period.is_none());
    }

    pub(crate) fn advance_control(&mut self) {
        let Some(mut period) = self.control_period.take() else { return };
        let now = self.cluster.now;
        match &mut period.step {
            Step::Set(command) | Step::CancelOffers(command) | Step::Lift(command)
                if self.is_pending(command) =>
            {
                self.repeat_command(command)
            }
            Step::Set(_) => {
                period.step = match period.control {
                    Some(Control::Suspension { member_id }) => {
                        self.start_cancel(&period, MemberId(member_id))
                    }
                    _ => self.start_waiting(),
                }
            }
            Step::CancelOffers(_) => period.step = self.start_waiting(),
            Step::CancelAll(request, request_index) => match self.clients.get_result(*request_index) {
                Some(WriteResult::Committed(_)) => period.step = self.start_waiting(),
                Some(_) => *request_index = self.submit_write(request, None),
                None => {}
            },
            &mut Step::Wait { acknowledged_at } if now >= acknowledged_at + period.duration => {
                self.clients.events.extend(period.control.map(|control| {
                    let acknowledged_at_us = acknowledged_at;
                    Event::Restriction(Restriction { control, acknowledged_at_us, lifted_at_us: now })
                }));
                self.cluster.count_event("simulated_control_periods");
                period.step = Step::Lift(self.create_command(period.lifting_change.clone()));
            }
            Step::Wait { .. } => {}
            Step::Lift(_) => {
                if let Some(Control::Suspension { member_id }) = period.control {
                    self.record_suspension(MemberId(member_id), period.started_at);
                }
                return;
            }
        }
        self.control_period = Some(period);
    }

    /// Under cluster version 1, a front end of this build cancels each offer by its id, which the workload covers.
    fn start_cancel(&mut self, period: &ControlPeriod, member_id: MemberId) -> Step {
        let Some(since) = self.cluster.map.cluster_version().since() else {
            let request = self.workload.create_request(folkring_book::Operation::CancelAll { member_id });
            let request_index = self.submit_write(&request, None);
            return Step::CancelAll(request, request_index);
        };
        let request = ReadRequest::CancelSuspendedOffers(since, member_id);
        let mut command = Command { request, read_ids: Vec::new(), retry_time: 0 };
        match period.cancel_timing {
            CancelTiming::Prompt => Step::CancelOffers(command),
            CancelTiming::Late => {
                Step::CancelOffers(Command { retry_time: self.cluster.now + 2 * SECOND, ..command })
            }
            CancelTiming::DuringResume => {
                self.repeat_command(&mut command);
                Step::Lift(self.create_command(period.lifting_change.clone()))
            }
        }
    }

    /// Lets the checker accept cancels of the member's offers from `started_at` until now, when its resume is acknowledged.
    pub fn record_suspension(&mut self, member_id: MemberId, started_at: Microseconds) {
        self.clients.events.push(Event::Attempt(Attempt {
            request_key: RequestKey::from_scoped_id(started_at, b"suspension"),
            sent_at_us: started_at,
            received_at_us: self.cluster.now,
            outcome: Outcome::Unknown,
            operation: Operation::SuspensionCancel { member_id: member_id.0 },
        }));
    }

    /// The read gives the checker the earliest revision from which the control must hold.
    fn start_waiting(&mut self) -> Step {
        self.clients.submit_read(&mut self.cluster, ReadRequest::Revision, None);
        Step::Wait { acknowledged_at: self.cluster.now - 1 }
    }

    fn create_command(&mut self, change: ControlChange) -> Command {
        trace!(self.cluster, "fault: {change:?}");
        let command = ControlCommand { command_id: self.cluster.random.random(), changes: vec![change] };
        let request = ReadRequest::Admin(AdminCommand::ChangeControls(command));
        Command { request, read_ids: Vec::new(), retry_time: 0 }
    }

    fn is_pending(&self, command: &Command) -> bool {
        !command.read_ids.iter().any(|&read_id| matches!(self.clients.get_read_result(read_id), Some(Ok(_))))
    }

    fn repeat_command(&mut self, command: &mut Command) {
        if self.cluster.now >= command.retry_time {
            command.retry_time = self.cluster.now + SECOND / 2;
            command.read_ids.push(self.clients.submit_read(&mut self.cluster, command.request.clone(), None));
        }
    }
}

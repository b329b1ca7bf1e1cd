//! A gateway's calls to the sequencers over a link whose replies take longer than `read_attempt_timeout`.

use std::collections::VecDeque;

use folkring_book::Revision;
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_sim::{Envelope, MILLISECOND, MessageFate, Microseconds, SECOND, Simulation, SimulationConfig};
use folkring_wire::Message;
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::Position;
use folkring_wire::stream::FetchReply;

use crate::fixture::Fixture;

const LOG_READ: ReadRequest = ReadRequest::Log { after_revision: Revision(0) };

/// Carries the sequencers' replies to the first gateway one at a time.
struct SlowLink {
    fixture: Fixture,
    time_per_reply: Microseconds,
    /// With their arrival times.
    replies: VecDeque<(Microseconds, Envelope)>,
}

impl SlowLink {
    fn new(time_per_reply: Microseconds) -> Self {
        Self {
            fixture: Fixture::new(SimulationConfig::new(0, 3, 1)),
            time_per_reply,
            replies: VecDeque::new(),
        }
    }

    fn submit_read(&mut self, request: ReadRequest) -> u64 {
        let gateway = self.fixture.gateways[0];
        let Simulation { clients, cluster, .. } = &mut *self.fixture;
        clients.submit_read(cluster, request, Some(gateway))
    }

    fn run_step(&mut self) {
        let Self { fixture, time_per_reply, replies } = self;
        let gateway = fixture.gateways[0];
        fixture.intercept_messages(MessageFate::Hold, move |Envelope { to, message, .. }| {
            *to == gateway
                && matches!(
                    message,
                    Message::FetchedLog { .. } | Message::Status { .. } | Message::AdminReply { .. }
                )
        });
        fixture.run_for(20 * MILLISECOND);
        let now = fixture.cluster.now;
        for reply in fixture.cluster.network.take_held_messages() {
            replies.push_back((replies.back().map_or(now, |&(time, _)| time) + *time_per_reply, reply));
        }
        while let Some((_, reply)) = replies.pop_front_if(|(time, _)| *time <= now) {
            fixture.cluster.deliver_message(reply);
        }
    }

    fn wait_for_result(&mut self, read_id: u64) -> Result<ReadResponse, ReadError> {
        loop {
            if let Some(result) = self.fixture.clients.get_read_result(read_id) {
                return result.clone();
            }
            self.run_step();
        }
    }

    fn execute_read(&mut self, request: ReadRequest) -> Result<ReadResponse, ReadError> {
        let read_id = self.submit_read(request);
        self.wait_for_result(read_id)
    }
}

#[test]
fn late_reply_of_a_sequencer_completes_a_read() {
    let command = AdminCommand::RevokeToken { token_id: "0".repeat(32), expires_at: u64::MAX };
    let errors = [LOG_READ, ReadRequest::ClusterStatus, ReadRequest::Admin(command)]
        .map(|request| SlowLink::new(2 * SECOND).execute_read(request).err());
    assert_eq!(errors, [None, None, None]);
}

#[test]
fn repeated_calls_do_not_keep_a_slow_link_saturated() {
    for request in [LOG_READ, ReadRequest::ClusterStatus] {
        // The repetitions of the first read delay the following ones, until the link has carried their replies.
        for (time_per_reply, max_failure_count) in [(SECOND, 0), (3 * SECOND, 8)] {
            let mut link = SlowLink::new(time_per_reply);
            let failure_count = (0..20).filter(|_| link.execute_read(request.clone()).is_err()).count();
            assert!(
                failure_count <= max_failure_count && link.replies.is_empty(),
                "{failure_count} reads {request:?} failed with time_per_reply {time_per_reply}"
            );
        }
    }
}

#[test]
fn late_truncation_reply_does_not_preempt_a_sequencer_with_more_log() {
    let mut link = SlowLink::new(SECOND);
    let read_id = link.submit_read(LOG_READ);
    while link.replies.is_empty() {
        link.run_step();
    }
    let Message::FetchedLog { reply, .. } = &mut link.replies[0].1.message else {
        panic!("expected FetchedLog")
    };
    *reply = FetchReply::Truncated { oldest: Position { revision: Revision(1), ..Position::default() } };
    let result = link.wait_for_result(read_id);
    assert!(matches!(&result, Ok(ReadResponse::Log(batches)) if !batches.is_empty()), "{result:?}");
}

#[test]
fn silent_sequencer_is_left_quickly_once_the_link_is_fast_again() {
    for (sequencer_index, has_prompt_reply) in (0..3).flat_map(|index| [(index, true), (index, false)]) {
        let mut link = SlowLink::new(4 * SECOND);
        link.execute_read(LOG_READ).unwrap();
        let fixture = &mut link.fixture;
        let (gateway, sequencer) = (fixture.gateways[0], fixture.list_sequencers()[sequencer_index]);
        if has_prompt_reply {
            fixture.execute_read(LOG_READ, Some(gateway)).unwrap();
        } else {
            fixture.run_for(10 * SECOND);
        }
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.to == sequencer && matches!(envelope.message, Message::FetchLog { .. })
        });
        let started_at = fixture.cluster.now;
        fixture.execute_read(LOG_READ, Some(gateway)).unwrap();
        assert!(fixture.cluster.now - started_at < SECOND);
    }
}

#[test]
fn proposal_lookup_that_times_out_is_a_failed_read() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    let (subject, proposal_id) = (fixture.proposal.subject.clone(), fixture.proposal.request_id.clone());
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::Validated { .. })
    });
    let result = fixture.execute_read(ReadRequest::Proposal { subject, proposal_id }, None);
    assert_eq!(result, Err(ReadError::Unavailable));
}

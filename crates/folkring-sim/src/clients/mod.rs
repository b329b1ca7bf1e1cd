//! Simulated clients. They use the client library's write scheduler and feed cursor, and record a history.

mod feed;
mod reads;
mod writes;

use std::collections::BTreeMap;

use folkring_checker::event::Event;
use folkring_client_core::retry::RetryPolicy;
use folkring_gateway::GatewayOutput;
use folkring_wire::{NodeId, Role};
use rand::{RngExt, seq::IteratorRandom};

pub use self::reads::CompletedRead;
pub use self::writes::RequestIndex;
use crate::{
    Cluster, Microseconds,
    cluster::{Input, generate_long_delay},
    queue::EventQueue,
};

enum Timer {
    PollWriter(usize),
    ProbeReply { writer_index: usize, gateway: NodeId, sent_at: Microseconds },
    SingleAttemptTimeout(RequestIndex),
    CheckSubscriber(usize),
}

enum Purpose {
    Write(RequestIndex),
    Read(reads::PendingRead),
    FeedCatchUp { subscriber_index: usize },
}

/// A submission that its gateway has not answered yet.
struct Call {
    gateway: NodeId,
    /// Identifies the gateway's process. `None` if the gateway was down.
    start_count: Option<u64>,
    purpose: Purpose,
}

#[derive(Default)]
pub struct Clients {
    pub retry_policy: RetryPolicy,
    /// Otherwise the writers use every gateway, so that all roles of a gateway meet faults together.
    pub(crate) prefers_write_gateways: bool,
    pub response_loss_probability: f64,
    /// The probability that a write reaches its gateway up to 4 s late, possibly after its own retry.
    pub request_delay_probability: f64,
    pub(crate) events: Vec<Event>,
    pub(crate) requests: Vec<writes::Request>,
    pub(crate) reads: Vec<CompletedRead>,
    writers: Vec<writes::Writer>,
    subscribers: Vec<feed::Subscriber>,
    timers: EventQueue<Timer>,
    calls: BTreeMap<u64, Call>,
    ticket_count: u64,
}

impl Clients {
    pub(crate) fn get_next_time(&self) -> Microseconds {
        self.timers.get_next_time()
    }

    pub(crate) fn run_next_timer(&mut self, cluster: &mut Cluster) {
        match self.timers.take_next_event() {
            Some(Timer::PollWriter(writer_index)) => self.poll_writer(cluster, writer_index),
            Some(Timer::ProbeReply { writer_index, gateway, sent_at }) => {
                self.receive_probe_reply(cluster, writer_index, gateway, sent_at)
            }
            Some(Timer::SingleAttemptTimeout(request_index)) => self.expire_single_attempt(request_index),
            Some(Timer::CheckSubscriber(subscriber_index)) => {
                self.check_subscriber(cluster, subscriber_index)
            }
            None => {}
        }
    }

    pub(crate) fn handle_output(&mut self, cluster: &mut Cluster, gateway: NodeId, output: GatewayOutput) {
        let ticket = match &output {
            GatewayOutput::Write { ticket, .. } | GatewayOutput::Read { ticket, .. } => *ticket,
            GatewayOutput::Batch(batch, _) => return self.handle_batch(cluster, gateway, batch),
            GatewayOutput::FeedStarted(_) => return,
        };
        let call =
            self.calls.remove(&ticket).unwrap_or_else(|| panic!("a ticket has a second result: {output:?}"));
        match (call.purpose, output) {
            (Purpose::Write(request_index), GatewayOutput::Write { result, .. }) => {
                self.handle_write_result(cluster, request_index, ticket, result);
            }
            (Purpose::Read(read), GatewayOutput::Read { result, .. }) => {
                self.handle_read_result(cluster, read, result)
            }
            (Purpose::FeedCatchUp { subscriber_index }, GatewayOutput::Read { result, .. }) => {
                self.handle_catch_up(cluster, subscriber_index, result);
            }
            (_, output) => panic!("a result has another kind than its submission: {output:?}"),
        }
    }

    /// Returns whether every submission has a result or has lost its gateway's process.
    pub(crate) fn are_calls_complete(&self, cluster: &Cluster) -> bool {
        self.calls.values().all(|call| {
            call.start_count.is_none() || call.start_count != get_start_count(cluster, call.gateway)
        })
    }

    /// Sends the input that `create_input` builds from a new ticket, and returns the ticket.
    fn call_gateway(
        &mut self,
        cluster: &mut Cluster,
        gateway: Option<NodeId>,
        purpose: Purpose,
        create_input: impl FnOnce(u64) -> Input,
    ) -> u64 {
        let gateway = gateway.unwrap_or_else(|| select_gateway(cluster));
        let is_delayed = matches!(purpose, Purpose::Write(_))
            && cluster.random.random_bool(self.request_delay_probability);
        let delay = 1 + if is_delayed { generate_long_delay(&mut cluster.random) } else { 0 };
        self.ticket_count += 1;
        self.calls.insert(
            self.ticket_count,
            Call { gateway, start_count: get_start_count(cluster, gateway), purpose },
        );
        cluster.schedule_input(delay, gateway, create_input(self.ticket_count));
        self.ticket_count
    }
}

fn get_start_count(cluster: &Cluster, node_id: NodeId) -> Option<u64> {
    cluster.is_running(node_id).then(|| cluster.hosts[&node_id].start_count)
}

/// Prefers a running gateway, because a client notices a refused connection at once.
fn select_gateway(cluster: &mut Cluster) -> NodeId {
    let gateways = cluster.list_nodes(Role::Gateway);
    let running: Vec<_> = gateways.iter().copied().filter(|&gateway| cluster.is_running(gateway)).collect();
    running.into_iter().choose(&mut cluster.random).unwrap_or(gateways[0])
}

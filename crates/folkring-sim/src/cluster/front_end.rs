//! Passes clients' writes through the production intake to a gateway, as the server's front end does for one stream.

use std::collections::VecDeque;

use folkring_book::{Refusal, WriteResult};
use folkring_gateway::intake::{Intake, MAX_SUBMISSIONS_PER_POLL, SubmissionPermit};
use folkring_gateway::{GatewayOutput, WriteClass};
use folkring_wire::task::PreparedWrite;
use folkring_wire::{Instant, NodeId};

use super::Cluster;
use crate::Microseconds;

type TicketedWrite = (u64, PreparedWrite);

pub(super) struct FrontEnd {
    /// A message is represented by its arrival time.
    intake: Intake<Instant, TicketedWrite>,
    /// Cancels, and all other writes.
    channels: [VecDeque<SubmissionPermit<Instant, TicketedWrite>>; 2],
    next_turn_time: Microseconds,
}

impl Default for FrontEnd {
    fn default() -> Self {
        Self {
            intake: Intake::new(Default::default(), || {}),
            channels: Default::default(),
            next_turn_time: 0,
        }
    }
}

impl FrontEnd {
    pub fn receive_write(&mut self, now: Instant, ticket: u64, write: PreparedWrite) {
        self.intake
            .add_message(now, std::iter::once(((&write.request.operation).into(), 0, (ticket, write))));
    }
}

impl Cluster {
    /// The time until a client has the reply to a probe that it sends now.
    pub(crate) fn get_probe_round_trip(&self, node_id: NodeId) -> Microseconds {
        let Some(host) = self.hosts.get(&node_id) else { return 1 };
        self.network.skip_stall(host.machine_id, self.now + 1) - self.now
            + self.network.machine_delays.get(&host.machine_id).unwrap_or(&0)
    }

    /// Returns the delay that the gateway reports, or `None` if it does not answer.
    pub(crate) fn probe_gateway(&mut self, node_id: NodeId) -> Option<Microseconds> {
        let host = self.hosts.get_mut(&node_id).filter(|host| !host.is_paused)?;
        let (gateway, context) = host.process.as_mut()?.node.as_gateway()?;
        Some(gateway.estimate_delay(context).as_micros() as u64)
    }

    /// Submits or refuses waiting writes. The node's clock must be current.
    pub(super) fn run_front_end(&mut self, node_id: NodeId) {
        let now = self.now;
        let Some(process) = self.hosts.get_mut(&node_id).and_then(|host| host.process.as_mut()) else {
            return;
        };
        let Some((gateway, context)) = process.node.as_gateway() else { return };
        let FrontEnd { intake, channels, next_turn_time } = &mut process.front_end;
        while let Some(mut permit) = intake.take_group() {
            let group = &mut permit.group;
            if intake.must_refuse(
                &context.settings,
                group.class,
                context.now.duration_since(group.message),
                gateway.is_ready(context),
            ) {
                self.gateway_outputs.extend(group.writes.drain(..).map(|(ticket, _)| {
                    let result = WriteResult::Refused(Refusal::Overloaded);
                    (node_id, GatewayOutput::Write { ticket, result, stage_times: Default::default() })
                }));
            } else {
                channels[usize::from(group.class != WriteClass::Cancel)].push_back(permit);
            }
        }
        if now < *next_turn_time {
            let delay = *next_turn_time - now;
            return self.schedule_poll(delay, node_id);
        }
        // Without a `CpuCost`, a turn takes no time.
        let is_turn_full = channels.iter().any(|channel| channel.len() >= MAX_SUBMISSIONS_PER_POLL);
        gateway.record_turn(context, is_turn_full && self.cpu_costs.contains_key(&node_id));
        let mut write_count = 0;
        for channel in channels {
            // Each group has one write.
            for mut permit in channel.drain(..channel.len().min(MAX_SUBMISSIONS_PER_POLL)) {
                permit
                    .group
                    .writes
                    .drain(..)
                    .for_each(|(ticket, write)| gateway.submit_write(context, ticket, write));
                write_count += 1;
            }
        }
        if let Some(cost) = self.cpu_costs.get(&node_id).filter(|_| write_count > 0) {
            let delay = self.charge_time(node_id, cost.per_request * write_count);
            self.get_process(node_id).front_end.next_turn_time = now + delay;
            self.schedule_poll(delay, node_id);
        }
    }
}

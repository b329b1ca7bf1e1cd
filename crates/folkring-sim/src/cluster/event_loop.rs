//! Drives each node as the server's event loop does.

use std::collections::VecDeque;

use folkring_cache::CacheServer;
use folkring_gateway::{PageKey, ReadRequest};
use folkring_proxy::Proxy;
use folkring_role::{Action, DiskJob, DiskLane};
use folkring_sequencer::Sequencer;
use folkring_wire::query::ScanTable;
use folkring_wire::{Instant, NodeId};
use rand::RngExt;

use super::{Cluster, Envelope, Event, Host, Input, Process, ScheduledEvent};
use crate::{Microseconds, trace};

/// A node that requests this many consecutive immediate polls is in a busy loop.
const MAXIMUM_IMMEDIATE_POLL_COUNT: u32 = 10_000;

impl Cluster {
    pub(crate) fn run_next_event(&mut self) {
        let Some(ScheduledEvent { node_id, start_count, event }) = self.queue.take_next_event() else {
            return;
        };
        let Some(host) = self.hosts.get_mut(&node_id) else { return };
        if start_count.is_some_and(|count| count != host.start_count) {
            return;
        }
        self.event_count += 1;
        self.last_active_node = node_id;
        let Some(process) = &mut host.process else {
            match event {
                Event::Start => self.start_process(node_id),
                Event::Input(Input::Message(from, _)) => self.report_link_down(from, node_id),
                _ => {}
            }
            return;
        };
        match event {
            Event::Start => {}
            Event::Poll if process.poll_time > self.now => {}
            _ if host.is_paused => process.deferred_events.push(event),
            Event::RunDiskJob(_) if host.is_disk_stalled => process.deferred_events.push(event),
            Event::RunDiskJob(lane) => self.run_disk_job(node_id, lane),
            Event::Input(Input::Message(from, message)) => {
                let (delay, input) = (self.charge_message(node_id, &message), Input::Message(from, message));
                match delay {
                    Some(delay) => self.schedule_event(delay, node_id, Event::ChargedInput(input)),
                    None => self.handle_input(node_id, input),
                }
            }
            Event::Input(input) | Event::ChargedInput(input) => self.handle_input(node_id, input),
            Event::Poll => self.poll_node(node_id),
        }
    }

    pub(super) fn get_process(&mut self, node_id: NodeId) -> &mut Process {
        self.get_host(node_id).process.as_mut().expect("node_id is running")
    }

    fn update_clocks(&mut self, node_id: NodeId) -> &mut Process {
        let offset_ms = self.clock_offsets_ms.get(&self.hosts[&node_id].machine_id).copied().unwrap_or(0)
            + self.network.time_source.offset_ms;
        if self.get_process(node_id).node.context.wall_clock == 0 {
            self.network.time_source.record_initial_reading(self.log.has_log_time);
        }
        let (now, wall_clock) = (self.now, self.get_true_time().saturating_add_signed(offset_ms));
        let process = self.get_process(node_id);
        process.node.set_time(Instant(now - process.started_at), wall_clock);
        process
    }

    fn handle_input(&mut self, node_id: NodeId, input: Input) {
        if let Input::Message(from, message) = &input {
            trace!(self, "{from} -> {node_id}: {message:?}");
        }
        let process = self.update_clocks(node_id);
        match input {
            Input::Message(from, message) => {
                process.peers.insert(from);
                process.node.handle_message(from, message);
            }
            Input::LinkDown(peer) => process.node.handle_link_down(peer),
            Input::DiskCompletion(lane, completion) => {
                process.node.handle_disk_completion(completion);
                if process.busy_lanes[&lane].is_empty() {
                    process.busy_lanes.remove(&lane);
                } else {
                    self.schedule_disk_event(node_id, Event::RunDiskJob(lane));
                }
            }
            Input::Write(ticket, write) => {
                process.front_end.receive_write(process.node.context.now, ticket, write);
                self.run_front_end(node_id);
            }
            Input::Read(ticket, request) => {
                let (gateway, context) = process.node.as_gateway().expect("clients connect to gateways");
                match request {
                    // The front end reads a snapshot stream through the shared pages.
                    ReadRequest::Scan { scan, revision: Some(revision) }
                        if scan.table == ScanTable::OfferColumns =>
                    {
                        gateway.submit_page_read(context, ticket, PageKey { revision, scan }, true);
                    }
                    request => gateway.submit_read(context, ticket, request),
                }
            }
        }
        // The delay lets several inputs precede one poll.
        let delay = self.random.random_range(0..=self.config.maximum_poll_delay);
        self.schedule_poll(delay, node_id);
    }

    pub(super) fn schedule_poll(&mut self, delay: Microseconds, node_id: NodeId) {
        let poll_time = self.now.saturating_add(delay);
        let process = self.get_process(node_id);
        if poll_time < process.poll_time {
            process.poll_time = poll_time;
            self.schedule_event(delay, node_id, Event::Poll);
        }
    }

    fn poll_node(&mut self, node_id: NodeId) {
        let Host { role, .. } = self.hosts[&node_id];
        let process = self.update_clocks(node_id);
        process.poll_time = Microseconds::MAX;
        self.run_front_end(node_id);
        let process = self.get_process(node_id);
        let delay = process.node.poll().0.saturating_sub(process.node.context.now.0);
        process.immediate_poll_count = if delay == 0 { process.immediate_poll_count + 1 } else { 0 };
        assert!(
            process.immediate_poll_count < MAXIMUM_IMMEDIATE_POLL_COUNT,
            "node {node_id} ({role:?}) is in a busy loop"
        );
        let durable_mark = process.node.as_role::<Sequencer>().and_then(|(role, _)| role.get_durable_mark());
        let mut actions: Vec<Action> = process.node.context.drain_actions().collect();
        // A real supervisor reads the saved map later, so it cannot stop a removed node within this poll.
        actions.sort_by_key(|action| matches!(action, Action::SaveMap(_)));
        if let Some((gateway, _)) = process.node.as_gateway() {
            let outputs: Vec<_> = gateway.drain_outputs().map(|output| (node_id, output)).collect();
            self.gateway_outputs.extend(outputs);
        }
        self.get_host(node_id).durable_mark = durable_mark;
        self.observe_commits(node_id);
        self.verify_cache(node_id);
        self.schedule_poll(delay.max(1), node_id);
        for action in actions {
            match action {
                Action::Send { to, message } => self.send_message(Envelope { from: node_id, to, message }),
                Action::RunDiskJob { lane, job } => self.enqueue_disk_job(node_id, lane, job),
                Action::SaveMap(map) => self.save_map(self.hosts[&node_id].machine_id, map),
                Action::Stop { reason } => self.handle_stop(node_id, &reason),
            }
            if !self.is_running(node_id) {
                break;
            }
        }
    }

    fn verify_cache(&mut self, node_id: NodeId) {
        let Some(process) = self.hosts.get_mut(&node_id).and_then(|host| host.process.as_mut()) else {
            return;
        };
        let cache = match process.node.as_role::<Proxy>() {
            Some((proxy, _)) => proxy.cache(),
            None => process.node.as_role::<CacheServer>().and_then(|(server, _)| server.cache()),
        };
        cache.inspect(|cache| self.log.verify_cache(cache, self.event_count));
    }

    fn enqueue_disk_job(&mut self, node_id: NodeId, lane: DiskLane, job: DiskJob) {
        if !self.get_process(node_id).busy_lanes.contains_key(&lane) {
            self.schedule_disk_event(node_id, Event::RunDiskJob(lane));
        }
        self.get_process(node_id).busy_lanes.entry(lane).or_default().push_back(job);
    }

    fn schedule_disk_event(&mut self, node_id: NodeId, event: Event) {
        let delay = self.random.random_range(1..=self.config.maximum_disk_latency / 2);
        let added_delay = self.disk_delays.get(&self.hosts[&node_id].machine_id).unwrap_or(&0) / 2;
        self.schedule_event(delay + added_delay, node_id, event);
    }

    /// The completion is a later event, so a crash can come between a job's effect and its report.
    fn run_disk_job(&mut self, node_id: NodeId, lane: DiskLane) {
        let job = self.get_process(node_id).busy_lanes.get_mut(&lane).and_then(VecDeque::pop_front);
        let completion = job.expect("the lane has a job")();
        if self.hosts[&node_id].disk.has_crashed() {
            return self.handle_stop(node_id, "crash during a disk job");
        }
        self.schedule_disk_event(node_id, Event::Input(Input::DiskCompletion(lane, completion)));
    }
}

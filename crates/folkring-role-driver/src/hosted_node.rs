//! The task that runs one hosted node. It reaches targets through the real transport, and other nodes through queues.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Instant;

use anyhow::{Result, bail};
use folkring_book::{Revision, UnixMillis, WriteResult};
use folkring_gateway::GatewayOutput;
use folkring_host::addresses::{bind_host_port, resolve_node_address};
use folkring_host::transport::{Event, Identity, Listener, Transport};
use folkring_node::DiskLanes;
use folkring_node::Envelope;
use folkring_protocol::Node;
use folkring_role::{Action, NodeConfig};
use folkring_storage::MemoryFileSystem;
use folkring_wire::batch::{CommittedBatch, Position};
use folkring_wire::stream::{FetchReply, PublisherMessage};
use folkring_wire::task::PreparedWrite;
use folkring_wire::validation::{BatchName, ValidationPart, ValidationReply};
use folkring_wire::{ClusterMap, MachineId, Message, NodeId, Role, Settings};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::candidates::{CandidateSource, SecondBody};
use crate::layout::{FOLLOWER, LEADER, Layout};
use crate::requests::RequestGenerator;
use crate::run::Driver;
use crate::synthetic_offers::answer_checks;
use folkring_wire::stripe::StripeMessage;

const SEQUENCER_LOG_BYTES: u64 = 64 << 20;

pub struct HostedNode {
    driver: Arc<Driver>,
    node: Node,
    inbox: UnboundedReceiver<(NodeId, Message)>,
    transport: Transport,
    disk_lanes: DiskLanes,
    has_full_log: bool,
    /// The revision and log time of the newest batch received.
    log_end: (Position, UnixMillis),
    /// A gateway's requests, and the targets that they pass through.
    requests: Option<(RequestGenerator, Vec<MachineId>)>,
    candidates: Option<CandidateSource>,
    /// When each unanswered validation part was sent to a target, by round and replica.
    validation_times: BTreeMap<(BatchName, NodeId), u64>,
    /// Like a real replica, a synthetic one answers when it has a part's `min_revision`. After a refusal, the proxy backs off.
    waiting_parts: Vec<(NodeId, BatchName, ValidationPart)>,
    /// The last report of each replica on a target.
    report_expander: folkring_stream::ReportExpander,
    durable_revisions: BTreeMap<NodeId, Revision>,
}

/// Bounds the memory of a hosted node, and lets a leader target win the election.
fn build_settings(layout: &Layout, has_full_log: bool) -> Result<Settings> {
    let mut settings = layout.config.build_settings(&layout.map)?;
    settings.stale_filter_entries = 0;
    (settings.max_log_bytes, settings.replica_log_bytes) = (SEQUENCER_LOG_BYTES, SEQUENCER_LOG_BYTES);
    if !has_full_log {
        (settings.shard_segment_bytes, settings.shard_memtable_bytes) = (64 << 10, 64 << 10);
    }
    if layout.targets.values().any(|role_name| role_name == LEADER) {
        settings.election_timeout_ms = 600_000;
    }
    Ok(settings)
}

impl HostedNode {
    pub fn open(
        driver: Arc<Driver>,
        map: Arc<ClusterMap>,
        node_id: NodeId,
        inbox: UnboundedReceiver<(NodeId, Message)>,
    ) -> Result<Self> {
        let (layout, incarnation) = (&driver.layout, rand::random());
        let (spec, has_full_log) = (&layout.map.nodes[&node_id], layout.full_log_nodes.contains(&node_id));
        let address = &layout.map.machines[&spec.machine_id].address;
        let credentials = layout.directory.get_bundle().read_credentials(spec.machine_id)?;
        let socket = bind_host_port(&address.host, address.base_port + spec.port_index)?;
        let listeners = vec![Listener::Remote(socket, credentials.clone())];
        let identity = Identity {
            cluster_id: layout.config.cluster_id.as_u128(),
            epoch: map.epoch,
            node_id,
            incarnation,
        };
        let node = Node::open(NodeConfig {
            node_id,
            map,
            settings: Arc::new(build_settings(layout, has_full_log)?),
            file_system: Arc::new(MemoryFileSystem::new(0)),
            seed: incarnation,
            is_first_start: spec.role == Role::Sequencer,
        })?;
        let build_generator = |role| {
            let &share = layout.request_shares.get(&node_id).filter(|_| spec.role == role)?;
            Some(RequestGenerator::new(driver.clone(), node_id, share))
        };
        Ok(Self {
            candidates: build_generator(Role::Proxy)
                .map(|generator| CandidateSource::new(&node.context, generator)),
            node,
            inbox,
            transport: Transport::start(identity, Some(credentials), listeners),
            disk_lanes: DiskLanes::default(),
            has_full_log,
            log_end: Default::default(),
            requests: build_generator(Role::Gateway)
                .map(|generator| (generator, layout.list_request_targets(node_id))),
            validation_times: BTreeMap::new(),
            waiting_parts: Vec::new(),
            report_expander: Default::default(),
            durable_revisions: BTreeMap::new(),
            driver,
        })
    }

    /// Returns only if the node stops.
    pub async fn run(mut self) -> Result<()> {
        let mut timer = pin!(tokio::time::sleep(Default::default()));
        poll_fn(|task| {
            let deadline = self.run_turn(task)?;
            if timer.deadline() != deadline.into() {
                timer.as_mut().reset(deadline.into());
            }
            if deadline <= Instant::now() || timer.as_mut().poll(task).is_ready() {
                task.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    /// Returns the latest time for the next turn.
    fn run_turn(&mut self, task: &mut Context) -> Result<Instant> {
        let now_us = self.driver.clock.read_us();
        let now = self.driver.clock.convert_to_instant(now_us);
        self.node.set_time(folkring_wire::Instant(now_us), self.driver.clock.convert_to_unix_ms(now_us));
        let mut events = Vec::new();
        let has_more_input = self.transport.poll_receive(task, now, |event| events.push(event));
        for event in events {
            match event {
                Event::Message { from, message: Envelope::Protocol(message) } => {
                    self.handle_remote_message(from, message)
                }
                Event::Message { .. } => {}
                Event::LinkDown { peer } => self.node.handle_link_down(peer),
            }
        }
        while let Poll::Ready(Some(completion)) = self.disk_lanes.poll_completion(task) {
            self.node.handle_disk_completion(completion);
        }
        let mut messages = Vec::new();
        while let Poll::Ready(1..) = self.inbox.poll_recv_many(task, &mut messages, usize::MAX) {}
        messages.into_iter().for_each(|(from, message)| self.deliver_message(from, message));

        self.answer_waiting_parts();
        self.submit_requests();
        // Health reports are periodic, so the deadline is finite.
        let node_deadline = self.driver.clock.convert_to_instant(self.node.poll().0);
        self.collect_results();
        self.execute_actions()?;
        let Layout { config, map, .. } = &self.driver.layout;
        let transport_deadline = self
            .transport
            .poll_flush(task, |peer| resolve_node_address(config.cluster_id.as_u128(), map, None, peer));
        Ok(transport_deadline
            .into_iter()
            .chain(has_more_input.then_some(now))
            .fold(node_deadline, Instant::min))
    }

    fn handle_remote_message(&mut self, from: NodeId, message: Message) {
        if let Some(target) = self.driver.layout.find_target(from) {
            // A follower target takes no part in the first election.
            if self.driver.layout.targets[&target] == FOLLOWER
                && !self.driver.has_leader.load(Ordering::Relaxed)
            {
                return;
            }
            // A leader target steps down after a stall, and the long lease of a hosted sequencer would refuse its election.
            if matches!(message, Message::Sequencer(_)) && self.driver.layout.targets[&target] == LEADER {
                self.node.handle_link_down(from);
            }
            self.measure_target_message(target, from, &message);
        }
        self.deliver_message(from, message);
    }

    fn measure_target_message(&mut self, target: MachineId, from: NodeId, message: &Message) {
        let (now_us, mut measurements) = (self.node.context.now.0, self.driver.measurements.lock());
        match message {
            Message::FromPublisher(
                PublisherMessage::Batches { batches, .. } | PublisherMessage::Tail { batches, .. },
            ) => {
                for CommittedBatch { previous, position, transactions, .. } in batches {
                    measurements.record_progress(target, previous.revision, position.revision, now_us);
                    measurements.record_publication(position.revision, transactions.len(), now_us);
                }
            }
            Message::Durable(_) | Message::Synced(_) => {
                let reports = self.report_expander.list_reports(&self.driver.layout.map, from, message);
                for report in
                    reports.iter().filter(|report| self.driver.layout.find_target(report.replica).is_some())
                {
                    let (machine_id, revision) =
                        (self.driver.layout.map.nodes[&report.replica].machine_id, report.durable_revision);
                    let previous =
                        self.durable_revisions.insert(report.replica, revision).unwrap_or_default();
                    measurements.record_progress(machine_id, previous, revision, now_us);
                }
            }
            Message::Validated { round, replies } => {
                for reply in replies {
                    let sent_us = self.validation_times.remove(&(*round, reply.replica));
                    if let Some(sent_us) = sent_us.filter(|_| reply.answers.is_some()) {
                        measurements
                            .get_samples(target)
                            .validation_latencies
                            .0
                            .saturating_record(now_us - sent_us);
                    }
                }
            }
            _ => {}
        }
    }

    fn deliver_message(&mut self, from: NodeId, mut message: Message) {
        let is_shard =
            || self.node.context.get_own_spec().is_some_and(|spec| matches!(spec.role, Role::Shard(_)));
        match &mut message {
            Message::Verdicts(batch) => {
                self.candidates.iter_mut().for_each(|source| source.observe_verdicts(batch.name))
            }
            _ if self.has_full_log => {}
            Message::FromPublisher(
                PublisherMessage::Batches { batches, .. } | PublisherMessage::Tail { batches, .. },
            )
            | Message::FetchedLog { reply: FetchReply::Batches(batches), .. } => {
                for batch in batches {
                    batch.transactions = Default::default();
                    if batch.position.index > self.log_end.0.index {
                        self.log_end = (batch.position, batch.log_time);
                    }
                }
            }
            Message::Validate { round, parts } if is_shard() => {
                return self.waiting_parts.extend(parts.drain(..).map(|part| (from, *round, part)));
            }
            _ => {}
        }
        self.node.handle_message(from, message);
    }

    fn answer_waiting_parts(&mut self) {
        let (position, log_time) = self.log_end;
        let is_due = |(.., part): &mut (_, _, ValidationPart)| part.min_revision <= position.revision;
        for (from, round, part) in self.waiting_parts.extract_if(.., is_due) {
            let answers = Some(answer_checks(&part.checks).into());
            let replies = vec![ValidationReply { replica: part.replica, position, log_time, answers }];
            self.node.context.send_message(from, Message::Validated { round, replies });
        }
    }

    fn submit_requests(&mut self) {
        let Some(((generator, _), (gateway, context))) = self.requests.as_mut().zip(self.node.as_gateway())
        else {
            return;
        };
        let mut buffer = Vec::new();
        generator.generate_due_requests(usize::MAX, |ticket, request, _| {
            // Two legs can name the same offer while the log is short.
            if let Ok(write) = PreparedWrite::new(request, &mut buffer) {
                gateway.submit_write(context, ticket, write);
            }
        });
        // With a request in its queue, the gateway also polls at its tick, and so sends everything that is due by then.
        context.request_poll(context.now + context.get_tick_length() * 3 / 4);
    }

    fn collect_results(&mut self) {
        let Some(((generator, targets), (gateway, context))) =
            self.requests.as_mut().zip(self.node.as_gateway())
        else {
            return;
        };
        let mut latencies_us = Vec::new();
        for output in gateway.drain_outputs() {
            let GatewayOutput::Write { ticket, result, .. } = output else { continue };
            let is_final = matches!(result, WriteResult::Committed(_) | WriteResult::Rejected(_));
            latencies_us.push(is_final.then_some(context.now.0.saturating_sub(ticket)));
            if let WriteResult::Committed(commit) = result {
                generator.observe_commit(commit);
            }
        }
        if !latencies_us.is_empty() {
            self.driver.measurements.lock().record_results(targets, &latencies_us);
        }
    }

    fn execute_actions(&mut self) -> Result<()> {
        let actions: Vec<_> = self.node.context.drain_actions().collect();
        for action in actions {
            match action {
                Action::Send { to, mut message } => {
                    self.add_second_batch(to, &mut message);
                    self.send_message(to, message);
                }
                Action::RunDiskJob { lane, job } => self.disk_lanes.submit_job(lane, job)?,
                Action::SaveMap(map) => bail!(
                    "the controller created map version {}; a target may be silent, contended or short of disk space",
                    map.version
                ),
                Action::Stop { reason } => {
                    bail!("hosted node {} stopped: {reason}", self.node.context.node_id)
                }
            }
        }
        Ok(())
    }

    /// Adds the load that enters as candidates to a proxy's batch.
    fn add_second_batch(&mut self, to: NodeId, message: &mut Message) {
        let log_time = self.node.context.wall_clock;
        let mut build_batch = || {
            let (source, revision) =
                (self.candidates.as_mut()?, self.driver.measurements.lock().get_last_revision());
            let batch = source.build_batch(revision, log_time);
            self.driver.measurements.lock().step.cluster.failure_count +=
                std::mem::take(&mut source.discarded_count);
            Some(batch)
        };
        match message {
            Message::Certify { .. } => {
                let mut second_message = message.clone();
                if let (Message::Certify { name, candidates, .. }, Some(batch)) =
                    (&mut second_message, build_batch())
                {
                    (*name, *candidates) = batch;
                    self.send_message(to, second_message);
                }
            }
            Message::Stripe(StripeMessage::StoreBody { name, body: Some(_), carrier, .. })
                if *carrier == to =>
            {
                let body = build_batch().map(|batch| (*name, SecondBody::new(batch, log_time)));
                self.driver.second_bodies.lock().extend(body);
            }
            Message::CertifyKeys { bodies, .. } => {
                let mut second_bodies = self.driver.second_bodies.lock();
                let added =
                    bodies.iter().filter_map(|body| Some(second_bodies.remove(&body.name)?.into_keys(body)));
                bodies.extend(Vec::from_iter(added));
            }
            _ => {}
        }
    }

    fn send_message(&mut self, to: NodeId, message: Message) {
        let context = &self.node.context;
        if let Message::FromPublisher(
            PublisherMessage::Batches { batches, .. } | PublisherMessage::Tail { batches, .. },
        ) = &message
            && context.get_own_spec().is_some_and(|spec| spec.role == Role::Sequencer)
        {
            self.driver.has_leader.store(true, Ordering::Relaxed);
            let mut measurements = self.driver.measurements.lock();
            for batch in batches {
                measurements.record_publication(
                    batch.position.revision,
                    batch.transactions.len(),
                    context.now.0,
                );
            }
        }
        if let Some(inbox) = self.driver.inboxes.get(&to) {
            // A node that has stopped ends the run with its own error.
            return drop(inbox.send((context.node_id, message)));
        }
        if let Message::Validate { round, parts } = &message {
            self.validation_times.extend(parts.iter().map(|part| ((*round, part.replica), context.now.0)));
        }
        self.transport.send_message(to, message.channel(), &Envelope::Protocol(message));
    }
}

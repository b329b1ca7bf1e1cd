//! The task that drives a [`Node`].
//!
//! A turn takes all available input, polls the node once, and then writes once per link. Under load more
//! input accumulates between turns, so the system calls per message fall as the load rises. An idle node
//! sleeps until its next deadline.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use folkring_frontend::FrontEnd;
use folkring_host::addresses::resolve_node_address;
use folkring_host::bundle::ClusterConfig;
use folkring_host::host_usage::{ContentionMeter, CpuTimes, HostUsage, LoadMeter, LossMeter};
use folkring_host::machine::{Machine, RESTART_SIGNAL};
use folkring_host::operator::NodeReport;
use folkring_host::process_usage::read_process_usage;
use folkring_host::token::get_unix_time_ms;
use folkring_host::transport::{Event, Transport, VersionConflict};
use folkring_protocol::Node;
use folkring_role::Action;
use folkring_sequencer::Sequencer;
use folkring_timer::DeadlineTimer;
use folkring_wire::status::CONTENTION_GAUGE;
use folkring_wire::{Channel, Message, NodeId};
use rustix::process::{Signal, getppid, kill_process};
use tokio::task::coop::unconstrained;
use uuid::Uuid;

use crate::affinity::NodeAffinity;
use crate::disk::DiskLanes;
use crate::envelope::Envelope;
use crate::faults::FaultInjector;
use crate::machine_monitor::MachineMonitor;
use crate::map_writer::MapWriter;
use crate::mark_file::MarkFile;
use crate::stop::StopHandler;
use crate::supervisor::UNSUPPORTED_VERSION_STATUS;

pub struct EventLoop {
    node: Node,
    machine: Machine,
    cluster_id: Uuid,
    transport: Transport,
    front_end: Option<FrontEnd>,
    faults: FaultInjector,
    stop: StopHandler,
    map_writer: MapWriter,
    /// Only a sequencer has one.
    mark_file: Option<MarkFile>,
    disk_lanes: DiskLanes,
    affinity: NodeAffinity,
    timer: DeadlineTimer,
    /// The origin of the node's monotonic clock.
    started_at: Instant,
    /// What the node sent to itself in the previous turn.
    own_messages: Vec<Message>,
    turn_count: u64,
    contention: ContentionMeter,
    load: LoadMeter,
    loss: LossMeter,
    machine_monitor: MachineMonitor,
    next_counter_update_at: Instant,
}

impl EventLoop {
    #[expect(clippy::too_many_arguments, reason = "each is a field")]
    pub fn new(
        mut node: Node,
        machine: Machine,
        config: &ClusterConfig,
        transport: Transport,
        front_end: Option<FrontEnd>,
        faults: FaultInjector,
        affinity: NodeAffinity,
        stop: StopHandler,
    ) -> Result<Self> {
        let machine_monitor = MachineMonitor::new(config, transport.credentials());
        Ok(Self {
            mark_file: open_mark_file(&mut node)?,
            map_writer: MapWriter::new(machine.data_directory.clone(), config.cluster_id),
            node,
            machine,
            cluster_id: config.cluster_id,
            transport,
            front_end,
            faults,
            stop,
            disk_lanes: DiskLanes::new(affinity.create_thread_affinity()),
            affinity,
            timer: DeadlineTimer::new()?,
            started_at: Instant::now(),
            own_messages: Vec::new(),
            turn_count: 0,
            contention: ContentionMeter::default(),
            load: LoadMeter::default(),
            loss: LossMeter::default(),
            machine_monitor,
            next_counter_update_at: Instant::now(),
        })
    }

    /// Runs until the node stops, and then exits the process, so that nothing else runs after the error.
    pub async fn run(mut self) {
        loop {
            // A turn bounds its own work. Tokio's budget would let heavy input starve the writes that follow it.
            if let Err(error) = unconstrained(poll_fn(|task| self.run_turn(task))).await {
                tracing::error!(error = format!("{error:#}"), "node stopped");
                eprintln!("{error:#}");
                std::process::exit(if error.is::<VersionConflict>() {
                    UNSUPPORTED_VERSION_STATUS
                } else {
                    1
                });
            }
            // The runtime collects socket readiness only while no task is running.
            tokio::task::yield_now().await;
        }
    }

    /// Is ready if the next turn is due at once.
    fn run_turn(&mut self, task: &mut Context) -> Poll<Result<()>> {
        self.faults.poll_faults(task, self.node.context.map(), &mut self.transport);
        self.transport.update_map(self.node.context.map());
        let has_more_input = self.deliver_input(task);
        self.transport.check_own_build()?;
        self.stop.poll_signal(task, &mut self.node, self.front_end.as_ref());
        while let Some((operator, result)) = self.stop.take_restart_check(task) {
            self.transport.send_message(operator, Channel::Bulk, &Envelope::RestartChecked(result));
        }
        let node_deadline = self.poll_node(task);
        self.execute_actions()?;

        let (cluster_id, machine_id) = (self.cluster_id.as_u128(), Some(self.machine.machine_id));
        let map = self.node.context.map();
        self.transport.update_map(map);
        let transport_deadline =
            self.transport.poll_flush(task, |peer| resolve_node_address(cluster_id, map, machine_id, peer));
        if self.stop.poll_completion(task, &mut self.node) {
            std::process::exit(0);
        }
        if has_more_input || !self.own_messages.is_empty() {
            return Poll::Ready(Ok(()));
        }
        match node_deadline.into_iter().chain(transport_deadline).min() {
            Some(deadline) => self.timer.poll_deadline(task, deadline).map_err(Into::into),
            None => Poll::Pending,
        }
    }

    fn update_clock(&mut self) -> Instant {
        let now = Instant::now();
        let wall_clock = get_unix_time_ms();
        self.node.set_time(folkring_wire::Instant((now - self.started_at).as_micros() as u64), wall_clock);
        let boot_time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        self.node.context.boot_clock =
            folkring_wire::Instant(boot_time.tv_sec as u64 * 1_000_000 + boot_time.tv_nsec as u64 / 1_000);
        now
    }

    /// Returns whether input remains for the next turn.
    fn deliver_input(&mut self, task: &mut Context) -> bool {
        let now = self.update_clock();
        self.turn_count += 1;
        if now >= self.next_counter_update_at {
            self.update_counters();
        }
        for message in self.own_messages.drain(..) {
            self.node.handle_message(self.node.context.node_id, message);
        }
        while let Poll::Ready(Some(completion)) = self.disk_lanes.poll_completion(task) {
            self.node.handle_disk_completion(completion);
        }
        let mut operator_requests = Vec::new();
        let statistics = self.front_end.as_ref().and_then(|front_end| front_end.statistics.as_ref());
        let has_more_input = self.transport.poll_receive(task, now, |event| match event {
            Event::Message { from, message: Envelope::Protocol(message) } => {
                self.node.handle_message(from, message)
            }
            Event::Message { from, message: Envelope::Statistics(message) } => {
                statistics.inspect(|link| link.handle_message(from, *message));
            }
            Event::Message { from, message } => operator_requests.push((from, message)),
            Event::LinkDown { peer } => {
                statistics.inspect(|link| link.handle_link_down(peer));
                self.node.handle_link_down(peer)
            }
        });
        for (operator, request) in operator_requests {
            self.answer_operator(operator, request);
        }
        has_more_input
    }

    fn poll_node(&mut self, task: &mut Context) -> Option<Instant> {
        self.update_clock();
        if let Some((front_end, (core, context))) = self.front_end.as_mut().zip(self.node.as_gateway()) {
            front_end.poll_input(task, core, context);
        }
        let deadline = self.node.poll();
        if let Some((front_end, (core, context))) = self.front_end.as_mut().zip(self.node.as_gateway()) {
            front_end.drain_output(core, context);
            while let Some((peer, message)) =
                front_end.statistics.as_mut().and_then(|link| link.take_message(task))
            {
                self.transport.send_message(peer, Channel::Bulk, &Envelope::Statistics(Box::new(message)));
            }
        }
        self.started_at.checked_add(Duration::from_micros(deadline.0))
    }

    fn execute_actions(&mut self) -> Result<()> {
        if let Some((file, (sequencer, _))) = self.mark_file.as_mut().zip(self.node.as_role::<Sequencer>()) {
            file.write_mark(sequencer.get_durable_mark())?;
        }
        let node_id = self.node.context.node_id;
        for action in self.node.context.drain_actions() {
            match action {
                Action::Send { to, message } if to == node_id => self.own_messages.push(message),
                Action::Send { to, message } => {
                    self.transport.send_message(to, message.channel(), &Envelope::Protocol(message));
                }
                Action::RunDiskJob { lane, job } => self.disk_lanes.submit_job(lane, job)?,
                Action::SaveMap(map) => {
                    tracing::info!(map_version = map.version, "new cluster map");
                    self.map_writer.save_map(map);
                }
                Action::Stop { reason } => bail!(reason),
            }
        }
        Ok(())
    }

    /// Publishes what only the process knows, for health reports and metrics, and reviews its core.
    fn update_counters(&mut self) {
        let (context, traffic) = (&mut self.node.context, self.transport.traffic());
        self.next_counter_update_at = Instant::now() + context.settings.health_interval();
        self.map_writer.update_promise(context);
        self.affinity.update_core(context.map(), context.node_id);
        let report = self.node.machine_report.get_or_insert_default();
        self.machine_monitor.update_report(report, context, &self.machine);
        context.set_gauge("uptime_us", context.now.0);
        context.set_gauge("event_loop_turns", self.turn_count);
        context.set_gauge("link_writes", traffic.write_count);
        context.set_gauge("link_sent_bytes", traffic.sent_bytes);
        if let Some(times) = CpuTimes::read_for_allowed_cores() {
            context.load_percent = self.load.add_sample(Instant::now(), times);
            if !context.map().is_local {
                context.packet_loss_percent = self.loss.measure_loss().unwrap_or(0.0);
                context.set_gauge("packet_loss_per_million", (context.packet_loss_percent * 1e4) as u64);
                context.stolen_percent = self.contention.add_sample(Instant::now(), times) as u8;
                context.set_gauge(CONTENTION_GAUGE, context.stolen_percent.into());
            }
        }
        if let Some(usage) = read_process_usage(std::process::id()) {
            context.set_gauge("cpu_us", usage.cpu_us);
            context.set_gauge("resident_bytes", usage.resident_bytes);
            context.set_gauge("peak_resident_bytes", usage.peak_resident_bytes);
        }
    }

    fn answer_operator(&mut self, operator: NodeId, request: Envelope) {
        let reply = match request {
            Envelope::GetMap { known_version } => {
                Envelope::Map(Some(self.node.context.map().clone()).filter(|map| map.version > known_version))
            }
            Envelope::GetReport => {
                self.update_counters();
                let (incarnation, status) = (self.node.context.incarnation, self.node.get_status());
                Envelope::Report(Box::new(NodeReport { incarnation, status, host: HostUsage::read() }))
            }
            Envelope::GetReadiness => {
                Envelope::Readiness(self.stop.build_readiness(&mut self.node, &self.machine))
            }
            Envelope::CheckRestart => return self.stop.start_restart_check(operator, self.machine.clone()),
            Envelope::RestartMachines { supervisor_ids } => {
                if supervisor_ids.contains(&self.stop.supervisor.id) {
                    signal_supervisor(RESTART_SIGNAL);
                }
                return self.answer_operator(operator, Envelope::GetReadiness);
            }
            Envelope::RenewRestartLease(since, holder, duration) => {
                let other_holder = self.stop.restart_lease.renew(holder, duration, Instant::now());
                Envelope::RestartLeaseRenewed(since, other_holder)
            }
            Envelope::NodeExits(exits) => {
                return self.machine_monitor.remote_exits.insert_exits(self.node.context.now, exits);
            }
            Envelope::Protocol(_)
            | Envelope::Map(_)
            | Envelope::Report(_)
            | Envelope::Statistics(_)
            | Envelope::Readiness(_)
            | Envelope::RestartChecked(_)
            | Envelope::RestartLeaseRenewed(..) => return,
        };
        self.transport.send_message(operator, Channel::Bulk, &reply);
    }
}

/// If `node` is a sequencer, gives it the mark of its previous process.
fn open_mark_file(node: &mut Node) -> Result<Option<MarkFile>> {
    let Some((sequencer, context)) = node.as_role::<Sequencer>() else { return Ok(None) };
    let file = MarkFile::from_standard_input()?;
    if let Some(mark) = file.mark() {
        sequencer.verify_durable_mark(context, mark);
    }
    Ok(Some(file))
}

pub(crate) fn signal_supervisor(signal: Signal) {
    if let Some(supervisor) = getppid() {
        let _ = kill_process(supervisor, signal);
    }
}

//! One process: a role, plus the health reports, keepalives and map updates that all roles share.

use std::sync::Arc;

use folkring_book::UnixMillis;
use folkring_cache::CacheServer;
use folkring_gateway::Gateway;
use folkring_log_server::LogServer;
use folkring_machine_log::MachineLog;
use folkring_proxy::Proxy;
use folkring_role::delay::{estimate_host_delay, estimate_own_delay};
use folkring_role::{Context, DiskCompletion, NodeConfig, Pacer, RoleMachine};
use folkring_sequencer::Sequencer;
use folkring_shard::Shard;
use folkring_storage::StorageError;
use folkring_stream::relay::Relay;
use folkring_wire::batch::LogGeneration;
use folkring_wire::recovery::{RecoveryReply, RecoveryRequest};
use folkring_wire::status::{MachineReport, NodeHealth, NodeStatus, OWN_DELAY_GAUGE};
use folkring_wire::{Instant, Message, NodeId, Role};
use thiserror::Error;

use crate::keepalive::{KEEPALIVE_INTERVAL, list_standby_peers};
use crate::read_monitor::ReadMonitor;
use crate::unreadable_file::UnreadableFile;

#[derive(Debug, Error)]
pub enum StartError {
    #[error("node_id {0} is not in the cluster map")]
    UnknownNode(NodeId),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The driver repeats this sequence:
///
/// 1. [`Node::set_time`], with a monotonic clock that is 0 when [`Node::open`] returns;
/// 2. any number of `handle_*` calls, and submissions through [`Node::as_gateway`];
/// 3. [`Node::poll`], which returns the latest time for the next iteration;
/// 4. execute [`Context::drain_actions`] in order.
pub struct Node {
    pub context: Context,
    /// The driver maintains it, and health reports carry it.
    pub machine_report: Option<MachineReport>,
    role: Box<dyn RoleMachine>,
    health_pacer: Pacer,
    keepalive_pacer: Pacer,
}

fn open_role(context: &mut Context, config: &NodeConfig) -> Result<Box<dyn RoleMachine>, StartError> {
    let spec = context.get_own_spec().ok_or(StartError::UnknownNode(config.node_id))?;
    Ok(match spec.role {
        Role::Gateway => Box::new(Gateway::new(context)),
        Role::Proxy => Box::new(Proxy::new(context)),
        Role::MachineLog => Box::new(MachineLog::open(context, config)?),
        Role::Relay(_) => Box::new(Relay::new(context)),
        Role::LogServer(stripe_id) => Box::new(LogServer::open(context, config, stripe_id)?),
        Role::Sequencer => Box::new(Sequencer::open(context, config)?),
        Role::Cache(_) => Box::new(CacheServer::new(context)),
        Role::Shard(shard_id) => {
            folkring_shard::log_recovery::mark_original_disk(config)?;
            Box::new(Shard::open(context, config, shard_id)?)
        }
    })
}

impl Node {
    /// Recovers the role's state from disk, synchronously.
    pub fn open(config: NodeConfig) -> Result<Self, StartError> {
        let mut context =
            Context::new(config.node_id, config.seed, config.map.clone(), config.settings.clone());
        let monitor = ReadMonitor::new(config.file_system.clone());
        let config = NodeConfig { file_system: Arc::new(monitor.clone()), ..config };
        let opened = match monitor.find_earlier_failure() {
            Some(failure) => Err(failure),
            None => match open_role(&mut context, &config) {
                Ok(role) => Ok(role),
                Err(error @ StartError::Storage(StorageError::Io(_))) => {
                    Err(monitor.get_last_failure().ok_or(error)?)
                }
                Err(error) => return Err(error),
            },
        };
        let role = opened.unwrap_or_else(|failure| {
            context.count_event("node_unreadable_files");
            Box::new(UnreadableFile::new(monitor.file_system, failure))
        });
        Ok(Self {
            context,
            machine_report: None,
            role,
            health_pacer: Pacer::default(),
            keepalive_pacer: Pacer::default(),
        })
    }

    /// A caller whose machine can be suspended must then also set [`Context::boot_clock`].
    pub fn set_time(&mut self, now: Instant, wall_clock: UnixMillis) {
        self.context.now = now;
        self.context.boot_clock = now;
        self.context.wall_clock = wall_clock;
    }

    pub fn handle_message(&mut self, from: NodeId, message: Message) {
        match &message {
            Message::Keepalive => return,
            &Message::ProbeSource { tag } => {
                let (revision, own_delay) =
                    (self.role.get_status(&self.context).revision, estimate_own_delay(&self.context));
                return self.context.send_message(from, Message::SourceProbed { tag, revision, own_delay });
            }
            &Message::Recover { attempt_id, request: RecoveryRequest::ReadMap { map_version } } => {
                // A machine whose nodes were all replaced is unreachable until one of its random peers has the newer map.
                if self.context.map().version < map_version {
                    self.request_map_from(from);
                }
                let newer_map = Some(self.context.map().clone()).filter(|map| map.version > map_version);
                let reply = RecoveryReply::Map { newer_map };
                return self.context.send_message(from, Message::RecoveryReply { attempt_id, reply });
            }
            Message::Map(map) => {
                // The sender may lead machines that a log recovery has declared lost. This map ends its process.
                let own_map = self.context.map().clone();
                if map.version < LogGeneration::from_map_version(own_map.version).first_map_version() {
                    self.context.send_message(from, Message::Map(own_map));
                }
                return self.context.update_map(map);
            }
            Message::RequestedMap(map) => return self.context.update_map(map),
            Message::Health { map_version, nodes } if *map_version < self.context.map().version => {
                let build_reply = if nodes.is_empty() { Message::RequestedMap } else { Message::Map };
                self.context.send_message(from, build_reply(self.context.map().clone()));
            }
            _ => {}
        }
        self.role.handle_message(&mut self.context, from, message);
    }

    pub fn handle_disk_completion(&mut self, completion: DiskCompletion) {
        self.role.handle_disk_completion(&mut self.context, completion);
    }

    pub fn handle_link_down(&mut self, peer: NodeId) {
        self.role.handle_link_down(&mut self.context, peer);
    }

    pub fn poll(&mut self) -> Instant {
        self.role.poll(&mut self.context);
        let health_interval = self.context.settings.health_interval();
        if self.health_pacer.poll_periodic(&mut self.context, health_interval) {
            self.report_health();
        }
        if self.keepalive_pacer.poll_periodic(&mut self.context, KEEPALIVE_INTERVAL) {
            self.send_keepalives();
        }
        std::mem::replace(&mut self.context.next_poll, Instant::NEVER)
    }

    pub fn as_gateway(&mut self) -> Option<(&mut Gateway, &mut Context)> {
        self.as_role()
    }

    pub fn as_role<T: RoleMachine>(&mut self) -> Option<(&mut T, &mut Context)> {
        let role: &mut dyn std::any::Any = self.role.as_mut();
        Some((role.downcast_mut()?, &mut self.context))
    }

    pub fn get_status(&self) -> NodeStatus {
        NodeStatus {
            node_id: self.context.node_id,
            map_version: self.context.map().version,
            role: self.role.get_status(&self.context),
            counters: self.context.counters().iter().map(|(&name, &value)| (name.into(), value)).collect(),
            machine: self.machine_report.clone(),
            versions: self.context.supported_versions,
            promise: self.context.promise,
        }
    }

    fn send_keepalives(&mut self) {
        let (map, node_id) = (self.context.map().clone(), self.context.node_id);
        let Some(spec) = map.nodes.get(&node_id).filter(|_| !map.is_local) else { return };
        for peer in list_standby_peers(&map, node_id, spec) {
            self.context.send_message(peer, Message::Keepalive);
        }
    }

    fn report_health(&mut self) {
        self.role.publish_counters(&mut self.context);
        // A forwarded or paced append keeps the leader's clock sample, so its lateness says nothing about this machine.
        let is_sequencer = self.context.get_own_spec().is_some_and(|spec| spec.role == Role::Sequencer);
        let estimate_delay = if is_sequencer { estimate_host_delay } else { estimate_own_delay };
        self.context.set_gauge(OWN_DELAY_GAUGE, estimate_delay(&self.context).as_micros() as u64);
        let status = self.get_status();
        let message =
            Message::Health { map_version: status.map_version, nodes: vec![NodeHealth::new(&status)] };
        match self.role.get_health_recipient(&self.context) {
            Some(recipient) if recipient == self.context.node_id => self.handle_message(recipient, message),
            Some(recipient) => self.context.send_message(recipient, message),
            None => self.request_newer_map(),
        }
    }

    /// A node without a route may have a map whose neighbours no longer exist. It asks one other node per
    /// interval, and any node with a newer map replies with it.
    fn request_newer_map(&mut self) {
        let map = self.context.map().clone();
        let hash =
            xxhash_rust::xxh3::xxh3_64_with_seed(&self.context.now.0.to_le_bytes(), self.context.incarnation);
        let peer = map.nodes.keys().nth(hash as usize % map.nodes.len());
        if let Some(&peer) = peer.filter(|&&peer| peer != self.context.node_id) {
            self.request_map_from(peer);
        }
    }

    fn request_map_from(&mut self, peer: NodeId) {
        let map_version = self.context.map().version;
        self.context.send_message(peer, Message::Health { map_version, nodes: Vec::new() });
    }
}

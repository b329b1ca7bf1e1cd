//! Point-to-point messages between nodes.
//!
//! Messages on one channel to one peer arrive in order until the link fails. A failure discards what was
//! queued and is reported as [`Event::LinkDown`]; the next message reconnects. The transport never resends.
//! After both sides have dialed at once, a message can overtake a much delayed one, once. The roles tolerate that.
//!
//! One task owns the [`Transport`] and, in each turn, calls `poll_receive`, then `send_message` any number
//! of times, then `poll_flush`. Sockets are read and written in that task, without a queue or a wakeup
//! in between. Only handshakes run in other tasks.

pub mod frame;
mod handshake;
mod impairment;
mod link;
pub mod shaping;
mod socket;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use folkring_wire::{Channel, ClusterMap, MachineId, NodeId};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use self::handshake::Identity;
use self::handshake::{HandshakeEvent, Handshaker};
use self::impairment::{Impairments, Transmission};
use self::link::Link;
use self::shaping::Route;
pub use self::socket::{
    Address, Listener, bind_tcp, limit_peer_silence, limit_unsent_bytes, select_congestion_control,
};
use self::versions::PeerVersions;
pub use self::versions::VersionConflict;
use crate::tls::MachineCredentials;

/// Node ids from this one upward belong to command-line tools, which connect once and do not listen.
pub const FIRST_OPERATOR_ID: NodeId = NodeId(1 << 31);
/// A bulk link, or a link without a connection, is removed after this time without use.
const IDLE_LINK_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_QUEUED_HANDSHAKES: usize = 64;

#[derive(Debug, PartialEq)]
pub enum Event<M> {
    Message {
        from: NodeId,
        message: M,
    },
    /// Messages to or from `peer` may have been lost.
    LinkDown {
        peer: NodeId,
    },
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct LinkKey {
    peer: NodeId,
    channel: Channel,
}

/// Totals since the transport started.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub write_count: u64,
    pub sent_bytes: u64,
    /// Completed handshakes.
    pub connection_count: u64,
}

pub struct Transport {
    traffic: Traffic,
    links: FxHashMap<LinkKey, Link>,
    failed_peers: FailedPeers,
    /// Names the removed machines, whose certificates are refused.
    map: Arc<ClusterMap>,
    /// The peers whose last handshake failed because of their release or this one.
    version_conflicts: BTreeMap<NodeId, VersionConflict>,
    handshaker: Arc<Handshaker>,
    handshake_events: mpsc::Receiver<HandshakeEvent>,
    /// Listeners and dials, which end when the transport is dropped.
    tasks: JoinSet<()>,
    impairments: Impairments,
    routes: FxHashMap<NodeId, Route>,
    /// The start of the current turn.
    now: Instant,
    next_cleanup_at: Instant,
}

/// Link failures that have not been reported yet.
#[derive(Default)]
struct FailedPeers(Vec<NodeId>);

impl FailedPeers {
    fn fail_link(&mut self, key: LinkKey, link: &mut Link, error: anyhow::Error, now: Instant) {
        // The peer closes an idle bulk link, and that is no sign of a failure.
        let is_idle = key.channel == Channel::Bulk
            && !link.has_unflushed_output()
            && now - link.last_used_at > IDLE_LINK_TIMEOUT / 2;
        link.reset(now);
        if is_idle || key.peer >= FIRST_OPERATOR_ID {
            return;
        }
        if link.failure_count.is_power_of_two() {
            let (error, failure_count) = (format!("{error:#}"), link.failure_count);
            tracing::info!(peer = key.peer.0, channel = ?key.channel, failure_count, error, "link down");
        }
        if !self.0.contains(&key.peer) {
            self.0.push(key.peer);
        }
    }
}

impl Transport {
    /// Starts accepting on `listeners`. Links to other hosts need `credentials`.
    pub fn start(
        identity: Identity,
        credentials: Option<MachineCredentials>,
        listeners: Vec<Listener>,
    ) -> Self {
        let (events, handshake_events) = mpsc::channel(MAX_QUEUED_HANDSHAKES);
        let handshaker = Arc::new(Handshaker {
            identity,
            versions: PeerVersions::from_process().into(),
            credentials,
            events,
        });
        let tasks = listeners.into_iter().map(|listener| handshaker.clone().accept_connections(listener));
        let now = Instant::now();
        Self {
            tasks: tasks.collect(),
            traffic: Traffic::default(),
            links: FxHashMap::default(),
            failed_peers: FailedPeers::default(),
            map: Arc::default(),
            version_conflicts: BTreeMap::new(),
            handshaker,
            handshake_events,
            impairments: Impairments::default(),
            routes: FxHashMap::default(),
            now,
            next_cleanup_at: now,
        }
    }

    /// Starts a turn at `now` and delivers the available events. Returns whether more input is available;
    /// otherwise new input wakes `task`.
    pub fn poll_receive<M: DeserializeOwned>(
        &mut self,
        task: &mut Context,
        now: Instant,
        mut handle_event: impl FnMut(Event<M>),
    ) -> bool {
        self.now = now;
        while let Poll::Ready(Some(event)) = self.handshake_events.poll_recv(task) {
            self.handle_handshake(event, task);
        }
        // A failure is reported before any message of the connection that replaces the failed one.
        self.failed_peers.0.drain(..).for_each(|peer| handle_event(Event::LinkDown { peer }));
        let mut has_more_input = false;
        self.links.retain(|&key, link| {
            match link.read_messages(now, |message| handle_event(Event::Message { from: key.peer, message }))
            {
                Ok(has_more) => has_more_input |= has_more,
                Err(error) => self.failed_peers.fail_link(key, link, error, now),
            }
            key.peer < FIRST_OPERATOR_ID || link.is_connected()
        });
        self.failed_peers.0.drain(..).for_each(|peer| handle_event(Event::LinkDown { peer }));
        if now >= self.next_cleanup_at {
            self.remove_idle_links();
        }
        has_more_input
    }

    /// Queues `message` for the next `poll_flush`.
    pub fn send_message(&mut self, peer: NodeId, channel: Channel, message: &impl Serialize) {
        let key = LinkKey { peer, channel };
        let link = self.links.entry(key).or_insert_with(|| Link::new(self.now));
        link.select_connection(self.handshaker.identity.node_id < peer, self.now);
        if let Err(error) = link.push_message(message) {
            tracing::warn!(peer = peer.0, ?channel, %error, "discarding the queued messages");
            self.failed_peers.fail_link(key, link, error, self.now);
        }
    }

    /// Writes the queued output, and dials peers that have no connection. Returns when the next turn must
    /// run even if nothing wakes `task`.
    pub fn poll_flush(
        &mut self,
        task: &mut Context,
        resolve_address: impl Fn(NodeId) -> Option<Address>,
    ) -> Option<Instant> {
        let mut deadline = None;
        let mut wake_at =
            |time: Instant| deadline = Some(deadline.map_or(time, |earliest| time.min(earliest)));
        for (&key, link) in self.links.iter_mut().filter(|(_, link)| link.has_unflushed_output()) {
            let result = match self.impairments.check_transmission(key, self.now) {
                Transmission::TimedOut => Err(anyhow!("injected network fault")),
                Transmission::StallUntil(time) => {
                    wake_at(time);
                    Ok(())
                }
                Transmission::Proceed if link.is_connected() || link.is_dialing => {
                    if let Some(time) = link.schedule_output(self.routes.get(&key.peer), self.now) {
                        wake_at(time);
                    }
                    link.write_output(task, &mut self.traffic)
                }
                Transmission::Proceed if self.now < link.next_dial_at => {
                    wake_at(link.next_dial_at);
                    Ok(())
                }
                Transmission::Proceed => {
                    link.is_dialing = true;
                    self.tasks.spawn(self.handshaker.clone().dial_peer(key, resolve_address(key.peer)));
                    Ok(())
                }
            };
            if let Err(error) = result {
                self.failed_peers.fail_link(key, link, error, self.now);
            }
        }
        if self.failed_peers.0.is_empty() { deadline } else { Some(self.now) }
    }

    /// Closes the connections of the machines that `map` has removed and of the builds that lack its cluster version, and
    /// refuses their new ones. Call it before `poll_flush`, so that no such build receives a message of that version.
    pub fn update_map(&mut self, map: &Arc<ClusterMap>) {
        if map.version <= self.map.version {
            return;
        }
        self.map = map.clone();
        let mut own = self.handshaker.lock_versions();
        own.cluster_version = Some(map.cluster_version());
        for (&key, link) in &mut self.links {
            let result =
                link.list_peers().try_for_each(|(machine_id, peer)| check_peer(map, &own, machine_id, peer));
            result.unwrap_or_else(|error| self.failed_peers.fail_link(key, link, error, self.now));
        }
    }

    pub fn version_conflicts(&self) -> &BTreeMap<NodeId, VersionConflict> {
        &self.version_conflicts
    }

    /// Fails once a peer has stated a cluster version that this build does not support.
    pub fn check_own_build(&self) -> Result<(), VersionConflict> {
        let mut conflicts = self.version_conflicts.values();
        conflicts
            .find(|conflict| matches!(conflict, VersionConflict::OwnBuild { .. }))
            .cloned()
            .map_or(Ok(()), Err)
    }

    pub fn credentials(&self) -> Option<&MachineCredentials> {
        self.handshaker.credentials.as_ref()
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// Replaces the emulated loss probability of writes to each peer.
    pub fn set_loss_probabilities(&mut self, loss_probabilities: FxHashMap<NodeId, f64>) {
        self.impairments.loss_probabilities = loss_probabilities;
    }

    /// Replaces the emulated delay and bandwidth limits on the way to each peer.
    pub fn set_routes(&mut self, routes: FxHashMap<NodeId, Route>) {
        self.routes = routes;
    }

    fn handle_handshake(&mut self, event: HandshakeEvent, task: &Context) {
        while self.tasks.try_join_next().is_some() {}
        let (key, result, is_dialed) = match event {
            HandshakeEvent::Accepted(key, established) => (key, Ok(established), false),
            HandshakeEvent::Dialed(key, result) => (key, result, true),
        };
        let link = self.links.entry(key).or_insert_with(|| Link::new(self.now));
        link.is_dialing &= !is_dialed;
        let result = result.and_then(|peer| {
            check_peer(&self.map, &self.handshaker.lock_versions(), peer.machine_id, &peer.versions)
                .map(|()| peer)
        });
        // Each command has a new id, so its conflict is not kept.
        match result.as_ref().err().and_then(|error| error.downcast_ref::<VersionConflict>()) {
            Some(conflict) if key.peer < FIRST_OPERATOR_ID => {
                self.version_conflicts.insert(key.peer, conflict.clone())
            }
            _ => self.version_conflicts.remove(&key.peer),
        };
        match result {
            Ok(established) => {
                self.traffic.connection_count += 1;
                if link.is_superseded_by(&established, is_dialed, self.now) {
                    self.failed_peers.fail_link(key, link, anyhow!("the peer reconnected"), self.now);
                }
                link.add_connection(established, is_dialed, task, self.now);
            }
            Err(_) if link.is_connected() => {}
            Err(error) => self.failed_peers.fail_link(key, link, error, self.now),
        }
    }

    fn remove_idle_links(&mut self) {
        self.next_cleanup_at = self.now + IDLE_LINK_TIMEOUT / 4;
        self.links.retain(|key, link| {
            let is_persistent = key.channel == Channel::Clearing && link.is_connected();
            is_persistent || link.has_unflushed_output() || self.now - link.last_used_at < IDLE_LINK_TIMEOUT
        });
    }
}

fn check_peer(
    map: &ClusterMap,
    own: &PeerVersions,
    machine_id: Option<u32>,
    peer: &PeerVersions,
) -> anyhow::Result<()> {
    if let Some(machine_id) = machine_id.map(MachineId) {
        ensure!(
            !map.is_machine_removed(machine_id),
            "the peer has the certificate of removed machine_id {machine_id}"
        );
    }
    Ok(own.check_peer(peer)?)
}

//! Requests from the command line directly to nodes.
//!
//! They use the node transport rather than a gateway, because they must work while the cluster has no
//! leader or no gateway. The functions block, and each uses new connections. They fail if the cluster has a version that this
//! build does not support.

mod disk_acceptance;
mod restarts;

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use folkring_wire::status::{ClusterStatus, NodeExit, NodeStatus};
use folkring_wire::version::Since;
use folkring_wire::{Channel, ClusterMap, MachineId, Message, NodeId, Role};
use futures::FutureExt;
use futures::future::{join_all, select};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::addresses::resolve_node_address;
use crate::bundle::{Bundle, ClusterConfig, SavedMap};
use crate::host_usage::HostUsage;
use crate::readiness::NodeReadiness;
use crate::restart_lease::LeaseHolder;
use crate::tls::MachineCredentials;
use crate::transport::{Event, FIRST_OPERATOR_ID, Identity, Transport, VersionConflict};

/// Short enough for `cluster status` with a silent machine.
const REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
const LONG_REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Nodes besides the sequencers that are asked for the map, in case that all sequencers have moved.
const MAP_SAMPLE_SIZE: usize = 8;
const EARLIER_RELEASE_ERROR: &str = "most or all hosts run folkring 0.2.0 or earlier, whose nodes do not answer this release. Use their binary, \
    or upgrade them together: 1. install the new binary on every host; 2. stop `folkring machine` on every host; 3. start it on every host";

/// Everything that travels on a link. Append new variants at the end: the encoding is positional.
/// `S` is the message between gateways, which an operator never receives.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every envelope is `Protocol`")]
pub enum Envelope<S = ()> {
    Protocol(Message),
    GetMap {
        known_version: u64,
    },
    /// `None` if the node has no map newer than `known_version`.
    Map(Option<Arc<ClusterMap>>),
    GetReport,
    Report(Box<NodeReport>),
    /// Restarts the recipient's machine if its supervisor is one of these, so a repetition has no effect. The reply is `Readiness`.
    RestartMachines {
        supervisor_ids: Vec<u64>,
    },
    /// Between gateways.
    Statistics(Box<S>),
    /// To the sequencers, from a supervisor whose nodes all keep exiting. It has no reply.
    NodeExits(BTreeMap<NodeId, NodeExit>),
    GetReadiness,
    Readiness(NodeReadiness),
    /// Whether the recipient's machine could start from the binary and the bundle that are installed now.
    CheckRestart,
    RestartChecked(Result<(), String>),
    /// To the sequencers. A duration of 0 releases the lease.
    RenewRestartLease(Since<2>, LeaseHolder, Duration),
    /// Names any other holder, in which case the request had no effect.
    RestartLeaseRenewed(Since<2>, Option<LeaseHolder>),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct NodeReport {
    pub incarnation: u64,
    pub status: NodeStatus,
    pub host: Option<HostUsage>,
}

type Replies = BTreeMap<NodeId, Envelope>;

struct Exchange {
    replies: Replies,
    /// The recipients that completed a handshake.
    connection_count: u64,
    /// The recipients that accepted the certificate, and then closed the connection without a hello.
    missing_hello_count: usize,
}

pub struct Operator {
    bundle: Bundle,
    config: ClusterConfig,
    map: Arc<ClusterMap>,
    credentials: Option<MachineCredentials>,
    /// The machine on which this process runs, if it uses the local sockets of that machine's nodes.
    own_machine: Option<MachineId>,
    reply_timeout: Duration,
}

/// The sequencer whose own view names it as the leader.
pub fn find_leader(views: &BTreeMap<NodeId, ClusterStatus>) -> Option<NodeId> {
    views.iter().find_map(|(&sender, view)| view.leader.filter(|&leader| leader == sender))
}

/// The machines whose certificates are in `bundle`. The order is random, because nodes refuse the certificate of a
/// machine that was removed after `map`.
fn list_certified_machines(bundle: &Bundle, map: &ClusterMap) -> Vec<MachineId> {
    let mut machine_ids = Vec::from_iter(map.machines.keys().copied());
    machine_ids.retain(|&machine_id| bundle.machine_certificate_file(machine_id).exists());
    machine_ids.sort_by_cached_key(|machine_id| {
        (map.retired_machines.contains_key(machine_id), rand::random::<u32>())
    });
    machine_ids
}

impl Operator {
    /// Authenticates with a machine certificate in `bundle`.
    pub fn new(bundle: &Bundle, map: Arc<ClusterMap>) -> Result<Self> {
        let read_credentials = || {
            let machine_id = (list_certified_machines(bundle, &map).into_iter().next())
                .with_context(|| format!("no machine certificate in {}", bundle.path.display()))?;
            bundle.read_credentials(machine_id)
        };
        let credentials = (!map.is_local).then(read_credentials).transpose()?;
        crate::process_usage::raise_descriptor_limit();
        Ok(Self {
            bundle: bundle.clone(),
            config: bundle.read_config()?,
            map,
            credentials,
            own_machine: None,
            reply_timeout: REPLY_TIMEOUT,
        })
    }

    /// For a command that must not mistake a busy node for a stopped one.
    pub fn with_long_timeout(self) -> Self {
        Self { reply_timeout: LONG_REPLY_TIMEOUT, ..self }
    }

    pub fn with_credentials(self, credentials: MachineCredentials) -> Self {
        Self { credentials: Some(credentials), ..self }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Adopts the newest map of the reachable nodes. Returns whether it is newer than the known one.
    pub fn refresh_map(&mut self) -> Result<bool> {
        let sample = self.map.nodes.keys().copied().sample(&mut rand::rng(), MAP_SAMPLE_SIZE);
        self.fetch_map(self.map.list_nodes(Role::Sequencer).chain(sample).collect())
    }

    /// Like [`Self::refresh_map`], but asks only `recipients`.
    pub fn fetch_map(&mut self, recipients: Vec<NodeId>) -> Result<bool> {
        let request = Envelope::GetMap { known_version: self.map.version };
        let (replies, credentials) = self.request_replies(&recipients, &request, |_, _| false)?;
        self.credentials = credentials;
        let maps =
            replies.into_values().filter_map(|reply| if let Envelope::Map(map) = reply { map } else { None });
        let Some(newest) = maps.max_by_key(|map| map.version) else { return Ok(false) };
        self.map = newest.clone();
        // The bundle's map is only a hint for the next command, and the bundle may be read-only.
        let _ =
            SavedMap { cluster_id: self.config.cluster_id, map: newest }.write_if_newer(&self.bundle.path);
        Ok(true)
    }

    /// The views of the sequencers that answer no later than the leader.
    pub fn fetch_sequencer_views(&self) -> Result<BTreeMap<NodeId, ClusterStatus>> {
        let is_from_leader = |sender, reply: &Envelope| matches!(reply, Envelope::Protocol(Message::Status { status, .. }) if status.leader == Some(sender));
        let request = Envelope::Protocol(Message::GetStatus { tag: 0 });
        let sequencers = Vec::from_iter(self.map.list_nodes(Role::Sequencer));
        let (replies, _) = self.request_replies(&sequencers, &request, is_from_leader)?;
        let views = replies.into_iter().filter_map(|(sender, reply)| match reply {
            Envelope::Protocol(Message::Status { status, .. }) => Some((sender, *status)),
            _ => None,
        });
        Ok(views.collect())
    }

    pub fn fetch_reports(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Result<BTreeMap<NodeId, NodeReport>> {
        let replies = self.exchange_messages(nodes, &Envelope::GetReport, |_, _| false)?;
        let reports = replies.into_iter().filter_map(|(sender, reply)| match reply {
            Envelope::Report(report) => Some((sender, *report)),
            _ => None,
        });
        Ok(reports.collect())
    }

    /// Gives `exits` to the sequencers, which include them in their machines' reports.
    pub fn report_node_exits(&self, exits: BTreeMap<NodeId, NodeExit>) -> Result<()> {
        let sequencers = self.map.list_nodes(Role::Sequencer);
        self.exchange_messages(sequencers, &Envelope::NodeExits(exits), |_, _| false).map(drop)
    }

    /// Like [`Self::exchange_messages`], but repeats `request` with another machine's certificate while a node refuses the
    /// current one. A reply does not prove a certificate valid, because its sender may have missed that machine's removal.
    /// Also returns the last credentials.
    fn request_replies(
        &self,
        recipients: &[NodeId],
        request: &Envelope,
        is_final: impl Fn(NodeId, &Envelope) -> bool + Sync,
    ) -> Result<(Replies, Option<MachineCredentials>)> {
        // Each attempt can wait for a silent node, and the first other certificate may be the same one.
        let (deadline, mut credentials) = (Instant::now() + 3 * self.reply_timeout, self.credentials.clone());
        let mut machine_ids = list_certified_machines(&self.bundle, &self.map).into_iter();
        loop {
            let Exchange { replies, connection_count, missing_hello_count } =
                self.run_exchange(credentials.clone(), recipients.iter().copied(), request, &is_final)?;
            let has_final_reply = replies.iter().any(|(&sender, reply)| is_final(sender, reply));
            // A single node may have exited during the handshake. The process table shows the release of a local cluster.
            // The nodes of a minority that was upgraded alone would report the others, which still serve, as unreachable.
            ensure!(
                self.map.is_local || has_final_reply || missing_hello_count as u64 <= connection_count.max(1),
                EARLIER_RELEASE_ERROR
            );
            // A node checks the certificate's machine after the handshake, and then closes the connection.
            let is_refused = connection_count > replies.len() as u64 && !has_final_reply;
            match machine_ids.next().filter(|_| is_refused && Instant::now() < deadline) {
                Some(machine_id) => credentials = Some(self.bundle.read_credentials(machine_id)?),
                None => return Ok((replies, credentials)),
            }
        }
    }

    /// Sends `request` to `recipients`, and collects one reply from each that is reachable, until a reply
    /// satisfies `is_final` or `reply_timeout` has passed since their names were resolved.
    fn exchange_messages(
        &self,
        recipients: impl IntoIterator<Item = NodeId>,
        request: &Envelope,
        is_final: impl Fn(NodeId, &Envelope) -> bool + Sync,
    ) -> Result<Replies> {
        Ok(self.run_exchange(self.credentials.clone(), recipients, request, is_final)?.replies)
    }

    fn run_exchange(
        &self,
        credentials: Option<MachineCredentials>,
        recipients: impl IntoIterator<Item = NodeId>,
        request: &Envelope,
        is_final: impl Fn(NodeId, &Envelope) -> bool + Sync,
    ) -> Result<Exchange> {
        let cluster_id = self.config.cluster_id.as_u128();
        let node_id = NodeId(rand::random_range(FIRST_OPERATOR_ID.0..u32::MAX));
        let identity = Identity { cluster_id, epoch: self.map.epoch, node_id, incarnation: rand::random() };
        let mut pending: BTreeSet<NodeId> = recipients.into_iter().collect();
        let mut replies = BTreeMap::new();
        let exchange = async {
            let mut transport = Transport::start(identity, credentials, Vec::new());
            pending.iter().for_each(|&recipient| transport.send_message(recipient, Channel::Bulk, request));
            let resolve_address = |peer| resolve_node_address(cluster_id, &self.map, self.own_machine, peer);
            let addresses = pending.iter().copied().filter_map(resolve_address);
            let lookups =
                join_all(addresses.map(|address| async move { address.wait_for_name_lookup().await }));
            let timeout = lookups.then(|_| tokio::time::sleep(self.reply_timeout));
            let completion = poll_fn(|task| {
                let has_more_input = transport.poll_receive(task, Instant::now(), |event| match event {
                    Event::LinkDown { peer } => drop(pending.remove(&peer)),
                    Event::Message { from, message } => {
                        pending.remove(&from);
                        if is_final(from, &message) {
                            pending.clear();
                        }
                        replies.insert(from, message);
                    }
                });
                let deadline = transport.poll_flush(task, resolve_address);
                if has_more_input || deadline.is_some() {
                    task.waker().wake_by_ref();
                }
                if pending.is_empty() { Poll::Ready(()) } else { Poll::Pending }
            });
            select(pin!(completion), pin!(timeout)).await;
            let missing_hellos = transport
                .version_conflicts()
                .values()
                .filter(|&conflict| *conflict == VersionConflict::NoHello);
            transport
                .check_own_build()
                .map(|()| (transport.traffic().connection_count, missing_hellos.count()))
        };
        // The caller may be on a thread of another runtime, where `block_on` panics.
        let run_on_runtime = || {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .map(|runtime| runtime.block_on(exchange))
        };
        let (connection_count, missing_hello_count) =
            std::thread::scope(|scope| scope.spawn(run_on_runtime).join())
                .map_err(|_| anyhow!("the request panicked"))???;
        Ok(Exchange { replies, connection_count, missing_hello_count })
    }
}

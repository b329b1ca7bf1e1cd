//! Sends the leader the keys of the bodies that two servers of the stripe have synced, in one message per tick.
//!
//! A proxy names the carrier of each body, and each server confirms its sync only to that one. The carrier need not be
//! one of the two, so no single disk delays a body.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkring_book::UnixMillis;
use folkring_keys::extract_keys;
use folkring_role::pacing::TickBarrier;
use folkring_role::{Context, Pacer};
use folkring_wire::map::StripeId;
use folkring_wire::order::{BodyKeys, BodyName};
use folkring_wire::stripe::{Body, StripeMessage};
use folkring_wire::{Instant, Message, NodeId};

/// A confirmation can arrive before its body.
struct CarriedBody {
    /// With the leader that receives them. Their `holders` are not set yet.
    keys: Option<(NodeId, BodyKeys)>,
    /// The servers that have synced it.
    holders: Vec<NodeId>,
    created_at: Instant,
}

#[derive(Default)]
pub(crate) struct Carrier {
    /// For each body that this server is syncing, the carriers that await that.
    unconfirmed: BTreeMap<BodyName, BTreeSet<NodeId>>,
    /// By carrier.
    confirmations: BTreeMap<NodeId, Vec<BodyName>>,
    /// The bodies whose keys are not extracted yet, each with its leader.
    arrived: Vec<(BodyName, Body, NodeId)>,
    carried: BTreeMap<BodyName, CarriedBody>,
    /// By leader.
    ready: BTreeMap<NodeId, Vec<BodyKeys>>,
    /// When the last body got its second sync.
    ready_at: Instant,
    barrier: TickBarrier,
    /// When each server of the stripe last stated that its disk works.
    disk_reports: BTreeMap<NodeId, Instant>,
    report_pacer: Pacer,
}

impl Carrier {
    pub fn carry_body(&mut self, name: BodyName, body: Body, leader: NodeId) {
        self.arrived.push((name, body, leader));
    }

    pub fn confirm_after_sync(&mut self, name: BodyName, carrier: NodeId) {
        self.unconfirmed.entry(name).or_default().insert(carrier);
    }

    pub fn record_own_sync(&mut self, name: BodyName) {
        for carrier in self.unconfirmed.remove(&name).unwrap_or_default() {
            self.confirmations.entry(carrier).or_default().push(name);
        }
    }

    pub fn record_syncs(&mut self, context: &Context, holder: NodeId, names: Vec<BodyName>) {
        self.disk_reports.insert(holder, context.now);
        for name in names {
            let holders = &mut self.get_carried_body(context, name).holders;
            if !holders.contains(&holder) {
                holders.push(holder);
            }
            self.queue_if_ready(context, name);
        }
    }

    pub fn has_two_disks(&self, context: &Context) -> bool {
        let is_recent = |&&time: &&Instant| context.now < time + context.settings.stream_timeout();
        self.disk_reports.values().filter(is_recent).count() >= 2
    }

    /// How long the stripe has been late with a second sync. A proxy cannot see that in the carrier's round trip.
    pub fn measure_sync_delay(&self, context: &Context) -> Duration {
        let waiting = self.carried.values().filter(|carried| carried.keys.is_some());
        let waiting_since =
            waiting.map(|carried| carried.created_at).filter(|&time| time >= self.ready_at).min();
        waiting_since
            .map_or(Duration::ZERO, |time| context.now.duration_since(time + context.get_min_hedge_delay()))
    }

    fn get_carried_body(&mut self, context: &Context, name: BodyName) -> &mut CarriedBody {
        self.carried.entry(name).or_insert(CarriedBody {
            keys: None,
            holders: Vec::new(),
            created_at: context.now,
        })
    }

    fn queue_if_ready(&mut self, context: &Context, name: BodyName) {
        let carried = self.get_carried_body(context, name);
        if let [first, second, ..] = carried.holders[..]
            && let Some((leader, keys)) = carried.keys.take()
        {
            self.ready_at = context.now;
            self.barrier.record_arrival(context, keys.header.batch_name.proxy, keys.header.tick);
            self.ready.entry(leader).or_default().push(BodyKeys { holders: [first, second], ..keys });
        }
    }

    /// Call it while the bodies are being synced. `clock_time` is that of the newest entry.
    pub fn extract_arrived_keys(&mut self, context: &Context, clock_time: UnixMillis) {
        for (name, body, leader) in std::mem::take(&mut self.arrived) {
            let (header, candidates) = body.decode();
            let keys = extract_keys(candidates, clock_time);
            let keys = BodyKeys { name, header, holders: [context.node_id; 2], keys };
            self.get_carried_body(context, name).keys = Some((leader, keys));
            self.queue_if_ready(context, name);
        }
    }

    pub fn poll(&mut self, context: &mut Context, stripe_id: StripeId, is_disk_working: bool) {
        if self.report_pacer.poll_periodic(context, context.settings.stream_timeout() / 2) {
            self.carried
                .retain(|_, carried| context.now < carried.created_at + context.settings.certify_timeout());
            self.disk_reports.retain(|server, _| context.map().nodes.contains_key(server));
            let stripe = context.map().wide().stripes.get(&stripe_id).filter(|_| is_disk_working);
            for &server in stripe.iter().flat_map(|stripe| &stripe.servers) {
                self.confirmations.entry(server).or_default();
            }
        }
        for (carrier, names) in std::mem::take(&mut self.confirmations) {
            if carrier == context.node_id {
                self.record_syncs(context, carrier, names);
            } else {
                context.send_message(carrier, Message::Stripe(StripeMessage::BodiesSynced(names)));
            }
        }
        self.barrier.defers_late_work = true;
        if self.barrier.try_release(context, !self.ready.is_empty()) {
            let tick = self.barrier.get_tick(context);
            for (leader, bodies) in std::mem::take(&mut self.ready) {
                context.add_to_counter("log_server_carried_bodies", bodies.len() as u64);
                context.send_message(leader, Message::CertifyKeys { stripe_id, tick, bodies });
            }
        }
    }
}

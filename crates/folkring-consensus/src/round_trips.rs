//! Measures the round trips between the voters.
//!
//! Every message between sequencers carries timestamps from which its recipient computes a round-trip time. A voter's
//! *quorum delay* is the round-trip time to the farthest member of its nearest majority, which is what a commit would take
//! if it led.

use std::collections::BTreeMap;
use std::time::Duration;

use folkring_role::Context;
use folkring_role::delay::{DelayMeter, estimate_host_delay};
use folkring_wire::sequencer::message::Timing;
use folkring_wire::{Instant, NodeId};

/// While the log is busy, voters that have nothing else to tell each other exchange `Hello`s at this interval.
pub(crate) const HELLO_INTERVAL: Duration = Duration::from_millis(50);
/// A longer round trip results from the timestamps of an earlier process.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
const SATURATED_LOAD_PERCENT: u8 = 75;

#[derive(Default)]
struct Link {
    sent_at: Instant,
    /// The transit time of the last message from the peer, and when it arrived.
    last_arrival: Option<(u32, Instant)>,
    /// The longest transit time since the last message to the peer.
    max_transit_us: Option<u32>,
    round_trip: DelayMeter,
}

impl Link {
    /// The last message alone would hide a stall of the connection, both while it lasts and when its backlog arrives.
    fn take_transit_us(&mut self, now: Instant) -> Option<u32> {
        let (transit_us, arrived_at) = self.last_arrival?;
        let overdue_us = now.duration_since(arrived_at + HELLO_INTERVAL * 2).as_micros() as u32;
        Some(self.max_transit_us.take().unwrap_or(transit_us).wrapping_add(overdue_us))
    }
}

#[derive(Default)]
pub(crate) struct RoundTripMeter {
    links: BTreeMap<NodeId, Link>,
    quorum_delay: Option<Duration>,
    /// Of the last periods, oldest first.
    earlier_delays: [Option<Duration>; 8],
}

impl RoundTripMeter {
    /// Of the last period.
    pub fn quorum_delay(&self) -> Option<Duration> {
        self.quorum_delay
    }

    /// The least of the last second, which reflects the distance and not a stall.
    pub fn get_usual_quorum_delay(&self) -> Duration {
        self.earlier_delays.iter().flatten().min().copied().unwrap_or_default()
    }

    pub fn get_send_time(&self, peer: NodeId) -> Instant {
        self.links.get(&peer).map(|link| link.sent_at).unwrap_or_default()
    }

    pub fn retain_peers(&mut self, peers: &[NodeId]) {
        self.links.retain(|peer, _| peers.contains(peer));
    }

    /// Returns the round trip that the message completes.
    pub fn record_message(&mut self, now: Instant, from: NodeId, timing: Timing) -> Option<Duration> {
        let link = self.links.entry(from).or_default();
        let transit_us = (now.0 as u32).wrapping_sub(timing.sent_at_us);
        link.last_arrival = Some((transit_us, now));
        if link.max_transit_us.is_none_or(|max_us| transit_us.wrapping_sub(max_us) as i32 > 0) {
            link.max_transit_us = Some(transit_us);
        }
        let round_trip = Duration::from_micros(timing.reverse_transit_us?.wrapping_add(transit_us).into());
        Some(round_trip)
            .filter(|&delay| delay < MAX_ROUND_TRIP)
            .inspect(|&delay| link.round_trip.record_delay(delay))
    }

    /// For a message to `to` that leaves now.
    pub fn create_timing(&mut self, now: Instant, to: NodeId, futile_handover_count: u8) -> Timing {
        let link = self.links.entry(to).or_default();
        link.sent_at = now;
        Timing {
            sent_at_us: now.0 as u32,
            reverse_transit_us: link.take_transit_us(now),
            quorum_delay: self.quorum_delay,
            futile_handover_count,
        }
    }

    /// `peer_count` is the number of other voters.
    pub fn finish_period(&mut self, context: &mut Context, peer_count: usize) {
        let mut round_trips =
            Vec::from_iter(self.links.values_mut().filter_map(|link| link.round_trip.take_delay()));
        round_trips.sort_unstable();
        let farthest = round_trips.get(peer_count.saturating_sub(1) / 2);
        self.earlier_delays.rotate_left(1);
        self.earlier_delays[7] = farthest.copied();
        self.quorum_delay =
            farthest.map(|&delay| delay + estimate_saturation_delay(context) + estimate_host_delay(context));
        context
            .set_gauge("sequencer_quorum_delay_us", self.quorum_delay.unwrap_or_default().as_micros() as u64);
    }
}

/// A leader with a saturated CPU lengthens the tick, so it delays every write although its messages are prompt.
fn estimate_saturation_delay(context: &Context) -> Duration {
    let excess_percent = context.load_percent.min(100).saturating_sub(SATURATED_LOAD_PERCENT);
    context.get_tick_length() * excess_percent.into() / (100 - SATURATED_LOAD_PERCENT).into()
}

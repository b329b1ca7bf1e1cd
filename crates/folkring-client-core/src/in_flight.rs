//! A client's pending writes, and the streams on which they are in flight.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::delivery_times::DeliveryTimes;
use crate::retry::{RetryPolicy, RetryState};

/// A tag is the write's sequence number followed by this many bits of its transmission count.
const TRANSMISSION_BITS: u32 = 16;

/// By sequence number.
pub(crate) type PendingWrites<W> = FxHashMap<u64, PendingWrite<W>>;

pub(crate) fn get_sequence(tag: u64) -> u64 {
    tag >> TRANSMISSION_BITS
}

/// Returns the write and the transmission that `tag` names, if that is in flight.
pub(crate) fn find_transmission<W>(
    pending: &PendingWrites<W>,
    tag: u64,
) -> Option<(&PendingWrite<W>, Transmission)> {
    let write = pending.get(&get_sequence(tag))?;
    Some((write, write.find_transmission(tag)?))
}

#[derive(Clone, Copy)]
pub(crate) struct Transmission {
    number: u16,
    pub gateway: usize,
    pub sent_us: u64,
}

pub(crate) struct PendingWrite<W> {
    pub payload: W,
    pub retry: RetryState,
    transmission_count: u16,
    /// Those in flight: an original and its hedge, on different gateways.
    transmissions: [Option<Transmission>; 2],
    /// The time of the latest transmission.
    pub sent_us: u64,
    /// When the attempt times out at the earliest. A hedge and a retransmission keep it. `None` between attempts.
    pub deadline_us: Option<u64>,
    /// Is added to the request timeout.
    pub timeout_extension_us: u64,
}

impl<W> PendingWrite<W> {
    pub fn new(payload: W, now_us: u64) -> Self {
        Self {
            payload,
            retry: RetryState::new(now_us),
            transmission_count: 0,
            transmissions: [None; 2],
            sent_us: 0,
            deadline_us: None,
            timeout_extension_us: 0,
        }
    }

    pub fn list_transmissions(&self) -> impl Iterator<Item = Transmission> {
        self.transmissions.iter().flatten().copied()
    }

    pub fn find_transmission(&self, tag: u64) -> Option<Transmission> {
        self.list_transmissions().find(|transmission| transmission.number == tag as u16)
    }

    pub fn is_first_transmission(&self) -> bool {
        self.transmission_count == 1
    }

    /// Returns the tag, or `None` if two transmissions are in flight.
    pub fn add_transmission(&mut self, sequence: u64, gateway: usize, now_us: u64) -> Option<u64> {
        let slot = self.transmissions.iter_mut().find(|slot| slot.is_none())?;
        (self.transmission_count, self.sent_us) = (self.transmission_count.wrapping_add(1), now_us);
        *slot = Some(Transmission { number: self.transmission_count, gateway, sent_us: now_us });
        Some(sequence << TRANSMISSION_BITS | u64::from(self.transmission_count))
    }

    /// Returns whether another transmission remains in flight.
    pub fn remove_transmission(&mut self, tag: u64) -> bool {
        for slot in &mut self.transmissions {
            slot.take_if(|transmission| transmission.number == tag as u16);
        }
        self.list_transmissions().next().is_some()
    }

    /// `sent_us` and `deliveries` belong to one transmission.
    pub fn has_timed_out(
        &self,
        sent_us: u64,
        deliveries: &DeliveryTimes,
        policy: &RetryPolicy,
        now_us: u64,
    ) -> bool {
        self.deadline_us <= Some(now_us)
            && (deliveries.get_progress_us(sent_us))
                .is_none_or(|progress_us| progress_us + policy.attempt_timeout_us <= now_us)
    }

    /// Call it once when the transmission at `sent_us` ends, with the `deliveries` of its stream.
    pub fn extend_request_timeout(&mut self, sent_us: u64, deliveries: &DeliveryTimes) {
        if let Some((progress_us, deadline_us)) = deliveries.get_progress_us(sent_us).zip(self.deadline_us) {
            self.timeout_extension_us += progress_us.saturating_sub(deadline_us.max(sent_us));
        }
    }
}

#[derive(Default)]
pub(crate) struct Stream {
    pub gateway: usize,
    pub is_open: bool,
    /// In the order of transmission. Tags that are no longer in flight are removed only from the front.
    pub tags: VecDeque<u64>,
    /// This many of the first `tags` need no hedge.
    pub hedged_count: usize,
    pub in_flight_count: usize,
    pub last_send_us: u64,
    pub last_delivery_us: u64,
    /// The last delivery or reply to a probe.
    pub last_heard_us: u64,
    /// The last probe that was sent because this stream was late while it was not the active one.
    pub late_probe_us: Option<u64>,
    pub deliveries: DeliveryTimes,
}

impl Stream {
    /// The time of the probe for its late writes, if nothing has arrived since.
    pub fn get_unanswered_probe_us(&self) -> Option<u64> {
        self.late_probe_us.filter(|&sent_us| sent_us > self.last_heard_us && self.in_flight_count > 0)
    }

    pub fn add_tags(&mut self, tags: &[u64], now_us: u64) {
        self.tags.extend(tags);
        (self.in_flight_count, self.last_send_us) = (self.in_flight_count + tags.len(), now_us);
    }

    /// Returns the send time of the oldest transmission in flight.
    pub fn remove_finished_tags<W>(&mut self, pending: &PendingWrites<W>, now_us: u64) -> Option<u64> {
        while self.tags.pop_front_if(|tag| find_transmission(pending, *tag).is_none()).is_some() {
            self.hedged_count = self.hedged_count.saturating_sub(1);
        }
        let sent_us = self.tags.front().and_then(|&tag| Some(find_transmission(pending, tag)?.1.sent_us));
        self.deliveries.remove_older_deliveries(sent_us.unwrap_or(now_us));
        sent_us
    }
}

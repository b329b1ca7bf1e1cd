//! Until when a write waited behind the earlier ones of its stream. Does no I/O and reads no clock.

use std::collections::VecDeque;

struct Delivery {
    /// The latest send time of any write whose result has arrived.
    sent_us: u64,
    /// The last time at which the stream delivered something while that was so.
    received_us: u64,
}

/// In ascending order of both times.
#[derive(Default)]
pub(crate) struct DeliveryTimes(VecDeque<Delivery>);

impl DeliveryTimes {
    /// `sent_us` is `None` if the delivery belongs to no known transmission.
    pub fn record_delivery(&mut self, sent_us: Option<u64>, now_us: u64) {
        let sent_us = sent_us.unwrap_or(0);
        match self.0.back_mut() {
            Some(last) if last.sent_us >= sent_us => last.received_us = now_us,
            _ => self.0.push_back(Delivery { sent_us, received_us: now_us }),
        }
    }

    /// The time of the last delivery before any result of a write that was sent after `sent_us`, if that follows `sent_us`.
    pub fn get_progress_us(&self, sent_us: u64) -> Option<u64> {
        let index = self.0.partition_point(|delivery| delivery.sent_us <= sent_us).checked_sub(1)?;
        Some(self.0[index].received_us).filter(|&received_us| received_us > sent_us)
    }

    /// Keeps what the writes from `sent_us` on need.
    pub fn remove_older_deliveries(&mut self, sent_us: u64) {
        let count = self.0.partition_point(|delivery| delivery.sent_us <= sent_us);
        self.0.drain(..count.saturating_sub(1));
    }
}

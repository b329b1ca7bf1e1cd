//! Emulated network faults for local clusters, whose links never lose a packet.
//!
//! Links are byte streams, so a fault appears as it would over TCP. A lost packet stalls the link for one
//! retransmission timeout. A partition stalls it until the partition heals or the acknowledgement
//! timeout fails the link. The sender applies both, and the peer sees only silence.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::socket::ACKNOWLEDGEMENT_TIMEOUT;
use super::{LinkKey, NodeId};

/// Linux's minimum. It doubles with each consecutive loss.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

pub enum Transmission {
    Proceed,
    StallUntil(Instant),
    TimedOut,
}

struct Stall {
    started_at: Instant,
    retry_at: Instant,
}

#[derive(Default)]
pub struct Impairments {
    /// The probability that a write to a peer is lost. 1 is a partition.
    pub loss_probabilities: FxHashMap<NodeId, f64>,
    stalls: FxHashMap<LinkKey, Stall>,
}

impl Impairments {
    /// Decides what happens to the queued output of the link `key`.
    pub fn check_transmission(&mut self, key: LinkKey, now: Instant) -> Transmission {
        if self.loss_probabilities.is_empty() && self.stalls.is_empty() {
            return Transmission::Proceed;
        }
        let mut stall = self.stalls.remove(&key).unwrap_or(Stall { started_at: now, retry_at: now });
        let failure_at = stall.started_at + ACKNOWLEDGEMENT_TIMEOUT;
        if now >= stall.retry_at {
            if self.loss_probabilities.get(&key.peer).is_none_or(|&loss| rand::random::<f64>() >= loss) {
                return Transmission::Proceed;
            }
            if now >= failure_at {
                return Transmission::TimedOut;
            }
            let backoff = stall.retry_at - stall.started_at + RETRANSMISSION_TIMEOUT;
            stall.retry_at = failure_at.min(stall.retry_at + backoff);
        }
        let retry_at = stall.retry_at;
        self.stalls.insert(key, stall);
        Transmission::StallUntil(retry_at)
    }
}

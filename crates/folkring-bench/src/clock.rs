//! The time source of a run: monotonic Unix microseconds, or virtual time for the serial reference.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

const VIRTUAL_START_US: u64 = 1_800_000_000_000_000;

#[derive(Clone, Debug)]
pub(crate) enum Clock {
    Real { origin: Instant, origin_us: u64 },
    Virtual(Arc<AtomicU64>),
}

impl Clock {
    /// Starts at the wall-clock time and never steps with it.
    pub fn start_real() -> Self {
        let origin_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self::Real { origin: Instant::now(), origin_us }
    }

    pub fn start_virtual() -> Self {
        Self::Virtual(Arc::new(AtomicU64::new(VIRTUAL_START_US)))
    }

    /// # Panics
    /// If the clock is real.
    pub fn advance_time(&self, duration_us: u64) {
        let Self::Virtual(time_us) = self else { panic!("a real clock cannot advance by {duration_us} us") };
        time_us.fetch_add(duration_us, Ordering::Relaxed);
    }

    pub fn get_time_us(&self) -> u64 {
        match self {
            Self::Real { origin, origin_us } => origin_us + origin.elapsed().as_micros() as u64,
            Self::Virtual(time_us) => time_us.load(Ordering::Relaxed),
        }
    }

    pub fn get_duration_until(&self, time_us: u64) -> Duration {
        Duration::from_micros(time_us.saturating_sub(self.get_time_us()))
    }
}

pub(crate) fn seconds_to_us(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

pub(crate) fn ms_to_us(milliseconds: f64) -> u64 {
    (milliseconds * 1e3) as u64
}

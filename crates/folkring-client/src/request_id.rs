//! Generates UUIDv7 request ids that are unique across processes and recent by the cluster's clock.
//!
//! The cluster treats two writes with one id as one write, and a forked process inherits every generator and counter of
//! its parent. So the random bits of each id come from the operating system, and this module takes no lock.
//!
//! The cluster does not execute an id whose time is older than `id_retention_ms`. So an id has the cluster's time as
//! soon as any client of this process has connected, and the local clock's time only before that.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Instant, SystemTime};

use folkring_api::v1;
use rand::TryRng;
use rand::rngs::SysRng;

static CLUSTER_CLOCK: OnceLock<(Instant, ClusterClock)> = OnceLock::new();

/// The wall clock and the monotonic clock, in milliseconds.
type LocalTimes = [i64; 2];

/// The offsets of the cluster's time from the two local clocks. The wall clock can be set back, and the monotonic clock
/// stops while the machine is suspended. An id whose time is too late still works, so the later estimate counts.
struct ClusterClock([AtomicI64; 2]);

impl ClusterClock {
    fn new(cluster_time_ms: i64, local_times: LocalTimes) -> Self {
        Self(local_times.map(|local_ms| AtomicI64::new(cluster_time_ms - local_ms)))
    }

    fn record_sample(&self, cluster_time_ms: i64, local_times: LocalTimes) {
        for (offset_ms, local_ms) in self.0.iter().zip(local_times) {
            offset_ms.store(cluster_time_ms - local_ms, Ordering::Relaxed);
        }
    }

    fn estimate_time_ms(&self, local_times: LocalTimes) -> i64 {
        let estimate_from = |index: usize| local_times[index] + self.0[index].load(Ordering::Relaxed);
        estimate_from(0).max(estimate_from(1))
    }
}

fn read_wall_clock_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

fn read_local_times(monotonic_origin: Instant) -> LocalTimes {
    [read_wall_clock_ms(), monotonic_origin.elapsed().as_millis() as i64]
}

/// Makes the later ids of this process follow `list.cluster_time`, if the gateway has sent it.
pub(crate) fn record_cluster_time(list: &v1::GatewayList) {
    let Some(time_ms) = list.cluster_time.and_then(|time| time.to_unix_ms()) else { return };
    let (origin, clock) = CLUSTER_CLOCK.get_or_init(|| {
        let origin = Instant::now();
        (origin, ClusterClock::new(time_ms as i64, read_local_times(origin)))
    });
    clock.record_sample(time_ms as i64, read_local_times(*origin));
}

/// In Unix milliseconds. `None` until a client of this process has connected.
pub(crate) fn estimate_cluster_time_ms() -> Option<u64> {
    CLUSTER_CLOCK.get().map(|(origin, clock)| clock.estimate_time_ms(read_local_times(*origin)) as u64)
}

/// Returns a new UUIDv7. Call it after connecting, so that the id has the cluster's time.
pub fn generate_request_id() -> String {
    let time_ms = estimate_cluster_time_ms().unwrap_or_else(|| read_wall_clock_ms() as u64);
    let mut random_bytes = [0; 10];
    SysRng.try_fill_bytes(&mut random_bytes).expect("the operating system provides random bytes");
    uuid::Builder::from_unix_timestamp_millis(time_ms, &random_bytes).into_uuid().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_survives_a_wall_clock_that_is_set_back_and_a_suspension() {
        let clock = ClusterClock::new(900_000, [50_000, 0]);
        assert_eq!(clock.estimate_time_ms([50_100, 100]), 900_100);
        assert_eq!(clock.estimate_time_ms([7, 200]), 900_200);
        assert_eq!(clock.estimate_time_ms([60_000, 300]), 910_000);
        clock.record_sample(1_000, [60_000, 300]);
        assert_eq!(clock.estimate_time_ms([60_005, 305]), 1_005);
    }
}

//! How far the replicas' state is behind what their machines have synced.
//!
//! The lag is the time in which the stable log grew from a replica's applied revision to its shard's durable one. With one
//! replica down or far behind, the slower of the other two therefore counts. With two down, the durable revision stops
//! too, so there is no lag, and the shard is fenced instead.
//!
//! Replicas apply only stable entries. A pause of the stable revision leaves them no work, so it is no lag either, although the
//! commits may continue. See `journal/waits-instead-of-refusals.md`.

use std::collections::VecDeque;
use std::time::Duration;

use folkring_book::Revision;
use folkring_wire::Instant;

const SAMPLE_PERIOD: Duration = Duration::from_millis(50);
const HISTORY_DURATION: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub struct ReplicaLagMeter {
    /// Stable revisions, oldest first, on a clock that stops while they do.
    history: VecDeque<(Instant, Revision)>,
    sampled_at: Instant,
    lag: Duration,
}

impl ReplicaLagMeter {
    /// Returns the highest lag of any shard's majority. `shards` yields each replica's applied and durable revision.
    pub fn measure_lag(
        &mut self,
        now: Instant,
        stable_revision: Revision,
        shards: impl Iterator<Item = [(Revision, Revision); 3]>,
    ) -> Duration {
        if now < self.sampled_at + SAMPLE_PERIOD {
            return self.lag;
        }
        let step = now.duration_since(std::mem::replace(&mut self.sampled_at, now)).min(2 * SAMPLE_PERIOD);
        let (mut now, last_revision) = self.history.back().copied().unwrap_or_default();
        if stable_revision > last_revision {
            now = now + step;
            self.history.retain(|&(time, _)| now < time + HISTORY_DURATION);
            self.history.push_back((now, stable_revision));
        }
        let find_stable_time = |revision| {
            let index = self.history.partition_point(|&(_, stable)| stable < revision);
            self.history.get(index).map_or(now, |&(time, _)| time)
        };
        let compute_majority_lag = |replicas: [(Revision, Revision); 3]| {
            let [applied, durable] = [replicas.map(|replica| replica.0), replicas.map(|replica| replica.1)]
                .map(|mut revisions| {
                    revisions.sort_unstable();
                    revisions[1]
                });
            find_stable_time(durable).duration_since(find_stable_time(applied.next()))
        };
        self.lag = shards.map(compute_majority_lag).max().unwrap_or_default();
        self.lag
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log gains one revision per millisecond, for 5 s.
    fn measure_lag_ms(list_replicas: fn(u64) -> [(u64, u64); 3]) -> u128 {
        let mut meter = ReplicaLagMeter::default();
        for now_ms in 1_000..=6_000 {
            let shards = [[(now_ms, now_ms); 3], list_replicas(now_ms)];
            let shards =
                shards.map(|shard| shard.map(|(applied, durable)| (Revision(applied), Revision(durable))));
            meter.measure_lag(Instant(now_ms * 1_000), Revision(now_ms), shards.into_iter());
        }
        meter.lag.as_millis()
    }

    /// The replicas are always 100 revisions behind. Nothing commits for 600 ms, whether or not the meter is called.
    #[test]
    fn pause_of_the_log_is_no_lag() {
        for is_called in [false, true] {
            let mut meter = ReplicaLagMeter::default();
            for now_ms in (1_000..3_000_u64).filter(|now_ms| is_called || !(2_000..2_600).contains(now_ms)) {
                let revision = Revision(now_ms - now_ms.saturating_sub(2_000).min(600));
                let shards = [[(Revision(revision.0 - 100), revision); 3]].into_iter();
                let lag = meter.measure_lag(Instant(now_ms * 1_000), revision, shards);
                assert!(lag <= Duration::from_millis(200), "the lag is {lag:?} at {now_ms} ms");
            }
        }
    }

    #[test]
    fn only_a_running_majority_has_a_lag() {
        assert_eq!(measure_lag_ms(|now| [(now, now), (now - 601, now), (now - 901, now)]), 600);
        assert_eq!(measure_lag_ms(|now| [(now, now), (now, now), (now - 901, now)]), 0);
        assert_eq!(measure_lag_ms(|now| [(now, now), (now - 601, now), (now - 1_000, now - 1_000)]), 600);
        assert_eq!(measure_lag_ms(|now| [(now, now), (now, now), (0, 1_000)]), 0);
        assert_eq!(measure_lag_ms(|now| [(now, now), (0, 1_000), (0, 1_000)]), 0);
    }
}

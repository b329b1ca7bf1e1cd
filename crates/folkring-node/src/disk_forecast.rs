//! Estimates when a disk will be full.
//!
//! Merges and checkpoints take gigabytes for minutes and then return them, so the recent slope of the free space
//! says little. The growth is therefore the decline of the *most* free space from one period to the next, and the
//! space that remains is the *least* of the latest period. Periods of several lengths are tried, because a short one
//! notices a new load soon and a long one notices slow growth. See `journal/status-and-capacity.md`.

use std::collections::VecDeque;
use std::time::Duration;

const PERIODS_IN_MINUTES: [usize; 7] = [10, 20, 40, 80, 160, 320, 640];
/// A forecast may reach this many of its periods ahead, so that one large import raises no alarm.
const MAX_EXTRAPOLATED_PERIOD_COUNT: f64 = 48.0;

#[derive(Clone, Copy)]
struct FreeBytes {
    minimum: u64,
    maximum: u64,
}

impl FreeBytes {
    fn merge(self, other: Self) -> Self {
        Self { minimum: self.minimum.min(other.minimum), maximum: self.maximum.max(other.maximum) }
    }
}

#[derive(Default)]
pub struct DiskForecast {
    /// One entry per minute, the current one first.
    minutes: VecDeque<FreeBytes>,
    next_minute_at: Duration,
    full_in_s: Option<u64>,
}

impl DiskForecast {
    /// `usable_bytes` is the free space above the reserve. Returns the seconds until none is left, or `None` without
    /// measurable growth.
    pub fn add_sample(&mut self, uptime: Duration, usable_bytes: u64) -> Option<u64> {
        let sample = FreeBytes { minimum: usable_bytes, maximum: usable_bytes };
        if uptime >= self.next_minute_at {
            while uptime >= self.next_minute_at {
                self.next_minute_at += Duration::from_secs(60);
                self.minutes.push_front(sample);
            }
            self.minutes.truncate(2 * PERIODS_IN_MINUTES[PERIODS_IN_MINUTES.len() - 1]);
            self.full_in_s =
                PERIODS_IN_MINUTES.iter().filter_map(|&period| self.extrapolate_growth(period)).min();
        }
        self.minutes[0] = self.minutes[0].merge(sample);
        if usable_bytes == 0 { Some(0) } else { self.full_in_s }
    }

    fn extrapolate_growth(&self, minute_count: usize) -> Option<u64> {
        if self.minutes.len() < 2 * minute_count {
            return None;
        }
        let merge_period =
            |start| self.minutes.range(start..start + minute_count).copied().reduce(FreeBytes::merge);
        let (latest, previous) = (merge_period(0)?, merge_period(minute_count)?);
        let growth_bytes = previous.maximum.checked_sub(latest.maximum).filter(|&bytes| bytes > 0)?;
        let period_count = latest.minimum as f64 / growth_bytes as f64;
        (period_count <= MAX_EXTRAPOLATED_PERIOD_COUNT)
            .then_some((period_count * minute_count as f64 * 60.0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The forecast in hours at each minute. `get_usable_gb` takes the minute.
    fn list_forecasts(minute_count: u64, get_usable_gb: impl Fn(f64) -> f64) -> Vec<Option<f64>> {
        let mut forecast = DiskForecast::default();
        let add_sample = |minute| {
            let usable_bytes = (get_usable_gb(minute as f64) * 1e9) as u64;
            Some(forecast.add_sample(Duration::from_secs(60 * minute), usable_bytes)? as f64 / 3600.0)
        };
        (0..minute_count).map(add_sample).collect()
    }

    /// A merge takes 7 GB in three of every seven minutes.
    fn get_merge_gb(minute: f64) -> f64 {
        if minute % 7.0 >= 4.0 { 7.0 } else { 0.0 }
    }

    #[test]
    fn forecasts_steady_growth_despite_merges() {
        for (total_hours, first_minute) in [(1.5, 20), (24.0, 90), (240.0, 700)] {
            let get_usable_gb = |minute| 107.0 - 100.0 * minute / (60.0 * total_hours) - get_merge_gb(minute);
            let forecasts = list_forecasts((total_hours * 45.0) as u64, get_usable_gb);
            for (minute, hours) in forecasts.into_iter().enumerate().skip(first_minute) {
                // A merge can move the peak of a period by 3 of its 10 minutes.
                let ratio = hours.unwrap() / (total_hours - minute as f64 / 60.0);
                assert!(
                    (0.6..1.7).contains(&ratio),
                    "ratio {ratio} at minute {minute} of {total_hours} hours"
                );
            }
        }
    }

    #[test]
    fn forecasts_nothing_from_merges_or_one_import() {
        let merges = list_forecasts(2000, |minute| 10.0 - get_merge_gb(minute));
        let import = list_forecasts(2000, |minute| if minute < 100.0 { 100.0 } else { 99.0 });
        assert_eq!(merges.into_iter().chain(import).flatten().next(), None);
    }

    #[test]
    fn reports_a_full_disk_at_once() {
        assert_eq!(list_forecasts(1, |_| 0.0), [Some(0.0)]);
    }
}

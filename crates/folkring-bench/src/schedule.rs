//! The workload's bursts, events and faults on the clock of one run.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::clock::{ms_to_us, seconds_to_us};
use crate::workload::{Burst, EventKind, Fault, Workload};

/// The length of the windows in which clear efficiency is counted to find the time of recovery.
pub(crate) const WINDOW_US: u64 = 250_000;

/// Decides which criteria apply to a request, by its scheduled time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Ordinary,
    Overload,
    /// Warmup, a fault until its recovery deadline, or the recovery time after an overload burst.
    Excluded,
}

#[derive(Clone, Debug)]
pub(crate) struct ScheduledEvent {
    pub kind: EventKind,
    pub time_us: Range<u64>,
    pub fraction: f64,
}

#[derive(Clone, Debug)]
struct ScheduledBurst {
    burst: Burst,
    /// `None` affects every class.
    class_index: Option<usize>,
}

#[derive(Clone, Debug)]
pub(crate) struct Schedule {
    /// The start of warmup.
    pub start_us: u64,
    origin_us: u64,
    /// Shared by all copies, because [`Self::end_early`] lowers it during the run.
    end_us: Arc<AtomicU64>,
    pub events: Vec<ScheduledEvent>,
    /// Each fault from its start to its recovery deadline.
    pub faults_us: Vec<Range<u64>>,
    /// Whether the real times of the faults are known only after the run.
    pub has_provisional_faults: bool,
    bursts: Vec<ScheduledBurst>,
    overload_recovery_us: u64,
}

/// Lists the start times of a recurring burst or event within `duration_s`.
pub(crate) fn list_occurrences(start_s: f64, period_s: f64, duration_s: f64) -> impl Iterator<Item = f64> {
    std::iter::successors(Some(start_s), move |time_s| (period_s > 0.0).then_some(time_s + period_s))
        .take_while(move |&time_s| time_s < duration_s)
}

fn list_fault_times_us(faults: &[Fault], origin_us: u64) -> Vec<Range<u64>> {
    let to_time_us = |offset_s| origin_us + seconds_to_us(offset_s);
    faults.iter().map(|fault| to_time_us(fault.start_s)..to_time_us(fault.get_deadline_s())).collect()
}

impl Workload {
    /// The rate of trader operations and proposals together in the largest burst of proposals.
    pub(crate) fn find_peak_requests_per_s(&self) -> f64 {
        self.get_requests_per_s()
            * Schedule::new(self, 0).find_peak_multiplier(|burst| burst.proposal_multiplier)
    }
}

impl Schedule {
    pub fn new(workload: &Workload, start_us: u64) -> Self {
        let origin_us = start_us + seconds_to_us(workload.warmup_s);
        let to_range = |start_s, end_s| origin_us + seconds_to_us(start_s)..origin_us + seconds_to_us(end_s);
        let mut events = Vec::new();
        for event in &workload.events {
            events.extend(list_occurrences(event.start_s, event.period_s, workload.duration_s).map(
                |time_s| {
                    let time_us = to_range(time_s, time_s + event.duration_s);
                    ScheduledEvent { kind: event.kind, time_us, fraction: event.fraction }
                },
            ));
        }
        events.sort_by_key(|event| event.time_us.start);
        let bursts = workload.bursts.iter().map(|burst| ScheduledBurst {
            burst: burst.clone(),
            class_index: workload.fleet_classes.iter().position(|class| class.name == burst.fleet_class),
        });
        Self {
            start_us,
            origin_us,
            end_us: Arc::new((origin_us + seconds_to_us(workload.duration_s)).into()),
            events,
            faults_us: list_fault_times_us(&workload.faults, origin_us),
            has_provisional_faults: false,
            bursts: bursts.collect(),
            overload_recovery_us: ms_to_us(workload.pass.max_overload_recovery_ms.unwrap_or(0.0)),
        }
    }

    pub fn measured_us(&self) -> Range<u64> {
        self.origin_us..self.end_us.load(Ordering::Relaxed)
    }

    /// Ends the measured time after a whole number of seconds, and at least one second after `now_us`.
    pub fn end_early(&self, now_us: u64) {
        let duration_s = now_us.saturating_sub(self.origin_us).div_ceil(1_000_000) + 1;
        self.end_us.fetch_min(self.origin_us + duration_s * 1_000_000, Ordering::Relaxed);
    }

    pub fn get_duration_s(&self) -> f64 {
        (self.measured_us().end - self.origin_us) as f64 / 1e6
    }

    pub fn with_real_faults(&self, faults: &[Fault]) -> Self {
        let faults_us = list_fault_times_us(faults, self.measured_us().start);
        Self { faults_us, has_provisional_faults: false, ..self.clone() }
    }

    /// The `expires_at` of each additional offer of the `bulk_expiry` events.
    pub fn list_expiry_times_ms(&self, workload: &Workload) -> impl Iterator<Item = u64> {
        self.events.iter().filter(|event| event.kind == EventKind::BulkExpiry).flat_map(|event| {
            let offer_count = (workload.book.offer_count as f64 * event.fraction).round() as u64;
            let (start_ms, end_ms) = (event.time_us.start / 1000, event.time_us.end / 1000);
            (0..offer_count).map(move |index| start_ms + (end_ms - start_ms) * index / offer_count)
        })
    }

    /// The first recovery deadline after `time_us`.
    pub fn find_next_deadline_us(&self, time_us: u64) -> Option<u64> {
        self.faults_us.iter().map(|fault| fault.end).filter(|&deadline_us| deadline_us > time_us).min()
    }

    /// The time since the end of warmup, if it has ended.
    pub fn get_offset_us(&self, time_us: u64) -> Option<u64> {
        time_us.checked_sub(self.measured_us().start)
    }

    /// Iterates over the bursts that are active at `time_us` or ended less than `margin_us` before.
    fn find_bursts(&self, time_us: u64, margin_us: u64) -> impl Iterator<Item = &ScheduledBurst> {
        self.bursts.iter().filter(move |ScheduledBurst { burst, .. }| {
            time_us.checked_sub(self.measured_us().start + seconds_to_us(burst.start_s)).is_some_and(
                |elapsed_us| {
                    let elapsed_us =
                        elapsed_us.checked_rem(seconds_to_us(burst.period_s)).unwrap_or(elapsed_us);
                    elapsed_us < ms_to_us(burst.duration_ms).saturating_add(margin_us)
                },
            )
        })
    }

    pub fn get_phase(&self, time_us: u64) -> Phase {
        if !self.measured_us().contains(&time_us)
            || self.faults_us.iter().any(|fault| fault.contains(&time_us))
        {
            return Phase::Excluded;
        }
        let is_overloaded =
            |margin_us| self.find_bursts(time_us, margin_us).any(|entry| entry.burst.overload);
        if !is_overloaded(self.overload_recovery_us) {
            Phase::Ordinary
        } else if is_overloaded(0) {
            Phase::Overload
        } else {
            Phase::Excluded
        }
    }

    /// Whether an overload burst is active at `time_us` and only affects classes other than `class_index`.
    pub fn is_other_class_overloaded(&self, time_us: u64, class_index: usize) -> bool {
        let mut overloads = self.find_bursts(time_us, 0).filter(|entry| entry.burst.overload).peekable();
        overloads.peek().is_some()
            && overloads.all(|entry| entry.class_index.is_some_and(|index| index != class_index))
    }

    pub fn get_trader_multiplier(&self, time_us: u64) -> f64 {
        self.find_bursts(time_us, 0).map(|entry| entry.burst.trader_multiplier).product()
    }

    /// With `class_index` of `None`, returns the multiplier that all classes have in common.
    pub fn get_proposal_multiplier(&self, time_us: u64, class_index: Option<usize>) -> f64 {
        self.find_bursts(time_us, 0)
            .filter(|entry| entry.class_index.is_none() || entry.class_index == class_index)
            .map(|entry| entry.burst.proposal_multiplier)
            .product()
    }

    /// An upper bound of `get_multiplier` over the run: its largest product at the start of any burst.
    pub fn find_peak_multiplier(&self, get_multiplier: fn(&Burst) -> f64) -> f64 {
        let duration_s = self.get_duration_s();
        let starts_s = self
            .bursts
            .iter()
            .flat_map(|entry| list_occurrences(entry.burst.start_s, entry.burst.period_s, duration_s));
        starts_s
            .map(|start_s| {
                // The margin absorbs the rounding of `start_s` to microseconds.
                let bursts = self.find_bursts(self.measured_us().start + seconds_to_us(start_s) + 100, 200);
                bursts.map(|entry| get_multiplier(&entry.burst).max(1.0)).product()
            })
            .fold(1.0, f64::max)
    }
}

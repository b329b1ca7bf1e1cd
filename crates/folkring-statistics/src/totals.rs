//! Sums counters over processes that restart, through messages that can be lost, late or repeated.
//!
//! A [`Ledger`] holds the totals together with the position of each gateway up to which they count. Any copy of it,
//! however old, is therefore a valid state to continue from, and no event is counted twice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use folkring_book::{Subject, UnixMillis};
use folkring_wire::NodeId;
use serde::{Deserialize, Serialize};

use super::traders::TraderCounts;
use crate::{LATENCY_BUCKET_COUNT, MAX_LISTED_FLEET_COUNT, REASON_CAPACITY, RECENT_LOOP_COUNT};

const RETAINED_SAMPLE_COUNT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetCounts {
    /// Indexed by `Reason`. A cleared proposal has the unspecified reason.
    pub proposal_counts: [u64; REASON_CAPACITY],
    /// Cleared proposals by latency bucket.
    pub latency_counts: [u64; LATENCY_BUCKET_COUNT],
    pub latency_sum_us: u64,
    pub recent_loop_revisions: BTreeSet<u64>,
}

impl FleetCounts {
    pub fn count_proposals(&self) -> u64 {
        self.proposal_counts.iter().sum()
    }

    fn combine_counts(&mut self, other: &Self, combine: fn(u64, u64) -> u64) {
        let counts = self.proposal_counts.iter_mut().chain(&mut self.latency_counts);
        for (count, &other_count) in counts.zip(other.proposal_counts.iter().chain(&other.latency_counts)) {
            *count = combine(*count, other_count);
        }
        self.latency_sum_us = combine(self.latency_sum_us, other.latency_sum_us);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub fleets: BTreeMap<Subject, FleetCounts>,
    /// The time up to which the last reported backup holds every write. It is not a maximum, which one wrong clock
    /// would leave in the future.
    pub backup_time: Option<UnixMillis>,
    pub traders: BTreeMap<Subject, TraderCounts>,
}

/// The entries of `current` that differ from `earlier`, less their earlier counts.
fn subtract_entries<T: Clone + PartialEq>(
    current: &BTreeMap<Subject, T>,
    earlier: &BTreeMap<Subject, T>,
    combine_counts: impl Fn(&mut T, &T, fn(u64, u64) -> u64),
) -> BTreeMap<Subject, T> {
    let changed = current.iter().filter(|&(subject, counts)| earlier.get(subject) != Some(counts));
    let increases = changed.map(|(subject, counts)| {
        let mut increase = counts.clone();
        earlier.get(subject).inspect(|earlier| combine_counts(&mut increase, earlier, u64::saturating_sub));
        (subject.clone(), increase)
    });
    increases.collect()
}

/// `None` for a new subject if the list is full.
fn get_listed_entry<T: Default>(entries: &mut BTreeMap<Subject, T>, subject: Subject) -> Option<&mut T> {
    (entries.len() < MAX_LISTED_FLEET_COUNT || entries.contains_key(&subject))
        .then(|| entries.entry(subject).or_default())
}

impl Totals {
    fn compute_increase(&self, earlier: &Self) -> Self {
        Self {
            fleets: subtract_entries(&self.fleets, &earlier.fleets, FleetCounts::combine_counts),
            backup_time: self.backup_time.filter(|_| self.backup_time != earlier.backup_time),
            traders: subtract_entries(&self.traders, &earlier.traders, TraderCounts::combine_counts),
        }
    }
}

/// One sample of the counters of one gateway process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    incarnation: u64,
    sequence: u64,
}

/// What a gateway has counted between two positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Increase {
    start: Option<Position>,
    end: Position,
    totals: Totals,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub totals: Totals,
    /// Proposals, writes and backups. Of two copies, the one with more is kept.
    pub event_count: u64,
    positions: BTreeMap<NodeId, Position>,
}

/// A [`Ledger`] in the first format of its file, which has no traders.
pub type FirstLedger = (BTreeMap<Subject, FleetCounts>, Option<UnixMillis>, u64, BTreeMap<NodeId, Position>);

impl From<FirstLedger> for Ledger {
    fn from((fleets, backup_time, event_count, positions): FirstLedger) -> Self {
        Self { totals: Totals { fleets, backup_time, traders: BTreeMap::new() }, event_count, positions }
    }
}

impl Ledger {
    pub fn get_position(&self, gateway: NodeId) -> Option<Position> {
        self.positions.get(&gateway).copied()
    }

    /// Ignores an increase that does not start at the gateway's position.
    pub fn add_increase(&mut self, gateway: NodeId, Increase { start, end, totals }: Increase) {
        if start != self.get_position(gateway) {
            return;
        }
        self.positions.insert(gateway, end);
        self.event_count += u64::from(totals.backup_time.is_some());
        self.totals.backup_time = totals.backup_time.or(self.totals.backup_time);
        for (subject, increase) in totals.traders {
            let Some(counts) = get_listed_entry(&mut self.totals.traders, subject) else { continue };
            self.event_count += increase.count_writes();
            counts.combine_counts(&increase, u64::saturating_add);
        }
        for (subject, increase) in totals.fleets {
            let Some(counts) = get_listed_entry(&mut self.totals.fleets, subject) else { continue };
            self.event_count += increase.count_proposals();
            counts.combine_counts(&increase, u64::saturating_add);
            counts.recent_loop_revisions.extend(increase.recent_loop_revisions);
            while counts.recent_loop_revisions.len() > RECENT_LOOP_COUNT {
                counts.recent_loop_revisions.pop_first();
            }
        }
    }
}

/// The samples of this process's counters that a ledger may still name.
pub struct SampleHistory {
    incarnation: u64,
    /// Sequence numbers and totals, oldest first. It is never empty.
    samples: VecDeque<(u64, Totals)>,
}

impl SampleHistory {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, samples: [(0, Totals::default())].into() }
    }

    /// If the sample at `start` was discarded, the increase begins at the next one, which counts too little.
    pub fn compute_increase(&mut self, start: Option<Position>, current: Totals) -> Increase {
        let (last_sequence, last_totals) = &self.samples[self.samples.len() - 1];
        let has_changed = *last_totals != current;
        let end =
            Position { incarnation: self.incarnation, sequence: last_sequence + u64::from(has_changed) };
        let start_index = (start.filter(|start| start.incarnation == self.incarnation))
            .and_then(|start| self.samples.iter().position(|(sequence, _)| *sequence >= start.sequence));
        let totals = match start_index {
            Some(index) => current.compute_increase(&self.samples[index].1),
            None => current.clone(),
        };
        if has_changed {
            self.samples.push_back((end.sequence, current));
        }
        if self.samples.len() > RETAINED_SAMPLE_COUNT {
            // The reply can be lost, so the sample at `start` stays.
            self.samples.remove(usize::from(start_index == Some(0)));
        }
        Increase { start, end, totals }
    }
}

//! Polls every gateway in rounds, at a fixed pace, and answers queries from the resulting ledger.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use folkring_book::Subject;
use folkring_wire::{ClusterMap, NodeId, Role};

use super::message::{FeedStates, Outbox, Statistics, StatisticsMessage};
use super::totals::{Increase, Ledger, Totals};

/// A step takes under 1 ms of a small machine, and the pace bounds the collector's load at any cluster size.
const POLLS_PER_STEP: usize = 8;
const STEP_INTERVAL: Duration = Duration::from_millis(80);
pub const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);
/// With up to this many gateways, a query waits for a new round, so it counts every result that preceded it.
const MAX_AWAITED_GATEWAY_COUNT: usize = 32;

#[derive(Default)]
pub struct Gateways {
    /// The first feed gateway of each zone. They keep copies of the ledger, and collect in this order of preference.
    pub candidates: Vec<NodeId>,
    /// The candidates come first.
    all: Vec<NodeId>,
}

impl From<&ClusterMap> for Gateways {
    fn from(map: &ClusterMap) -> Self {
        let (mut zones, mut gateways) = (BTreeSet::new(), Vec::from_iter(map.list_nodes(Role::Gateway)));
        gateways.sort_by_key(|gateway| map.layout().write_gateways.contains(gateway));
        let (candidates, others): (Vec<_>, _) =
            gateways.into_iter().partition(|&gateway| zones.insert(map.get_zone(gateway)));
        Self { all: [candidates.clone(), others].concat(), candidates }
    }
}

impl Gateways {
    pub fn estimate_round_duration(&self) -> Duration {
        STEP_INTERVAL * (self.all.len() / POLLS_PER_STEP) as u32
    }
}

pub struct Query {
    pub sender: NodeId,
    pub tag: u64,
    pub subject: Option<Subject>,
}

struct Round {
    unpolled: VecDeque<NodeId>,
    unanswered: BTreeSet<NodeId>,
    /// Until the round adopts another ledger: the `event_count` with which it began. Its own reports must not
    /// make an outdated ledger seem better than a copy that also counts processes which have ended.
    initial_event_count: Option<u64>,
    queries: Vec<Query>,
}

pub struct Collector {
    pub ledger: Arc<Ledger>,
    /// The ledger after the last round of any collector. Saving `ledger` would copy it after every report.
    pub completed_ledger: Arc<Ledger>,
    pub gateways: Gateways,
    feeds: BTreeMap<NodeId, FeedStates>,
    /// Gateways that missed a round. No round waits for them until they report again.
    silent_gateways: BTreeSet<NodeId>,
    round: Option<Round>,
    round_number: u64,
    next_step_at: Instant,
    /// Queries that wait for the next round.
    queries: Vec<Query>,
}

impl Collector {
    pub fn new(now: Instant, ledger: Ledger) -> Self {
        let ledger = Arc::new(ledger);
        Self {
            completed_ledger: ledger.clone(),
            ledger,
            gateways: Gateways::default(),
            feeds: BTreeMap::new(),
            silent_gateways: BTreeSet::new(),
            round: None,
            round_number: 0,
            next_step_at: now,
            queries: Vec::new(),
        }
    }

    pub fn handle_query(&mut self, query: Query, outbox: &mut Outbox) {
        if self.gateways.all.len() > MAX_AWAITED_GATEWAY_COUNT {
            return self.answer_query(query, outbox);
        }
        self.silent_gateways.remove(&query.sender);
        self.queries.push(query);
    }

    pub fn handle_report(
        &mut self,
        sender: NodeId,
        round_number: u64,
        increase: Increase,
        feeds: FeedStates,
    ) {
        Arc::make_mut(&mut self.ledger).add_increase(sender, increase);
        self.feeds.insert(sender, feeds);
        self.silent_gateways.remove(&sender);
        if let Some(round) = self.round.as_mut().filter(|_| round_number == self.round_number) {
            round.unanswered.remove(&sender);
        }
    }

    pub fn handle_ledger(&mut self, ledger: Arc<Ledger>) {
        let initial_event_count = self.round.as_ref().and_then(|round| round.initial_event_count);
        if ledger.event_count <= initial_event_count.unwrap_or(self.ledger.event_count) {
            return;
        }
        (self.completed_ledger, self.ledger) = (ledger.clone(), ledger);
        // The round's reports were added to the discarded ledger, so it begins again, once.
        if let Some(Round { queries, .. }) = self.round.take_if(|_| initial_event_count.is_some()) {
            self.begin_round(None, queries);
        }
    }

    pub fn handle_link_down(&mut self, peer: NodeId) {
        if self.round.as_mut().is_some_and(|round| round.unanswered.remove(&peer)) {
            self.feeds.remove(&peer);
        }
    }

    /// Has no effect during a round.
    pub fn request_round(&mut self) {
        if self.round.is_none() {
            let queries = std::mem::take(&mut self.queries);
            self.begin_round(Some(self.ledger.event_count), queries);
        }
    }

    fn begin_round(&mut self, initial_event_count: Option<u64>, queries: Vec<Query>) {
        self.round_number += 1;
        let unpolled = self.gateways.all.clone().into();
        self.round = Some(Round { unpolled, unanswered: BTreeSet::new(), initial_event_count, queries });
    }

    /// Returns the time of the next call, if there is a round.
    pub fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        loop {
            if !self.queries.is_empty() {
                self.request_round();
            }
            let round = self.round.as_mut()?;
            if !round.unpolled.is_empty() && now >= self.next_step_at {
                self.next_step_at = now + STEP_INTERVAL;
                for gateway in round.unpolled.drain(..POLLS_PER_STEP.min(round.unpolled.len())) {
                    round.unanswered.insert(gateway);
                    let (position, event_count) =
                        (self.ledger.get_position(gateway), self.ledger.event_count);
                    let round_number = self.round_number;
                    outbox.push((gateway, StatisticsMessage::Poll { round_number, position, event_count }));
                }
            }
            if !round.unpolled.is_empty() {
                return Some(self.next_step_at);
            }
            let deadline = self.next_step_at + REPORT_TIMEOUT;
            if now < deadline && !round.unanswered.is_subset(&self.silent_gateways) {
                return Some(deadline);
            }
            let round = self.round.take()?;
            self.finish_round(round, outbox);
        }
    }

    fn finish_round(&mut self, round: Round, outbox: &mut Outbox) {
        (self.silent_gateways, self.completed_ledger) = (round.unanswered, self.ledger.clone());
        let gateways = BTreeSet::from_iter(&self.gateways.all);
        self.feeds.retain(|gateway, _| gateways.contains(gateway) && !self.silent_gateways.contains(gateway));
        // An unchanged ledger is sent too, because a candidate can be new or have lost its copy.
        if self.ledger.event_count > 0 {
            let candidates = self.gateways.candidates.iter();
            outbox
                .extend(candidates.map(|&gateway| (gateway, StatisticsMessage::Ledger(self.ledger.clone()))));
        }
        round.queries.into_iter().for_each(|query| self.answer_query(query, outbox));
    }

    fn answer_query(&self, Query { sender, tag, subject }: Query, outbox: &mut Outbox) {
        let mut feeds = FeedStates::new();
        for (subject, state) in self.feeds.values().flat_map(|feeds| select_entries(feeds, &subject)) {
            let total = feeds.entry(subject).or_default();
            total.stream_count += state.stream_count;
            total.lag_revisions = total.lag_revisions.max(state.lag_revisions);
        }
        let Totals { fleets, backup_time, traders } = &self.ledger.totals;
        let totals = Totals {
            fleets: select_entries(fleets, &subject).collect(),
            backup_time: *backup_time,
            traders: select_entries(traders, &subject).collect(),
        };
        outbox.push((sender, StatisticsMessage::Answer { tag, statistics: Statistics { totals, feeds } }));
    }
}

/// The entry of `subject`, or all entries without one.
fn select_entries<T: Clone>(
    entries: &BTreeMap<Subject, T>,
    subject: &Option<Subject>,
) -> impl Iterator<Item = (Subject, T)> {
    let range = match subject {
        Some(subject) => entries.range::<Subject, _>(subject..=subject),
        None => entries.range::<Subject, _>(..),
    };
    range.map(|(subject, value)| (subject.clone(), value.clone()))
}

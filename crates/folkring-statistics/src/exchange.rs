//! One gateway's part in the statistics, without I/O: it reports its counters, sends its clients' queries to the
//! collector, and collects when no other gateway does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use folkring_book::Subject;
use folkring_wire::{ClusterMap, NodeId};
use tokio::sync::oneshot;

use super::collector::{Collector, Query, REPORT_TIMEOUT};
use super::message::{Outbox, Statistics, StatisticsMessage};
use super::totals::{Ledger, SampleHistory};

/// The pause between rounds without queries. The second and third candidates wait two and three times as long.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = REPORT_TIMEOUT.saturating_mul(2);
/// Further queries fail.
const MAX_PENDING_QUERY_COUNT: usize = 1024;

struct PendingQuery {
    subject: Option<Subject>,
    /// The gateway that was asked, followed by its alternates.
    recipients: VecDeque<NodeId>,
    /// `None` until the query is sent to the first recipient.
    deadline: Option<Instant>,
    result: oneshot::Sender<Statistics>,
}

pub struct Exchange {
    node_id: NodeId,
    /// Reads this process's counters.
    read_statistics: Box<dyn Fn() -> Statistics + Send>,
    samples: SampleHistory,
    collector: Collector,
    map_version: u64,
    /// The sender of the last poll.
    active_collector: Option<NodeId>,
    /// When the round of the active collector is expected to end, or has ended.
    round_end: Instant,
    queries: BTreeMap<u64, PendingQuery>,
    last_tag: u64,
    outbox: Outbox,
}

impl Exchange {
    pub fn new(
        now: Instant,
        node_id: NodeId,
        incarnation: u64,
        read_statistics: impl Fn() -> Statistics + Send + 'static,
        ledger: Ledger,
    ) -> Self {
        Self {
            node_id,
            read_statistics: Box::new(read_statistics),
            samples: SampleHistory::new(incarnation),
            collector: Collector::new(now, ledger),
            map_version: 0,
            active_collector: None,
            round_end: now,
            queries: BTreeMap::new(),
            last_tag: incarnation,
            outbox: Outbox::new(),
        }
    }

    pub fn completed_ledger(&self) -> &Arc<Ledger> {
        &self.collector.completed_ledger
    }

    pub fn update_map(&mut self, map: &ClusterMap) {
        if self.map_version != map.version {
            (self.map_version, self.collector.gateways) = (map.version, map.into());
        }
    }

    /// Drops `result` if no collector answers.
    pub fn submit_query(&mut self, subject: Option<Subject>, result: oneshot::Sender<Statistics>) {
        if self.queries.len() < MAX_PENDING_QUERY_COUNT {
            let mut recipients = self.collector.gateways.candidates.clone();
            recipients.sort_by_key(|&gateway| Some(gateway) != self.active_collector);
            self.last_tag = self.last_tag.wrapping_add(1);
            let query = PendingQuery { subject, recipients: recipients.into(), deadline: None, result };
            self.queries.insert(self.last_tag, query);
        }
    }

    pub fn handle_message(&mut self, now: Instant, sender: NodeId, message: StatisticsMessage) {
        match message {
            StatisticsMessage::Poll { round_number, position, event_count } => {
                self.active_collector = Some(sender);
                self.round_end = now + self.collector.gateways.estimate_round_duration();
                if self.completed_ledger().event_count > event_count && sender != self.node_id {
                    self.outbox.push((sender, StatisticsMessage::Ledger(self.completed_ledger().clone())));
                }
                let Statistics { totals, feeds } = (self.read_statistics)();
                let increase = self.samples.compute_increase(position, totals);
                self.outbox.push((sender, StatisticsMessage::Report { round_number, increase, feeds }));
            }
            StatisticsMessage::Report { round_number, increase, feeds } => {
                self.collector.handle_report(sender, round_number, increase, feeds)
            }
            StatisticsMessage::Ledger(ledger) => self.collector.handle_ledger(ledger),
            StatisticsMessage::Query { tag, subject } => {
                self.collector.handle_query(Query { sender, tag, subject }, &mut self.outbox)
            }
            StatisticsMessage::Answer { tag, statistics } => {
                self.queries.remove(&tag).map(|query| query.result.send(statistics));
            }
        }
    }

    pub fn handle_link_down(&mut self, now: Instant, peer: NodeId) {
        self.collector.handle_link_down(peer);
        for query in self.queries.values_mut().filter(|query| query.recipients.front() == Some(&peer)) {
            query.deadline = query.deadline.map(|_| now);
        }
    }

    /// Call it after every input. Returns the messages for other gateways, and the time of the next call.
    pub fn poll(&mut self, now: Instant) -> (Outbox, Instant) {
        loop {
            let deadlines =
                [self.poll_rounds(now), self.collector.poll(now, &mut self.outbox), self.poll_queries(now)];
            let own_messages =
                Vec::from_iter(self.outbox.extract_if(.., |(recipient, _)| *recipient == self.node_id));
            if own_messages.is_empty() {
                let deadline = deadlines.into_iter().flatten().fold(now + ROUND_INTERVAL, Instant::min);
                return (std::mem::take(&mut self.outbox), deadline);
            }
            own_messages.into_iter().for_each(|(sender, message)| self.handle_message(now, sender, message));
        }
    }

    fn poll_rounds(&mut self, now: Instant) -> Option<Instant> {
        let rank = self.collector.gateways.candidates.iter().position(|&gateway| gateway == self.node_id)?;
        let pause = ROUND_INTERVAL * (rank as u32 + 1);
        if now >= self.round_end + pause {
            self.round_end = now;
            self.collector.request_round();
        }
        Some(self.round_end + pause)
    }

    fn poll_queries(&mut self, now: Instant) -> Option<Instant> {
        self.queries.retain(|&tag, query| {
            match query.deadline {
                Some(deadline) if now < deadline => return true,
                Some(_) => drop(query.recipients.pop_front()),
                None => {}
            }
            let Some(&recipient) = query.recipients.front() else { return false };
            query.deadline = Some(now + ANSWER_TIMEOUT);
            self.outbox.push((recipient, StatisticsMessage::Query { tag, subject: query.subject.clone() }));
            true
        });
        self.queries.values().filter_map(|query| query.deadline).min()
    }
}

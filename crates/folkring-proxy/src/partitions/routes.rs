//! Finds the partition of a slot, and chooses the copies that get its checks.
//!
//! The copy in the proxy's zone is asked first. When it is late, the next one is asked too. If that one answers first, it
//! becomes the first for a while.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use folkring_book::{Revision, SLOT_COUNT};
use folkring_role::{Context, Pacer};
use folkring_route::Hedger;
use folkring_wire::map::ServiceState;
use folkring_wire::validation::{BatchName, ValidationPart};
use folkring_wire::{Instant, Message, NodeId};
use smallvec::SmallVec;

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
struct CopyState {
    /// From this time on the copy gets only probes, until it answers.
    unavailable_at: Option<Instant>,
    /// Until this time the other copies are asked first.
    avoided_until: Instant,
    probe_pacer: Pacer,
    hedger: Hedger,
}

impl CopyState {
    fn is_available(&self, now: Instant) -> bool {
        self.unavailable_at.is_none_or(|time| now < time)
    }
}

/// The attempts to get one part answered.
pub(super) struct Attempts {
    checks: Bytes,
    min_revision: Revision,
    /// The copies that were asked and have not refused, the first one first, each with the time of its attempt.
    asked: SmallVec<[(NodeId, Instant); 2]>,
    /// The available copies that were not asked, the best one last.
    remaining: SmallVec<[NodeId; 3]>,
    /// `Instant::NEVER` after the hedge.
    hedge_at: Instant,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Routes {
    map_version: u64,
    /// The copies of each partition, best first.
    partitions: Vec<Vec<NodeId>>,
    /// An index into `partitions` for each slot.
    pub(super) partition_indexes: Arc<[u8]>,
    copies: BTreeMap<NodeId, CopyState>,
}

fn send_part(
    context: &mut Context,
    replica: NodeId,
    round: BatchName,
    checks: Bytes,
    min_revision: Revision,
) {
    let part = ValidationPart { replica, min_revision, checks, want_limits: Vec::new() };
    context.send_message(replica, Message::Validate { round, parts: vec![part] });
}

impl Routes {
    pub(super) fn follow_map(&mut self, context: &Context) {
        let map = context.map();
        if std::mem::replace(&mut self.map_version, map.version) == map.version {
            return;
        }
        let has_open_partitions = map.list_partitions(ServiceState::Open).next().is_some();
        let state = if has_open_partitions { ServiceState::Open } else { ServiceState::Draining };
        self.partitions.clear();
        let mut partition_indexes = vec![0; SLOT_COUNT];
        for partition_id in map.list_partitions(state) {
            let slots = &map.wide().partitions[&partition_id].slots;
            let index = self.partitions.len().try_into().expect("MAX_PARTITION_COUNT is 256");
            partition_indexes[slots.start.index()..slots.end.index()].fill(index);
            self.partitions.push(map.list_caches(context.node_id, partition_id));
        }
        self.partition_indexes = partition_indexes.into();
        let mut previous = std::mem::take(&mut self.copies);
        let copies = self.partitions.iter().flatten();
        self.copies = copies.map(|&copy| (copy, previous.remove(&copy).unwrap_or_default())).collect();
    }

    pub(super) fn count_partitions(&self) -> usize {
        self.partitions.len()
    }

    /// `has_answers` is false for a refusal or a closed connection.
    pub(super) fn record_reply(&mut self, context: &Context, copy: NodeId, has_answers: bool) {
        if let Some(state) = self.copies.get_mut(&copy) {
            state.unavailable_at = (!has_answers).then_some(context.now);
        }
    }

    /// Sends `checks` to the best available copy of the partition. The unavailable ones get a part without checks.
    pub(super) fn send_checks(
        &mut self,
        context: &mut Context,
        partition_index: usize,
        round: BatchName,
        checks: Vec<u8>,
        min_revision: Revision,
    ) -> Attempts {
        let mut remaining = SmallVec::<[NodeId; 3]>::new();
        for &copy in self.partitions[partition_index].iter().rev() {
            let state = self.copies.get_mut(&copy).expect("copies has every node of partitions");
            if state.is_available(context.now) {
                remaining.push(copy);
            } else if state.probe_pacer.try_acquire(context, context.settings.stream_heartbeat()) {
                send_part(context, copy, round, Bytes::new(), min_revision);
            }
        }
        remaining.sort_by_key(|copy| std::cmp::Reverse(self.copies[copy].avoided_until.max(context.now)));
        let deadline = context.now + context.get_silence_timeout();
        let (checks, asked) = (checks.into(), SmallVec::new());
        let mut attempts =
            Attempts { checks, min_revision, asked, remaining, hedge_at: Instant::NEVER, deadline };
        self.poll_attempts(context, round, &mut attempts);
        attempts
    }

    /// Asks the next copy if the others have refused or are late. Returns false if none will answer in time.
    pub(super) fn poll_attempts(
        &mut self,
        context: &mut Context,
        round: BatchName,
        attempts: &mut Attempts,
    ) -> bool {
        if context.is_due(attempts.deadline) {
            return false;
        }
        let is_hedge = !attempts.remaining.is_empty() && context.is_due(attempts.hedge_at) && {
            attempts.hedge_at = Instant::NEVER;
            let state = attempts.asked.first().and_then(|(copy, _)| self.copies.get_mut(copy));
            state.is_some_and(|state| state.hedger.try_hedge(context.now.0))
        };
        if (is_hedge || attempts.asked.is_empty())
            && let Some(copy) = attempts.remaining.pop()
        {
            let state = self.copies.entry(copy).or_default();
            state.unavailable_at.get_or_insert(attempts.deadline);
            if is_hedge {
                context.count_event("proxy_hedged_partition_lookups");
            } else {
                state.hedger.record_request();
                let min_delay = MIN_HEDGE_DELAY.max(context.get_tick_length() / 4);
                let delay = Duration::from_micros(state.hedger.get_delay_us(min_delay.as_micros() as u64));
                attempts.hedge_at = context.now + delay.min(context.get_silence_timeout() / 2);
                context.request_poll(attempts.hedge_at);
            }
            attempts.asked.push((copy, context.now));
            send_part(context, copy, round, attempts.checks.clone(), attempts.min_revision);
        }
        !attempts.asked.is_empty()
    }

    /// Records the answer or the refusal of `copy`. Returns whether it is the answer that `attempts` awaits.
    pub(super) fn finish_attempt(
        &mut self,
        context: &Context,
        attempts: &mut Attempts,
        copy: NodeId,
        has_answers: bool,
    ) -> bool {
        let Some(index) = attempts.asked.iter().position(|&(asked, _)| asked == copy) else { return false };
        let (first_copy, sent_at) = attempts.asked[0];
        attempts.asked.remove(index);
        if let Some(state) = self.copies.get_mut(&first_copy).filter(|_| has_answers) {
            state.hedger.record_wait(context.now.duration_since(sent_at).as_micros() as u64);
            if index > 0 {
                state.avoided_until = context.now + context.settings.health_timeout();
            }
        }
        has_answers
    }
}

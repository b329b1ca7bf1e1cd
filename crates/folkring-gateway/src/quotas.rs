//! Limits a subject's writes per second over all gateways.
//!
//! A subject can use one gateway or hundreds, so fixed parts of its rate would be too small or too large. Each gateway
//! has a token bucket for its current part, and reports what it has admitted to one *coordinator* in each zone. A
//! coordinator keeps the subject's whole bucket, and replies with its balance and the gateway's part of the demand. An
//! excess between two reports becomes a debt. No write waits for a coordinator. See `journal/quotas.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkring_book::{Refusal, Subject, WriteRequest};
use folkring_role::time::RemoteClock;
use folkring_role::{Context, Pacer};
use folkring_wire::quota::{QuotaMessage, QuotaShare, QuotaUsage};
use folkring_wire::{Instant, Message, NodeId, Role};
use rustc_hash::FxHashMap;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// An older report no longer counts as demand. One that arrives this late is dropped, because a coordinator that was
/// paused would charge the writes of the whole pause against the balance of one second.
const MAX_REPORT_AGE: Duration = Duration::from_millis(750);
/// Until the first reply. A subject that uses up to four gateways then gets between half and twice its rate.
const INITIAL_FRACTION: f64 = 0.5;
/// The proxies refuse a paused subject's writes, because only they can recognize the retry of a committed one. This many
/// writes per second reach them.
const PAUSED_WRITES_PER_S: u32 = 100;

/// Holds the writes of one second. It admits a write at any positive balance, because a gateway's part can be below 1.
#[derive(Clone, Copy)]
struct TokenBucket {
    rate: f64,
    balance: f64,
    updated_at: Instant,
}

impl TokenBucket {
    fn new(rate: f64, now: Instant) -> Self {
        Self { rate, balance: rate, updated_at: now }
    }

    fn refill(&mut self, now: Instant) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        self.balance = self.rate.min(self.balance + self.rate * elapsed.as_secs_f64());
    }
}

struct SubjectQuota {
    writes_per_s: u32,
    own_bucket: TokenBucket,
    /// Both since the last report.
    attempt_count: u64,
    admitted_count: u64,
    /// This and `demands` are used only on a coordinator.
    whole_bucket: TokenBucket,
    /// The attempts in each gateway's last report, and its arrival.
    demands: BTreeMap<NodeId, (u64, Instant)>,
}

impl SubjectQuota {
    fn new(writes_per_s: u32, now: Instant) -> Self {
        let rate = f64::from(if writes_per_s == 0 { PAUSED_WRITES_PER_S } else { writes_per_s });
        Self {
            writes_per_s,
            own_bucket: TokenBucket::new(rate * INITIAL_FRACTION, now),
            attempt_count: 0,
            admitted_count: 0,
            whole_bucket: TokenBucket::new(rate, now),
            demands: BTreeMap::new(),
        }
    }

    fn record_usage(&mut self, gateway: NodeId, usage: QuotaUsage, now: Instant) -> QuotaShare {
        self.whole_bucket.refill(now);
        self.whole_bucket.balance -= usage.admitted_count as f64;
        self.demands.insert(gateway, (usage.attempt_count, now));
        self.demands.retain(|_, (_, arrived_at)| now < *arrived_at + MAX_REPORT_AGE);
        let total_count: u64 = self.demands.values().map(|(attempt_count, _)| attempt_count).sum();
        let fraction = usage.attempt_count as f64 / total_count as f64;
        QuotaShare { subject: usage.subject, balance: self.whole_bucket.balance, fraction }
    }
}

#[derive(Default)]
pub(crate) struct RateLimiter {
    /// The map from which `quotas` was derived.
    map_version: u64,
    quotas: FxHashMap<Subject, SubjectQuota>,
    /// Those with an attempt since the last report.
    active_subjects: Vec<Subject>,
    report_pacer: Pacer,
    reported_at: Instant,
    reporter_clocks: BTreeMap<NodeId, RemoteClock>,
}

impl RateLimiter {
    /// Counts `request` toward its subject's quota, unless that refuses it.
    #[inline]
    pub(crate) fn admit_write(&mut self, context: &Context, request: &WriteRequest) -> Result<(), Refusal> {
        if context.map().controls().write_rates.is_empty() || request.operation.is_cancel() {
            return Ok(());
        }
        self.take_token(context, &request.subject)
    }

    fn take_token(&mut self, context: &Context, subject: &Subject) -> Result<(), Refusal> {
        self.adopt_map(context);
        let Some(quota) = self.quotas.get_mut(subject) else { return Ok(()) };
        if quota.attempt_count == 0 {
            self.active_subjects.push(subject.clone());
        }
        quota.attempt_count += 1;
        let bucket = &mut quota.own_bucket;
        bucket.refill(context.now);
        if bucket.balance > 0.0 {
            (bucket.balance, quota.admitted_count) = (bucket.balance - 1.0, quota.admitted_count + 1);
            return Ok(());
        }
        let retry_after_s = ((-bucket.balance / bucket.rate).ceil() as u32).max(1);
        Err(match quota.writes_per_s {
            0 => Refusal::SubjectPaused,
            writes_per_s => Refusal::WriteRateExceeded { writes_per_s, retry_after_s },
        })
    }

    fn adopt_map(&mut self, context: &Context) {
        if std::mem::replace(&mut self.map_version, context.map().version) == context.map().version {
            return;
        }
        let rates = &context.map().controls().write_rates;
        self.quotas.retain(|subject, quota| rates.get(subject) == Some(&quota.writes_per_s));
        self.active_subjects.retain(|subject| self.quotas.contains_key(subject));
        for (subject, &rate) in rates {
            self.quotas.entry(subject.clone()).or_insert_with(|| SubjectQuota::new(rate, context.now));
        }
        self.reporter_clocks.retain(|gateway, _| context.map().nodes.contains_key(gateway));
    }

    pub(crate) fn handle_message(&mut self, context: &mut Context, from: NodeId, message: QuotaMessage) {
        self.adopt_map(context);
        match message {
            QuotaMessage::Report { sent_at_us, usages } => {
                let clock = self.reporter_clocks.entry(from).or_default();
                clock.record_sample(context.now, sent_at_us);
                if Instant(sent_at_us) + MAX_REPORT_AGE < Instant(clock.read_us(context.now)) {
                    return context.count_event("gateway_late_quota_reports");
                }
                let shares = usages.into_iter().filter_map(|usage| {
                    Some(self.quotas.get_mut(&usage.subject)?.record_usage(from, usage, context.now))
                });
                let reply = QuotaMessage::Shares { sent_at_us, shares: shares.collect() };
                self.send_message(context, from, reply);
            }
            // An earlier reply lacks the writes of the last report.
            QuotaMessage::Shares { sent_at_us, .. } if sent_at_us != self.reported_at.0 => {}
            QuotaMessage::Shares { shares, .. } => {
                for QuotaShare { subject, balance, fraction } in shares {
                    let Some(quota) = self.quotas.get_mut(&subject) else { continue };
                    quota.own_bucket = TokenBucket {
                        rate: quota.whole_bucket.rate * fraction,
                        balance: balance * fraction - quota.admitted_count as f64,
                        updated_at: context.now,
                    };
                }
            }
        }
    }

    fn send_message(&mut self, context: &mut Context, to: NodeId, message: QuotaMessage) {
        match to == context.node_id {
            true => self.handle_message(context, to, message),
            false => context.send_message(to, Message::Quota(message)),
        }
    }

    pub(crate) fn poll(&mut self, context: &mut Context) {
        if self.active_subjects.is_empty() || !self.report_pacer.try_acquire(context, REPORT_INTERVAL) {
            return;
        }
        let usages = Vec::from_iter(self.active_subjects.drain(..).map(|subject| {
            let quota = self.quotas.get_mut(&subject).expect("an active subject has a quota");
            let [attempt_count, admitted_count] =
                [&mut quota.attempt_count, &mut quota.admitted_count].map(std::mem::take);
            QuotaUsage { subject, attempt_count, admitted_count }
        }));
        self.reported_at = context.now;
        let (map, mut zones) = (context.map().clone(), BTreeSet::new());
        for coordinator in map.list_nodes(Role::Gateway).filter(|&id| zones.insert(map.get_zone(id))) {
            let report = QuotaMessage::Report { sent_at_us: context.now.0, usages: usages.clone() };
            self.send_message(context, coordinator, report);
        }
    }
}

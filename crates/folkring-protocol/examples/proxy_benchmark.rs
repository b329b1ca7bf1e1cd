//! Measures the CPU time of a proxy and the memory of its cache, with the book of scale 10, and the bytes of its messages.
//!
//! `cargo run --release -p folkring-protocol --example proxy_benchmark -- [MODE] [OFFER_COUNT] [TICK_COUNT]`
//!
//! `MODE` is `hits`, `text-ids`, `no-cache`, `partitions`, or `unfiltered`, which has partitions and no stale filter.
//! The certifier is real. Replicas report that every offer is unchanged. Receiving and sending are not included.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use folkring_book::store::{OfferRecord, StoredOffer};
use folkring_book::*;
use folkring_cache::{Cache, LookupCounts};
use folkring_certifier::{CertifiedBatch, Certifier, Conditions};
use folkring_proxy::Proxy;
use folkring_role::{Action, Context, RoleMachine};
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::batch::{CommittedBatch, Position, TransactionWriter};
use folkring_wire::certification::{Durability, VerdictBatch};
use folkring_wire::codec::{append_value, decode_values};
use folkring_wire::message::{CacheReply, Origin};
use folkring_wire::stream::{PublisherMessage, SubscriberMessage};
use folkring_wire::task::{PreparedWrite, Task};
use folkring_wire::validation::{
    Answer, CachePage, Check, PageCursor, ValidationPart, ValidationReply, append_offer_answer,
    append_page_offer,
};
use folkring_wire::{Message, NodeId, Role, Settings};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MODES: [&str; 5] = ["hits", "text-ids", "no-cache", "partitions", "unfiltered"];
const TICK: Duration = Duration::from_millis(20);
const REQUESTS_PER_TICK: u64 = 1_000;
/// The batches that await their verdicts.
const PENDING_BATCH_COUNT: usize = 3;
const PARTITION_COUNT: usize = 8;
const OFFERS_PER_PAGE: u64 = 2_000;
/// About a third of the transactions are posts.
const REVISIONS_PER_OFFER: u64 = 3;
const LOG_TIME: UnixMillis = 1_800_000_000_000;
/// Every other node.
const PEER: NodeId = NodeId(1);

/// Every third offer has been filled.
fn build_offer(post_revision: Revision, offer_count: u64) -> StoredOffer {
    let member_id = MemberId(post_revision.0 / REVISIONS_PER_OFFER / 2);
    let (version, filled_quantity) = match (post_revision.0 / REVISIONS_PER_OFFER) % 3 {
        0 => (Revision(post_revision.0.midpoint(offer_count * REVISIONS_PER_OFFER)), 400),
        _ => (post_revision, 0),
    };
    StoredOffer {
        offer_id: OfferId::new(post_revision, member_id.slot()),
        state: OfferState {
            version,
            terms_version: post_revision,
            quantity: 1_200,
            filled_quantity,
            ..Default::default()
        },
        identity: OfferIdentity { member_id, give_good: Good(9_999), ..Default::default() },
        wants: [Want { good: Good(9_999), limit_give: 1_000_000, limit_receive: 900_000 }].into(),
    }
}

/// Of `kind_count` requests, 25 are traders' writes, 11 are valid loops, and the others are stale.
fn draw_task(
    random: &mut ChaCha8Rng,
    offer_count: u64,
    kind_count: u32,
    id_time: Option<UnixMillis>,
) -> Task {
    let (kind, leg_count, id_suffix) =
        (random.random_range(0..kind_count), random.random_range(3..8), random.random::<u64>() >> 16);
    let mut draw_offer = || {
        build_offer(Revision(random.random_range(1..offer_count) * REVISIONS_PER_OFFER), offer_count)
            .into_offer()
    };
    let Offer { offer_id, member_id, give_good, quantity, wants, .. } = draw_offer();
    let operation = match kind {
        0..13 => Operation::Post(OfferTerms { member_id, give_good, quantity, wants, ..Default::default() }),
        13..19 => {
            Operation::Edit { member_id, offer_id, edit: Edit { wants: Some(wants), ..Default::default() } }
        }
        19..21 => Operation::Fill { member_id, offer_id, quantity: 100 },
        21..25 => Operation::Cancel { member_id, offer_id },
        _ => {
            let legs = std::iter::repeat_with(draw_offer).map(|Offer { offer_id, version, .. }| Leg {
                offer_id,
                version,
                quantity: 100,
                want_index: 0,
            });
            let mut legs = Vec::from_iter(legs.take(leg_count));
            legs[id_suffix as usize % leg_count].version.0 -= u64::from(kind >= 36);
            Operation::Propose(Proposal { legs, ..Default::default() })
        }
    };
    let id = match id_time {
        Some(time) => format!("{:08x}-{:04x}-7000-8000-{id_suffix:012x}", time >> 16, time as u16),
        None => format!("id-{id_suffix}"),
    };
    let request =
        WriteRequest { subject: "bench-fleet-60".into(), request_id: id.as_str().into(), operation };
    // Two legs can name the same offer.
    PreparedWrite::new(request, &mut Vec::new())
        .map_or_else(|_| draw_task(random, offer_count, kind_count, id_time), Task::Write)
}

fn deliver_messages(proxy: &mut Proxy, context: &mut Context, messages: Vec<(NodeId, Message)>) {
    messages.into_iter().for_each(|(from, message)| proxy.handle_message(context, from, message));
    proxy.poll(context);
}

/// For Callgrind's `--toggle-collect`.
#[inline(never)]
fn handle_requests(proxy: &mut Proxy, context: &mut Context, messages: Vec<(NodeId, Message)>) {
    deliver_messages(proxy, context, messages);
    std::hint::black_box(context);
}

struct Benchmark {
    proxy: Proxy,
    context: Context,
    /// A second proxy, whose cache answers for all partitions.
    partitions: Option<(Proxy, Context)>,
    certifier: Certifier,
    kind_count: u32,
    pending_verdicts: VecDeque<Vec<(NodeId, Message)>>,
    offer_count: u64,
    has_text_ids: bool,
    position: Position,
    subscription_id: Option<u64>,
    unpublished_batches: Vec<CommittedBatch>,
    page_count: u64,
    change_count: usize,
    durations: BTreeMap<&'static str, Vec<Duration>>,
    byte_counts: BTreeMap<&'static str, usize>,
}

impl Benchmark {
    /// Delivers `messages`, and returns the replies to what the proxy sends.
    fn run_stage(&mut self, name: &'static str, messages: Vec<(NodeId, Message)>) -> Vec<(NodeId, Message)> {
        let partitions = self.partitions.as_mut().filter(|_| ["pages", "log"].contains(&name));
        let is_measured = partitions.is_none();
        let (proxy, context) =
            partitions.map_or((&mut self.proxy, &mut self.context), |(proxy, context)| (proxy, context));
        let start = Instant::now();
        match is_measured && name != "pages" && name != "log" {
            true => handle_requests(proxy, context, messages),
            false => deliver_messages(proxy, context, messages),
        }
        if is_measured {
            self.durations.entry(name).or_default().push(start.elapsed());
        }
        let actions: Vec<_> = context.drain_actions().collect();
        let sent = actions.into_iter().filter_map(|action| match action {
            Action::Send { to, message } => Some((to, message)),
            _ => None,
        });
        sent.filter_map(|(to, message)| Some((to, self.build_reply(message)?))).collect()
    }

    fn get_cache(&self) -> Option<&Cache> {
        self.partitions.as_ref().map_or(&self.proxy, |(proxy, _)| proxy).cache()
    }

    fn advance_time(&mut self) {
        self.context.now = self.context.now + TICK;
        self.partitions.iter_mut().for_each(|(_, context)| context.now = self.context.now);
    }

    /// Like a real page, it has offers of all ages. They are not those of the cursor's slots.
    fn build_page(&mut self, cursor: PageCursor) -> CachePage {
        let (total_count, mut offers) = (self.offer_count.div_ceil(OFFERS_PER_PAGE), Vec::new());
        let has_offers = self.page_count < total_count;
        for index in (self.page_count..self.offer_count).step_by(total_count as usize).filter(|_| has_offers)
        {
            let record =
                OfferRecord::new(build_offer(Revision((index + 1) * REVISIONS_PER_OFFER), self.offer_count));
            append_page_offer(
                &mut offers,
                (record.offer_id(), record.to_state(), record.get_encoded_terms()),
            );
        }
        self.page_count += 1;
        CachePage {
            offers: offers.into(),
            next_id: has_offers.then_some(cursor.first_id),
            served_slots: (0..SLOT_COUNT as u16).map(Slot).collect(),
            ..Default::default()
        }
    }

    fn answer_part(&mut self, part: &ValidationPart) -> ValidationReply {
        let mut answers = Vec::new();
        for check in decode_values(&part.checks) {
            match check {
                Check::Leg { offer_id, .. } | Check::Offer(offer_id) => {
                    let record = OfferRecord::new(build_offer(offer_id.post_revision(), self.offer_count));
                    append_offer_answer(&mut answers, check, &record);
                }
                Check::CachePage(cursor) => {
                    append_value(&mut answers, &Answer::CachePage(self.build_page(cursor).into()))
                }
                _ => append_value(&mut answers, &Answer::IdAbsent),
            }
        }
        ValidationReply {
            replica: part.replica,
            position: self.position,
            log_time: LOG_TIME,
            answers: Some(answers.into()),
        }
    }

    fn publish_batches(&mut self) -> Option<(NodeId, Message)> {
        let batches = std::mem::take(&mut self.unpublished_batches);
        let message = Message::FromPublisher(PublisherMessage::Batches {
            subscription_id: self.subscription_id?,
            batches,
            sent_index: self.position.index,
            end: self.position,
            depth: 0,
            clock: Default::default(),
            map_version: self.context.map().version,
            stable_revision: self.position.revision,
        });
        Some((PEER, message))
    }

    fn append_entry(&mut self, transactions: Bytes) {
        let previous = self.position;
        self.position = Position { index: previous.index + 1, revision: self.certifier.revision(), hash: 0 };
        let log_time = LOG_TIME + previous.index * TICK.as_millis() as u64;
        let batch =
            CommittedBatch { previous, position: self.position, log_time, control: None, transactions };
        batch.visit_transactions(|transaction| self.change_count += transaction.changes.len());
        self.unpublished_batches.push(batch);
    }

    fn warm_cache(&mut self) {
        let mut messages = vec![(PEER, Message::Leader { term: 1, leader: PEER })];
        while self.context.settings.proxy_cache_bytes > 0 && !self.get_cache().is_some_and(Cache::is_warm) {
            self.advance_time();
            messages.extend(self.publish_batches());
            messages = self.run_stage("pages", messages);
        }
        self.byte_counts.clear();
    }

    fn count_bytes(&mut self, name: &'static str, bytes: &[u8]) {
        *self.byte_counts.entry(name).or_default() += bytes.len();
    }

    fn build_reply(&mut self, message: Message) -> Option<Message> {
        match message {
            Message::Validate { round, parts }
                if self.context.map().nodes[&parts[0].replica].role.as_str() == "cache" =>
            {
                let cache = self.get_cache()?;
                let answers = cache.answer_checks(&parts[0].checks, &mut LookupCounts::default());
                let mut reply = CacheReply::create_refusal(round, 0);
                (reply.position, reply.revision) = (cache.get_covering_position(), cache.revision());
                reply.log_time = cache.log_time();
                self.count_bytes("checks", &parts[0].checks);
                self.count_bytes("answers", &answers);
                Some(Message::CacheReply(CacheReply { answers: Some(answers.into()), ..reply }))
            }
            Message::Validate { round, parts } => {
                let replies: Vec<_> = parts.iter().map(|part| self.answer_part(part)).collect();
                parts.iter().for_each(|part| self.count_bytes("checks", &part.checks));
                replies
                    .iter()
                    .flat_map(|reply| &reply.answers)
                    .for_each(|bytes| self.count_bytes("answers", bytes));
                Some(Message::Validated { round, replies })
            }
            Message::Certify { name, term, candidates, .. } => {
                let (map, transactions) = (self.context.map().clone(), &mut TransactionWriter::default());
                let shard_refusals = vec![None; map.shards.len()];
                let conditions = Conditions::new(LOG_TIME, &map.slot_owners, &shard_refusals);
                let CertifiedBatch { outcomes, shard_revisions, .. } =
                    self.certifier.certify_candidates(&candidates, &conditions, transactions);
                self.count_bytes("candidates", &candidates);
                self.count_bytes("verdicts", &[&outcomes.exceptions[..], &outcomes.failures].concat());
                self.append_entry(transactions.take_bytes());
                let durability = Durability {
                    map_version: map.version,
                    shard_revisions,
                    stable_revision: self.position.revision,
                };
                Some(Message::Verdicts(VerdictBatch {
                    grant: None,
                    name,
                    term,
                    outcomes,
                    commit_index: self.position.index,
                    commit_revision: self.position.revision,
                    durability,
                    stage_times: Default::default(),
                    clock: Default::default(),
                }))
            }
            Message::Responses { responses, .. } => {
                self.count_bytes("responses", &responses);
                None
            }
            Message::FromSubscriber(SubscriberMessage::Subscribe {
                subscription_id, slots: None, ..
            }) => {
                self.subscription_id = Some(subscription_id);
                None
            }
            _ => None,
        }
    }

    fn run_tick(&mut self, tick: u64) {
        let (random, mut submissions) = (&mut ChaCha8Rng::seed_from_u64(tick), Vec::new());
        let id_time = (!self.has_text_ids).then_some(LOG_TIME + tick * TICK.as_millis() as u64);
        (0..REQUESTS_PER_TICK).for_each(|ticket| {
            append_value(
                &mut submissions,
                &(ticket, draw_task(random, self.offer_count, self.kind_count, id_time)),
            )
        });
        *self.byte_counts.entry("submissions").or_default() += submissions.len();
        self.advance_time();
        let (origin, submissions) = (Origin { gateway: PEER, incarnation: 1 }, submissions.into());
        let submit = Message::Submit {
            demand: Default::default(),
            origin,
            sequence: tick,
            tick: folkring_wire::Tick { number: tick, load_percent: 0 },
            proxy_incarnation: Some(1),
            submissions,
        };
        let mut messages = vec![(PEER, Message::Leader { term: 1, leader: PEER }), (PEER, submit)];
        messages = self.run_stage("submissions", messages);
        let is_answer =
            |(_, message): &mut _| matches!(message, Message::Validated { .. } | Message::CacheReply(_));
        while let answers @ [_, ..] = &Vec::from_iter(messages.extract_if(.., is_answer))[..] {
            messages.extend(self.run_stage("answers", answers.to_vec()));
        }
        if let Some(batches) = self.publish_batches() {
            self.run_stage("log", vec![batches]);
        }
        assert!(!messages.is_empty(), "the proxy has no verdicts to receive in tick {tick}");
        self.pending_verdicts.push_back(messages);
        if self.pending_verdicts.len() > PENDING_BATCH_COUNT {
            let verdicts = self.pending_verdicts.pop_front().unwrap_or_default();
            let replies = self.run_stage("verdicts", verdicts);
            self.pending_verdicts[PENDING_BATCH_COUNT - 1].extend(replies);
        }
    }
}

fn build_context(partition_count: usize, settings: &Settings) -> Context {
    let mut options = TopologyOptions::default();
    options.wide_plan.cache_partition_count = Some(partition_count);
    let map = plan_cluster(vec![Default::default(); 1_000], &options).expect("the size is valid");
    let node_id = map.list_nodes(Role::Proxy).next().expect("a cluster has a proxy");
    Context::new(node_id, 1, map.into(), settings.clone().into())
}

fn main() {
    let mode = std::env::args().nth(1).unwrap_or("hits".into());
    assert!(MODES.contains(&mode.as_str()), "{mode:?} is not one of {MODES:?}");
    let [offer_count, tick_count] = [(2, 60_000_000), (3, 1_000)].map(|(index, default)| {
        std::env::args().nth(index).map_or(default, |text| text.parse().expect("the argument is a number"))
    });
    let mut settings = Settings::default();
    settings.proxy_cache_bytes *= u64::from(mode != "no-cache");
    let has_partitions = mode == "partitions" || mode == "unfiltered";
    let context = build_context(if has_partitions { PARTITION_COUNT } else { 0 }, &settings);
    let cache_context = has_partitions.then(|| build_context(0, &settings));
    let position = Position { revision: Revision(offer_count * REVISIONS_PER_OFFER), ..Default::default() };
    let mut benchmark = Benchmark {
        proxy: Proxy::new(&context),
        certifier: Certifier::new(context.settings.window_entries, position.revision),
        context,
        partitions: cache_context.map(|context| (Proxy::new(&context), context)),
        kind_count: if mode == "unfiltered" { 85 } else { 43 },
        pending_verdicts: VecDeque::new(),
        offer_count,
        has_text_ids: mode == "text-ids",
        position,
        subscription_id: None,
        unpublished_batches: Vec::new(),
        page_count: 0,
        change_count: 0,
        durations: BTreeMap::new(),
        byte_counts: BTreeMap::new(),
    };
    benchmark.warm_cache();
    (1..=tick_count).for_each(|tick| benchmark.run_tick(tick));
    for (name, mut durations) in benchmark.durations {
        let (unit, unit_count) = match name {
            "pages" => ("offer", offer_count),
            "log" => ("change", benchmark.change_count as u64),
            _ => ("request", tick_count * REQUESTS_PER_TICK),
        };
        durations.sort_unstable();
        let mean = durations.iter().sum::<Duration>() / unit_count as u32;
        let [p99, maximum] = [99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        println!(
            "handling {name}: {mean:?} per {unit}; one step takes {p99:?} at p99, and at most {maximum:?}"
        );
    }
    benchmark.proxy.publish_counters(&mut benchmark.context);
    let get_counter = |name| benchmark.context.counters().get(name).copied().unwrap_or(0);
    let [cached_count, byte_count, eviction_count] =
        ["proxy_cache_offers", "proxy_cache_bytes", "proxy_cache_evictions"].map(get_counter);
    let offer_bytes = byte_count as f64 / cached_count.max(1) as f64;
    println!("cache: {cached_count} offers of {offer_bytes:.1} bytes, {eviction_count} evictions");
    for (name, byte_count) in benchmark.byte_counts {
        println!("{name}: {} bytes per request", byte_count as u64 / (tick_count * REQUESTS_PER_TICK));
    }
}

//! Measures one of 12 proxies at the load of scale 10, and the bytes of its messages.
//!
//! `cargo run --release -p folkring-protocol --example proxy_benchmark`
//!
//! The certifier is real. Replicas report that every offer is unchanged. Receiving and sending are not included.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use folkring_book::store::{OfferRecord, StoredOffer};
use folkring_book::*;
use folkring_protocol::batch::TransactionWriter;
use folkring_protocol::certification::{Durability, VerdictBatch, VerdictWriter};
use folkring_protocol::codec::{append_value, decode_values};
use folkring_protocol::gateway::PreparedWrite;
use folkring_protocol::message::Origin;
use folkring_protocol::proxy::Proxy;
use folkring_protocol::sequencer::certifier::{Certifier, Conditions, Output};
use folkring_protocol::task::Task;
use folkring_protocol::topology::plan_cluster;
use folkring_protocol::validation::{Answer, Check, ValidationPart, ValidationReply, append_offer_answer};
use folkring_protocol::{Action, Context, Message, NodeId, Role, RoleMachine, Settings};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TICK: Duration = Duration::from_millis(28);
const TICK_COUNT: u64 = 1_000;
const REQUESTS_PER_TICK: u64 = 900;
const OFFER_COUNT: u64 = 60_000_000;
const LOG_TIME: UnixMillis = 1_800_000_000_000;
/// Every other node.
const PEER: NodeId = NodeId(1);

fn build_offer(version: Revision) -> StoredOffer {
    let member_id = MemberId(version.0 / 2);
    StoredOffer {
        offer_id: OfferId::new(version, member_id.slot()),
        state: OfferState { version, terms_version: version, quantity: 1_200, ..Default::default() },
        identity: OfferIdentity { member_id, give_good: Good(9_999), ..Default::default() },
        wants: [Want { good: Good(9_999), limit_give: 1_000_000, limit_receive: 900_000 }].into(),
    }
}

fn draw_task(random: &mut ChaCha8Rng) -> Task {
    let (kind, leg_count, id_suffix) =
        (random.random_range(0..36), random.random_range(3..7), random.random::<u32>());
    let mut draw_offer = || build_offer(Revision(random.random_range(1..OFFER_COUNT))).into_offer();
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
            Operation::Propose(Proposal { legs: legs.take(leg_count).collect(), ..Default::default() })
        }
    };
    let uuid = format!("{:08x}-{:04x}-7000-8000-{id_suffix:012x}", LOG_TIME >> 16, LOG_TIME as u16);
    let request =
        WriteRequest { subject: "bench-fleet-60".into(), request_id: uuid.as_str().into(), operation };
    Task::Write(PreparedWrite::new(request, &mut Vec::new()).expect("the request is well-formed"))
}

fn answer_part(part: &ValidationPart, revision: Revision) -> ValidationReply {
    let mut answers = Vec::new();
    for check in decode_values(&part.checks) {
        match check {
            Check::Leg { offer_id, .. } | Check::Offer(offer_id) => {
                append_offer_answer(
                    &mut answers,
                    check,
                    &OfferRecord::new(build_offer(offer_id.post_revision())),
                );
            }
            _ => append_value(&mut answers, &Answer::IdAbsent),
        }
    }
    let position = folkring_protocol::batch::Position { revision, ..Default::default() };
    ValidationReply { replica: part.replica, position, log_time: LOG_TIME, answers: Some(answers.into()) }
}

struct Benchmark {
    proxy: Proxy,
    context: Context,
    certifier: Certifier,
    durations: BTreeMap<&'static str, Vec<Duration>>,
    byte_counts: BTreeMap<&'static str, usize>,
}

impl Benchmark {
    /// Delivers `messages`, and returns the replies to what the proxy sends.
    fn run_stage(&mut self, name: &'static str, messages: Vec<Message>) -> Vec<Message> {
        let start = Instant::now();
        messages.into_iter().for_each(|message| self.proxy.handle_message(&mut self.context, PEER, message));
        self.proxy.poll(&mut self.context);
        self.durations.entry(name).or_default().push(start.elapsed());
        let actions: Vec<_> = self.context.drain_actions().collect();
        actions.into_iter().filter_map(|action| self.build_reply(action)).collect()
    }

    fn build_reply(&mut self, action: Action) -> Option<Message> {
        let Action::Send { message, .. } = action else { return None };
        let mut count_bytes = |name, bytes: &[u8]| *self.byte_counts.entry(name).or_default() += bytes.len();
        match message {
            Message::Validate { round, parts } => {
                let replies: Vec<_> =
                    parts.iter().map(|part| answer_part(part, self.certifier.revision())).collect();
                parts.iter().for_each(|part| count_bytes("checks", &part.checks));
                replies
                    .iter()
                    .flat_map(|reply| &reply.answers)
                    .for_each(|bytes| count_bytes("answers", bytes));
                Some(Message::Validated { round, replies })
            }
            Message::Certify { name, term, candidates, .. } => {
                let (map, mut verdicts) = (self.context.map(), VerdictWriter::default());
                let (slot_owners, shard_refusals) = (&map.slot_owners, &vec![None; map.shards.len()]);
                let (transactions, mut shard_revisions) =
                    (&mut TransactionWriter::default(), vec![Revision(0); map.shards.len()]);
                self.certifier.certify_batch(
                    &candidates,
                    &Conditions {
                        log_time: LOG_TIME,
                        id_horizon: 0,
                        fill_horizon: 0,
                        slot_owners,
                        shard_refusals,
                    },
                    &mut Output {
                        transactions,
                        verdicts: &mut verdicts,
                        shard_revisions: &mut shard_revisions,
                    },
                );
                let (verdicts, commit_revision) = (verdicts.into_bytes(), self.certifier.revision());
                count_bytes("candidates", &candidates);
                count_bytes("verdicts", &verdicts);
                let durability = Durability { map_version: map.version, shard_revisions };
                Some(Message::Verdicts(VerdictBatch {
                    name,
                    term,
                    verdicts,
                    log_time: LOG_TIME,
                    commit_revision,
                    durability,
                    stage_times: Default::default(),
                }))
            }
            Message::Responses { responses, .. } => {
                count_bytes("responses", &responses);
                None
            }
            _ => None,
        }
    }

    fn run_tick(&mut self, tick: u64) {
        let (random, mut submissions) = (&mut ChaCha8Rng::seed_from_u64(tick), Vec::new());
        (0..REQUESTS_PER_TICK)
            .for_each(|ticket| append_value(&mut submissions, &(ticket, draw_task(random))));
        *self.byte_counts.entry("submissions").or_default() += submissions.len();
        self.context.now = self.context.now + TICK;
        let (origin, submissions) = (Origin { gateway: PEER, incarnation: 1 }, submissions.into());
        let submit = Message::Submit {
            origin,
            sequence: tick,
            tick: folkring_protocol::Tick { number: tick, load_percent: 0 },
            proxy_incarnation: Some(1),
            submissions,
        };
        let mut messages = vec![Message::Leader { term: 1, leader: PEER }, submit];
        for name in ["submissions", "answers", "verdicts"] {
            assert!(!messages.is_empty(), "the proxy has no {name} to receive in tick {tick}");
            messages = self.run_stage(name, messages);
        }
    }
}

fn main() {
    let map = plan_cluster(vec![Default::default(); 1_000], &Default::default()).expect("the size is valid");
    let node_id = map.list_nodes(Role::Proxy).next().expect("a cluster has a proxy");
    let settings = Settings::for_network();
    let context = Context::new(node_id, 1, map.into(), settings.clone().into());
    let mut benchmark = Benchmark {
        proxy: Proxy::new(&context),
        certifier: Certifier::new(settings.window_entries, Revision(OFFER_COUNT)),
        context,
        durations: BTreeMap::new(),
        byte_counts: BTreeMap::new(),
    };
    (1..=TICK_COUNT).for_each(|tick| benchmark.run_tick(tick));
    for (name, mut durations) in benchmark.durations {
        // The median ignores the ticks during which the thread was descheduled.
        let median = *durations.select_nth_unstable(TICK_COUNT as usize / 2).1;
        let (request_time, core_count) = (median / REQUESTS_PER_TICK as u32, median.div_duration_f64(TICK));
        println!("handling {name}: {request_time:?} per request, {core_count:.3} core");
    }
    for (name, byte_count) in benchmark.byte_counts {
        println!("{name}: {} bytes per request", byte_count as u64 / (TICK_COUNT * REQUESTS_PER_TICK));
    }
}

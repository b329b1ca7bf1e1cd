//! The leader's guards for bodies, of which it receives only the keys. The test plays the carrier too.

use folkring_book::Revision;
use folkring_keys::{append_transactions, extract_keys};
use folkring_test_support::candidates::encode_post;
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::{TransactionReader, TransactionWriter};
use folkring_wire::certification::VerdictBatch;
use folkring_wire::map::{ControlChange, ControlCommand, ServiceState, StripeId};
use folkring_wire::order::{BodyHeader, BodyKeys, BodyName, Order};
use folkring_wire::sequencer::entry::LogEntry;
use folkring_wire::{Message, Settings, Tick};

use super::group::{Group, START_TIME_MS, build_settings};

const OPEN_STRIPE: StripeId = StripeId(0);
const JOINING_STRIPE: StripeId = StripeId(1);

fn start_group() -> Group {
    let mut options = TopologyOptions::default();
    options.wide_plan.stripe_count = Some(2);
    let mut map = plan_cluster(vec![Default::default(); 3], &options).unwrap();
    map.extension.wide.stripes.get_mut(&JOINING_STRIPE).unwrap().state = ServiceState::Joining;
    // No other node runs, and the shards must neither be fenced nor replaced for that.
    let settings = Settings {
        batch_interval_us: 10_000,
        fence_timeout_ms: 600_000,
        health_timeout_ms: 600_000,
        ..build_settings()
    };
    Group::start_with_map(map, settings)
}

/// The keys of the batch in `certify`, as member `index` accepts them now.
fn build_body(group: &mut Group, index: usize, certify: &Message) -> BodyKeys {
    let Message::Certify { name, term, tick, map_version, positions, demand, candidates } = certify.clone()
    else {
        unreachable!()
    };
    let [first, second, _] = group.map.wide().stripes[&OPEN_STRIPE].servers;
    let (base_index, byte_count) = (group.get_consensus(index).applied().index(), candidates.len() as u32);
    BodyKeys {
        name: BodyName { base_index, byte_count, hash: name.sequence.into() },
        header: BodyHeader { batch_name: name, term, tick, map_version, positions, demand },
        holders: [first, second],
        keys: extract_keys(&candidates, START_TIME_MS),
    }
}

fn build_post_body(group: &mut Group, index: usize) -> BodyKeys {
    let post = group.build_post(index, 0);
    build_body(group, index, &post)
}

fn build_message(stripe_id: StripeId, body: &BodyKeys) -> Message {
    Message::CertifyKeys { stripe_id, tick: Tick::default(), bodies: vec![body.clone()] }
}

/// Returns what the carrier must forward to the proxy, and removes all replies.
fn take_carried_replies(group: &mut Group) -> Vec<Message> {
    let progress = group.replies.drain(..).filter_map(|reply| match reply {
        Message::StripeProgress(messages) => Some(messages),
        _ => None,
    });
    progress.flatten().map(|(_, message)| message).collect()
}

fn call_leader(group: &mut Group, index: usize, message: Message) -> Vec<Message> {
    group.replies.clear();
    group.send_message(index, message);
    group.run_for(100);
    take_carried_replies(group)
}

#[track_caller]
fn get_verdicts(replies: &[Message]) -> &VerdictBatch {
    let [Message::Verdicts(batch)] = replies else { panic!("expected Verdicts, got {replies:?}") };
    batch
}

/// Runs until member 0 has proposed `revision`, and returns its entries that were uncommitted in between.
fn collect_entries(group: &mut Group, revision: Revision) -> Vec<LogEntry> {
    let (mut entries, first_index) = (Vec::new(), group.get_consensus(0).applied().index() + 1);
    group.run_until(100, |group| {
        let log = group.get_consensus(0).log();
        entries.extend(
            log.list_cached_entries(first_index + entries.len() as u64).into_iter().flatten().cloned(),
        );
        entries.iter().any(|entry: &LogEntry| entry.decode_header().revision >= revision)
    });
    entries
}

fn list_revisions(transactions: &[u8]) -> Vec<u64> {
    let mut reader = TransactionReader::new(transactions);
    std::iter::from_fn(|| Some(reader.take_transaction()?.0.revision.0)).collect()
}

fn build_halt() -> Message {
    let command = ControlCommand { command_id: 1, changes: vec![ControlChange::HaltMarket] };
    Message::Admin { tag: 0, command: AdminCommand::ChangeControls(command) }
}

#[test]
fn order_names_the_bodies_with_transactions_around_an_inline_batch() {
    let group = &mut start_group();
    let candidates = [1, 2, 3, 1].map(|id| encode_post(id, 0, Revision(0)));
    let [first, inline, last, retry] = candidates.clone().map(|candidate| group.build_certify(0, candidate));
    let read = group.build_certify(0, Vec::new());
    let [first, last, retry, mut read] =
        [first, last, retry, read].map(|certify| build_body(group, 0, &certify));
    (read.name, read.holders) = Default::default();
    group.send_message(0, build_message(OPEN_STRIPE, &first));
    group.send_message(0, inline);
    let bodies = vec![retry, read, last.clone()];
    group.send_message(0, Message::CertifyKeys { stripe_id: OPEN_STRIPE, tick: Tick::default(), bodies });

    let order = Order::decode(&collect_entries(group, Revision(3)).last().unwrap().transactions).unwrap();
    assert_eq!(Vec::from_iter(order.bodies.iter().map(|body| body.name)), [first.name, last.name]);
    assert_eq!(list_revisions(&order.inline_transactions), [2]);
    let mut part = TransactionWriter::default();
    for (body, candidates) in order.bodies.iter().zip([&candidates[0], &candidates[2]]) {
        append_transactions(&mut part, candidates, &body.outcomes);
    }
    assert_eq!(list_revisions(part.as_bytes()), [1, 3]);
    assert!(group.replies.is_empty(), "a reply precedes the commit");
    group.run_for(100);
    let replies = take_carried_replies(group);
    assert!(matches!(replies[..], [Message::Verdicts(_), _, _, Message::Verdicts(_)]), "{replies:?}");
}

#[test]
fn order_omits_the_failures_that_the_verdicts_have() {
    let group = &mut start_group();
    let certify = group.build_certify(0, [1, 1, 2].map(|id| encode_post(id, 0, Revision(0))).concat());
    let body = build_body(group, 0, &certify);
    group.send_message(0, build_message(OPEN_STRIPE, &body));
    let order = Order::decode(&collect_entries(group, Revision(2)).last().unwrap().transactions).unwrap();
    group.run_for(100);
    let [Message::Verdicts(reply)] = &take_carried_replies(group)[..] else {
        panic!("one reply is expected")
    };
    assert!(!reply.outcomes.failures.is_empty() && order.bodies[0].outcomes.failures.is_empty());
    assert_eq!(order.bodies[0].outcomes.exceptions, reply.outcomes.exceptions);
}

#[test]
fn hedged_batch_is_certified_once_and_answered_once_on_each_route() {
    let group = &mut start_group();
    let post = group.build_post(0, 0);
    let body = build_body(group, 0, &post);
    let outcomes = group.call_certify(0, post).unwrap().outcomes;
    // More batches than the leader remembers regardless of their age.
    for _ in 0..40 {
        let read = group.build_certify(0, Vec::new());
        group.call_certify(0, read);
    }
    assert_eq!(get_verdicts(&call_leader(group, 0, build_message(OPEN_STRIPE, &body))).outcomes, outcomes);
    assert!(call_leader(group, 0, build_message(OPEN_STRIPE, &body)).is_empty());
    assert_eq!(group.get_revision(0), Revision(1));
}

#[test]
fn copy_of_a_forgotten_batch_is_not_certified() {
    let group = &mut start_group();
    let post = group.build_post(0, 0);
    let mut body = build_body(group, 0, &post);
    body.holders[1] = body.holders[0];
    call_leader(group, 0, build_message(OPEN_STRIPE, &body));
    group.run_for(2_000);
    for _ in 0..40 {
        let read = group.build_certify(0, Vec::new());
        group.call_certify(0, read);
    }
    assert_eq!((group.call_certify(0, post), group.get_revision(0)), (None, Revision(0)));
}

#[test]
fn body_of_another_term_is_not_certified_and_a_follower_names_the_leader() {
    let group = &mut start_group();
    for (index, term_offset) in [(0, -1), (0, 1), (1, 0)] {
        let mut body = build_post_body(group, 0);
        body.header.term = body.header.term.wrapping_add_signed(term_offset);
        let reply = group.call_member(index, build_message(OPEN_STRIPE, &body), Some);
        assert!(matches!(reply, Some(Message::Leader { .. })), "{reply:?}");
    }
    group.run_for(100);
    assert_eq!(group.get_revision(0), Revision(0));
}

#[test]
fn body_needs_two_holders_in_an_open_stripe_and_its_refusal_is_final() {
    let group = &mut start_group();
    let [[first, second, _], [other, last, _]] =
        [OPEN_STRIPE, JOINING_STRIPE].map(|id| group.map.wide().stripes[&id].servers);
    assert!(group.get_consensus(0).applied().map.wide().stripes.contains_key(&JOINING_STRIPE));
    let unknown = folkring_wire::NodeId(9_999);
    for (stripe_id, holders) in [
        (OPEN_STRIPE, [first, first]),
        (OPEN_STRIPE, [first, other]),
        (OPEN_STRIPE, [unknown, second]),
        (JOINING_STRIPE, [other, last]),
    ] {
        let post = group.build_post(0, 0);
        let body = BodyKeys { holders, ..build_body(group, 0, &post) };
        let replies = call_leader(group, 0, build_message(stripe_id, &body));
        assert!(matches!(replies[..], [Message::CertifyRefused(_)]), "holders {holders:?}: {replies:?}");
        assert!(matches!(group.call_member(0, post, Some), Some(Message::CertifyRefused(_))));
    }
    assert_eq!(group.get_revision(0), Revision(0));
}

/// Returns the horizon and the last index.
fn fetch_bounds(group: &mut Group, index: usize) -> (u64, u64) {
    let extract = |reply| match reply {
        Message::LogBounds { horizon, last_index, .. } => Some((horizon, last_index)),
        _ => None,
    };
    group.call_member(index, Message::GetLogBounds, extract).unwrap()
}

#[test]
fn body_below_the_horizon_is_refused_and_its_proxy_learns_a_newer_index() {
    let group = &mut start_group();
    let [late, timely] = [(); 2].map(|()| build_post_body(group, 0));
    group.run_for(1_000);
    get_verdicts(&call_leader(group, 0, build_message(OPEN_STRIPE, &timely)));
    group.run_for(2_000);
    let (horizon, _) = fetch_bounds(group, 0);
    assert!(horizon > late.name.base_index);
    let replies = call_leader(group, 0, build_message(OPEN_STRIPE, &late));
    assert!(
        matches!(replies[..], [Message::TermStarted { index, .. }, Message::CertifyRefused(_)] if index >= horizon),
        "{replies:?}"
    );
    assert_eq!(group.get_revision(0), Revision(1));
}

#[test]
fn horizon_does_not_decrease_with_a_new_leader() {
    let group = &mut start_group();
    group.run_for(3_000);
    let (horizon, _) = fetch_bounds(group, 0);
    group.stop_member(0);
    group.run_until(5_000, |group| group.find_leader().is_some());
    let leader = group.find_leader().unwrap();
    let mut body = build_post_body(group, leader);
    body.name.base_index = horizon - 1;
    let replies = call_leader(group, leader, build_message(OPEN_STRIPE, &body));
    assert!(matches!(replies.last(), Some(Message::CertifyRefused(_))), "{replies:?}");
}

#[test]
fn log_bounds_cover_a_body_whose_entry_is_not_proposed_yet() {
    let group = &mut start_group();
    let body = build_post_body(group, 0);
    let last_index = group.get_consensus(0).log().get_last_index();
    group.send_message(0, build_message(OPEN_STRIPE, &body));
    assert_eq!(fetch_bounds(group, 0).1, last_index + 1);
}

#[test]
fn batch_of_an_older_map_is_refused_from_the_proposal_of_a_halt() {
    let group = &mut start_group();
    let (body, post) = (build_post_body(group, 0), group.build_post(0, 0));
    group.isolate_member(0);
    group.send_message(0, build_halt());
    group.run_for(5);
    assert!(!group.get_consensus(0).applied().map.controls().is_halted);
    group.send_message(0, build_message(OPEN_STRIPE, &body));
    group.send_message(0, post);
    group.run_for(5);
    assert!(group.replies.is_empty(), "the proxy would retry without the map: {:?}", group.replies);
    group.blocked_links.clear();
    group.packets.append(&mut group.blocked_packets);
    group.run_for(100);
    for replies in [group.replies[..2].to_vec(), take_carried_replies(group)] {
        assert!(
            matches!(&replies[..], [Message::Map(map), Message::CertifyRefused(_)] if map.controls().is_halted),
            "{replies:?}"
        );
    }
    assert_eq!(group.get_revision(0), Revision(0));
}

#[test]
fn entry_with_a_control_has_no_body() {
    let group = &mut start_group();
    // The second body of a tick waits for the next entry.
    for _ in 0..2 {
        group.run_for(1);
        let body = build_post_body(group, 0);
        group.send_message(0, build_message(OPEN_STRIPE, &body));
    }
    group.send_message(0, build_halt());
    let entries = collect_entries(group, Revision(2));
    let [.., order, halt] = &entries[..] else { panic!("expected two entries, got {entries:?}") };
    assert!(Order::is_order(&order.transactions) && order.decode_header().control.is_none());
    assert!(halt.transactions.is_empty() && halt.decode_header().control.is_some());
}

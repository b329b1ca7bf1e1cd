use folkring_role::Action;
use folkring_test_support::build_context;
use folkring_wire::map::StripeId;
use folkring_wire::{ClusterMap, Role, Settings};

use super::*;

fn build_position(index: u64) -> Position {
    Position { index, ..Position::default() }
}

fn receive_heartbeat(subscriber: &mut Subscriber, context: &mut Context, link_index: usize, end: Position) {
    let &Link { source, subscription_id, .. } = subscriber.links[link_index].as_ref().unwrap();
    let heartbeat = PublisherMessage::Batches {
        subscription_id,
        batches: Vec::new(),
        sent_index: subscriber.get_index(),
        end,
        depth: 0,
        clock: Default::default(),
        map_version: 1,
        stable_revision: Revision(0),
    };
    subscriber.handle_publisher_message(context, source, heartbeat);
}

#[test]
fn subscriber_is_current_only_at_the_exact_end_of_its_source() {
    let position = Position { index: 5, hash: 1, ..Position::default() };
    for (end, is_current, is_stopped) in [
        (position, true, false),
        (Position { index: 4, ..position }, false, false),
        (Position { hash: 2, ..position }, false, true),
    ] {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let mut subscriber = Subscriber::new(context, Some(position), None, GapPolicy::Fetch);
        subscriber.ensure_link(context, PREFERRED, LogSource::Relay(NodeId(1)), false);
        receive_heartbeat(&mut subscriber, context, PREFERRED, end);
        assert_eq!(subscriber.is_current(context), is_current, "{end:?}");
        assert_eq!(context.drain_actions().any(|action| matches!(action, Action::Stop { .. })), is_stopped);
    }
}

#[test]
fn current_alternate_stays_until_the_preferred_source_has_caught_up() {
    for (alternate_end, preferred_end, has_alternate) in
        [(100, 40, true), (100, 100, false), (500, 40, false)]
    {
        let context = &mut build_context(Role::Gateway, Settings::default());
        let mut subscriber = Subscriber::new(context, Some(build_position(100)), None, GapPolicy::Fetch);
        subscriber.ensure_link(context, PREFERRED, LogSource::Relay(NodeId(1)), false);
        subscriber.ensure_link(context, ALTERNATE, LogSource::Relay(NodeId(2)), false);
        receive_heartbeat(&mut subscriber, context, ALTERNATE, build_position(alternate_end));
        receive_heartbeat(&mut subscriber, context, PREFERRED, build_position(preferred_end));
        assert_eq!(subscriber.links[ALTERNATE].is_some(), has_alternate, "{alternate_end}, {preferred_end}");
    }
}

/// Takes 100 batches of 3,000 transactions each, and counts the acknowledgements after the first.
fn count_acknowledgements(source_role: Role, control: Option<Control>) -> usize {
    let context = &mut build_context(Role::Gateway, Settings::default());
    let mut map = ClusterMap { version: 2, ..ClusterMap::clone(context.map()) };
    let source = map.list_nodes(Role::Sequencer).next().unwrap();
    map.nodes.get_mut(&source).unwrap().role = source_role;
    map.nodes.get_mut(&context.node_id).unwrap().role = Role::FRAME_RELAY;
    context.update_map(&map.into());
    let mut subscriber = Subscriber::new(context, Some(build_position(0)), None, GapPolicy::Skip);
    subscriber.ensure_link(context, PREFERRED, LogSource::Relay(source), false);
    subscriber.send_acknowledgements(context);
    context.drain_actions().for_each(drop);
    for index in 0..100 {
        let [previous, position] = [index, index + 1]
            .map(|index| Position { revision: Revision(3_000 * index), ..build_position(index) });
        let transactions = vec![0; 25_000].into();
        let batch =
            CommittedBatch { previous, position, log_time: 0, control: control.clone(), transactions };
        subscriber.accept_batches(context, vec![batch]);
        subscriber.take_event();
        subscriber.send_acknowledgements(context);
    }
    context.drain_actions().count()
}

#[test]
fn acknowledgements_follow_the_bytes_that_the_source_holds() {
    let part = Control::Part((0..5).map(StripeId).collect());
    assert_eq!(count_acknowledgements(Role::Sequencer, None), 16);
    assert_eq!(count_acknowledgements(Role::Sequencer, Some(part)), 4);
    assert_eq!(count_acknowledgements(Role::FRAME_RELAY, None), 1);
}

#[test]
fn stable_revision_of_a_first_part_waits_for_the_other_parts_for_half_a_tick() {
    let context = &mut build_context(Role::Gateway, Settings::default());
    let [previous, position] =
        [5, 6].map(|index| Position { revision: Revision(index), ..build_position(index) });
    let mut subscriber = Subscriber::new(context, Some(previous), None, GapPolicy::Skip);
    let mut stripes = [(); 2].map(|()| Subscriber::new(context, Some(previous), None, GapPolicy::Skip));
    let control = Some(Control::Part([0, 1].map(StripeId).into_iter().collect()));
    let part = CommittedBatch { previous, position, log_time: 0, control, transactions: Default::default() };
    stripes[0].accept_batches(context, vec![part]);
    stripes[0].stable_revision = previous.revision;
    subscriber.stripes.subscribers = (0..).map(StripeId).zip(stripes).collect();
    subscriber.merge_stripes(context);
    assert_eq!(subscriber.stable_revision(), Revision(0));

    context.now = context.now + context.get_gather_timeout();
    subscriber.merge_stripes(context);
    assert_eq!(subscriber.stable_revision(), previous.revision);
}

#[test]
fn stripe_that_skipped_an_entry_and_then_lost_its_position_causes_a_fetch() {
    let context = &mut build_context(Role::Gateway, Settings::default());
    let [previous, position] = [5, 6].map(build_position);
    let mut subscriber = Subscriber::new(context, Some(previous), None, GapPolicy::Fetch);
    let mut stripes =
        [None, Some(previous)].map(|start| Subscriber::new(context, start, None, GapPolicy::Skip));
    stripes[0].events.push_back(StreamEvent::Started(build_position(8)));
    let control = Some(Control::Part([StripeId(0)].into_iter().collect()));
    let part = CommittedBatch { previous, position, log_time: 0, control, transactions: Default::default() };
    stripes[1].accept_batches(context, vec![part]);
    subscriber.stripes.subscribers = (0..).map(StripeId).zip(stripes).collect();
    subscriber.merge_stripes(context);
    assert!(subscriber.fetch.is_some());
}

#[test]
fn stripes_discard_their_events_and_subscribe_again_if_nobody_has_a_position() {
    let context = &mut build_context(Role::Gateway, Settings::default());
    let mut subscriber = Subscriber::new(context, None, None, GapPolicy::Skip);
    let mut stripe = Subscriber { is_inner: true, ..Subscriber::new(context, None, None, GapPolicy::Skip) };
    stripe.events.push_back(StreamEvent::Started(build_position(8)));
    stripe.source_monitor.override_sources(Some([LogSource::Relay(NodeId(1))].into()));
    subscriber.stripes.subscribers = [(StripeId(0), stripe)].into();
    subscriber.merge_stripes(context);
    subscriber.stripes.iter_mut().for_each(|stripe| stripe.poll(context));
    assert!(subscriber.stripes.subscribers[&StripeId(0)].links[PREFERRED].is_some());
}

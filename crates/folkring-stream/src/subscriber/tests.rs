use folkring_role::Action;
use folkring_test_support::build_context;
use folkring_wire::{Role, Settings};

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

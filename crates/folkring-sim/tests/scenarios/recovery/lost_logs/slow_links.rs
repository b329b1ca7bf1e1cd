//! `accept-surviving-disks` over links on which one message takes longer than the interval of its retries.

use std::cell::Cell;
use std::rc::Rc;

use folkring_sim::{MessageFate, SECOND};
use folkring_wire::codec::encode_value;
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{Channel, Message};

use super::{commit_large_posts, create_fixture, list_replicas, lose_all_logs};
use crate::fixture::{Fixture, carries_log};

/// Limits every machine to `mbit_per_s` until the cluster is healthy. Returns the bytes that the recovery has sent.
fn recover_with_bandwidth(fixture: &mut Fixture, mbit_per_s: f64) -> usize {
    lose_all_logs(fixture);
    for &machine_id in fixture.cluster.map.clone().machines.keys() {
        fixture.cluster.network.limit_bandwidth(machine_id, mbit_per_s);
    }
    let byte_count = Rc::new(Cell::new(0));
    let recorded_count = byte_count.clone();
    fixture.cluster.network.set_filter(move |envelope| {
        if matches!(envelope.message, Message::Recover { .. } | Message::RecoveryReply { .. })
            || carries_snapshot(&envelope.message)
        {
            recorded_count.set(recorded_count.get() + encode_value(&envelope.message).len());
        }
        MessageFate::Deliver
    });
    fixture.cluster.accept_surviving_disks();
    let mut command_result = None;
    fixture.wait_until("the command has a result", |simulation| {
        command_result = simulation.cluster.take_acceptance_result();
        command_result.is_some()
    });
    assert_eq!(command_result.unwrap().err(), None);
    fixture.wait_until_healthy();
    fixture.recover_and_verify();
    assert_eq!(fixture.cluster.log.dropped_revisions().len(), 0);
    byte_count.get()
}

/// The posts are acknowledged while they are only unconfirmed entries of the machine logs, so the replicas' states, their
/// stored pages and the first snapshot contain them.
fn commit_unconfirmed_posts(fixture: &mut Fixture, post_count: usize) {
    let node_ids = [list_replicas(fixture), fixture.list_machine_logs()].concat();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| match envelope.message {
        Message::FromPublisher(PublisherMessage::Tail { .. }) => false,
        ref message => carries_log(message) && node_ids.contains(&envelope.to),
    });
    commit_large_posts(fixture, post_count);
}

fn carries_snapshot(message: &Message) -> bool {
    matches!(message, Message::Sequencer(_)) && message.channel() == Channel::Bulk
}

/// The state of each replica lists 1,024 positions.
#[test]
fn states_of_the_replicas_do_not_saturate_a_link_of_1_mbit_per_s() {
    let fixture = &mut create_fixture();
    fixture.post_offers(1_100);
    let byte_count = recover_with_bandwidth(fixture, 1.0);
    assert!(byte_count < 500_000, "the command exchanged {byte_count} bytes");
}

#[test]
fn machine_logs_that_are_1_mb_ahead_are_recovered_over_links_of_6_mbit_per_s() {
    let fixture = &mut create_fixture();
    commit_unconfirmed_posts(fixture, 50);
    let byte_count = recover_with_bandwidth(fixture, 6.0);
    // Nine states, three stored pages and two snapshots need 14 MB.
    assert!(byte_count < 20_000_000, "the command exchanged {byte_count} bytes");
}

/// Each message of the snapshot's connection takes 2 s, in which the leader repeats the snapshot several times.
#[test]
fn each_page_of_the_first_snapshot_is_sent_once_over_a_slow_connection() {
    let fixture = &mut create_fixture();
    commit_unconfirmed_posts(fixture, 130);
    lose_all_logs(fixture);
    fixture.cluster.accept_surviving_disks();
    let mut page_sizes = Vec::new();
    for _ in 0..6 {
        fixture.intercept_messages(MessageFate::Hold, |envelope| carries_snapshot(&envelope.message));
        fixture.run_for(2 * SECOND);
        for envelope in fixture.cluster.network.take_held_messages() {
            page_sizes.extend(Some(encode_value(&envelope.message).len()).filter(|&size| size > 100_000));
            fixture.cluster.deliver_message(envelope);
        }
    }
    // The posts have 2.65 MB, and the number of pages depends on how they were divided into entries.
    let bytes_per_follower = page_sizes.iter().sum::<usize>() / 2;
    assert!(page_sizes.len() >= 4 && (2_550_000..2_700_000).contains(&bytes_per_follower), "{page_sizes:?}");
    fixture.recover_and_verify();
}

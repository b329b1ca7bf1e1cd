//! Nodes whose catch-up is slow compared with the log's growth, its retention or the controller's timeouts.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use folkring_book::{Operation, Revision};
use folkring_shard::ShardMessage;
use folkring_sim::{
    CrashKind, Envelope, MILLISECOND, MessageFate, Microseconds, SECOND, SimulationConfig, Workload,
};
use folkring_wire::codec::encode_value;
use folkring_wire::stream::FetchRequest;
use folkring_wire::{Message, NodeId};

use crate::fixture::{Fixture, run_configured_scenario};
use crate::large_replies::post_large_offers;

/// Posts to the first offer's shard, without waiting for the results.
fn submit_posts(fixture: &mut Fixture, post_count: usize, interval: Microseconds) {
    let operation = Operation::Post(Workload::create_terms(fixture.offers[0].member_id, 1));
    for _ in 0..post_count {
        let request = fixture.workload.create_request(operation.clone());
        fixture.submit_write(&request, None);
        fixture.run_for(interval);
    }
}

fn is_healthy(fixture: &Fixture, node_id: NodeId) -> bool {
    fixture.cluster.get_status(node_id).is_some_and(|status| status.is_healthy)
}

#[test]
fn replica_and_follower_overtake_a_log_that_grows_by_more_than_fetch_bytes_per_read() {
    let configure = |config: &mut SimulationConfig| {
        (config.settings.fetch_bytes, config.settings.stream_buffer_bytes) = (1, 10_000);
        config.maximum_disk_latency = 20 * MILLISECOND;
    };
    run_configured_scenario(configure, |fixture| {
        let node_ids = [fixture.get_replicas()[0], fixture.list_sequencers()[1]];
        node_ids.iter().for_each(|&node_id| fixture.cluster.crash_node(node_id, CrashKind::Kill));
        submit_posts(fixture, 200, 5 * MILLISECOND);
        fixture.cluster.clear_faults();
        submit_posts(fixture, 400, 5 * MILLISECOND);
        assert_eq!(node_ids.map(|node_id| is_healthy(fixture, node_id)), [true; 2]);
    });
}

#[test]
fn replica_that_applies_a_fetch_slowly_is_not_replaced_as_silent() {
    let configure = |config: &mut SimulationConfig| {
        config.machine_count = 4;
        let settings = &mut config.settings;
        (settings.stream_buffer_bytes, settings.shard_unsynced_bytes, settings.replacement_delay_ms) =
            (2_000, 500, 0);
    };
    run_configured_scenario(configure, |fixture| {
        let replica = fixture.get_replicas()[0];
        fixture.cluster.crash_node(replica, CrashKind::Kill);
        submit_posts(fixture, 100, 5 * MILLISECOND);
        fixture.cluster.set_disk_stalled(replica, true);
        fixture.cluster.restart_node(replica);
        fixture.run_for(10 * SECOND);
        assert_eq!(fixture.cluster.map.version, 1);
        assert_eq!(fixture.cluster.get_status(replica).unwrap().detail, "waiting for its disk");
    });
}

#[test]
fn rebuild_that_outlasts_the_log_retention_needs_one_copy() {
    let configure = |config: &mut SimulationConfig| {
        config.shrink_retention();
        config.settings.shard_step_count = 16;
    };
    run_configured_scenario(configure, |fixture| {
        let replica = fixture.get_replicas()[0];
        submit_posts(fixture, 100, 30 * MILLISECOND);
        fixture.cycle_power([replica]);
        fixture.cluster.get_damaged_disk(replica).wipe_disk();
        // Each page of the copy takes half a second.
        let page_count = (0..100).position(|_| {
            fixture.intercept_messages(MessageFate::Hold, move |envelope| {
                envelope.to == replica
                    && matches!(&envelope.message, Message::Shard(bytes) if matches!(ShardMessage::decode(bytes), ShardMessage::CopyReply { .. }))
            });
            submit_posts(fixture, 5, 100 * MILLISECOND);
            fixture.cluster.release_held_messages();
            is_healthy(fixture, replica)
        });
        assert!(page_count > Some(10), "page_count is {page_count:?}");
        assert_eq!(fixture.cluster.collect_counters()["shard_rebuilds_started"], 1);
    });
}

#[test]
fn follower_catches_up_at_the_paced_rate_unless_commits_depend_on_it() {
    for is_needed in [false, true] {
        run_configured_scenario(
            |config| config.settings.catch_up_bytes_per_s = 50_000,
            |fixture| {
                let sequencers = fixture.list_sequencers();
                fixture.isolate_node(sequencers[1]);
                submit_posts(fixture, 2_000, MILLISECOND);
                fixture.cluster.clear_faults();
                fixture.cluster.set_disk_stalled(sequencers[2], is_needed);
                // The log grows faster than `catch_up_bytes_per_s`.
                let step_count = (0..100).position(|_| {
                    let revision = fixture.cluster.log.get_last_revision();
                    submit_posts(fixture, 100, MILLISECOND);
                    fixture.cluster.get_status(sequencers[1]).unwrap().revision > revision
                });
                let expected = if is_needed { 0..5 } else { 15..60 };
                assert!(
                    step_count.is_some_and(|count| expected.contains(&count)),
                    "step_count is {step_count:?}"
                );
            },
        );
    }
}

#[test]
fn lagging_replicas_fetch_from_the_leader_at_most_once() {
    let configure = |config: &mut SimulationConfig| {
        (config.settings.fetch_bytes, config.settings.stream_buffer_bytes) = (1, 2_000);
    };
    run_configured_scenario(configure, |fixture| {
        let (leader, replicas) = (fixture.list_sequencers()[0], fixture.get_replicas());
        for replica in replicas {
            fixture.isolate_node(replica);
            submit_posts(fixture, 100, 5 * MILLISECOND);
            fixture.intercept_messages(MessageFate::DeliverAndHold, move |envelope| {
                (envelope.from, envelope.to) == (replica, leader)
                    && matches!(envelope.message, Message::FetchLog { .. })
            });
            fixture.run_for(SECOND);
            assert!(is_healthy(fixture, replica) && fixture.cluster.network.take_held_messages().len() <= 1);
        }
    });
}

#[test]
fn replica_catches_up_over_a_link_that_needs_four_seconds_for_each_fetch() {
    let mut config = SimulationConfig::new(0, 3, 1);
    (config.settings.stream_buffer_bytes, config.settings.stream_window_bytes) = (100_000, 100_000);
    let fixture = &mut Fixture::new(config);
    let replica = fixture.get_replicas()[0];
    fixture.cluster.crash_node(replica, CrashKind::Kill);
    // The log of these offers takes five fetches.
    post_large_offers(fixture, 230);
    fixture.cluster.restart_node(replica);
    let mut queued_replies = VecDeque::new();
    let reply_count = (1..=16).find(|_| {
        fixture.intercept_messages(MessageFate::Hold, move |envelope| {
            envelope.to == replica && matches!(envelope.message, Message::FetchedLog { .. })
        });
        fixture.run_for(4 * SECOND);
        queued_replies.extend(fixture.cluster.network.take_held_messages());
        if let Some(reply) = queued_replies.pop_front() {
            fixture.cluster.deliver_message(reply);
        }
        is_healthy(fixture, replica)
    });
    assert!(reply_count >= Some(5), "reply_count is {reply_count:?}");
}

/// Counts the bytes of the messages that `is_counted` selects.
fn count_bytes(fixture: &mut Fixture, is_counted: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let recorded_count = byte_count.clone();
    fixture.cluster.network.set_filter(move |envelope| {
        if is_counted(envelope) {
            recorded_count.set(recorded_count.get() + encode_value(&envelope.message).len());
        }
        MessageFate::Deliver
    });
    byte_count
}

/// Both the old and the new leader used to send the whole backlog at once, which on small machines deposed the new one.
#[test]
fn lagging_follower_stays_paced_during_a_change_of_the_leader() {
    let mut config = SimulationConfig::new(0, 9, 1);
    config.settings.catch_up_bytes_per_s = 50_000;
    let fixture = &mut Fixture::new(config);
    let [leader, follower] = [0, 4].map(|index| fixture.list_sequencers()[index]);
    fixture.isolate_node(follower);
    submit_posts(fixture, 4_000, MILLISECOND);
    let byte_count = count_bytes(fixture, move |envelope| envelope.to == follower);
    submit_posts(fixture, 200, MILLISECOND);
    let ordinary_count = byte_count.take();
    for is_paused in [true, false] {
        fixture.cluster.set_paused(leader, is_paused);
        submit_posts(fixture, 100, MILLISECOND);
    }
    assert_ne!(fixture.list_sequencers()[0], leader);
    let revision = fixture.cluster.get_status(follower).unwrap().revision;
    assert!(revision.0 < 2_000, "the follower has reached revision {revision}");
    assert!(byte_count.get() < 3 * ordinary_count, "{} bytes instead of {ordinary_count}", byte_count.get());
}

/// At half of a core and 5 ms per MB, a node sends 100 MB/s.
#[test]
fn reads_of_old_log_are_background_work_while_the_cluster_clears() {
    for stripe_count in [0, 1] {
        let mut config = SimulationConfig::new(0, 3, 1);
        config.set_wide_layout(stripe_count, 0);
        let fixture = &mut Fixture::new(config);
        post_large_offers(fixture, 120);
        let (gateway, follower) = (fixture.gateways[0], fixture.list_sequencers()[1]);
        // Each entry then has several transactions.
        submit_posts(fixture, 1_000, MILLISECOND / 20);
        let byte_count = count_bytes(fixture, move |envelope| {
            envelope.to == gateway && matches!(envelope.message, Message::FetchedLog { .. })
        });
        for tag in 0..30 {
            let message = Message::FetchLog { tag, request: FetchRequest::AfterRevision(Revision(0)) };
            fixture.cluster.deliver_message(Envelope { from: gateway, to: follower, message });
        }
        let [early_count, total_count] = [100, 900].map(|duration_ms| {
            fixture.run_for(duration_ms * MILLISECOND);
            byte_count.get()
        });
        assert!(
            total_count > 30_000_000 && early_count < total_count / 2,
            "{early_count} of {total_count} bytes arrive in 100 ms with stripe_count {stripe_count}"
        );
    }
}

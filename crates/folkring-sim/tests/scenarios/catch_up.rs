//! Nodes whose catch-up is slow compared with the log's growth, its retention or the controller's timeouts.

use std::collections::VecDeque;

use folkring_book::Operation;
use folkring_shard::ShardMessage;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, Microseconds, SECOND, SimulationConfig, Workload};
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

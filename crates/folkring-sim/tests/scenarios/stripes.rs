//! Bodies on striped log servers: what an entry may name, when a log server may delete or lack a body, and that no write
//! waits for one log server.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use folkring_book::{MemberId, Operation};
use folkring_log_server::LogServer;
use folkring_sim::{
    CrashKind, Envelope, MILLISECOND, MessageFate, Microseconds, RequestIndex, SECOND, SimulationConfig,
    Workload,
};
use folkring_wire::map::{ControlChange, StripeId};
use folkring_wire::order::BodyName;
use folkring_wire::stream::{PublisherMessage, SubscriberMessage};
use folkring_wire::stripe::StripeMessage;
use folkring_wire::{Message, NodeId, Role};

use crate::fixture::{Fixture, expect_commit, run_configured_scenario};

fn use_one_stripe(config: &mut SimulationConfig) {
    config.set_wide_layout(1, 0);
}

fn use_two_stripes(config: &mut SimulationConfig) {
    config.set_wide_layout(2, 0);
}

/// A body that the first gateway's proxy has sent.
#[derive(Clone, Copy)]
struct SentBody {
    name: BodyName,
    proxy: NodeId,
    /// The carrier is first.
    servers: [NodeId; 3],
}

/// Posts through the first gateway, and returns the latency.
fn post_offer(fixture: &mut Fixture) -> Microseconds {
    let request = fixture.workload.create_request(Operation::Post(Workload::create_terms(MemberId(77), 100)));
    let (gateway, start) = (fixture.gateways[0], fixture.cluster.now);
    expect_commit(fixture.execute_write(&request, Some(gateway)));
    fixture.cluster.now - start
}

/// Makes that proxy's next batch a body, and returns an earlier body, which took the same route.
fn find_route(fixture: &mut Fixture) -> SentBody {
    post_offer(fixture);
    record_first_body(fixture, |_| MessageFate::Deliver, |fixture| _ = post_offer(fixture))
}

/// Calls `submit`, and runs until a body has been sent. `select_fate` remains the filter of the network.
fn record_first_body(
    fixture: &mut Fixture,
    select_fate: impl Fn(&Envelope) -> MessageFate + 'static,
    submit: impl FnOnce(&mut Fixture),
) -> SentBody {
    let first = Rc::new(RefCell::new(None));
    let recorded = first.clone();
    fixture.cluster.network.set_filter(move |envelope| {
        if let Message::Stripe(StripeMessage::StoreBody { name, carrier, .. }) = envelope.message {
            recorded.borrow_mut().get_or_insert((name, envelope.from, carrier));
        }
        select_fate(envelope)
    });
    submit(fixture);
    fixture.wait_until("a body is sent", |_| first.borrow().is_some());
    let (name, proxy, carrier) = first.take().unwrap();
    let map = &fixture.cluster.map;
    let mut servers = map.wide().stripes[&map.get_stripe_of(carrier).unwrap()].servers;
    servers.sort_by_key(|&server| server != carrier);
    SentBody { name, proxy, servers }
}

fn submit_body(
    fixture: &mut Fixture,
    select_fate: impl Fn(&Envelope) -> MessageFate + 'static,
) -> (SentBody, RequestIndex) {
    post_offer(fixture);
    let (gateway, mut request_index) = (fixture.gateways[0], None);
    let body = record_first_body(fixture, select_fate, |fixture| {
        request_index = Some(fixture.submit_proposal(Some(gateway)))
    });
    (body, request_index.unwrap())
}

fn commit_body(fixture: &mut Fixture) -> SentBody {
    let (body, request_index) = submit_body(fixture, |_| MessageFate::Deliver);
    expect_commit(fixture.wait_for_result(request_index));
    body
}

fn select_fate(is_selected: bool, fate: MessageFate) -> MessageFate {
    if is_selected { fate } else { MessageFate::Deliver }
}

fn carries_keys(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::CertifyKeys { .. })
}

/// Submits the proposal, holds its keys before the leader, and restarts its proxy, which would otherwise hedge.
fn hold_keys_of_proposal(fixture: &mut Fixture) -> SentBody {
    let (body, _) = submit_body(fixture, |envelope| select_fate(carries_keys(envelope), MessageFate::Hold));
    fixture.cluster.crash_node(body.proxy, CrashKind::PowerLoss);
    fixture.run_for(20 * MILLISECOND);
    assert_eq!(count_copies(fixture, body.name), 3);
    fixture.cluster.restart_node(body.proxy);
    body
}

fn count_copies(fixture: &mut Fixture, name: BodyName) -> usize {
    let servers =
        Vec::from_iter(fixture.cluster.map.wide().stripes.values().flat_map(|stripe| stripe.servers));
    let has_copy = |&server: &NodeId| {
        fixture.cluster.get_role::<LogServer>(server).is_some_and(|role| role.has_synced(&name))
    };
    servers.into_iter().filter(has_copy).count()
}

fn get_counter(fixture: &Fixture, name: &str) -> u64 {
    fixture.cluster.collect_counters().get(name).copied().unwrap_or(0)
}

fn replace_disk(fixture: &mut Fixture, node_id: NodeId) {
    fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
    fixture.cluster.get_damaged_disk(node_id).wipe_disk();
    fixture.cluster.restart_node(node_id);
}

#[test]
fn random_requests_commit_through_three_stripes() {
    run_configured_scenario(
        |config| config.set_wide_layout(3, 0),
        |fixture| {
            fixture.run_workload(400, 300);
            fixture.assert_loop_cleared_once();
            for stripe_id in (0..3).map(StripeId) {
                let servers = fixture.cluster.list_nodes(Role::LogServer(stripe_id));
                let count_bodies =
                    |&server| fixture.cluster.get_process_counter(server, "log_server_carried_bodies");
                assert!(servers.iter().map(count_bodies).sum::<u64>() > 5, "stripe {stripe_id} is unused");
            }
        },
    );
}

#[test]
fn body_that_only_one_server_has_synced_is_not_ordered() {
    run_configured_scenario(use_one_stripe, |fixture| {
        let [_, second, third] = find_route(fixture).servers;
        [second, third].into_iter().for_each(|server| fixture.cluster.set_disk_stalled(server, true));
        let carried_count = get_counter(fixture, "log_server_carried_bodies");
        let request_index = fixture.submit_proposal(Some(fixture.gateways[0]));
        expect_commit(fixture.wait_for_result(request_index));
        assert_eq!(get_counter(fixture, "log_server_carried_bodies"), carried_count);
        fixture.assert_branch_reached("proxy_hedged_bodies");
    });
}

#[test]
fn no_write_waits_for_one_stalled_disk() {
    for server_index in 0..3 {
        run_configured_scenario(use_one_stripe, |fixture| {
            let server = find_route(fixture).servers[server_index];
            fixture.cluster.set_disk_stalled(server, true);
            let carried_count = get_counter(fixture, "log_server_carried_bodies");
            let latency = (0..10).map(|_| post_offer(fixture)).max().unwrap();
            assert!(latency < 20 * MILLISECOND, "a post took {latency} us");
            assert_eq!(get_counter(fixture, "log_server_carried_bodies"), carried_count + 10);
        });
    }
}

#[test]
fn writes_leave_a_silent_carrier_and_then_a_silent_stripe() {
    run_configured_scenario(use_two_stripes, |fixture| {
        let servers = find_route(fixture).servers;
        for server in servers {
            (0..40).for_each(|_| _ = post_offer(fixture));
            fixture.cluster.crash_node(server, CrashKind::PowerLoss);
            let inline_count = get_counter(fixture, "proxy_inline_batches");
            let latency = (0..20).map(|_| post_offer(fixture)).max().unwrap();
            assert!(latency < 600 * MILLISECOND, "a post took {latency} us");
            assert_eq!(get_counter(fixture, "proxy_inline_batches"), inline_count);
        }
        assert!(!servers.contains(&find_route(fixture).servers[0]));
        assert!(post_offer(fixture) < 20 * MILLISECOND);
        assert_eq!(get_counter(fixture, "proxy_abandoned_batches"), 0);
    });
}

#[test]
fn another_carrier_returns_the_verdicts_that_the_first_has_lost() {
    run_configured_scenario(use_one_stripe, |fixture| {
        let carrier = find_route(fixture).servers[0];
        let (_, request_index) = submit_body(fixture, move |envelope| {
            let is_reply = matches!(
                envelope.message,
                Message::Verdicts(_) | Message::Stripe(StripeMessage::CarrierProbed { .. })
            );
            select_fate(envelope.from == carrier && is_reply, MessageFate::Drop)
        });
        let start = fixture.cluster.now;
        expect_commit(fixture.wait_for_result(request_index));
        assert!(fixture.cluster.now - start < 150 * MILLISECOND);
        assert_eq!(get_counter(fixture, "proxy_abandoned_batches"), 0);
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn proxy_supplies_an_ordered_body_whose_stripe_is_lost() {
    run_configured_scenario(use_two_stripes, |fixture| {
        let servers = find_route(fixture).servers;
        let (_, request_index) = submit_body(fixture, move |envelope| {
            let is_part = matches!(envelope.message, Message::FromPublisher(_));
            select_fate(is_part && servers.contains(&envelope.from), MessageFate::Drop)
        });
        fixture.run_for(40 * MILLISECOND);
        servers.into_iter().for_each(|server| fixture.cluster.crash_node(server, CrashKind::PowerLoss));
        expect_commit(fixture.wait_for_result(request_index));
        fixture.assert_branch_reached("proxy_retained_bodies_served");
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn machine_logs_report_no_entry_that_lacks_a_part() {
    run_configured_scenario(use_two_stripes, |fixture| {
        let servers = find_route(fixture).servers;
        let (_, request_index) = submit_body(fixture, move |envelope| {
            let is_part =
                matches!(envelope.message, Message::FromPublisher(_)) && servers.contains(&envelope.from);
            select_fate(is_part || matches!(envelope.message, Message::FetchedLog { .. }), MessageFate::Drop)
        });
        fixture.run_for(SECOND);
        assert_eq!(fixture.clients.get_result(request_index), None);
        fixture.cluster.clear_faults();
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn writes_continue_without_any_log_server() {
    run_configured_scenario(use_one_stripe, |fixture| {
        let servers = find_route(fixture).servers;
        fixture.run_for(100 * MILLISECOND);
        servers.into_iter().for_each(|server| fixture.cluster.crash_node(server, CrashKind::PowerLoss));
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn replica_catches_up_from_the_bodies_after_every_node_has_lost_power() {
    run_configured_scenario(use_two_stripes, |fixture| {
        let lagging_replica = fixture.get_replicas()[0];
        fixture.cluster.crash_node(lagging_replica, CrashKind::PowerLoss);
        let name = commit_body(fixture).name;
        fixture.run_workload(250, 20 * MILLISECOND);
        fixture.cycle_cluster_power();
        fixture.wait_until_healthy();
        assert_eq!(count_copies(fixture, name), 3);
        fixture.assert_branch_reached("log_server_reads_served");
    });
}

#[test]
fn replica_catches_up_through_many_small_bodies_on_slow_disks() {
    let mut config =
        SimulationConfig { maximum_disk_latency: 20 * MILLISECOND, ..SimulationConfig::new(0, 3, 3) };
    use_one_stripe(&mut config);
    let mut fixture = Fixture::new(config);
    let lagging_replica = fixture.get_replicas()[0];
    fixture.cluster.crash_node(lagging_replica, CrashKind::PowerLoss);
    fixture.run_workload(600, 30 * MILLISECOND);
    fixture.cycle_cluster_power();
    fixture.recover_and_verify();
    fixture.assert_branch_reached("log_server_reads_served");
}

#[test]
fn log_server_with_an_old_disk_is_healthy_only_after_its_refill() {
    run_configured_scenario(use_one_stripe, |fixture| {
        let servers = find_route(fixture).servers;
        let snapshots = servers.map(|server| fixture.cluster.hosts[&server].disk.take_snapshot());
        let name = commit_body(fixture).name;
        for (server, snapshot) in servers.into_iter().zip(&snapshots) {
            fixture.intercept_messages(MessageFate::Hold, |envelope| {
                matches!(envelope.message, Message::Stripe(StripeMessage::FetchedBodies(_)))
            });
            fixture.cluster.crash_node(server, CrashKind::PowerLoss);
            fixture.cluster.get_damaged_disk(server).restore_snapshot(snapshot);
            fixture.cluster.restart_node(server);
            fixture.run_for(5 * SECOND);
            assert!(!fixture.cluster.get_status(server).unwrap().is_healthy);
            fixture.cluster.release_held_messages();
            fixture.wait_until_healthy();
            assert_eq!(count_copies(fixture, name), 3);
        }
    });
}

#[test]
fn refill_does_not_wait_for_the_uncommitted_entries_of_a_deposed_leader() {
    run_configured_scenario(use_one_stripe, |fixture| {
        let (server, leader) = (find_route(fixture).servers[0], fixture.list_sequencers()[0]);
        let deposed_bounds = Rc::new(RefCell::new(None));
        let recorded_bounds = deposed_bounds.clone();
        fixture.cluster.network.set_filter(move |envelope| match envelope.message {
            Message::LogBounds { first_index, horizon, last_index } if envelope.to == server => {
                // What the leader would state with a long suffix that its successor then replaces.
                *recorded_bounds.borrow_mut() =
                    Some(Message::LogBounds { first_index, horizon, last_index: last_index + 10_000 });
                MessageFate::Drop
            }
            _ => MessageFate::Deliver,
        });
        fixture.cycle_power([server]);
        fixture.run_for(10 * SECOND);
        let message = deposed_bounds.take().expect("the server requests the bounds");
        fixture.cluster.deliver_message(Envelope { from: leader, to: server, message });
        fixture.run_for(SECOND);
        assert!(!fixture.cluster.get_status(server).unwrap().is_healthy);
        fixture.cluster.clear_faults();
        assert!(fixture.wait_until_healthy() < 2 * SECOND);
    });
}

#[test]
fn body_is_not_ordered_after_its_servers_have_lost_their_disks_in_turn() {
    run_configured_scenario(use_one_stripe, |fixture| {
        let body = hold_keys_of_proposal(fixture);
        // The client's retries must not commit the loop first.
        fixture.intercept_messages(MessageFate::Drop, crate::fixture::carries_candidates);
        for server in body.servers {
            replace_disk(fixture, server);
            fixture.wait_until("the server is healthy", |simulation| {
                simulation.cluster.get_status(server).is_some_and(|status| status.is_healthy)
            });
        }
        fixture.cluster.release_held_messages();
        fixture.assert_loop_cleared_once();
        fixture.assert_branch_reached("sequencer_bodies_refused");
    });
}

#[test]
fn keys_of_an_earlier_term_are_not_certified() {
    run_configured_scenario(use_one_stripe, |fixture| {
        hold_keys_of_proposal(fixture);
        let held = fixture.cluster.network.take_held_messages();
        fixture.cluster.network.set_filter(|_| MessageFate::Deliver);
        let leader = fixture.change_leader();
        fixture.assert_loop_cleared_once();
        fixture.run_for(SECOND);
        let count_batches = |fixture: &Fixture| {
            ["sequencer_candidates", "sequencer_bodies_refused"].map(|name| get_counter(fixture, name))
        };
        let previous_counts = count_batches(fixture);
        held.into_iter()
            .for_each(|envelope| fixture.cluster.deliver_message(Envelope { to: leader, ..envelope }));
        fixture.run_for(10 * MILLISECOND);
        assert_eq!(count_batches(fixture), previous_counts);
    });
}
fn use_one_stripe_with_short_retention(config: &mut SimulationConfig) {
    use_one_stripe(config);
    config.shrink_retention();
}

#[test]
fn delayed_keys_are_refused_once_their_body_may_be_deleted() {
    run_configured_scenario(use_one_stripe_with_short_retention, |fixture| {
        let name = hold_keys_of_proposal(fixture).name;
        fixture.cluster.network.set_filter(|_| MessageFate::Deliver);
        fixture.run_workload(400, 20 * MILLISECOND);
        assert_eq!(count_copies(fixture, name), 0);
        let previous_count = get_counter(fixture, "sequencer_bodies_refused");
        fixture.cluster.release_held_messages();
        fixture.run_for(10 * MILLISECOND);
        assert!(get_counter(fixture, "sequencer_bodies_refused") > previous_count);
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn unordered_body_stays_until_the_horizon_has_passed_it() {
    run_configured_scenario(use_one_stripe_with_short_retention, |fixture| {
        fixture.run_workload(200, 20 * MILLISECOND);
        let name = hold_keys_of_proposal(fixture).name;
        fixture.cluster.network.set_filter(|_| MessageFate::Deliver);
        fixture.run_workload(90, 10 * MILLISECOND);
        fixture.assert_branch_reached("log_server_released_bodies");
        assert_eq!(count_copies(fixture, name), 3);
    });
}

/// The orders of this run are smaller than the limit, and their bodies are larger.
#[test]
fn bodies_count_toward_the_log_that_is_retained_for_a_dead_replica() {
    let configure = |config: &mut SimulationConfig| {
        use_one_stripe_with_short_retention(config);
        config.settings.replica_log_bytes = 100_000;
    };
    run_configured_scenario(configure, |fixture| {
        let dead_replica = fixture.get_replicas()[0];
        fixture.cluster.crash_node(dead_replica, CrashKind::PowerLoss);
        fixture.run_workload(20, 10 * MILLISECOND);
        let name = commit_body(fixture).name;
        for _ in 0..50 {
            fixture.submit_expiring_offers(100, 3_600 * SECOND, 0);
            fixture.run_for(100 * MILLISECOND);
        }
        let leader = fixture.list_sequencers()[0];
        assert!(fixture.cluster.get_process_counter(leader, "sequencer_log_bytes") < 100_000);
        assert_eq!(count_copies(fixture, name), 0);
    });
}

#[test]
fn caches_receive_their_slices_without_the_fields_that_only_shards_read() {
    run_configured_scenario(
        |config| config.set_wide_layout(1, 1),
        |fixture| {
            find_route(fixture);
            let (map, key_suffixes) = (fixture.cluster.map.clone(), Rc::new(RefCell::new(Vec::new())));
            let recorded = key_suffixes.clone();
            fixture.cluster.network.set_filter(move |envelope| {
                if let Message::FromPublisher(PublisherMessage::Batches { batches, .. }) = &envelope.message
                    && matches!(map.nodes[&envelope.to].role, Role::Cache(_))
                {
                    let transactions = batches.iter().flat_map(|batch| batch.decode_transactions());
                    let newer = transactions.filter(|transaction| transaction.revision.0 > 5);
                    recorded.borrow_mut().extend(newer.map(|logged| logged.request.unwrap().key_suffix));
                }
                MessageFate::Deliver
            });
            post_offer(fixture);
            fixture.run_for(100 * MILLISECOND);
            assert_eq!(key_suffixes.take(), [None, None], "each of the two copies receives the post");
            fixture.cluster.clear_faults();
        },
    );
}

/// Only the machine logs keep the acknowledged loop for the shard of its first offer. Returns that shard's replicas.
fn lose_stable_body(fixture: &mut Fixture) -> [NodeId; 3] {
    find_route(fixture);
    let (gateway, replicas) = (fixture.gateways[0], fixture.get_replicas());
    let is_slice = move |envelope: &Envelope| {
        replicas.contains(&envelope.to) && matches!(envelope.message, Message::FromPublisher(_))
    };
    let body = record_first_body(
        fixture,
        move |envelope| select_fate(is_slice(envelope), MessageFate::Drop),
        |fixture| _ = expect_commit(fixture.execute_proposal(Some(gateway))),
    );
    replicas.iter().for_each(|&replica| fixture.cluster.crash_node(replica, CrashKind::PowerLoss));
    fixture.run_for(150 * MILLISECOND);
    fixture.cluster.network.clear_faults();
    let machine_logs = fixture.list_machine_logs();
    fixture.cycle_power(machine_logs.into_iter().chain([body.proxy]));
    body.servers.iter().for_each(|&server| replace_disk(fixture, server));
    fixture.run_for(SECOND);
    replicas
}

#[test]
fn replicas_read_their_machine_logs_if_a_stable_body_is_lost() {
    run_configured_scenario(use_one_stripe, |fixture| {
        let replicas = lose_stable_body(fixture);
        replicas.iter().for_each(|&replica| fixture.cluster.restart_node(replica));
        fixture.wait_until_healthy();
        fixture.assert_branch_reached("shard_slices_from_machine_log");
        fixture.assert_loop_cleared_once();
        assert_eq!(get_counter(fixture, "sequencer_logs_sealed"), 0);
    });
}

#[test]
fn leader_recovers_a_shard_that_lacks_a_body_while_other_shards_advance() {
    let configure = |config: &mut SimulationConfig| {
        use_one_stripe(config);
        config.settings.replacement_delay_ms = 10_000;
    };
    run_configured_scenario(configure, |fixture| {
        let replicas = lose_stable_body(fixture);
        // The effect is that of machine logs that lack the entry, because it did not touch their shards.
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::ReadSuffix { attempt_id: 0, .. })
        });
        replicas.iter().for_each(|&replica| fixture.cluster.restart_node(replica));
        let deadline = fixture.cluster.now + 60 * SECOND;
        while !replicas
            .iter()
            .all(|&replica| fixture.cluster.get_status(replica).is_some_and(|status| status.is_healthy))
        {
            assert!(fixture.cluster.now < deadline, "{}", fixture.cluster.describe_nodes());
            fixture.run_workload(10, 100 * MILLISECOND);
        }
        fixture.assert_loop_cleared_once();
    });
}

/// One server builds its parts late, by which time it has another clock and another map than its peers had.
#[test]
fn servers_of_a_stripe_build_the_same_parts_whatever_their_clocks_and_maps() {
    const SUBSCRIPTION_ID: u64 = 77;
    run_configured_scenario(use_one_stripe, |fixture| {
        let (servers, gateway) = (find_route(fixture).servers, fixture.gateways[0]);
        let parts = Rc::new(RefCell::new(BTreeMap::<NodeId, Vec<_>>::new()));
        let recorded = parts.clone();
        fixture.cluster.network.set_filter(move |envelope| match &envelope.message {
            Message::FromPublisher(PublisherMessage::Batches {
                subscription_id: SUBSCRIPTION_ID,
                batches,
                ..
            }) => {
                let batches = batches.iter().filter(|batch| !batch.transactions.is_empty());
                let contents =
                    batches.map(|batch| (batch.position, batch.log_time, batch.transactions.clone()));
                recorded.borrow_mut().entry(envelope.from).or_default().extend(contents);
                MessageFate::Drop
            }
            _ => MessageFate::Deliver,
        });
        fixture.run_for(100 * MILLISECOND);
        for server in servers {
            let message = SubscriberMessage::Subscribe {
                subscription_id: SUBSCRIPTION_ID,
                after_index: None,
                slots: None,
            };
            fixture.cluster.deliver_message(Envelope {
                from: gateway,
                to: server,
                message: Message::FromSubscriber(message),
            });
        }
        fixture.run_for(10 * MILLISECOND);
        let machine_id = fixture.get_machine(servers[2]);
        fixture.cluster.clock_offsets_ms.insert(machine_id, 3_000);
        fixture.cluster.set_paused(servers[2], true);
        (0..4).for_each(|_| _ = post_offer(fixture));
        crate::controls::change_controls(fixture, ControlChange::ResumeMarket);
        fixture.cluster.set_paused(servers[2], false);
        fixture.run_for(200 * MILLISECOND);
        let parts = parts.take();
        assert_eq!(parts[&servers[0]].len(), 4);
        assert!(servers.iter().all(|server| parts[server] == parts[&servers[0]]), "{parts:?}");
    });
}

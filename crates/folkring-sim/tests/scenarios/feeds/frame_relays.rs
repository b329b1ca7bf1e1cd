//! Feed gateways that receive the frames which the log servers have encoded.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use folkring_book::{Operation, RejectionReason};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_topology::{Width, has_planned_width};
use folkring_wire::admin::AdminCommand;
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{Message, NodeId, Role};

use crate::fixture::{Fixture, carries_log, expect_commit, expect_rejection};

/// `scenario` also receives a feed gateway, at which all subscribers read.
fn run_with_frame_relays(scenario: impl FnOnce(&mut Fixture, NodeId)) {
    let mut config = SimulationConfig::new(0, 48, 3);
    config.set_wide_layout(2, 0);
    config.topology.core_counts.clear();
    let plan = &mut config.topology.plan;
    (plan.write_gateway_count, plan.storage_group_count) = (Some(3), Some(1));
    plan.load = folkring_wire::map::Load::from_scale(0);
    config.settings.min_projected_bytes = 0;
    let fixture = &mut Fixture::new(config);
    let gateway = fixture.cluster.map.list_feed_gateways()[0];
    assert!(fixture.cluster.map.is_below_frame_relay(gateway));
    fixture.clients.pin_subscribers(gateway);
    scenario(fixture, gateway);
    fixture.recover_and_verify();
}

fn get_counter(fixture: &Fixture, name: &str) -> u64 {
    fixture.cluster.collect_counters().get(name).copied().unwrap_or(0)
}

fn get_source(fixture: &Fixture, node_id: NodeId) -> NodeId {
    fixture.cluster.map.nodes[&node_id].log_sources[0].as_relay().unwrap()
}

#[test]
fn feed_gateways_receive_only_frames_and_write_gateways_only_transactions() {
    run_with_frame_relays(|fixture, _| {
        let (map, block_counts) = (fixture.cluster.map.clone(), Rc::new(RefCell::new(BTreeMap::new())));
        let recorded = block_counts.clone();
        fixture.cluster.network.set_filter(move |envelope| {
            if let Message::FromPublisher(PublisherMessage::Batches { batches, .. }) = &envelope.message {
                for batch in batches.iter().filter(|batch| !batch.transactions.is_empty()) {
                    let block_count =
                        if batch.has_feed_blocks() { batch.list_feed_blocks().len() } else { 0 };
                    let mut recorded = recorded.borrow_mut();
                    let (min, max) = recorded.entry(map.describe_job(envelope.to)).or_insert((usize::MAX, 0));
                    (*min, *max) = (block_count.min(*min), block_count.max(*max));
                }
            }
            MessageFate::Deliver
        });
        fixture.run_workload(1_000, 200);
        let block_counts = block_counts.borrow().clone();
        assert_eq!(block_counts["write gateway"], (0, 0));
        assert_eq!(block_counts["frame relay"].0, 1);
        // Some entry has parts of both stripes.
        assert!(matches!(block_counts["feed gateway"], (1, 2..)), "{block_counts:?}");
    });
}

#[test]
fn feed_continues_without_its_frame_relay_or_the_log_server_that_encodes_it() {
    for height in [1, 2] {
        run_with_frame_relays(|fixture, gateway| {
            let source = (0..height).fold(gateway, |node_id, _| get_source(fixture, node_id));
            fixture.run_workload(200, MILLISECOND);
            let fetch_count = get_counter(fixture, "stream_fetches");
            fixture.intercept_messages(MessageFate::Drop, move |envelope| {
                envelope.from == source && carries_log(&envelope.message)
            });
            for _ in 0..10 {
                let revision = fixture.cluster.log.get_last_revision();
                fixture.run_workload(100, MILLISECOND);
                let status = fixture.cluster.get_status(gateway).unwrap();
                assert!(status.revision >= revision, "height {height}: {status:?} is before {revision}");
            }
            assert_eq!(get_counter(fixture, "stream_fetches"), fetch_count);
        });
    }
}

#[test]
fn promoted_feed_gateway_passes_the_retry_of_a_loop_that_it_saw_only_as_a_frame() {
    run_with_frame_relays(|fixture, _| {
        let write_gateways = fixture.cluster.map.list_write_gateways();
        let commit = expect_commit(fixture.execute_proposal(Some(write_gateways[0])));
        let machine_id = fixture.get_machine(write_gateways[0]);
        let command = folkring_gateway::ReadRequest::Admin(AdminCommand::DrainMachine { machine_id });
        fixture.execute_read(command, None).unwrap();
        fixture.wait_until("the job moves", |simulation| {
            simulation.cluster.map.list_write_gateways() != write_gateways
        });
        fixture.run_for(SECOND);
        let gateway = fixture.cluster.map.list_write_gateways()[0];
        assert!(!fixture.cluster.map.is_below_frame_relay(gateway));

        // The first stale proposal renews the filter's lease, and the second is filtered.
        let offers = fixture.post_offers(3);
        let mut propose = || {
            let request =
                fixture.workload.create_request(Operation::Propose(Workload::create_proposal(&offers, 10)));
            let result = fixture.execute_write(&request, Some(gateway));
            fixture.run_for(100 * MILLISECOND);
            result
        };
        expect_commit(propose());
        (0..2).for_each(|_| assert_eq!(expect_rejection(propose()), RejectionReason::StaleVersion));
        // A node publishes its gauges with its health.
        fixture.run_for(2 * SECOND);
        assert!(get_counter(fixture, "gateway_stale_filtered") > 0);
        assert_eq!(expect_commit(fixture.execute_proposal(Some(gateway))), commit);
    });
}

#[test]
fn frame_relays_go_and_return_with_the_stripes() {
    run_with_frame_relays(|fixture, _| {
        let initial_count = fixture.cluster.map.list_nodes(Role::FRAME_RELAY).count();
        for (stripe_count, relay_count) in [(0, 0), (2, initial_count)] {
            let width = Width { stripe_count, ..Width::INLINE };
            fixture.request_width(width);
            let is_complete = |fixture: &Fixture| {
                let map = &fixture.cluster.map;
                let counts = [Width::from_map(map).stripe_count, map.list_nodes(Role::FRAME_RELAY).count()];
                has_planned_width(map)
                    && map.joining_nodes.is_empty()
                    && counts == [stripe_count, relay_count]
            };
            let deadline = fixture.cluster.now + 120 * SECOND;
            while !is_complete(fixture) {
                assert!(fixture.cluster.now < deadline, "stripe_count {stripe_count} is not reached");
                fixture.run_workload(20, 20 * MILLISECOND);
                // A machine that receives a relay or a log server closes its gateway.
                let gateway = fixture.cluster.map.list_feed_gateways()[0];
                fixture.clients.pin_subscribers(gateway);
            }
        }
        assert_eq!(get_counter(fixture, "simulated_expired_subscriptions"), 0);
    });
}

//! The leader recovers a log whose committed order names a body that no node has.

use folkring_book::{Operation, Revision, WriteRequest, WriteResult};
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, Workload};
use folkring_wire::batch::LogGeneration;
use folkring_wire::stripe::StripeMessage;
use folkring_wire::{Message, NodeId, Role};

use super::striped::list_log_servers;
use crate::fixture::{Fixture, expect_commit, run_configured_scenario};

fn run_striped_scenario(machine_count: usize, scenario: impl FnMut(&mut Fixture)) {
    run_configured_scenario(
        |config| {
            config.machine_count = machine_count;
            config.topology.core_counts = vec![1; machine_count];
            config.set_wide_layout(2, 0);
        },
        scenario,
    );
}

fn get_committed_revision(fixture: &Fixture) -> Revision {
    fixture.cluster.get_status(fixture.list_sequencers()[0]).unwrap().revision
}

fn get_generation(fixture: &Fixture) -> LogGeneration {
    LogGeneration::from_map_version(fixture.cluster.map.version)
}

/// Commits the order of the loop, of which no log server publishes a part. Then stops the proxies and the log servers that
/// have its body, and returns those servers with an earlier post and its result.
fn lose_body_of_loop(fixture: &mut Fixture) -> (Vec<NodeId>, WriteRequest, WriteResult) {
    let post = Operation::Post(Workload::create_terms(fixture.offers[0].member_id, 1));
    let (post, gateway) = (fixture.workload.create_request(post), fixture.gateways[0]);
    let results = [(); 2].map(|()| fixture.execute_write(&post, Some(gateway)));
    fixture.run_for(SECOND);
    let (servers, revision) = (list_log_servers(fixture), get_committed_revision(fixture));
    // Makes the loop the second batch of its proxy in a short time, which is a body.
    let warming_post = Operation::Post(Workload::create_terms(fixture.offers[0].member_id, 1));
    let warming_post = fixture.workload.create_request(warming_post);
    expect_commit(fixture.execute_write(&warming_post, Some(gateway)));
    let holders = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let recorded = holders.clone();
    fixture.intercept_messages(MessageFate::Drop, move |envelope| match &envelope.message {
        Message::Stripe(StripeMessage::StoreBody { body: Some(_), carrier, .. }) => {
            let mut holders = recorded.borrow_mut();
            if holders.is_empty() {
                holders.push(*carrier);
            }
            if holders.len() < 2 && envelope.to != holders[0] {
                holders.push(envelope.to);
            }
            !holders.contains(&envelope.to)
        }
        Message::Stripe(StripeMessage::FetchBodies(_)) => true,
        Message::FromPublisher(_) => servers.contains(&envelope.from),
        _ => false,
    });
    fixture.submit_proposal(Some(gateway));
    while get_committed_revision(fixture).0 < revision.0 + 2 {
        fixture.run_for(MILLISECOND / 10);
        assert!(fixture.cluster.now < 60 * SECOND, "the loop is not ordered");
    }
    fixture.cycle_power(fixture.cluster.list_nodes(Role::Proxy).into_iter().chain([gateway]));
    let holders = holders.take();
    holders.iter().for_each(|&server| fixture.cluster.crash_node(server, CrashKind::PowerLoss));
    fixture.cluster.network.clear_faults();
    let [result, _] = results;
    (holders, post, result)
}

fn replace_disks(fixture: &mut Fixture, servers: &[NodeId]) {
    for &server in servers {
        fixture.cluster.get_damaged_disk(server).wipe_disk();
        fixture.cluster.restart_node(server);
    }
}

fn run_until_next_generation(fixture: &mut Fixture) {
    let deadline = fixture.cluster.now + 60 * SECOND;
    while get_generation(fixture) == LogGeneration(0) {
        assert!(
            fixture.cluster.now < deadline,
            "no generation has started: {}",
            fixture.cluster.describe_nodes()
        );
        fixture.run_for(100 * MILLISECOND);
    }
}

fn run_until_sealed(fixture: &mut Fixture) {
    let deadline = fixture.cluster.now + 60 * SECOND;
    while !fixture.cluster.map.extension.is_log_sealed {
        assert!(fixture.run_next_event(deadline), "the log is not sealed");
    }
}

#[test]
fn leader_recovers_the_log_after_two_log_servers_have_lost_their_disks() {
    run_striped_scenario(3, |fixture| {
        let (holders, post, expected) = lose_body_of_loop(fixture);
        replace_disks(fixture, &holders);
        run_until_next_generation(fixture);
        assert_eq!(fixture.execute_write(&post, None), expected);
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn leader_recovers_the_log_while_the_machines_of_two_log_servers_stay_down() {
    run_striped_scenario(24, |fixture| {
        let (holders, post, expected) = lose_body_of_loop(fixture);
        let machine_ids = holders.iter().map(|&server| fixture.get_machine(server));
        for node_id in Vec::from_iter(machine_ids.flat_map(|id| fixture.cluster.list_machine_nodes(id))) {
            fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
        run_until_next_generation(fixture);
        assert_eq!(fixture.execute_write(&post, None), expected);
        fixture.run_for(2 * SECOND);
        let mut statuses = fixture.gateways.iter().filter_map(|&gateway| fixture.cluster.get_status(gateway));
        assert!(statuses.all(|status| status.is_healthy), "{}", fixture.cluster.describe_nodes());
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn command_starts_the_recovery_at_once_but_only_if_the_log_stalls() {
    run_striped_scenario(3, |fixture| {
        let error = fixture.execute_disk_acceptance().unwrap().unwrap_err();
        assert!(error.contains("is the leader"), "{error}");
        let (holders, ..) = lose_body_of_loop(fixture);
        replace_disks(fixture, &holders);
        fixture.run_for(3 * SECOND);
        let lost_revision = get_committed_revision(fixture);
        let acceptance = fixture.execute_disk_acceptance().unwrap().unwrap();
        assert_eq!(
            (acceptance.generation, acceptance.end.revision.next()),
            (LogGeneration(1), lost_revision)
        );
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn log_continues_if_a_log_server_returns_with_the_body_in_time() {
    run_striped_scenario(3, |fixture| {
        let (holders, ..) = lose_body_of_loop(fixture);
        let revision = get_committed_revision(fixture);
        fixture.run_for(15 * SECOND);
        holders.iter().for_each(|&server| fixture.cluster.restart_node(server));
        fixture.run_for(40 * SECOND);
        assert_eq!(get_generation(fixture), LogGeneration(0));
        assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
    });
}

/// The body returns after the seal. The replicas then follow the log again, but a leader may have surveyed them before.
#[test]
fn sealed_log_acknowledges_nothing_and_is_recovered_by_the_next_leader() {
    run_striped_scenario(3, |fixture| {
        let (holders, ..) = lose_body_of_loop(fixture);
        run_until_sealed(fixture);
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Recover { .. })
        });
        holders.iter().for_each(|&server| fixture.cluster.restart_node(server));
        fixture.change_leader();
        fixture.run_for(10 * SECOND);
        let request_index = fixture.submit_proposal(Some(fixture.gateways[1]));
        fixture.run_for(2 * SECOND);
        let result = fixture.clients.get_result(request_index);
        assert!(!matches!(result, Some(WriteResult::Committed(_))), "{result:?}");
        fixture.cluster.network.clear_faults();
        run_until_next_generation(fixture);
        fixture.assert_loop_cleared_once();
    });
}

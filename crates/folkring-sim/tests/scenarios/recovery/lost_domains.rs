//! After the loss of a failure domain with two of five sequencers, the others survive one more restart or failure.

use folkring_book::{Effect, MemberId, Offer, OfferTerms, Operation};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{CrashKind, MILLISECOND, SECOND, Workload};
use folkring_wire::{NodeId, Role};

use crate::fixture::{Fixture, expect_commit, run_configured_scenario, run_scenario};

const RESTART_WARNING: &str = "the next restart or failure of a sequencer's machine stops all writes";

/// Runs `scenario` on six machines that are never replaced, with the sequencers of zone 0 and then the other three.
fn run_domain_scenario(scenario: impl Fn(&mut Fixture, [NodeId; 2], [NodeId; 3])) {
    run_configured_scenario(
        |config| (config.machine_count, config.settings.replacement_delay_ms) = (6, u32::MAX.into()),
        |fixture| {
            let map = fixture.cluster.map.clone();
            let (lost, others): (Vec<_>, Vec<_>) =
                map.list_nodes(Role::Sequencer).partition(|&node_id| map.get_zone(node_id) == Some(0));
            fixture.run_for(SECOND);
            scenario(fixture, lost.try_into().unwrap(), others.try_into().unwrap());
        },
    );
}

fn stop_machines(fixture: &mut Fixture, sequencers: &[NodeId]) {
    for &sequencer in sequencers {
        for node_id in fixture.cluster.list_machine_nodes(fixture.get_machine(sequencer)) {
            fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
    }
}

fn start_machine(fixture: &mut Fixture, sequencer: NodeId) {
    for node_id in fixture.cluster.list_machine_nodes(fixture.get_machine(sequencer)) {
        fixture.cluster.restart_node(node_id);
    }
}

fn has_restart_warning(fixture: &mut Fixture) -> bool {
    let gateway = fixture.gateways.iter().copied().find(|&gateway| fixture.cluster.is_running(gateway));
    let result = fixture.execute_read(ReadRequest::ClusterStatus, gateway);
    let Ok(ReadResponse::ClusterStatus(status)) = result else { panic!("the status returned {result:?}") };
    assert!(status.leader.is_some(), "{status:?}");
    status.problems.iter().any(|problem| problem.starts_with(RESTART_WARNING))
}

#[test]
fn each_remaining_machine_can_restart_and_the_returning_sequencers_vote_again() {
    run_domain_scenario(|fixture, lost, others| {
        stop_machines(fixture, &lost);
        fixture.run_for(1_500 * MILLISECOND);
        assert!(has_restart_warning(fixture));
        fixture.run_for(2 * SECOND);
        assert!(!has_restart_warning(fixture));
        for sequencer in others {
            stop_machines(fixture, &[sequencer]);
            start_machine(fixture, sequencer);
            fixture.post_offers(3);
            fixture.run_for(SECOND);
        }
        fixture.cluster.clear_faults();
        fixture.wait_until_healthy();
        // Only a group of all five survives this.
        others[..2].iter().for_each(|&node_id| fixture.cluster.crash_node(node_id, CrashKind::PowerLoss));
        fixture.assert_loop_cleared_once();
    });
}

#[test]
fn group_grows_when_one_of_two_sequencers_returns_and_then_survives_two_more_failures() {
    run_domain_scenario(|fixture, lost, others| {
        stop_machines(fixture, &lost);
        fixture.run_for(4 * SECOND);
        start_machine(fixture, lost[0]);
        fixture.wait_until("the sequencer votes", |simulation| {
            simulation.cluster.get_status(lost[0]).is_some_and(|status| status.is_healthy)
        });
        for &sequencer in &others[..2] {
            assert!(!has_restart_warning(fixture));
            fixture.cluster.crash_node(sequencer, CrashKind::PowerLoss);
            fixture.run_for(4 * SECOND);
            fixture.post_offers(3);
        }
        assert!(has_restart_warning(fixture));
    });
}

#[test]
fn returning_sequencer_replaces_a_silent_one_of_three_voters() {
    run_domain_scenario(|fixture, lost, others| {
        stop_machines(fixture, &lost);
        fixture.run_for(4 * SECOND);
        fixture.cluster.crash_node(others[0], CrashKind::PowerLoss);
        fixture.run_for(4 * SECOND);
        assert!(has_restart_warning(fixture));
        start_machine(fixture, lost[0]);
        fixture.run_for(3 * SECOND);
        assert!(!has_restart_warning(fixture));
        fixture.cycle_power([others[1]]);
        fixture.assert_loop_cleared_once();
    });
}

/// The two that were cut off and the old disk are a majority of the five voters that they know.
#[test]
fn former_voters_and_an_old_disk_elect_no_leader() {
    run_domain_scenario(|fixture, lost, others| {
        let old_disk = fixture.cluster.hosts[&others[0]].disk.take_snapshot();
        fixture.intercept_messages(folkring_sim::MessageFate::Drop, move |envelope| {
            lost.contains(&envelope.from) || lost.contains(&envelope.to)
        });
        fixture.run_for(4 * SECOND);
        assert!(!has_restart_warning(fixture));
        let original = expect_commit(fixture.execute_proposal(None));
        others.iter().for_each(|&node_id| fixture.cluster.crash_node(node_id, CrashKind::PowerLoss));
        fixture.cluster.get_damaged_disk(others[0]).restore_snapshot(&old_disk);
        fixture.cluster.restart_node(others[0]);
        fixture.cluster.network.clear_faults();
        fixture.run_for(5 * SECOND);
        assert_eq!(fixture.cluster.find_leader(), None);
        fixture.cluster.clear_faults();
        assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
    });
}

#[test]
fn three_sequencers_keep_a_silent_voter_and_warn_of_the_next_restart() {
    run_scenario(|fixture| {
        assert!(!has_restart_warning(fixture));
        stop_machines(fixture, &[fixture.list_sequencers()[1]]);
        fixture.run_for(10 * SECOND);
        assert!(has_restart_warning(fixture));
    });
}

#[test]
fn two_wrong_clocks_of_five_do_not_become_a_majority_of_three_voters() {
    const DAY_MS: i64 = 86_400_000;
    for offset_ms in [DAY_MS, -DAY_MS] {
        run_domain_scenario(|fixture, lost, others| {
            for &sequencer in &others[..2] {
                let machine_id = fixture.get_machine(sequencer);
                fixture.cluster.clock_offsets_ms.insert(machine_id, offset_ms);
            }
            stop_machines(fixture, &lost);
            fixture.run_for(5 * SECOND);
            let expires_at = Some(fixture.cluster.get_true_time() + 3_600_000);
            let terms = OfferTerms { expires_at, ..Workload::create_terms(MemberId(999), 1) };
            let Effect::Offer(Offer { member_id, offer_id, .. }) =
                fixture.commit_operation(Operation::Post(terms))
            else {
                panic!("a post returned no offer")
            };
            fixture.commit_operation(Operation::Fill { member_id, offer_id, quantity: 1 });
            assert!(has_restart_warning(fixture), "offset_ms is {offset_ms}");
            let machine_id = fixture.get_machine(others[0]);
            fixture.cluster.clock_offsets_ms.remove(&machine_id);
            fixture.run_for(SECOND);
            assert!(!has_restart_warning(fixture), "offset_ms is {offset_ms}");
        });
    }
}

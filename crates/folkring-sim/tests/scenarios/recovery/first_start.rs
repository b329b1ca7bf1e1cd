//! A new cluster elects a leader without an operator, at whichever step of its first start a sequencer fails.
//!
//! The simulator also checks at each restart that the sequencer does not count its log as lost.

use folkring_sim::{CrashKind, MILLISECOND, Microseconds, SECOND, Simulation, SimulationConfig};
use folkring_wire::{NodeId, Role};

fn create_simulation(seed: u64, voter_count: usize, voter_index: usize) -> (Simulation, NodeId) {
    let simulation = Simulation::new(SimulationConfig::new(seed, voter_count, 1));
    let sequencers = simulation.cluster.list_nodes(Role::Sequencer);
    assert_eq!(sequencers.len(), voter_count);
    (simulation, sequencers[voter_index])
}

/// Returns each `(voter_count, voter_index)`. Of five voters, the first is elected and the others are alike.
fn list_voters() -> [(usize, usize); 5] {
    [(3, 0), (3, 1), (3, 2), (5, 0), (5, 4)]
}

fn has_first_start_ended(simulation: &Simulation) -> bool {
    let cluster = &simulation.cluster;
    let mut statuses = cluster.map.list_nodes(Role::Sequencer).map(|node_id| cluster.get_status(node_id));
    statuses.all(|status| status.is_some_and(|status| status.is_healthy))
}

/// Calls `inject_fault` one event of the sequencer later in each run.
fn inject_at_every_event(inject_fault: impl Fn(&mut Simulation, NodeId)) {
    for (voter_count, voter_index) in list_voters() {
        for event_count in 0.. {
            let (mut simulation, node_id) = create_simulation(0, voter_count, voter_index);
            let mut remaining_count = event_count;
            while remaining_count > 0 {
                simulation.run_next_event(Microseconds::MAX);
                remaining_count -= u32::from(simulation.cluster.last_active_node == node_id);
            }
            if has_first_start_ended(&simulation) {
                assert!(event_count > 20, "the first start took only {event_count} events");
                break;
            }
            println!("voter {voter_index} of {voter_count}, event_count {event_count}");
            inject_fault(&mut simulation, node_id);
            simulation.cluster.clear_faults();
            simulation.wait_until_healthy();
            simulation.post_offers(1);
        }
    }
}

#[test]
fn sequencer_may_lose_power_at_every_event_of_the_first_start() {
    inject_at_every_event(|simulation, node_id| simulation.cluster.crash_node(node_id, CrashKind::PowerLoss));
}

#[test]
fn all_sequencers_may_lose_power_at_every_event_of_the_first_start() {
    inject_at_every_event(|Simulation { cluster, .. }, _| {
        for node_id in cluster.list_nodes(Role::Sequencer) {
            cluster.crash_node(node_id, CrashKind::PowerLoss);
        }
    });
}

#[test]
fn sequencer_may_be_paused_and_then_resumed_or_killed_at_every_event_of_the_first_start() {
    for is_killed in [false, true] {
        inject_at_every_event(|simulation, node_id| {
            simulation.cluster.set_paused(node_id, true);
            simulation.run_for(SECOND);
            if is_killed {
                simulation.cluster.crash_node(node_id, CrashKind::Kill);
            }
        });
    }
}

/// The next process can find a record that the crashed one did not sync, so the power is cut once it has opened its log.
/// The seed selects the kind of the first crash, and the unsynced writes that survive.
#[test]
fn sequencer_may_crash_at_every_disk_operation_of_the_first_start_and_lose_power_after_its_restart() {
    for (seed, (voter_count, voter_index)) in (0..20).zip(list_voters().into_iter().cycle()) {
        for operation_count in 0.. {
            let (mut simulation, node_id) = create_simulation(seed, voter_count, voter_index);
            simulation.cluster.get_faulty_disk(node_id).crash_after_operations(operation_count);
            let has_crashed = |simulation: &Simulation| {
                simulation.cluster.collect_counters().contains_key("simulated_node_stops")
            };
            simulation.wait_until("the sequencer crashes or the first start ends", |simulation| {
                has_crashed(simulation) || has_first_start_ended(simulation)
            });
            if !has_crashed(&simulation) {
                assert!(operation_count > 5, "the first start took only {operation_count} disk operations");
                break;
            }
            println!("seed {seed}, operation_count {operation_count}");
            while !simulation.cluster.is_running(node_id) {
                simulation.run_next_event(Microseconds::MAX);
            }
            simulation.cluster.crash_node(node_id, CrashKind::PowerLoss);
            simulation.run_for(MILLISECOND);
            simulation.cluster.clear_faults();
            simulation.wait_until_healthy();
            simulation.post_offers(1);
        }
    }
}

/// Two new sequencers cannot tell a new cluster from one in which the third has committed entries with one of them, before
/// that one was initialized again.
#[test]
fn new_cluster_waits_for_its_third_sequencer_and_names_it() {
    for voter_index in 0..3 {
        let (mut simulation, absent) = create_simulation(0, 3, voter_index);
        simulation.cluster.crash_node(absent, CrashKind::PowerLoss);
        simulation.run_for(10 * SECOND);
        assert_eq!(simulation.cluster.collect_counters().get("sequencer_elections_won"), None);
        let running = simulation.cluster.list_nodes(Role::Sequencer)[(voter_index + 1) % 3];
        let detail = simulation.cluster.get_status(running).unwrap().detail;
        assert!(detail.contains(&format!("sequencer node {absent} is unreachable")), "{detail}");
        simulation.cluster.clear_faults();
        simulation.wait_until_healthy();
        simulation.post_offers(1);
    }
}

//! Machines that stall lengthen the path of a load near the plan. See `journal/refusals-after-a-takeover.md`.

use folkring_sim::{MILLISECOND, SECOND};
use folkring_wire::Role;

use super::load_run::LoadRun;
use super::takeovers::{PEAK_RATE, pause_machine};

/// At 1.5 times the base load, the writes that pass the stale filter are 70% of the planned requests.
pub fn start_run_near_plan(seed: u64, is_wide: bool) -> LoadRun {
    let mut run = LoadRun::start_custom_cluster(seed, 1, |config| {
        config.topology.plan.load.requests_per_s = PEAK_RATE as u64 * 1_000 * 10 / 7;
        if is_wide {
            config.set_wide_layout(2, 2);
        }
    });
    run.set_cost(Role::Sequencer, 60);
    run.offer_load(PEAK_RATE, 2_500);
    run
}

/// Each remaining machine loses `stolen_share` of its time, and its packets are `delay_ms` late, after the leader's zone has failed.
fn count_refusals(mut run: LoadRun, stolen_share: f64, delay_ms: u64) -> u64 {
    let cluster = &mut run.fixture.cluster;
    let (map, interval) = (cluster.map.clone(), cluster.now..cluster.now + 5 * SECOND);
    let zone = map.get_zone(cluster.find_leader().unwrap());
    for (&machine_id, machine) in &map.machines {
        if Some(machine.zone) == zone {
            pause_machine(cluster, machine_id);
        } else {
            cluster.network.add_stalls(machine_id, interval.clone(), stolen_share);
            cluster.network.machine_delays.insert(machine_id, delay_ms * MILLISECOND);
        }
    }
    run.fixture.gateways.retain(|&gateway| map.get_zone(gateway) != zone);
    run.offer_load(PEAK_RATE, 3_500);
    run.print_timeline(&format!("stolen_share {stolen_share}, delay_ms {delay_ms}"));
    run.get_counter("gateway_overload_refusals")
}

fn verify_loss_of_leaders_zone(run: LoadRun, stolen_share: f64, delay_ms: u64) {
    assert_eq!(count_refusals(run, stolen_share, delay_ms), 0, "the gateways refused writes");
}

#[test]
fn loss_of_the_leaders_zone_among_machines_that_stall_causes_no_refusal() {
    verify_loss_of_leaders_zone(start_run_near_plan(3, false), 0.3, 3);
}

#[test]
fn loss_of_the_leaders_zone_among_machines_that_lose_40_percent_causes_no_refusal() {
    verify_loss_of_leaders_zone(start_run_near_plan(5, false), 0.4, 0);
}

/// Of these seeds, 3 and 6 once had a backlog that never ended, and the others took it for a congestion.
#[test]
fn loss_of_the_leaders_zone_among_machines_that_stall_causes_no_refusal_on_the_wide_path() {
    for seed in [3, 6, 8, 9] {
        verify_loss_of_leaders_zone(start_run_near_plan(seed, true), 0.3, 3);
    }
}

/// The leader is 60% busy, so the backlog of the gap takes about 0.6 s to drain.
#[test]
fn backlog_of_a_long_gap_causes_no_refusal() {
    for seed in [0, 1] {
        let mut run = start_run_near_plan(seed, true);
        run.set_cost(Role::Sequencer, 100);
        let cluster = &mut run.fixture.cluster;
        let (map, leader) = (cluster.map.clone(), cluster.find_leader().unwrap());
        for &machine_id in map.machines.keys() {
            cluster.network.add_stalls(machine_id, cluster.now..cluster.now + 5 * SECOND, 0.05);
        }
        run.offer_load(PEAK_RATE, 1_200);
        for (is_paused, duration_ms) in [(true, 400), (false, 2_000)] {
            let cluster = &mut run.fixture.cluster;
            map.list_nodes(Role::Sequencer)
                .for_each(|node_id| cluster.set_paused(node_id, is_paused || node_id == leader));
            run.offer_load(PEAK_RATE, duration_ms);
        }
        run.print_timeline("long gap");
        assert_eq!(run.get_counter("gateway_overload_refusals"), 0, "seed {seed}");
    }
}

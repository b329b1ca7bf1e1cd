//! What the failure of one machine or zone costs at 1.5 times the ordinary load, and that noise causes no storm of takeovers.
//!
//! Run with `--nocapture` for the simulated figures in `journal/cheap-takeover.md`.

use folkring_gateway::ReadRequest;
use folkring_sim::{BudgetRun, Cluster, CrashKind, MILLISECOND, SECOND, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{MachineId, Role};

use super::faults::{cut_off_machine, cut_power};
use super::load_run::{LoadRun, ORDINARY_RATE};
use crate::fixture::Fixture;

pub const PEAK_RATE: usize = ORDINARY_RATE * 3 / 2;

pub fn pause_machine(cluster: &mut Cluster, machine_id: MachineId) {
    cluster.list_machine_nodes(machine_id).into_iter().for_each(|node_id| cluster.set_paused(node_id, true));
}

fn get_leader_machine(run: &LoadRun) -> MachineId {
    let cluster = &run.fixture.cluster;
    cluster.hosts[&cluster.find_leader().unwrap()].machine_id
}

/// A real leader carries about four times scale 1.
pub fn start_run(seed: u64) -> LoadRun {
    let mut run = LoadRun::start_large_cluster(seed, 1);
    run.set_cost(Role::Sequencer, 60);
    run.offer_load(PEAK_RATE, 1_200 + seed % 20);
    run
}

/// Returns the longest time without a commit in the next second, and the p99 of the writes that start in it.
fn measure_impact(run: &mut LoadRun, title: &str) -> (u64, u64) {
    let start_ms = run.now_ms;
    run.offer_load(PEAK_RATE, 1_300);
    let (gap_ms, p99_ms) =
        (run.find_longest_gap_ms(start_ms), run.get_p99_ms(start_ms..start_ms + 1_000, false));
    let [takeover_count, refusal_count] =
        ["sequencer_takeovers", "gateway_overload_refusals"].map(|name| run.get_counter(name));
    println!(
        "{title}: gap {gap_ms} ms, p99 {p99_ms} ms, {takeover_count} takeovers, {refusal_count} refusals"
    );
    (gap_ms, p99_ms)
}

#[test]
pub fn leader_that_dies_pauses_or_is_cut_off_costs_at_most_100_ms() {
    // No takeover is needless, so none lengthens the timeout of the next.
    let mut run = start_run(0);
    for fail_machine in [pause_machine, cut_off_machine, cut_power] {
        run.fixture.cluster.clear_faults();
        run.offer_load(PEAK_RATE, 1_000);
        let machine_id = get_leader_machine(&run);
        fail_machine(&mut run.fixture.cluster, machine_id);
        let (gap_ms, p99_ms) = measure_impact(&mut run, "failed leader");
        assert!(gap_ms <= 100 && p99_ms <= 150);
    }
}

#[test]
pub fn leader_whose_packets_become_60_ms_late_is_replaced_without_a_refusal() {
    let mut run = start_run(0);
    let machine_id = get_leader_machine(&run);
    run.fixture.cluster.network.machine_delays.insert(machine_id, 60 * MILLISECOND);
    let (gap_ms, p99_ms) = measure_impact(&mut run, "delayed leader");
    assert!(gap_ms <= 100 && p99_ms <= 150 && run.get_counter("gateway_overload_refusals") == 0);
}

#[test]
pub fn leader_that_stalls_for_250_ms_in_every_second_is_replaced_once() {
    let mut run = start_run(0);
    let (leader, start_ms) = (run.fixture.cluster.find_leader().unwrap(), run.now_ms);
    for (is_paused, duration_ms) in [(true, 250), (false, 750)].repeat(3) {
        run.fixture.cluster.set_paused(leader, is_paused);
        run.offer_load(PEAK_RATE, duration_ms);
    }
    assert_eq!(run.get_counter("sequencer_elections_won"), 2);
    assert!(run.get_p99_ms(start_ms + 300..run.now_ms - 100, false) <= 50);
}

/// Some voters have ended their suspicion while others are about to vote.
#[test]
pub fn stall_of_about_one_timeout_costs_at_most_100_ms() {
    let mut election_counts = Vec::new();
    for stall_ms in (38..54).step_by(2) {
        let mut run = start_run(stall_ms);
        let (leader, start_ms) = (run.fixture.cluster.find_leader().unwrap(), run.now_ms);
        for (is_paused, duration_ms) in [(true, stall_ms), (false, 200)] {
            run.fixture.cluster.set_paused(leader, is_paused);
            run.offer_load(PEAK_RATE, duration_ms);
        }
        let gap_ms = run.find_longest_gap_ms(start_ms);
        election_counts.push(run.get_counter("sequencer_elections_won"));
        println!("stall of {stall_ms} ms: gap {gap_ms} ms, {election_counts:?}");
        let p99_ms = run.get_p99_ms(start_ms..start_ms + 100, false);
        assert!(gap_ms <= 100 && p99_ms <= 125, "stall_ms {stall_ms}, gap_ms {gap_ms}, p99_ms {p99_ms}");
    }
    assert!(election_counts.contains(&1) && election_counts.contains(&2), "{election_counts:?}");
}

#[test]
pub fn stalls_that_recur_under_every_leader_cause_few_takeovers() {
    let mut run = LoadRun::start_large_cluster(0, 1);
    for _ in 0..20 {
        run.offer_load(1, 400);
        let leader = run.fixture.cluster.find_leader().unwrap();
        run.fixture.cluster.set_paused(leader, true);
        run.offer_load(1, 100);
        run.fixture.cluster.set_paused(leader, false);
    }
    assert_eq!(run.get_counter("sequencer_takeovers"), 2);
}

#[test]
pub fn dead_node_is_replaced_although_stalls_end_each_term_before_the_replacement_delay() {
    let mut run = BudgetRun::new(40, 0.01);
    let proxy = run.simulation.cluster.list_nodes(Role::Proxy)[0];
    run.simulation.cluster.crash_node(proxy, CrashKind::PowerLoss);
    for _ in 0..2 {
        run.measure_traffic(15 * SECOND);
        let leader = run.simulation.cluster.find_leader().unwrap();
        run.simulation.cluster.set_paused(leader, true);
        run.measure_traffic(250 * MILLISECOND);
        run.simulation.cluster.set_paused(leader, false);
    }
    run.measure_traffic(8 * SECOND);
    assert_eq!(crate::slow_nodes::get_counter(&run, "sequencer_takeovers"), 2);
    assert!(!run.simulation.cluster.map.nodes.contains_key(&proxy));
}

#[test]
pub fn pauses_between_writes_cause_no_suspicion() {
    let mut run = LoadRun::start_large_cluster(0, 1);
    for pause_ms in [30, 100, 450, 550, 950, 1_500] {
        run.offer_load(1, 1);
        run.offer_load(0, pause_ms);
    }
    assert_eq!(run.get_counter("sequencer_suspicions"), 0);
}

#[test]
pub fn follower_that_catches_up_does_not_suspect_the_leader() {
    let mut config = SimulationConfig::new(0, 9, 1);
    (config.settings.catch_up_bytes_per_s, config.settings.window_entries) = (50_000, 1 << 16);
    let mut run = LoadRun::from_fixture(Fixture::new(config));
    let machine_id = run.fixture.get_machine(run.fixture.list_sequencers()[1]);
    cut_off_machine(&mut run.fixture.cluster, machine_id);
    run.offer_load(2, 1_500);
    run.fixture.cluster.network.clear_faults();
    run.offer_load(2, 300);
    let initial_count = run.get_counter("sequencer_suspicions");
    run.offer_load(2, 1_000);
    let revisions = run
        .fixture
        .list_sequencers()
        .into_iter()
        .map(|node_id| run.fixture.cluster.get_status(node_id).unwrap().revision.0);
    assert!(
        revisions.min().unwrap() + 200 < run.fixture.cluster.log.get_last_revision().0,
        "no follower lags"
    );
    assert_eq!(run.get_counter("sequencer_suspicions"), initial_count);
}

#[test]
pub fn noisy_machines_and_distant_zones_cause_no_storm_of_takeovers() {
    for (stolen_share, round_trip_ms) in [(0.3, 0), (0.0, 22), (0.15, 22)] {
        let mut run = LoadRun::start_large_cluster(0, 1);
        let Cluster { map, network, now, .. } = &mut run.fixture.cluster;
        for (&sender, machine) in &map.machines {
            let remote = map.machines.iter().filter(|(_, other)| other.zone != machine.zone);
            network
                .link_delays
                .extend(remote.map(|(&recipient, _)| ((sender, recipient), round_trip_ms * MILLISECOND / 2)));
            if stolen_share > 0.0 {
                network.add_stalls(sender, *now..*now + 10 * SECOND, stolen_share);
            }
        }
        run.offer_load(1, 6_500);
        let counts = ["sequencer_takeovers", "sequencer_suspicions"].map(|name| run.get_counter(name));
        println!(
            "stolen_share {stolen_share}, round trip {round_trip_ms} ms: takeovers and suspicions {counts:?}"
        );
        assert!(counts[0] <= u64::from(stolen_share > 0.0));
        run.offer_load(PEAK_RATE, 1_500);
        let machine_id = get_leader_machine(&run);
        cut_power(&mut run.fixture.cluster, machine_id);
        assert!(measure_impact(&mut run, "then the leader fails").0 <= 250);
    }
}

/// No other sequencer is faster, so a change of leader does not help.
#[test]
pub fn busy_leader_whose_commits_become_slow_causes_no_refusal() {
    for delay_ms in [15, 30] {
        let mut run = LoadRun::start_large_cluster(0, 1);
        run.set_cost(Role::Sequencer, 180);
        run.offer_load(ORDINARY_RATE, 2_500);
        let cluster = &mut run.fixture.cluster;
        for node_id in cluster.list_nodes(Role::Sequencer) {
            cluster.network.machine_delays.insert(cluster.hosts[&node_id].machine_id, delay_ms * MILLISECOND);
        }
        run.offer_load(ORDINARY_RATE, 2_500);
        run.print_timeline(&format!(
            "sequencers {delay_ms} ms late, {} refusals",
            run.get_counter("gateway_overload_refusals")
        ));
        assert_eq!(run.get_counter("gateway_overload_refusals"), 0);
    }
}

#[test]
pub fn proxy_that_dies_or_pauses_keeps_the_p99_within_150_ms() {
    for (seed, fail_machine) in (0..).zip([cut_power, pause_machine, cut_off_machine]) {
        let mut run = start_run(seed);
        let cluster = &mut run.fixture.cluster;
        fail_machine(cluster, cluster.hosts[&cluster.find_busiest_proxy().unwrap()].machine_id);
        assert!(measure_impact(&mut run, "failed proxy").1 <= 150);
    }
}

/// The followers of one failure domain can supply the storage of two zones, and one can be the other's alternate.
#[test]
pub fn two_followers_that_fail_together_cost_at_most_200_ms() {
    for ranks in [[0, 1], [0, 3]] {
        let mut run = start_run(0);
        let cluster = &mut run.fixture.cluster;
        let leader = cluster.find_leader().unwrap();
        for follower in ranks.map(|rank| cluster.map.select_follower(rank, leader)) {
            cut_power(cluster, cluster.hosts[&follower].machine_id);
        }
        let revision = cluster.log.get_last_revision();
        run.offer_load(PEAK_RATE, 200);
        let cluster = &run.fixture.cluster;
        let mut gateways =
            cluster.map.list_nodes(Role::Gateway).filter_map(|gateway| cluster.get_status(gateway));
        assert!(
            gateways.all(|status| status.revision.0 > revision.0 + 100),
            "a feed stalls after ranks {ranks:?}"
        );
        let gap_ms = run.find_longest_gap_ms(run.now_ms - 200);
        println!("followers {ranks:?} fail: gap {gap_ms} ms");
        assert!(gap_ms <= 150);
    }
}

#[test]
pub fn zone_that_fails_costs_at_most_200_ms_and_its_return_no_refusal() {
    for zone in 0..3 {
        let mut run = start_run(zone.into());
        let cluster = &mut run.fixture.cluster;
        let map = cluster.map.clone();
        map.machines
            .iter()
            .filter(|(_, machine)| machine.zone == zone)
            .for_each(|(&id, _)| pause_machine(cluster, id));
        run.fixture.gateways.retain(|&gateway| map.get_zone(gateway) != Some(zone));
        let (gap_ms, p99_ms) = measure_impact(&mut run, &format!("zone {zone} fails"));
        run.offer_load(PEAK_RATE, 2_000);
        map.nodes.keys().for_each(|&node_id| run.fixture.cluster.set_paused(node_id, false));
        let (_, return_p99_ms) = measure_impact(&mut run, "and returns");
        assert!(gap_ms <= 200 && p99_ms <= 300 && return_p99_ms <= 50);
        assert_eq!(run.get_counter("gateway_overload_refusals"), 0);
    }
}

/// The leader's zone fails while a follower is being replaced. If that one takes over, it later leaves the group without a handover.
#[test]
#[should_panic(expected = "a second gap")]
fn known_issue_successor_that_is_being_replaced_causes_a_second_election() {
    let gaps_ms = [0, 1, 2, 3].map(|rank| {
        let mut run = start_run(0);
        let leader = run.fixture.cluster.find_leader().unwrap();
        let map = run.fixture.cluster.map.clone();
        let machine_id = run.fixture.get_machine(map.select_follower(rank, leader));
        let zone = map.get_zone(leader).unwrap();
        run.fixture
            .execute_read(ReadRequest::Admin(AdminCommand::DrainMachine { machine_id }), None)
            .unwrap();
        for (&machine_id, _) in map.machines.iter().filter(|(_, machine)| machine.zone == zone) {
            pause_machine(&mut run.fixture.cluster, machine_id);
        }
        run.fixture.gateways.retain(|&gateway| map.get_zone(gateway) != Some(zone));
        run.offer_load(1, 500);
        let start_ms = run.now_ms;
        run.offer_load(1, 8_000);
        run.find_longest_gap_ms(start_ms)
    });
    assert!(gaps_ms.iter().all(|&gap_ms| gap_ms <= 200), "a second gap exceeds 200 ms: {gaps_ms:?}");
}

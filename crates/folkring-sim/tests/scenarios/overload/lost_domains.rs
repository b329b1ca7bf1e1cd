//! The voters and the jobs after the loss of the leader's failure domain. See `journal/lost-leader-domain.md`.

use folkring_gateway::ReadRequest;
use folkring_sim::{BudgetRun, SECOND};
use folkring_wire::Role;
use folkring_wire::admin::AdminCommand;

use super::load_run::LoadRun;
use super::takeovers::{PEAK_RATE, pause_machine, start_run};
use crate::fixture::Fixture;

/// The failure of two voters of five makes the successor of a replaced one necessary for a quorum.
#[test]
pub fn learner_replaces_a_live_voter_only_when_it_no_longer_lags() {
    let mut config = BudgetRun::build_config(40);
    (config.settings.catch_up_bytes_per_s, config.settings.batch_interval_us) = (100_000, 5_000);
    let mut run = LoadRun::from_fixture(Fixture::new(config));
    run.offer_load(2, 3_000);
    let old_voters = run.fixture.list_sequencers();
    let command = AdminCommand::DrainMachine { machine_id: run.fixture.get_machine(old_voters[4]) };
    run.fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    while run.fixture.cluster.map.nodes.contains_key(&old_voters[4]) {
        run.offer_load(2, 10);
        assert!(run.now_ms < 60_000, "the drained sequencer is still in the map");
    }
    let cluster = &mut run.fixture.cluster;
    let sequencers = cluster.list_nodes(Role::Sequencer);
    let successor = sequencers.into_iter().find(|node_id| !old_voters.contains(node_id)).unwrap();
    let lag = cluster.log.get_last_revision().0 - cluster.get_status(successor).unwrap().revision.0;
    // Without a limit, the simulator transfers any backlog in a few round trips.
    cluster.network.limit_bandwidth(cluster.hosts[&successor].machine_id, 12.0);
    assert_eq!(cluster.find_leader(), Some(old_voters[0]));
    old_voters[..2].iter().for_each(|&node_id| cluster.set_paused(node_id, true));
    let start_ms = run.now_ms;
    run.offer_load(2, 1_000);
    let gap_ms = run.find_longest_gap_ms(start_ms);
    println!("lag of {lag} revisions, gap {gap_ms} ms");
    assert!(gap_ms <= 150, "the quorum waited for the new voter: lag of {lag} revisions, gap_ms {gap_ms}");
}

fn pause_zone(run: &mut LoadRun, zone: u8) {
    let cluster = &mut run.fixture.cluster;
    let map = cluster.map.clone();
    let lost_machines = map.machines.iter().filter(|(_, machine)| machine.zone == zone);
    lost_machines.for_each(|(&machine_id, _)| pause_machine(cluster, machine_id));
    run.fixture.gateways = map.list_write_gateways();
    run.fixture.gateways.retain(|&gateway| map.get_zone(gateway) != Some(zone));
}

fn get_leader_zone(run: &LoadRun) -> u8 {
    let cluster = &run.fixture.cluster;
    cluster.map.get_zone(cluster.find_leader().unwrap()).unwrap()
}

fn count_jobs(run: &LoadRun, zone: u8, job: &str) -> usize {
    let map = &run.fixture.cluster.map;
    map.nodes.keys().filter(|&&id| map.get_zone(id) == Some(zone) && map.describe_job(id) == job).count()
}

fn wait_until_zone_has_no_job(run: &mut LoadRun, zone: u8, job: &str) {
    while count_jobs(run, zone, job) > 0 {
        run.offer_load(1, 100);
        assert!(run.now_ms < 20_000, "zone {zone} still has a {job} under the first leader");
    }
    run.offer_load(PEAK_RATE, 1_200);
    assert_eq!(count_jobs(run, zone, job), 0);
}

/// Observes the map until the new leader has judged every machine.
fn assert_zone_gets_no_job(run: &mut LoadRun, zone: u8, job: &str) {
    for _ in 0..2 * run.fixture.cluster.config.settings.health_timeout_ms / 100 {
        run.offer_load(1, 100);
        assert_eq!(
            count_jobs(run, zone, job),
            0,
            "the new leader gave zone {zone} a {job} at {} ms",
            run.now_ms
        );
    }
}

/// Both proxies of one zone are slow, so the first leader has activated a spare in another zone.
#[test]
pub fn new_leader_activates_no_proxy_that_its_predecessor_found_slow() {
    let mut run = start_run(0);
    let leader_zone = get_leader_zone(&run);
    let slow_zone = (leader_zone + 1) % 3;
    let cluster = &mut run.fixture.cluster;
    for proxy in cluster.list_nodes(Role::Proxy) {
        if cluster.map.get_zone(proxy) == Some(slow_zone) {
            let interval = cluster.now..cluster.now + 30 * SECOND;
            cluster.network.add_stalls(cluster.hosts[&proxy].machine_id, interval, 0.5);
        }
    }
    wait_until_zone_has_no_job(&mut run, slow_zone, "proxy");
    pause_zone(&mut run, leader_zone);
    run.offer_load(PEAK_RATE, 100);
    assert_zone_gets_no_job(&mut run, slow_zone, "proxy");
}

#[test]
pub fn new_leader_selects_no_write_gateway_in_a_lost_zone() {
    let mut run = start_run(0);
    let lost_zone = (get_leader_zone(&run) + 1) % 3;
    pause_zone(&mut run, lost_zone);
    wait_until_zone_has_no_job(&mut run, lost_zone, "write gateway");
    let leader = run.fixture.cluster.find_leader().unwrap();
    for (is_paused, duration_ms) in [(true, 150), (false, 10)] {
        run.fixture.cluster.set_paused(leader, is_paused);
        run.offer_load(PEAK_RATE, duration_ms);
    }
    assert_zone_gets_no_job(&mut run, lost_zone, "write gateway");
    assert_ne!(run.fixture.cluster.find_leader(), Some(leader));
}

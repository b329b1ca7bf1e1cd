//! The waves of a rolling restart, on the layouts that the capacity model derives.

use std::collections::{BTreeMap, BTreeSet};

use folkring_topology::{TopologyOptions, plan_cluster, plan_restart_wave};
use folkring_wire::map::Load;
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};

/// With 25 s for each, 1,000 machines restart within five minutes.
const MAX_WAVE_COUNT: usize = 12;

fn build_map(machine_count: usize, core_count: u16, scale: u64) -> ClusterMap {
    let mut options = TopologyOptions { core_counts: vec![core_count; machine_count], ..Default::default() };
    options.plan.load = Load::from_scale(scale);
    plan_cluster(vec![Default::default(); machine_count], &options).unwrap()
}

fn list_waves(map: &ClusterMap, leader: NodeId) -> Vec<Vec<MachineId>> {
    let (mut pending, mut waves) = (BTreeSet::from_iter(map.machines.keys().copied()), Vec::new());
    while !pending.is_empty() {
        let wave = plan_restart_wave(map, &pending, Some(leader));
        assert!(!wave.is_empty() && wave.iter().all(|machine_id| pending.remove(machine_id)), "{wave:?}");
        waves.push(wave);
    }
    waves
}

fn assert_wave_is_safe(map: &ClusterMap, wave: &[MachineId]) {
    let is_down = |node_id: &NodeId| wave.contains(&map.nodes[node_id].machine_id);
    assert_eq!(BTreeSet::from_iter(wave.iter().map(|machine_id| map.machines[machine_id].zone)).len(), 1);
    let mut jobs = BTreeMap::<_, Vec<_>>::new();
    for (&node_id, spec) in &map.nodes {
        jobs.entry((spec.role, map.describe_job(node_id))).or_default().push(node_id);
        let relays = Vec::from_iter(spec.log_sources.iter().filter_map(|source| source.as_relay()));
        for routes in [&relays, &spec.request_targets] {
            let machine_ids = routes.iter().filter(|id| is_down(id)).map(|id| map.nodes[id].machine_id);
            assert!(
                BTreeSet::from_iter(machine_ids).len() <= 1,
                "node {node_id} loses {routes:?} to {wave:?}"
            );
        }
    }
    for ((role, job), node_ids) in jobs {
        let is_copy = matches!(role, Role::Sequencer | Role::Shard(_) | Role::LogServer(_) | Role::Cache(_));
        let down_machines =
            BTreeSet::from_iter(node_ids.iter().filter(|id| is_down(id)).map(|id| map.nodes[id].machine_id));
        let max_count = if is_copy { 1 } else { node_ids.len().div_ceil(6) };
        assert!(down_machines.len() <= max_count, "{job} {role:?} loses {down_machines:?}");
    }
}

#[test]
fn every_layout_restarts_in_few_safe_waves_with_the_leader_after_its_followers() {
    let small =
        [(3, 8, 1), (4, 1, 1), (5, 1, 1), (9, 8, 10), (25, 1, 1), (100, 1, 1), (100, 1, 7), (300, 1, 10)];
    let large = [(1_000, 1, 1), (1_000, 1, 10), (1_000, 1, 20), (1_000, 1, 30), (1_000, 8, 30)];
    for (machine_count, core_count, scale) in small.into_iter().chain(large) {
        let map = build_map(machine_count, core_count, scale);
        let sequencers = Vec::from_iter(map.list_nodes(Role::Sequencer));
        for &leader in &sequencers[..3] {
            let waves = list_waves(&map, leader);
            let sizes = Vec::from_iter(waves.iter().map(Vec::len));
            println!("{machine_count} machines with {core_count} cores at scale {scale}: {sizes:?}");
            waves.iter().for_each(|wave| assert_wave_is_safe(&map, wave));
            let find_wave =
                |id: &&NodeId| waves.iter().position(|wave| wave.contains(&map.nodes[id].machine_id));
            assert_eq!(sequencers.iter().max_by_key(find_wave), Some(&leader));
            assert!(waves.len() <= MAX_WAVE_COUNT, "{sizes:?}");
        }
    }
}

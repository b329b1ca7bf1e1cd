//! Properties of the derived topology at every size.

use std::collections::{BTreeMap, BTreeSet};

use folkring_topology::{TopologyError, TopologyOptions, collect_relayed_slots, plan_cluster};
use folkring_wire::map::{Load, LogSource, MachineAddress};
use folkring_wire::{ClusterMap, NodeId, Role};

fn plan_machines(machine_count: usize, domain_count: usize) -> Result<ClusterMap, TopologyError> {
    let build_address = |index| MachineAddress {
        failure_domain: format!("rack{}", index % domain_count),
        ..Default::default()
    };
    plan_cluster((0..machine_count).map(build_address).collect(), &TopologyOptions::default())
}

fn get_domain(map: &ClusterMap, node_id: NodeId) -> &str {
    &map.machines[&map.nodes[&node_id].machine_id].address.failure_domain
}

#[test]
fn losing_one_failure_domain_leaves_every_group_a_majority() {
    for machine_count in (3..=64).chain([100, 1000]) {
        for domain_count in [3, 4, 7] {
            let map = plan_machines(machine_count, domain_count).unwrap();
            for shard in &map.shards {
                assert_eq!(
                    shard
                        .replicas
                        .iter()
                        .map(|&replica| get_domain(&map, replica))
                        .collect::<BTreeSet<_>>()
                        .len(),
                    3
                );
            }
            let domains: Vec<_> =
                map.list_nodes(Role::Sequencer).map(|node_id| get_domain(&map, node_id)).collect();
            for domain in &domains {
                assert!(domains.iter().filter(|other| *other == domain).count() * 2 < domains.len());
            }
        }
    }
}

fn count_sequencer_machines(map: &ClusterMap) -> usize {
    let machine_ids = map.list_nodes(Role::Sequencer).map(|node_id| map.nodes[&node_id].machine_id);
    machine_ids.collect::<BTreeSet<_>>().len()
}

#[test]
fn five_machines_have_five_sequencers() {
    for (machine_count, domain_count) in (3..25).flat_map(|count| (1..8).map(move |domains| (count, domains)))
    {
        let map = plan_machines(machine_count, domain_count).unwrap();
        assert_eq!(count_sequencer_machines(&map), if machine_count < 5 { 3 } else { 5 });
    }
}

#[test]
fn uneven_failure_domains_have_five_sequencers_unless_one_domain_would_hold_three() {
    for (domains, expected) in [("aaabc", 3), ("aaaaabc", 3), ("aaaabbc", 5), ("aaaabcd", 5), ("aaaab", 5)] {
        let build_address = |name: char| MachineAddress { failure_domain: name.into(), ..Default::default() };
        let map = plan_cluster(domains.chars().map(build_address).collect(), &TopologyOptions::default());
        assert_eq!(count_sequencer_machines(&map.unwrap()), expected, "{domains}");
    }
}

#[test]
fn fan_out_does_not_grow_with_the_cluster() {
    for machine_count in [3, 19, 20, 33, 50, 100, 299, 300, 600, 1000] {
        let map = plan_machines(machine_count, 3).unwrap();
        let (mut subscribers, mut submitters) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
        for spec in map.nodes.values().filter(|spec| !matches!(spec.role, Role::Shard(_))) {
            spec.log_sources
                .first()
                .inspect(|source| *subscribers.entry(format!("{source:?}")).or_default() += 1);
        }
        for gateway in map.list_write_gateways() {
            *submitters.entry(map.nodes[&gateway].request_targets[0]).or_default() += 1;
        }
        // Without relays, the gateways and proxies are divided among the followers.
        let sequencer_counts =
            subscribers.iter().filter(|(source, _)| !source.starts_with("Relay")).map(|(_, &count)| count);
        let direct_count =
            if machine_count < 50 { sequencer_counts.max().unwrap() } else { sequencer_counts.sum() };
        assert!(
            direct_count <= 9 && subscribers.get("Leader").is_none_or(|&count| count <= 3),
            "{machine_count} machines: {subscribers:?}"
        );
        assert!(
            subscribers.values().chain(submitters.values()).all(|&count| count <= 18),
            "{machine_count} machines"
        );
    }
}

#[test]
fn rejects_fewer_than_three_machines() {
    assert_eq!(plan_machines(2, 3), Err(TopologyError::MachineCount(2)));
}

#[test]
fn children_of_a_failed_relay_use_different_alternates() {
    let map = plan_machines(1000, 3).unwrap();
    let mut pairs = BTreeSet::new();
    for gateway in map.list_nodes(Role::Gateway) {
        let [LogSource::Relay(preferred), LogSource::Relay(alternate), _] =
            map.nodes[&gateway].log_sources[..]
        else {
            panic!("gateway {gateway} has no three relays");
        };
        assert!(pairs.insert((preferred, alternate)), "gateway {gateway}");
    }
}

#[test]
fn storage_relays_receive_only_their_share_of_the_slots() {
    for (machine_count, scale) in [(80, 2), (100, 3), (300, 10), (1000, 12)] {
        let mut options = TopologyOptions::default();
        options.plan.load = Load::from_scale(scale);
        let map = plan_cluster(vec![Default::default(); machine_count], &options).unwrap();
        let count_slots = |relay| collect_relayed_slots(&map, relay).unwrap().iter().count();
        let slot_count: usize = map.list_nodes(Role::MachineLog).map(count_slots).sum();
        assert_eq!(slot_count, 3 * map.slot_owners.len(), "{machine_count} machines");
    }
}

use folkring_book::Revision;
use folkring_topology::{TopologyOptions, plan_cluster};
use folkring_wire::map::MachineAddress;
use folkring_wire::status::{MachineReport, NodeHealth, RoleStatus};
use folkring_wire::{ClusterMap, MachineId, Role, status as protocol};

use super::diagnosis::add_machine_names;
use super::{ClusterState, ClusterStatus, Observation};

fn plan_map(domains: &[&str]) -> ClusterMap {
    let addresses = domains.iter().enumerate().map(|(index, domain)| MachineAddress {
        host: format!("host{index}"),
        failure_domain: domain.to_string(),
        ..MachineAddress::default()
    });
    plan_cluster(addresses.collect(), &TopologyOptions::default()).unwrap()
}

/// Every node is healthy. `modify_report` applies to machine 1.
fn build_status(map: &ClusterMap, modify_report: impl Fn(&mut MachineReport)) -> ClusterStatus {
    let nodes = map.nodes.iter().map(|(&node_id, spec)| {
        let mut report = MachineReport {
            version: "1.0.0".into(),
            disk_free_bytes: Some(50 << 30),
            disk_reserve_bytes: 512 << 20,
            ..MachineReport::default()
        };
        if spec.machine_id == MachineId(1) {
            modify_report(&mut report);
        }
        NodeHealth::new(&protocol::NodeStatus {
            node_id,
            role: RoleStatus::from_problem(Revision(1), None),
            machine: Some(report),
            ..Default::default()
        })
    });
    let leader = map.list_nodes(Role::Sequencer).next().unwrap();
    let view = protocol::ClusterStatus { leader: Some(leader), nodes: nodes.collect(), ..Default::default() };
    Observation::from_leader(leader, view).build_status(&Default::default(), map)
}

#[test]
fn finds_no_problem_in_a_planned_cluster() {
    for domains in [["a", "b", "c"], ["", "", ""], ["a", "a", "a"]] {
        for repetition_count in [1, 2, 10, 40] {
            let status = build_status(&plan_map(&domains.repeat(repetition_count)), |_| {});
            assert_eq!((status.summary.as_str(), status.problems), ("healthy", vec![]), "{domains:?}");
        }
    }
}

#[test]
fn names_the_machines_of_majorities_in_one_failure_domain() {
    let mut map = plan_map(&["a", "b", "c"]);
    map.machines.get_mut(&MachineId(2)).unwrap().address.failure_domain = "a".into();
    let status = build_status(&map, |_| {});
    assert_eq!(status.summary, "degraded (a majority in one failure domain)");
    let [sequencers, shards] = &status.problems[..] else { panic!("{:?}", status.problems) };
    assert!(sequencers.contains("\"a\" holds 2 of 3 sequencers, on machines 0 (host0), 2 (host2)"));
    let expected = format!("{0} of {0} shards, on machines 0 (host0), 2 (host2)", map.shards.len());
    assert!(shards.contains(&expected), "{shards}");
}

#[test]
fn names_the_machine_whose_report_shows_a_problem() {
    let assert_problem = |modify_report: fn(&mut MachineReport), expected: &str| {
        let status = build_status(&plan_map(&["a", "b", "c"]), modify_report);
        assert_eq!((status.state, status.problems), (ClusterState::Degraded, vec![expected.to_owned()]));
    };
    assert_problem(
        |report| report.disk_full_in_s = Some(5 * 3600),
        "the disk of machine 1 (host1) has 50.0 GiB free and will be full in about 5.0 hours",
    );
    assert_problem(
        |report| report.disk_free_bytes = Some(3 << 29),
        "the disk of machine 1 (host1) has only 1.5 GiB free, and counts as full at 512 MiB",
    );
    assert_problem(
        |report| report.wall_clock_s = 61,
        "the clock is more than 60 s from the machines' median on machine 1 (host1)",
    );
    assert_problem(
        |report| report.version = "1.1.0".into(),
        "the version differs between machines: 1.0.0 on machines 0 (host0), 2 (host2); 1.1.0 on machine 1 (host1)",
    );
    assert_problem(
        |report| report.setting_overrides = [("fetch_bytes".into(), "9".into())].into(),
        "setting fetch_bytes differs between machines: 9 on machine 1 (host1); the default on machines 0 (host0), \
         2 (host2)",
    );
}

#[test]
fn reports_a_difference_in_any_single_node_of_a_machine() {
    let map = plan_map(&["a", "b", "c"]);
    let node_count = map.nodes.values().filter(|spec| spec.machine_id == MachineId(1)).count();
    for outdated_index in 0..node_count {
        let node_index = std::cell::Cell::new(0);
        let status = build_status(&map, |report| {
            if node_index.replace(node_index.get() + 1) == outdated_index {
                report.version = "0.9.0".into();
                report.setting_overrides = [("fetch_bytes".into(), "9".into())].into();
            }
        });
        assert_eq!(status.summary, "degraded (different settings, different versions)");
    }
}

#[test]
fn adds_machines_to_the_nodes_and_shards_of_a_problem() {
    let map = plan_map(&["a", "b", "c"]);
    let (node_id, _) = map.nodes.iter().find(|(_, spec)| spec.machine_id == MachineId(2)).unwrap();
    assert_eq!(
        add_machine_names(&map, &format!("node {node_id}: shard 0 lacks node 999 for 2 s")),
        format!(
            "node {node_id} on machine 2 (host2): shard 0 on machines 0 (host0), 1 (host1), 2 (host2) lacks node \
             999 for 2 s"
        )
    );
}

#[test]
fn healthy_nodes_do_not_suffice_while_the_leader_has_their_reports_from_the_startup() {
    let nodes = vec![super::NodeStatus { is_leader: true, healthy: true, ..Default::default() }];
    let machines = vec![super::MachineStatus { nodes, ..Default::default() }];
    let mut status = super::ClusterStatus { machines, ..Default::default() };
    assert!(status.is_healthy());
    status.problems.push(format!("shard 0 on machines 0, 1, 2 {}", super::SHARD_MINORITY_CONDITION));
    assert!(!status.is_healthy());
}

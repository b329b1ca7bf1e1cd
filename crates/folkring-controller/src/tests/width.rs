//! Widening and narrowing, and the repair of log servers and caches.

use folkring_book::SLOT_COUNT;
use folkring_topology::{TopologyOptions, Width, plan_cluster};
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::ServiceState::{Draining, Joining, Open};
use folkring_wire::map::{LayoutChange, Load, Override, PartitionId, StripeId, WidePlan};
use folkring_wire::{ClusterMap, NodeId, Role};

use super::model::Model;

/// The rules that every map and every step of every test must satisfy.
pub fn check_wide_transition(model: &Model, map: &ClusterMap) {
    let (previous, wide) = (model.state.map.wide(), map.wide());
    for spec in map.nodes.values() {
        match spec.role {
            Role::LogServer(stripe_id) => assert!(wide.stripes.contains_key(&stripe_id)),
            Role::Cache(partition_id) => assert!(wide.partitions.contains_key(&partition_id)),
            _ => {}
        }
    }
    for state in [Joining, Open, Draining] {
        let slot_count: usize =
            map.list_partitions(state).map(|id| map.collect_partition_slots(id).iter().count()).sum();
        assert!([0, SLOT_COUNT].contains(&slot_count));
    }
    assert!(
        map.list_stripes(Open).next().is_none()
            || (wide.striped_zone_count == 3 && map.extension.has_stable_prefix)
    );
    assert!(wide.write_gateways_follow_log || map.list_partitions(Open).next().is_some());
    if model.state.map.nodes.is_empty() {
        return;
    }
    assert!(wide.striped_zone_count.abs_diff(previous.striped_zone_count) <= 1);
    for (stripe_id, old) in &previous.stripes {
        let Some(spec) = wide.stripes.get(stripe_id) else {
            assert_eq!(old.state, Draining);
            continue;
        };
        let is_opened = spec.state == Open && old.state != Open;
        assert!(
            spec.servers
                .iter()
                .all(|&id| model.is_caught_up(id) || (old.servers.contains(&id) && !is_opened))
        );
        let has_left = |id: &&NodeId| {
            !spec.servers.contains(id) && !model.down_machines.contains(&model.get_machine(**id))
        };
        assert!(old.servers.iter().filter(has_left).count() <= 1);
    }
    for partition_id in map.list_partitions(Open).filter(|id| previous.partitions[id].state != Open) {
        assert!(map.list_caches(NodeId(1), partition_id).into_iter().all(|id| model.is_caught_up(id)));
    }
}

fn fix_counts(stripe_count: usize, partition_count: usize) -> AdminCommand {
    AdminCommand::SetLayout(LayoutChange {
        stripe_count: Some(Override::Fixed(stripe_count)),
        cache_partition_count: Some(Override::Fixed(partition_count)),
        write_gateways_follow_log: Some(Override::Fixed(false)),
        ..LayoutChange::default()
    })
}

fn create_wide_model(machine_count: usize) -> Model {
    let wide_plan = WidePlan { stripe_count: Some(2), cache_partition_count: Some(3), ..WidePlan::default() };
    Model::from_options(machine_count, TopologyOptions { wide_plan, ..TopologyOptions::default() })
}

fn list_jobs(map: &ClusterMap) -> Vec<&'static str> {
    let mut jobs = Vec::from_iter(map.nodes.keys().map(|&node_id| map.describe_job(node_id)));
    jobs.retain(|job| !job.ends_with("gateway"));
    jobs.sort_unstable();
    jobs
}

#[test]
fn running_cluster_reaches_the_layout_of_a_new_one_with_each_width() {
    for machine_count in [3, 5, 9, 30, 100] {
        let mut model = Model::new(machine_count);
        for (stripe_count, partition_count) in [(2, 3), (4, 1), (1, 0), (0, 2), (3, 2), (0, 0)] {
            model.run_command(fix_counts(stripe_count, partition_count)).unwrap();
            model.run_for(120);
            let map = model.state.map.clone();
            let expected =
                Width { stripe_count, partition_count, write_gateways_follow_log: partition_count == 0 };
            assert_eq!(Width::from_map(&map), expected, "{machine_count} machines");
            assert_eq!(
                [map.list_stripes(Open).count(), map.wide().partitions.len()],
                [stripe_count, partition_count]
            );
            let mut options = TopologyOptions { wide_plan: map.wide().plan, ..TopologyOptions::default() };
            options.plan.storage_group_count = Some(map.layout().storage_group_count);
            let planned = plan_cluster(vec![Default::default(); machine_count], &options).unwrap();
            assert_eq!(list_jobs(&map), list_jobs(&planned), "{machine_count} machines with {expected:?}");
            model.run_for(60);
            assert_eq!(model.state.map.version, map.version, "{machine_count} machines with {expected:?}");
        }
    }
}

#[test]
fn change_of_width_can_be_reversed_at_any_second() {
    for duration_s in (1..30).chain(62..86) {
        let mut model = Model::new(9);
        for (stripe_count, partition_count) in [(2, 2), (0, 0), (1, 3), (0, 1), (2, 2)] {
            model.run_command(fix_counts(stripe_count, partition_count)).unwrap();
            model.run_for(duration_s);
        }
        model.run_for(120);
        let map = &model.state.map;
        assert_eq!(
            [map.list_stripes(Open).count(), map.wide().stripes.len(), map.wide().partitions.len()],
            [2; 3]
        );
    }
}

#[test]
fn stripe_is_kept_while_a_feed_or_a_replica_can_request_its_bodies() {
    let mut model = create_wide_model(3);
    model.run_command(fix_counts(1, 3)).unwrap();
    model.run_for(model.context.settings.revision_retention().as_secs());
    assert_eq!(model.state.map.wide().stripes.len(), 2);
    model.run_for(10);
    assert_eq!(model.state.map.wide().stripes.len(), 1);

    let machine_id = model.get_machine(model.state.map.shards[0].replicas[2]);
    model.down_machines.insert(machine_id);
    model.run_command(fix_counts(0, 3)).unwrap();
    model.run_for(300);
    assert_eq!(Width::from_map(&model.state.map).stripe_count, 1);
    model.down_machines.clear();
    model.run_for(100);
    assert!(model.state.map.wide().stripes.is_empty());
}

#[test]
fn upgraded_cluster_opens_no_stripe_before_its_replicas_apply_only_stable_entries() {
    let mut map = plan_cluster(vec![Default::default(); 9], &TopologyOptions::default()).unwrap();
    map.extension.has_stable_prefix = false;
    let mut model = Model::from_map(map);
    model.run_command(fix_counts(1, 0)).unwrap();
    model.run_for(60);
    assert_eq!(model.state.map.list_stripes(Joining).count(), 1);
    let mut map = (*model.state.map).clone();
    map.extension.has_stable_prefix = true;
    model.commit_map(map);
    model.run_for(2);
    assert_eq!(model.state.map.list_stripes(Open).count(), 1);
}

#[test]
fn dead_or_drained_log_servers_and_caches_are_replaced_in_their_zones() {
    for is_drained in [false, true] {
        let mut model = create_wide_model(60);
        let before = model.state.map.clone();
        let servers = before.wide().stripes[&StripeId(1)].servers;
        for node_id in [servers[0], servers[1], before.list_caches(NodeId(1), PartitionId(2))[0]] {
            let machine_id = before.nodes[&node_id].machine_id;
            if is_drained {
                model.run_command(AdminCommand::DrainMachine { machine_id }).unwrap();
            } else {
                model.down_machines.insert(machine_id);
            }
        }
        model.run_for(60);
        model.assert_repaired();
        let map = &model.state.map;
        let successors = map.wide().stripes[&StripeId(1)].servers;
        assert_eq!(successors.map(|id| map.get_zone(id)), servers.map(|id| before.get_zone(id)));
        assert_eq!(successors.map(|id| servers.contains(&id)), [false, false, true]);
        let count_wide_nodes = |map: &ClusterMap| {
            ["log server", "cache"].map(|job| list_jobs(map).iter().filter(|&&other| other == job).count())
        };
        assert_eq!(count_wide_nodes(map), [6, 6]);
        assert!(
            map.nodes.values().all(
                |spec| spec.role == Role::Gateway || !map.retired_machines.contains_key(&spec.machine_id)
            )
        );
    }
}

#[test]
fn layout_beyond_the_limits_is_refused() {
    let mut model = Model::new(3);
    assert!(model.run_command(fix_counts(65, 0)).unwrap_err().contains("--stripes 65"));
    assert!(model.run_command(fix_counts(20, 10)).unwrap_err().contains("80 nodes"));
    let change = LayoutChange { requests_per_s: Some(u64::MAX), ..LayoutChange::default() };
    assert!(model.run_command(AdminCommand::SetLayout(change)).unwrap_err().contains("--requests-per-s"));
}

#[test]
fn cluster_widens_for_a_sustained_load_and_keeps_its_partitions_when_machines_leave() {
    let mut model = Model::new(200);
    model.load = Load::from_scale(10);
    model.run_for(400);
    let before = model.state.map.clone();
    let width = Width::from_map(&before);
    assert!(width.stripe_count > 1 && width.partition_count > 1, "{width:?}");
    for machine_id in before.machines.keys().copied().skip(140) {
        model.run_command(AdminCommand::DrainMachine { machine_id }).unwrap();
    }
    model.run_for(200);
    assert_eq!(model.state.map.wide().partitions, before.wide().partitions);

    model.load = Load::SCALE_ONE;
    let change = LayoutChange {
        requests_per_s: Some(85_000),
        open_offer_count: Some(6_000_000),
        ..LayoutChange::default()
    };
    model.run_command(AdminCommand::SetLayout(change)).unwrap();
    model.run_for(320);
    assert_eq!(Width::from_map(&model.state.map), Width::INLINE);
}

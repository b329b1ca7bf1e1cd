//! The loss of a cache while the replicas behind it have no reserve. See `journal/waits-instead-of-refusals.md`.

use folkring_wire::Role;
use folkring_wire::map::PartitionId;

use super::faults::cut_power;
use super::slow_paths::start_run_near_plan;
use super::takeovers::PEAK_RATE;

/// Two replicas of a shard apply the log only every 300 ms. Their machines then stall for 400 ms, which stops the stable revision.
#[test]
fn stall_of_a_storage_group_after_the_loss_of_a_cache_does_not_lower_the_credits() {
    let mut run = start_run_near_plan(0, true);
    let initial_count = run.get_counter("gateway_delayed_writes");
    let cluster = &mut run.fixture.cluster;
    let cache = cluster.list_nodes(Role::Cache(PartitionId(0)))[0];
    cut_power(cluster, cluster.hosts[&cache].machine_id);
    let replicas = cluster.map.shards[0].replicas[..2].to_vec();
    let machine_nodes = Vec::from_iter(
        replicas.iter().flat_map(|replica| cluster.list_machine_nodes(cluster.hosts[replica].machine_id)),
    );
    let cycle = [(&replicas, 280), (&Vec::new(), 20)];
    let stall = [(&replicas, 40), (&machine_nodes, 400), (&replicas, 240), (&Vec::new(), 20)];
    for (paused_nodes, duration_ms) in [&cycle[..], &cycle, &stall, &cycle, &cycle].concat() {
        for &node_id in &machine_nodes {
            run.fixture.cluster.set_paused(node_id, paused_nodes.contains(&node_id));
        }
        run.offer_load(PEAK_RATE, duration_ms);
    }
    let delayed_count = run.count_delayed_writes() - initial_count;
    run.print_timeline(&format!("{delayed_count} delayed writes"));
    assert_eq!(delayed_count, 0, "writes waited for credits");
}

//! Widening and narrowing, and the replacement of log servers and caches.

use folkring_topology::{Width, has_planned_width};
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::StripeId;
use folkring_wire::{ClusterMap, Role};

use super::{has_only_gateway, run_change, run_command, run_configured_change, stop_machine};

const WIDE: Width = Width { stripe_count: 2, partition_count: 2, write_gateways_follow_log: false };

fn has_width(map: &ClusterMap, width: Width) -> bool {
    has_planned_width(map) && Width::from_map(map) == width
}

#[test]
fn cluster_widens() {
    run_change(4, |fixture| fixture.request_width(WIDE), |map| has_width(map, WIDE));
}

#[test]
fn cluster_narrows_to_fewer_parts_and_to_none() {
    for width in [Width { stripe_count: 1, partition_count: 1, ..WIDE }, Width::INLINE] {
        run_configured_change(
            |config| config.set_wide_layout(2, 3),
            |fixture| fixture.request_width(width),
            |map| has_width(map, width),
        );
    }
}

#[test]
fn log_server_and_cache_of_a_drained_or_dead_machine_are_replaced() {
    for is_drained in [true, false] {
        let machine_id = std::cell::Cell::default();
        run_configured_change(
            |config| {
                config.machine_count = 6;
                config.set_wide_layout(2, 3);
            },
            |fixture| {
                let map = fixture.cluster.map.clone();
                let mut caches = map.nodes.values().filter(|spec| matches!(spec.role, Role::Cache(_)));
                let servers =
                    map.wide().stripes[&StripeId(0)].servers.map(|server| fixture.get_machine(server));
                machine_id.set(caches.find(|spec| servers.contains(&spec.machine_id)).unwrap().machine_id);
                match is_drained {
                    true => run_command(fixture, AdminCommand::DrainMachine { machine_id: machine_id.get() }),
                    false => stop_machine(fixture, machine_id.get()),
                }
            },
            |map| has_only_gateway(map, machine_id.get()),
        );
    }
}

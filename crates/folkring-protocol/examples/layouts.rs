//! Prints the layout that the capacity model derives for clusters of several sizes.

use folkring_topology::{RoleCounts, Sharing, TopologyOptions, plan_cluster};
use folkring_wire::Role;
use folkring_wire::map::{Load, RelayTier};

/// Machines, cores of each, and scales.
const CLUSTERS: [(usize, u16, &[u64]); 14] = [
    (3, 8, &[1]),
    (9, 8, &[1, 10]),
    (9, 1, &[1]),
    (15, 1, &[1]),
    (25, 1, &[1]),
    (30, 1, &[1]),
    (50, 1, &[1, 3]),
    (100, 1, &[1, 3, 4, 5, 6, 7, 8, 10]),
    (150, 1, &[10]),
    (200, 1, &[10]),
    (300, 1, &[10, 12]),
    (500, 1, &[20]),
    (650, 1, &[1]),
    (1_000, 1, &[30]),
];

fn main() {
    println!(
        "| Machines | Cores | Scale | Storage groups | Proxies + standby | Write gateways | Feed gateways | Stripes | Cache partitions | Write gateways follow the log | Storage relays | Zone relays | Feed relays | Frame relays | Roles share machines | Overcommit |"
    );
    println!("{}|", "|---".repeat(16));
    for (machine_count, core_count, scales) in CLUSTERS {
        for &scale in scales {
            let mut options =
                TopologyOptions { core_counts: vec![core_count; machine_count], ..Default::default() };
            options.plan.load = Load::from_scale(scale);
            let map =
                plan_cluster(vec![Default::default(); machine_count], &options).expect("the size is valid");
            let counts = RoleCounts::new(&map);
            println!(
                "| {machine_count} | {core_count} | {scale} | {} | {} + {} | {} | {} | {} | {} | {} | {} | {} | {} | {} | {} | {:.2} |",
                counts.storage_group_count,
                counts.active_proxy_count,
                counts.standby_proxy_count,
                map.list_write_gateways().len(),
                map.list_feed_gateways().len(),
                counts.width.stripe_count,
                counts.width.partition_count,
                if counts.width.write_gateways_follow_log { "Yes" } else { "No" },
                map.list_nodes(Role::STORAGE_RELAY).count(),
                map.list_nodes(Role::Relay(RelayTier::Zone)).count(),
                map.list_nodes(Role::Relay(RelayTier::Feed)).count(),
                map.list_nodes(Role::FRAME_RELAY).count(),
                match counts.sharing {
                    Sharing::None => "No",
                    Sharing::Partial { .. } => "Partly",
                    Sharing::Full => "Yes",
                },
                counts.overcommit,
            );
        }
    }
}

//! Keeps the zones of a running cluster aligned with its failure domains.
//!
//! Placement separates replicas by zone. A cluster with fewer than three domains spreads each over several zones, and
//! removals can leave a zone without machines. Once three domains exist, neither separates the replicas by domain.

use std::collections::{BTreeMap, BTreeSet};

use folkring_wire::ClusterMap;
use folkring_wire::map::REPLICA_COUNT;

use crate::assign_zones;

const ZONE_PERMUTATIONS: [[u8; REPLICA_COUNT]; 6] =
    [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

fn are_zones_misaligned(map: &ClusterMap) -> bool {
    let (mut zones_by_domain, mut unnamed_count) = (BTreeMap::<_, BTreeSet<_>>::new(), 0);
    for machine in map.machines.values() {
        match machine.address.failure_domain.as_str() {
            "" => unnamed_count += 1,
            name => drop(zones_by_domain.entry(name).or_default().insert(machine.zone)),
        }
    }
    let zone_count = BTreeSet::from_iter(map.machines.values().map(|machine| machine.zone)).len();
    zones_by_domain.len() + unnamed_count >= REPLICA_COUNT
        && zones_by_domain.values().any(|zones| zones.len() > 1 || zone_count < REPLICA_COUNT)
}

/// Gives misaligned machines the zones of a new cluster, numbered so that the fewest machines change their zone.
pub fn align_zones(map: &mut ClusterMap) {
    if !are_zones_misaligned(map) {
        return;
    }
    let zones = assign_zones(&Vec::from_iter(map.machines.values().map(|machine| machine.address.clone())));
    let count_changes = |numbers: &[u8; REPLICA_COUNT]| {
        let machines = map.machines.values().zip(&zones);
        machines.filter(|&(machine, &zone)| machine.zone != numbers[usize::from(zone)]).count()
    };
    let numbers = ZONE_PERMUTATIONS.into_iter().min_by_key(count_changes).expect("the array is not empty");
    for (machine, zone) in map.machines.values_mut().zip(zones) {
        machine.zone = numbers[usize::from(zone)];
    }
}

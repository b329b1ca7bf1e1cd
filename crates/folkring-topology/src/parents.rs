//! Spreads nodes evenly over the neighbours that serve them, and changes few existing links.

use std::collections::BTreeMap;

use folkring_wire::{ClusterMap, MachineId, NodeId};

/// Looking these up for each pair of a child and a parent took most of the controller's time on 1,000 machines.
#[derive(Clone, Copy)]
struct Location {
    node_id: NodeId,
    machine_id: MachineId,
    zone: u8,
}

impl Location {
    fn new(map: &ClusterMap, node_id: NodeId) -> Self {
        let machine_id = map.nodes[&node_id].machine_id;
        Self { node_id, machine_id, zone: map.machines[&machine_id].zone }
    }

    fn compute_distance(self, other: Self) -> usize {
        usize::from(self.machine_id != other.machine_id) + usize::from(self.zone != other.zone)
    }
}

fn locate_nodes(map: &ClusterMap, node_ids: &[NodeId]) -> Vec<Location> {
    node_ids.iter().map(|&node_id| Location::new(map, node_id)).collect()
}

/// 0 on one machine, 1 within a zone, and 2 otherwise.
pub(crate) fn compute_distance(map: &ClusterMap, child: NodeId, parent: NodeId) -> usize {
    Location::new(map, child).compute_distance(Location::new(map, parent))
}

/// The parents of each child: the preferred one, then its alternates.
pub(crate) struct ParentLists(pub Vec<(NodeId, Vec<NodeId>)>);

impl ParentLists {
    /// Gives each child the nearest parent that has less than its share of the children. Among equally near ones, a
    /// child keeps its previous parent.
    pub fn new(
        map: &ClusterMap,
        children: &[NodeId],
        candidates: &[NodeId],
        get_previous: impl Fn(NodeId) -> Option<NodeId>,
    ) -> Self {
        let mut candidates = locate_nodes(map, candidates);
        candidates.sort_by_key(|parent| parent.node_id);
        let mut child_counts = vec![0; candidates.len()];
        let max_child_count = children.len().div_ceil(candidates.len().max(1));
        let mut lists: Vec<_> = children.iter().map(|&child| (child, Vec::new())).collect();
        for (max_distance, keeps_previous) in
            (0..=2).flat_map(|distance| [(distance, true), (distance, false)])
        {
            for (child, parents) in lists.iter_mut().filter(|(_, parents)| parents.is_empty()) {
                let location = Location::new(map, *child);
                let is_eligible = |&index: &usize| {
                    child_counts[index] < max_child_count
                        && location.compute_distance(candidates[index]) <= max_distance
                };
                let index = if keeps_previous {
                    get_previous(*child)
                        .and_then(|parent| {
                            candidates.binary_search_by_key(&parent, |other| other.node_id).ok()
                        })
                        .filter(is_eligible)
                } else {
                    (0..candidates.len()).filter(is_eligible).min_by_key(|&index| child_counts[index])
                };
                if let Some(index) = index {
                    child_counts[index] += 1;
                    parents.push(candidates[index].node_id);
                }
            }
        }
        Self(lists)
    }

    /// Appends one of `candidates` to each list, preferably from the child's own zone.
    pub fn add_near_alternates(&mut self, map: &ClusterMap, candidates: &[NodeId]) {
        self.add_alternates(map, candidates, |child, _, candidate| child.compute_distance(candidate));
    }

    /// Appends one of `candidates` to each list, preferably from a zone that the list lacks.
    pub fn add_distant_alternates(&mut self, map: &ClusterMap, candidates: &[NodeId]) {
        self.add_alternates(map, candidates, |_, parents, candidate| {
            parents.iter().filter(|parent| parent.zone == candidate.zone).count()
        });
    }

    /// Children with the same parents get different alternates, which divides the load of a parent that fails.
    fn add_alternates(
        &mut self,
        map: &ClusterMap,
        candidates: &[NodeId],
        compute_cost: impl Fn(Location, &[Location], Location) -> usize,
    ) {
        let candidates = locate_nodes(map, candidates);
        let mut child_counts = BTreeMap::<Vec<NodeId>, Vec<usize>>::new();
        for (child_index, (child, parents)) in self.0.iter_mut().enumerate() {
            let child_counts =
                child_counts.entry(parents.clone()).or_insert_with(|| vec![0; candidates.len()]);
            let (location, parent_locations) = (Location::new(map, *child), locate_nodes(map, parents));
            // Without the rotation, the children of all parents would choose the same first alternate.
            let first_index = child_index % candidates.len().max(1);
            let rotated = (first_index..candidates.len()).chain(0..first_index);
            let alternate = (rotated.filter(|&index| !parents.contains(&candidates[index].node_id)))
                .min_by_key(|&index| {
                    (compute_cost(location, &parent_locations, candidates[index]), child_counts[index])
                });
            if let Some(index) = alternate {
                child_counts[index] += 1;
                parents.push(candidates[index].node_id);
            }
        }
    }
}

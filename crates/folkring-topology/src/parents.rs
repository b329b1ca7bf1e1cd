//! Spreads nodes evenly over the neighbours that serve them, and changes few existing links.

use std::collections::BTreeMap;

use folkring_wire::{ClusterMap, NodeId};

/// 0 on one machine, 1 within a zone, and 2 otherwise.
pub(crate) fn compute_distance(map: &ClusterMap, child: NodeId, parent: NodeId) -> usize {
    let is_remote = map.nodes[&parent].machine_id != map.nodes[&child].machine_id;
    usize::from(is_remote) + usize::from(map.get_zone(parent) != map.get_zone(child))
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
        let mut child_counts: BTreeMap<_, _> = candidates.iter().map(|&parent| (parent, 0)).collect();
        let max_child_count = children.len().div_ceil(child_counts.len().max(1));
        let mut lists: Vec<_> = children.iter().map(|&child| (child, Vec::new())).collect();
        for (max_distance, keeps_previous) in
            (0..=2).flat_map(|distance| [(distance, true), (distance, false)])
        {
            for (child, parents) in lists.iter_mut().filter(|(_, parents)| parents.is_empty()) {
                let is_eligible = |&(&parent, &child_count): &(&NodeId, &usize)| {
                    child_count < max_child_count && compute_distance(map, *child, parent) <= max_distance
                };
                let entry = if keeps_previous {
                    get_previous(*child)
                        .and_then(|parent| child_counts.get_key_value(&parent))
                        .filter(is_eligible)
                } else {
                    child_counts.iter().filter(is_eligible).min_by_key(|&(_, &child_count)| child_count)
                };
                if let Some((&parent, &child_count)) = entry {
                    child_counts.insert(parent, child_count + 1);
                    parents.push(parent);
                }
            }
        }
        Self(lists)
    }

    /// Appends one of `candidates` to each list, preferably from the child's own zone.
    pub fn add_near_alternates(&mut self, map: &ClusterMap, candidates: &[NodeId]) {
        self.add_alternates(candidates, |child, _, candidate| compute_distance(map, child, candidate));
    }

    /// Appends one of `candidates` to each list, preferably from a zone that the list lacks.
    pub fn add_distant_alternates(&mut self, map: &ClusterMap, candidates: &[NodeId]) {
        self.add_alternates(candidates, |_, parents, candidate| {
            parents.iter().filter(|&&parent| map.get_zone(parent) == map.get_zone(candidate)).count()
        });
    }

    /// Children with the same parents get different alternates, which divides the load of a parent that fails.
    fn add_alternates(
        &mut self,
        candidates: &[NodeId],
        compute_cost: impl Fn(NodeId, &[NodeId], NodeId) -> usize,
    ) {
        let mut child_counts = BTreeMap::<Vec<NodeId>, BTreeMap<NodeId, usize>>::new();
        for (index, (child, parents)) in self.0.iter_mut().enumerate() {
            let child_counts = child_counts.entry(parents.clone()).or_default();
            // Without the rotation, the children of all parents would choose the same first alternate.
            let rotated = candidates.iter().copied().cycle().skip(index).take(candidates.len());
            let alternate =
                rotated.filter(|candidate| !parents.contains(candidate)).min_by_key(|&candidate| {
                    (compute_cost(*child, parents, candidate), child_counts.get(&candidate).copied())
                });
            if let Some(alternate) = alternate {
                *child_counts.entry(alternate).or_default() += 1;
                parents.push(alternate);
            }
        }
    }
}

//! Finds cycles that improve the linear program at its current prices.
//!
//! A randomized beam search runs four legs forward and three backward from a seed edge, and joins the paths that meet.
//! Many searches share one set of prices, so without the randomness they would all select the same few offers.

use folkring_book::limits::{MAX_LEG_COUNT, MIN_LEG_COUNT};
use rand::RngExt;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use smallvec::SmallVec;

/// Edge indexes in leg order.
pub(super) type Cycle = SmallVec<[u32; MAX_LEG_COUNT]>;

const FORWARD_LEG_COUNT: usize = MAX_LEG_COUNT / 2;
const BACKWARD_LEG_COUNT: usize = MAX_LEG_COUNT - 1 - FORWARD_LEG_COUNT;
/// Exceeds the rounding error of a sum of margins.
const MARGIN_TOLERANCE: f32 = 1e-5;
const NO_PATH: u32 = u32::MAX;

/// The properties of an edge, or of a path.
#[derive(Clone, Copy)]
pub(super) struct Weights {
    /// A cycle improves the program if its scores have a positive sum.
    pub score: f32,
    pub margin: f32,
    /// Orders and prunes the search.
    pub priority: f32,
    /// The logarithms of the values of the smallest and the largest fill.
    pub min_log_size: f32,
    pub max_log_size: f32,
}

impl Weights {
    const EMPTY: Self =
        Self { score: 0.0, margin: 0.0, priority: 0.0, min_log_size: f32::MIN, max_log_size: f32::MAX };

    fn combine(self, other: Self) -> Self {
        Self {
            score: self.score + other.score,
            margin: self.margin + other.margin,
            priority: self.priority + other.priority,
            min_log_size: self.min_log_size.max(other.min_log_size),
            max_log_size: self.max_log_size.min(other.max_log_size),
        }
    }

    /// The legs of a loop differ in value by up to their margins.
    fn has_common_size(&self) -> bool {
        self.min_log_size <= self.max_log_size + self.margin.abs() + 0.01
    }
}

#[derive(Clone, Copy)]
pub(super) struct PricedEdge {
    pub edge_index: u32,
    /// The source and the target.
    pub vertices: [u32; 2],
    pub member_id: u64,
    pub weights: Weights,
}

/// For each direction and vertex, the edges by descending priority. Direction 1 leads to the targets.
pub(super) struct PricedGraph([Vec<Vec<PricedEdge>>; 2]);

impl PricedGraph {
    pub fn new(vertex_count: usize, edges: &[PricedEdge]) -> Self {
        let build_lists = |direction: usize| {
            let mut lists = vec![Vec::new(); vertex_count];
            edges.iter().for_each(|edge| lists[edge.vertices[1 - direction] as usize].push(*edge));
            lists.par_iter_mut().with_max_len(64).for_each(|list: &mut Vec<PricedEdge>| {
                list.sort_unstable_by(|left, right| right.weights.priority.total_cmp(&left.weights.priority));
            });
            lists
        };
        Self(rayon::join(|| build_lists(0), || build_lists(1)).into())
    }
}

/// A path that leaves the seed or arrives at it.
#[derive(Clone, Copy)]
struct Path {
    vertex: u32,
    /// The last edge and its member. A root has those of the seed.
    edge_index: u32,
    member_id: u64,
    parent: u32,
    leg_count: u8,
    /// An earlier path with the same vertex.
    previous: u32,
    weights: Weights,
    /// The priority with random noise.
    rank: f32,
}

/// The paths of one direction.
struct Tree {
    paths: Vec<Path>,
    /// By vertex.
    last_paths: Vec<u32>,
}

impl Tree {
    /// Yields the path and its ancestors, without the root.
    fn list_steps(&self, index: u32) -> impl Iterator<Item = &Path> + Clone {
        std::iter::successors(self.paths.get(index as usize), |path| self.paths.get(path.parent as usize))
            .take_while(|path| path.leg_count > 0)
    }

    /// Keeps the path with the highest rank for each vertex and length.
    fn insert_path(&mut self, path: Path) {
        let last_index = &mut self.last_paths[path.vertex as usize];
        match self.paths.get_mut(*last_index as usize).filter(|last| last.leg_count == path.leg_count) {
            Some(last) if last.rank < path.rank => *last = Path { previous: last.previous, ..path },
            Some(_) => {}
            None => {
                let previous = std::mem::replace(last_index, self.paths.len() as u32);
                self.paths.push(Path { previous, ..path });
            }
        }
    }
}

pub(super) struct CycleSearch<'a> {
    graph: &'a PricedGraph,
    /// The paths that are extended per length, and the edges that are tried per path.
    beam_width: usize,
    trees: [Tree; 2],
    beam: Vec<u32>,
}

impl<'a> CycleSearch<'a> {
    pub fn new(graph: &'a PricedGraph, beam_width: usize) -> Self {
        let trees = [(); 2].map(|()| Tree { paths: Vec::new(), last_paths: vec![NO_PATH; graph.0[0].len()] });
        Self { graph, beam_width, trees, beam: Vec::new() }
    }

    /// Returns the best cycle that it finds through `seed`. Its quantities have not been checked.
    pub fn find_cycle(&mut self, seed: &PricedEdge, random: &mut SmallRng) -> Option<Cycle> {
        // A cycle with a positive sum has a rotation whose prefixes all have one.
        self.grow_tree(1, seed, 0.0, random);
        let max_priority = self.trees[1].paths.iter().map(|path| path.weights.priority).fold(0.0, f32::max);
        self.grow_tree(0, seed, -max_priority, random);
        self.join_paths(seed)
    }

    fn grow_tree(&mut self, direction: usize, seed: &PricedEdge, min_priority: f32, random: &mut SmallRng) {
        let tree = &mut self.trees[direction];
        tree.paths.drain(..).for_each(|path| tree.last_paths[path.vertex as usize] = NO_PATH);
        let weights = [Weights::EMPTY, seed.weights][direction];
        tree.insert_path(Path {
            vertex: seed.vertices[direction],
            edge_index: seed.edge_index,
            member_id: seed.member_id,
            parent: NO_PATH,
            leg_count: 0,
            previous: NO_PATH,
            weights,
            rank: 0.0,
        });
        let noise = seed.weights.priority * random.random::<f32>();
        let prefers_best_edges: bool = random.random();
        let mut layer_start = 0;
        for leg_count in 1..=[BACKWARD_LEG_COUNT, FORWARD_LEG_COUNT][direction] as u8 {
            self.beam.clear();
            self.beam.extend(layer_start..tree.paths.len() as u32);
            layer_start = tree.paths.len() as u32;
            if self.beam.len() > self.beam_width {
                let get_rank = |index: &u32| tree.paths[*index as usize].rank;
                self.beam.select_nth_unstable_by(self.beam_width, |left, right| {
                    get_rank(right).total_cmp(&get_rank(left))
                });
                self.beam.truncate(self.beam_width);
            }
            for &parent in &self.beam {
                let path = tree.paths[parent as usize];
                let members: SmallVec<[u64; MAX_LEG_COUNT]> =
                    tree.list_steps(parent).map(|step| step.member_id).chain([seed.member_id]).collect();
                let edges = &self.graph.0[direction][path.vertex as usize];
                let edge_count = edges
                    .partition_point(|edge| path.weights.priority + edge.weights.priority >= min_priority);
                let sample_count = edge_count.min(self.beam_width * self.beam_width / self.beam.len());
                for sample_index in 0..sample_count {
                    let position = (sample_index as f32 + random.random::<f32>()) / sample_count as f32;
                    let position = if prefers_best_edges { position.powi(4) } else { position };
                    let edge =
                        &edges[sample_index + (position * (edge_count - sample_count) as f32) as usize];
                    let weights = path.weights.combine(edge.weights);
                    let fits_seed =
                        weights.combine([seed.weights, Weights::EMPTY][direction]).has_common_size();
                    if fits_seed && !members.contains(&edge.member_id) {
                        tree.insert_path(Path {
                            vertex: edge.vertices[direction],
                            edge_index: edge.edge_index,
                            member_id: edge.member_id,
                            parent,
                            leg_count,
                            previous: NO_PATH,
                            weights,
                            rank: path.rank + edge.weights.priority - noise * random.random::<f32>(),
                        });
                    }
                }
            }
        }
    }

    /// Prefers a high score per leg.
    fn join_paths(&self, seed: &PricedEdge) -> Option<Cycle> {
        let [backward, forward] = &self.trees;
        let (mut best_pair, mut best_score) = (None, 0.0);
        for (suffix_index, suffix) in (0..).zip(&backward.paths) {
            let mut prefix_index = forward.last_paths[suffix.vertex as usize];
            while let Some(prefix) = forward.paths.get(prefix_index as usize) {
                let weights = prefix.weights.combine(suffix.weights);
                let leg_count = 1 + prefix.leg_count + suffix.leg_count;
                let score = weights.score / f32::from(leg_count);
                if score > best_score
                    && usize::from(leg_count) >= MIN_LEG_COUNT
                    && weights.margin >= -MARGIN_TOLERANCE
                    && weights.has_common_size()
                    && (forward.list_steps(prefix_index)).all(|left| {
                        backward.list_steps(suffix_index).all(|right| left.member_id != right.member_id)
                    })
                {
                    (best_pair, best_score) = (Some((prefix_index, suffix_index)), score);
                }
                prefix_index = prefix.previous;
            }
        }
        let (prefix_index, suffix_index) = best_pair?;
        let mut cycle: Cycle = forward.list_steps(prefix_index).map(|step| step.edge_index).collect();
        cycle.push(seed.edge_index);
        cycle.reverse();
        cycle.extend(backward.list_steps(suffix_index).map(|step| step.edge_index));
        Some(cycle)
    }
}

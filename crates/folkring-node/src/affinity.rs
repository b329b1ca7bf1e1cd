//! Keeps each node on the write path of a local cluster on one core of a large host.
//!
//! A node sleeps between the stages of every log entry. Left to the scheduler, it and its log thread wake on
//! varying idle cores with cold caches. On a fixed core, the handoff between the two is a context switch instead of
//! an interrupt. A node that has to wait for its core leaves it. See `journal/core-affinity.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use folkring_wire::{ClusterMap, NodeId, Role};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::time_slice::set_short_time_slice;

/// The other cores serve connections, replicas and clients.
const MAX_PINNED_CORE_SHARE: f64 = 0.375;
/// A node that waits for its core for more than this share of the time is unpinned.
const MAX_WAITING_SHARE: f64 = 0.35;
/// Only a node that runs for less than this share of the time is pinned again.
const MAX_RUNNING_SHARE: f64 = 0.6;
const MIN_UNPINNED_TIME: Duration = Duration::from_secs(3);
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(200);
const NO_CORE: usize = usize::MAX;

/// One thread's view of the node's affinity.
#[derive(Clone)]
pub struct ThreadAffinity {
    allowed_cores: CpuSet,
    node_core: Arc<AtomicUsize>,
    applied_core: Option<usize>,
}

impl ThreadAffinity {
    /// Moves the calling thread to the node's core, or unpins it if the node has none.
    pub fn follow_node(&mut self) {
        self.apply_core(self.node_core.load(Relaxed));
    }

    /// A new thread inherits the affinity of the event loop, so one with long jobs must call this.
    pub fn unpin_thread(&mut self) {
        self.apply_core(NO_CORE);
    }

    fn apply_core(&mut self, core: usize) {
        if self.applied_core.replace(core) == Some(core) || self.allowed_cores.count() == 1 && core == NO_CORE
        {
            return;
        }
        let mut cores = self.allowed_cores;
        if core != NO_CORE {
            cores.clear();
            cores.set(core);
        }
        // A failure, as after a change of the process's cpuset, only costs CPU time.
        let _ = sched_setaffinity(None, &cores);
        // A pinned thread cannot move away from another thread that runs on its core.
        set_short_time_slice(core != NO_CORE);
    }
}

/// The cumulative times for which a thread has run, and has waited for a core.
#[derive(Clone, Copy)]
struct SchedulerTimes {
    sampled_at: Instant,
    running: Duration,
    waiting: Duration,
}

impl SchedulerTimes {
    fn read() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut times = text.split_whitespace().flat_map(str::parse).map(Duration::from_nanos);
        Some(Self { sampled_at: Instant::now(), running: times.next()?, waiting: times.next()? })
    }
}

#[derive(Default)]
struct PinningPolicy {
    previous: Option<SchedulerTimes>,
    last_contended_at: Option<Instant>,
    is_pinned: bool,
}

impl PinningPolicy {
    fn add_sample(&mut self, times: SchedulerTimes) {
        let previous = *self.previous.get_or_insert(times);
        let elapsed = times.sampled_at - previous.sampled_at;
        if elapsed < MIN_SAMPLE_TIME {
            return;
        }
        self.previous = Some(times);
        let running_share = (times.running - previous.running).div_duration_f64(elapsed);
        let waiting_share = (times.waiting - previous.waiting).div_duration_f64(elapsed);
        if waiting_share > MAX_WAITING_SHARE {
            (self.is_pinned, self.last_contended_at) = (false, Some(times.sampled_at));
        }
        self.is_pinned |= running_share < MAX_RUNNING_SHARE
            && self.last_contended_at.is_none_or(|time| times.sampled_at >= time + MIN_UNPINNED_TIME);
    }
}

pub struct NodeAffinity {
    event_loop: ThreadAffinity,
    /// The allowed cores, with the first and the last at the end, because those often handle interrupts.
    cores: Vec<usize>,
    policy: PinningPolicy,
}

impl NodeAffinity {
    pub fn new() -> Self {
        Self::with_core_limit(std::thread::available_parallelism().map_or(1, usize::from))
    }

    /// `max_core_count` reflects the CPU quota of the process's control group, under which other processes share the allowed cores.
    fn with_core_limit(max_core_count: usize) -> Self {
        // The call fails on a host with more cores than a `CpuSet` holds. No node is pinned there.
        let allowed_cores = sched_getaffinity(None).unwrap_or_default();
        let mut cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core)).collect();
        let first_index = cores.len() / 8;
        cores.rotate_left(first_index);
        cores.truncate(max_core_count);
        let node_core = Arc::new(AtomicUsize::new(NO_CORE));
        let event_loop = ThreadAffinity { allowed_cores, node_core, applied_core: Some(NO_CORE) };
        Self { event_loop, cores, policy: PinningPolicy::default() }
    }

    /// Keeps this process's unpinned threads, including those spawned later, off the cores of the gateways and
    /// proxies, whose event loops are the busiest threads.
    pub fn avoid_reserved_cores(&mut self, map: &ClusterMap) {
        for node_id in map.list_nodes(Role::Gateway).chain(map.list_nodes(Role::Proxy)) {
            if let Some(index) = select_core_index(map, node_id, self.cores.len()) {
                self.event_loop.allowed_cores.unset(self.cores[index]);
                self.event_loop.applied_core = None;
            }
        }
        self.event_loop.unpin_thread();
    }

    pub fn create_thread_affinity(&self) -> ThreadAffinity {
        ThreadAffinity { applied_core: None, ..self.event_loop.clone() }
    }

    /// The event loop's thread must call this periodically.
    pub fn update_core(&mut self, map: &ClusterMap, node_id: NodeId) {
        let core_index = select_core_index(map, node_id, self.cores.len());
        if let Some(times) = core_index.and_then(|_| SchedulerTimes::read()) {
            self.policy.add_sample(times);
        }
        let core = core_index.filter(|_| self.policy.is_pinned).map_or(NO_CORE, |index| self.cores[index]);
        self.event_loop.node_core.store(core, Relaxed);
        self.event_loop.follow_node();
    }
}

/// Runs a client of the local cluster `map`, and the threads that it spawns, on cores without a gateway or proxy.
pub fn run_outside_reserved_cores<T: Send>(map: &ClusterMap, run_client: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            NodeAffinity::new().avoid_reserved_cores(map);
            run_client()
        });
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Returns the nodes that get a core each, or none on a small host. No write waits for a replica to apply the log,
/// so replicas use whichever core is idle.
pub fn list_pinned_nodes(map: &ClusterMap, core_count: usize) -> Vec<NodeId> {
    if !map.is_local {
        return Vec::new();
    }
    let nodes = map.nodes.iter().filter(|(_, spec)| !matches!(spec.role, Role::Shard(_)));
    let node_ids = Vec::from_iter(nodes.map(|(&node_id, _)| node_id));
    if node_ids.len() as f64 <= MAX_PINNED_CORE_SHARE * core_count as f64 { node_ids } else { Vec::new() }
}

fn select_core_index(map: &ClusterMap, node_id: NodeId, core_count: usize) -> Option<usize> {
    list_pinned_nodes(map, core_count).iter().position(|&pinned_id| pinned_id == node_id)
}

#[cfg(test)]
mod tests {
    use folkring_topology::{TopologyOptions, plan_cluster};

    use super::*;

    #[test]
    fn cpu_quota_limits_the_cores_that_count_for_pinning() {
        assert_eq!(NodeAffinity::with_core_limit(1).cores.len(), 1);
    }

    #[test]
    fn every_node_but_a_replica_has_its_own_core_and_only_on_a_large_host() {
        let options = TopologyOptions { shard_count: Some(8), ..Default::default() };
        let mut map = plan_cluster(vec![Default::default(); 3], &options).unwrap();
        map.is_local = true;
        let mut core_indexes = Vec::new();
        for (&node_id, spec) in &map.nodes {
            let core_index = select_core_index(&map, node_id, 32);
            assert_eq!(core_index.is_none(), matches!(spec.role, Role::Shard(_)));
            assert_eq!(select_core_index(&map, node_id, 31), None);
            core_indexes.extend(core_index);
        }
        assert!(core_indexes.into_iter().eq(0..12));
        map.is_local = false;
        assert!(map.nodes.keys().all(|&node_id| select_core_index(&map, node_id, 32).is_none()));
    }

    #[test]
    fn node_is_unpinned_while_its_core_is_contended_and_until_its_load_falls() {
        let mut policy = PinningPolicy::default();
        let mut times =
            SchedulerTimes { sampled_at: Instant::now(), running: Duration::ZERO, waiting: Duration::ZERO };
        policy.add_sample(times);
        let seconds = [(100, 0), (800, 100), (500, 500), (100, 0), (100, 0), (900, 0), (100, 0)];
        let states = seconds.map(|(running_ms, waiting_ms)| {
            times.sampled_at += Duration::from_secs(1);
            times.running += Duration::from_millis(running_ms);
            times.waiting += Duration::from_millis(waiting_ms);
            policy.add_sample(times);
            policy.is_pinned
        });
        assert_eq!(states, [true, true, false, false, false, false, true]);
    }

    #[test]
    fn thread_of_a_pinned_node_regains_all_allowed_cores() {
        let mut affinity = NodeAffinity::new();
        affinity.event_loop.node_core.store(affinity.cores[0], Relaxed);
        affinity.event_loop.follow_node();
        let mut thread_affinity = affinity.create_thread_affinity();
        let thread = std::thread::spawn(move || {
            let inherited_count = sched_getaffinity(None).unwrap().count();
            thread_affinity.unpin_thread();
            (inherited_count, sched_getaffinity(None).unwrap().count() as usize)
        });
        assert_eq!(thread.join().unwrap(), (1, affinity.cores.len()));
        affinity.event_loop.unpin_thread();
    }
}

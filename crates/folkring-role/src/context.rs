//! What a role can observe, and the actions that it can request.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkring_book::UnixMillis;
use folkring_route::RoutePolicy;
use folkring_wire::map::NodeSpec;
use folkring_wire::version::{ClusterVersion, Finalization, VersionRange};
use folkring_wire::{ClusterMap, Instant, Message, NodeId, Settings};

use crate::background::BackgroundBudget;
use crate::pacing::TickClock;

/// Tells the operating system how unused memory will be accessed.
pub type MemoryAdvisor = fn(&mut [std::mem::MaybeUninit<u8>]);

/// Returns an empty vector for a large table. With small pages, most of its lookups would also miss the TLB.
pub fn reserve_vector<T>(capacity: usize, advise_huge_pages: Option<MemoryAdvisor>) -> Vec<T> {
    let mut vector = Vec::<T>::with_capacity(capacity);
    if let Some(advise_huge_pages) = advise_huge_pages {
        let memory = vector.spare_capacity_mut();
        // SAFETY: the bytes are those of `memory`, which is borrowed exclusively, and any content is a valid `MaybeUninit`.
        advise_huge_pages(unsafe {
            std::slice::from_raw_parts_mut(memory.as_mut_ptr().cast(), size_of_val(memory))
        });
    }
    vector
}

/// Jobs on one lane run in submission order. Lanes run concurrently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DiskLane {
    Log,
    Read,
    /// The reads of the id index for which new writes wait, so that no query delays them.
    Probe,
    Background,
    /// These can wait for the network for seconds, so reads have several lanes.
    ArchiveRead(u8),
    ArchiveWrite,
}

/// The value that a [`DiskJob`] returned. Each role downcasts it to its own completion type.
pub type DiskCompletion = Box<dyn Any + Send>;
pub type DiskJob = Box<dyn FnOnce() -> DiskCompletion + Send>;

#[allow(clippy::large_enum_variant, reason = "nearly every action is a message")]
pub enum Action {
    /// The message may be lost, delayed or duplicated.
    Send {
        to: NodeId,
        message: Message,
    },
    RunDiskJob {
        lane: DiskLane,
        job: DiskJob,
    },
    /// Store this map for the supervisor and for the node's next start. It is only a routing hint there.
    SaveMap(Arc<ClusterMap>),
    /// Exit without executing any later action. The supervisor restarts the node.
    Stop {
        reason: String,
    },
}

pub struct Context {
    pub node_id: NodeId,
    /// Distinguishes this process from earlier ones with the same `node_id`.
    pub incarnation: u64,
    pub now: Instant,
    /// Like `now`, but it also advances while the machine is suspended, and its origin is arbitrary.
    pub boot_clock: Instant,
    /// May jump in either direction.
    pub wall_clock: UnixMillis,
    pub settings: Arc<Settings>,
    /// The recent busy share of this node's thread, or of its machine if that is higher. The driver sets it.
    pub load_percent: u8,
    /// The share of the TCP segments that this machine has recently sent and lost. The driver sets it.
    pub packet_loss_percent: f64,
    /// The share of its runnable time in which the hypervisor has recently not run this machine. The driver sets it.
    pub stolen_percent: u8,
    /// The memory of the machine or container, if the driver knows it.
    pub machine_memory_bytes: Option<u64>,
    /// A server's driver sets it.
    pub advise_huge_pages: Option<MemoryAdvisor>,
    /// The simulator sets it to emulate another build.
    pub supported_versions: VersionRange,
    /// The driver sets it once the machine's disk refuses the builds that do not support this attempt's version.
    pub promise: Option<Finalization>,
    pub background_budget: BackgroundBudget,
    pub tick_clock: TickClock,
    map: Arc<ClusterMap>,
    counters: BTreeMap<&'static str, u64>,
    pub actions: Vec<Action>,
    pub next_poll: Instant,
}

impl Context {
    pub fn new(node_id: NodeId, incarnation: u64, map: Arc<ClusterMap>, settings: Arc<Settings>) -> Self {
        Self {
            node_id,
            incarnation,
            now: Instant::default(),
            boot_clock: Instant::default(),
            wall_clock: 0,
            load_percent: 0,
            packet_loss_percent: 0.0,
            stolen_percent: 0,
            machine_memory_bytes: None,
            advise_huge_pages: None,
            supported_versions: folkring_wire::build::get_supported_versions(),
            promise: None,
            background_budget: BackgroundBudget::default(),
            tick_clock: TickClock::new(&settings),
            settings,
            map,
            counters: BTreeMap::new(),
            actions: Vec::new(),
            next_poll: Instant::NEVER,
        }
    }

    /// The newest committed map that this node has seen. It can be ahead of the node's log position.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Selects the formats of what this node sends and stores. Like [`Self::map`], it can be ahead of the node's log position, so a
    /// rule on which replicas must agree takes its version from the log instead.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.map.cluster_version()
    }

    /// Under load, each link carries one batch and the log gains one entry in this time.
    pub fn get_tick_length(&self) -> Duration {
        self.tick_clock.get_tick_length()
    }

    /// How long a node waits for its slowest source of requests, replies or reports.
    pub fn get_gather_timeout(&self) -> Duration {
        self.get_tick_length() / 2
    }

    /// Under load, each link that carries the log or requests has a message within this time.
    pub fn get_busy_interval(&self) -> Duration {
        (self.settings.election_timeout() / 32).max(self.get_tick_length() * 3 / 2)
    }

    /// Under load, a longer silence of a peer is no ordinary jitter: two missed messages and a stall of the peer's machine.
    /// It is 40 ms with the default `election_timeout` and a short tick.
    pub fn get_silence_timeout(&self) -> Duration {
        self.get_busy_interval() * 2 + self.settings.election_timeout() / 16
    }

    pub fn get_min_hedge_delay(&self) -> Duration {
        self.settings.hedge_delay().max(self.get_tick_length() * 2)
    }

    /// How a node judges its proxy or its log source. It follows the tick.
    pub fn get_route_policy(&self) -> RoutePolicy {
        RoutePolicy {
            margin_us: self.settings.slow_route_margin_ms * 1_000,
            min_hedge_delay_us: (self.get_busy_interval() * 2).as_micros() as u64,
            max_hedge_delay_us: self.settings.proxy_timeout_ms * 1_000,
            can_leave_together: false,
        }
    }

    /// `None` once this node has been removed from the map.
    pub fn get_own_spec(&self) -> Option<&NodeSpec> {
        self.map.nodes.get(&self.node_id)
    }

    /// Adopts a committed map unless a newer one is known.
    pub fn update_map(&mut self, map: &Arc<ClusterMap>) {
        if map.version > self.map.version {
            // This build must not store the map either, because it may have decoded only a part of it.
            if let Err(error) = self.supported_versions.check_stored_version(map.cluster_version()) {
                return self.stop_node(error.to_string());
            }
            self.map = map.clone();
            self.actions.push(Action::SaveMap(map.clone()));
        }
    }

    pub fn send_message(&mut self, to: NodeId, message: Message) {
        self.actions.push(Action::Send { to, message });
    }

    pub fn run_disk_job<T: Any + Send>(&mut self, lane: DiskLane, job: impl FnOnce() -> T + Send + 'static) {
        self.actions.push(Action::RunDiskJob { lane, job: Box::new(move || Box::new(job())) });
    }

    pub fn stop_node(&mut self, reason: String) {
        self.actions.push(Action::Stop { reason });
    }

    /// Requests a poll no later than `deadline`. Each poll must renew the requests that it still needs.
    pub fn request_poll(&mut self, deadline: Instant) {
        self.next_poll = self.next_poll.min(deadline);
    }

    /// Returns whether `deadline` has passed, and otherwise requests a poll for it.
    pub fn is_due(&mut self, deadline: Instant) -> bool {
        if self.now < deadline {
            self.request_poll(deadline);
        }
        self.now >= deadline
    }

    /// Returns whether work that can wait may take a step now, and otherwise requests a poll for that time.
    pub fn is_background_step_due(&mut self) -> bool {
        self.is_due(self.background_budget.get_next_step_time())
    }

    /// A role reads no clock, so `cpu_time` is an estimate.
    pub fn charge_background_step(&mut self, cpu_time: Duration) {
        self.background_budget.charge_step(self.now, self.load_percent, cpu_time);
    }

    /// Counts a rare branch. Counters appear in metrics and in the simulator's coverage report.
    pub fn count_event(&mut self, name: &'static str) {
        self.add_to_counter(name, 1);
    }

    /// Costs a map lookup, so call it per batch rather than per request.
    pub fn add_to_counter(&mut self, name: &'static str, amount: u64) {
        *self.counters.entry(name).or_default() += amount;
    }

    pub fn set_gauge(&mut self, name: &'static str, value: u64) {
        self.counters.insert(name, value);
    }

    pub fn counters(&self) -> &BTreeMap<&'static str, u64> {
        &self.counters
    }

    pub fn drain_actions(&mut self) -> std::vec::Drain<'_, Action> {
        self.actions.drain(..)
    }
}

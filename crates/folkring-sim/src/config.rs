//! The cluster's size, its settings and the latencies of its hardware.

use folkring_topology::TopologyOptions;
use folkring_wire::Settings;
use folkring_wire::map::{Load, Plan};
use folkring_wire::version::{SUPPORTED_VERSIONS, VersionRange};
use rand::{RngExt, seq::IndexedRandom};

use crate::{MILLISECOND, Microseconds, Random};

#[derive(Clone, Debug)]
pub struct SimulationConfig {
    pub seed: u64,
    pub machine_count: usize,
    pub topology: TopologyOptions,
    pub settings: Settings,
    pub maximum_network_latency: Microseconds,
    pub maximum_disk_latency: Microseconds,
    pub maximum_poll_delay: Microseconds,
    /// The probability that a node is told of a closed or refused connection.
    pub link_down_probability: f64,
    /// Passes each message through its wire encoding.
    pub encodes_messages: bool,
    pub counts_traffic: bool,
    pub is_traced: bool,
    /// Shards move their history to [`crate::Cluster::archive`].
    pub has_archive: bool,
    /// The build of a machine until [`crate::Cluster::install_build`]. The cluster starts at its newest version.
    pub initial_build: VersionRange,
}

fn select_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}

/// Each line is `field: [values]`. A field gets one of its values, or keeps its default.
macro_rules! randomize_fields {
    ($random:ident, $settings:ident, { $($field:ident: [$($value:expr),+],)* }) => {
        $($settings.$field = select_value($random, &[$settings.$field, $($value),+]);)*
    };
}

impl SimulationConfig {
    /// Uses the production settings, except for smaller preallocated tables.
    pub fn new(seed: u64, machine_count: usize, shard_count: usize) -> Self {
        Self {
            seed,
            machine_count,
            topology: TopologyOptions { shard_count: Some(shard_count), ..TopologyOptions::default() },
            settings: Settings {
                stale_filter_entries: 1 << 10,
                window_entries: 1 << 10,
                proxy_cache_bytes: 16 << 20,
                ..Settings::default()
            },
            maximum_network_latency: 400,
            maximum_disk_latency: MILLISECOND,
            maximum_poll_delay: 20,
            link_down_probability: 0.0,
            encodes_messages: false,
            counts_traffic: false,
            is_traced: false,
            has_archive: false,
            initial_build: SUPPORTED_VERSIONS,
        }
    }

    /// Plans for a load at which the followers need `relay_count` storage relays per zone, which is 1 or 3.
    pub fn add_storage_relays(&mut self, relay_count: usize) {
        let (scale, machine_count) = if relay_count == 1 { (7, 38) } else { (12, 44) };
        self.machine_count = machine_count;
        self.topology = TopologyOptions { shard_count: Some(3), ..TopologyOptions::default() };
        self.topology.plan = Plan {
            load: Load { open_offer_count: 0, feed_count: 0, ..Load::from_scale(scale) },
            storage_group_count: Some(3),
            proxy_count: Some(3),
            write_gateway_count: Some(4),
        };
        self.set_wide_layout(0, 0);
    }

    /// Fixes the counts of the wide path; 0 is inline. The new nodes share the machines unless there are about 30.
    pub fn set_wide_layout(&mut self, stripe_count: usize, partition_count: usize) {
        let plan = &mut self.topology.wide_plan;
        (plan.stripe_count, plan.cache_partition_count) = (Some(stripe_count), Some(partition_count));
    }

    /// Makes a few hundred requests cause checkpoints, truncation and garbage collection.
    pub fn shrink_retention(&mut self) {
        self.settings = Settings {
            revision_retention_ms: 500,
            stream_buffer_bytes: 2_000,
            window_entries: 64,
            sequencer_segment_bytes: 1_000,
            replica_log_bytes: 1_000,
            shard_segment_bytes: 1_000,
            shard_memtable_bytes: 2_000,
            shard_checkpoint_log_bytes: 1_000,
            hash_comparison_interval_ms: 500,
            ..self.settings
        };
    }

    /// Selects small limits often, so that a short run reaches eviction, truncation and compaction.
    pub(crate) fn generate(random: &mut Random) -> Self {
        let machine_counts: &[usize] =
            if random.random_bool(0.1) { &[15, 28, 42] } else { &[3, 3, 3, 4, 6, 9] };
        let mut config =
            Self::new(random.random(), select_value(random, machine_counts), random.random_range(1..=4));
        config.topology.core_counts = vec![if random.random() { 4 } else { 1 }; config.machine_count];
        config.topology.plan.storage_group_count =
            Some(random.random_range(1..=if config.machine_count < 6 { 1 } else { 2 }));
        // With so few gateways needed, 28 machines have standby proxies and zone relays, and 42 also feed relays.
        if config.machine_count > 15 {
            config.topology.core_counts.clear();
            let plan = &mut config.topology.plan;
            (plan.write_gateway_count, plan.load.feed_count) = (Some(4), 0);
        }
        config.maximum_network_latency = select_value(random, &[100, 1_000, 5_000]);
        config.maximum_disk_latency = select_value(random, &[200, 2_000, 20_000]);
        config.maximum_poll_delay = select_value(random, &[0, 100, 2_000]);
        config.link_down_probability = select_value(random, &[0.0, 0.5, 1.0]);
        config.encodes_messages = random.random_bool(0.1);
        let settings = &mut config.settings;
        // A slot move lasts for one retention period, so the default would make a run much longer.
        settings.revision_retention_ms = select_value(random, &[500, 2_000, 6_000]);
        randomize_fields!(random, settings, {
            slow_route_margin_ms: [0],
            stream_heartbeat_ms: [100],
            stream_timeout_ms: [500],
            stream_buffer_bytes: [500, 10_000],
            stream_window_bytes: [4_000],
            min_projected_bytes: [0],
            catch_up_bytes_per_s: [100_000],
            batch_interval_us: [1, 8_000],
            proxy_timeout_ms: [150],
            request_timeout_ms: [2_000],
            min_in_flight_requests: [4, 64],
            max_queued_requests: [8, 100],
            stale_filter_entries: [0, 8, 64],
            hedge_delay_us: [500, 30_000],
            certify_timeout_ms: [200],
            validation_timeout_ms: [500],
            cancel_all_chunk_size: [1, 2],
            election_timeout_ms: [250],
            fence_timeout_ms: [300],
            single_chain_bytes_per_s: [0, 2_000],
            window_entries: [32, 64],
            max_uncommitted_bytes: [4_000, 100_000],
            sequencer_segment_bytes: [1_000, 2_000, 8_000],
            fetch_bytes: [500, 5_000],
            replica_log_bytes: [1_000, 5_000],
            sequencer_reserved_bytes: [0, 2_000],
            hash_comparison_interval_ms: [300, 1_000],
            replacement_delay_ms: [0, 1_000],
            shard_wait_timeout_ms: [100],
            shard_tick_ms: [50, 200],
            shard_unsynced_bytes: [500],
            shard_segment_bytes: [500, 1_000, 4_000, 16_000],
            shard_memtable_bytes: [500, 1_000, 4_000],
            shard_checkpoint_log_bytes: [200, 1_000, 4_000],
            shard_step_count: [2, 16],
            disk_reserve_bytes: [0, 2_000],
        });
        if random.random_bool(0.3) {
            randomize_fields!(random, settings, {
                id_retention_ms: [2_000, 10_000],
                max_log_bytes: [4_000],
                rebalance_interval_ms: [2_000],
                hot_shard_writes_per_s: [1],
            });
        }
        config.settings.proxy_cache_bytes =
            select_value(random, &[0, 300, 2_000, 20_000, 16 << 20, 16 << 20]);
        if config.machine_count > 15 && random.random_bool(0.5) {
            config.add_storage_relays(select_value(random, &[1, 3]));
        }
        config
    }
}

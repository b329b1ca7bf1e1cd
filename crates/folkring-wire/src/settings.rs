//! Every interval, timeout and size bound of the roles. The simulator randomizes them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each line is `field: type = default`, optionally with `=> getter(Duration constructor)`.
macro_rules! define_settings {
    ($($(#[$attribute:meta])* $field:ident: $type:ty = $default:expr $(=> $getter:ident($unit:ident))?;)*) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Settings {
            $($(#[$attribute])* pub $field: $type,)*
        }

        impl Default for Settings {
            fn default() -> Self {
                Self { $($field: $default,)* }
            }
        }

        impl Settings {
            $($(pub fn $getter(&self) -> Duration {
                Duration::$unit(self.$field)
            })?)*
        }
    };
}

define_settings! {
    // All roles.
    /// Fixes the length of a tick. With 0, the leader derives it from the latency and the CPU load that it observes.
    batch_interval_us: u64 = 0;
    health_interval_ms: u64 = 500 => health_interval(from_millis);
    /// A node whose last report is older than this is not healthy.
    health_timeout_ms: u64 = 2_000 => health_timeout(from_millis);
    /// How long old revisions and feed positions remain readable.
    revision_retention_ms: u64 = 65_000 => revision_retention(from_millis);
    /// A node counts as slow if its delay persistently exceeds 1.5 times that of an alternative by this much.
    slow_route_margin_ms: u64 = 2 => slow_route_margin(from_millis);

    // Log stream.
    /// An idle leader's subscribers receive a heartbeat at this interval.
    stream_heartbeat_ms: u64 = 60 => stream_heartbeat(from_millis);
    /// After this much silence a subscriber also subscribes to an alternate source.
    stream_timeout_ms: u64 = 250 => stream_timeout(from_millis);
    /// Recent log that a publisher keeps in memory. Unsent batches can add up to `stream_window_bytes`.
    stream_buffer_bytes: usize = 32 << 20;
    /// Unacknowledged log per subscriber.
    stream_window_bytes: usize = 8 << 20;
    /// From this size on, an entry is reduced to what gateways read before it enters the feed relays.
    min_projected_bytes: usize = 32 << 10;
    /// What a node sends to all lagging subscribers together, beyond the log's own rate.
    catch_up_bytes_per_s: u64 = 256 << 20;

    // Gateway.
    /// After this time without a result the gateway resends its requests through another proxy.
    proxy_timeout_ms: u64 = 300 => proxy_timeout(from_millis);
    /// The longest time that a request stays in the cluster before it is `REFUSED` or `UNKNOWN`.
    request_timeout_ms: u64 = 5_000 => request_timeout(from_millis);
    /// The least credits of the whole cluster.
    min_in_flight_requests: usize = 1_024;
    /// Per gateway, whatever its credits are.
    max_in_flight_requests: usize = 32_768;
    /// Per priority class.
    max_queued_requests: usize = 65_536;
    /// In an overload, a proposal that waited this long for admission is refused. Until the first refusal it may wait twice as long.
    proposal_queue_timeout_ms: u64 = 250 => proposal_queue_timeout(from_millis);
    /// Offers whose last change the stale filter remembers.
    stale_filter_entries: usize = 1 << 20;
    /// After this time a read is repeated on another replica.
    read_attempt_timeout_ms: u64 = 400 => read_attempt_timeout(from_millis);
    max_pending_reads: usize = 8_192;
    /// A gateway that has not been current with the log for this long refuses requests, because it may lack
    /// a token revocation.
    revocation_timeout_ms: u64 = 10_000 => revocation_timeout(from_millis);
    /// A stopping gateway that has had health checks fails them for this long before it closes its port. It must exceed the
    /// time that a load balancer needs to take the gateway out of service.
    withdrawal_notice_ms: u64 = 4_000 => withdrawal_notice(from_millis);

    // Proxy.
    /// After this time a shard's part of a round is also sent to another replica. It is at least two ticks.
    hedge_delay_us: u64 = 5_000 => hedge_delay(from_micros);
    /// After this time without verdicts the proxy validates and submits the candidates again.
    certify_timeout_ms: u64 = 1_000 => certify_timeout(from_millis);
    /// When no replica of a shard answers for this long, requests that touch it are refused.
    validation_timeout_ms: u64 = 1_500 => validation_timeout(from_millis);
    /// The most memory for the offers and ids with which a proxy or a cache partition validates without a shard. It uses
    /// less on a small or shared machine. 0 disables the cache.
    proxy_cache_bytes: u64 = 2_560 << 20;
    /// Offers that one transaction of a cancel-all closes.
    cancel_all_chunk_size: u32 = 256;

    // Sequencer.
    /// A follower that has not heard the leader for this long may campaign.
    election_timeout_ms: u64 = 320 => election_timeout(from_millis);
    /// A shard whose majority takes longer than this to sync a committed revision refuses new writes.
    fence_timeout_ms: u64 = 2_000 => fence_timeout(from_millis);
    /// Above this log rate, the leader sends each entry only once, to a chain of followers.
    single_chain_bytes_per_s: u64 = 1 << 30;
    /// Recently written offers that the certifier remembers, for each 255,000 planned requests/s.
    window_entries: usize = 1 << 19;
    /// Beyond this much uncommitted or unsynced log, new writes are refused.
    max_uncommitted_bytes: usize = 64 << 20;
    sequencer_segment_bytes: usize = 8 << 20;
    /// Log that one disk read returns to a subscriber or a follower. Consecutive reads double, up to 1 MiB.
    fetch_bytes: usize = 1 << 20;
    /// Log that is kept for a lagging replica. A replica that needs more copies a peer's checkpoint.
    replica_log_bytes: u64 = 1 << 30;
    /// Log that is kept for `revision_retention`.
    max_log_bytes: u64 = 8 << 30;
    /// With less free disk space than this, a sequencer's log stops growing.
    sequencer_reserved_bytes: u64 = 256 << 20;
    /// How long a UUIDv7 request id is remembered. That of a cleared loop lasts as long as its fills.
    id_retention_ms: u64 = 24 * 60 * 60 * 1_000;
    hash_comparison_interval_ms: u64 = 10_000 => hash_comparison_interval(from_millis);

    // Controller.
    /// A node that stays silent for this long after `health_timeout` is replaced on another machine.
    /// A value below `health_timeout_ms` counts as `health_timeout_ms`.
    replacement_delay_ms: u64 = 25_000 => replacement_delay(from_millis);
    /// Loads are measured over this time before slots move away from a hot or full shard.
    rebalance_interval_ms: u64 = 60_000 => rebalance_interval(from_millis);
    /// A shard with fewer writes than this is never hot.
    hot_shard_writes_per_s: u64 = 10_000;

    // Shard.
    /// How long a replica holds a request for a revision that it has not applied yet.
    shard_wait_timeout_ms: u64 = 1_000 => shard_wait_timeout(from_millis);
    /// The period of a replica's durable reports, expiry checks and version collection.
    shard_tick_ms: u64 = 100 => shard_tick(from_millis);
    /// A replica stops applying the log while this much of it waits for a sync.
    shard_unsynced_bytes: usize = 32 << 20;
    shard_segment_bytes: u64 = 8 << 20;
    shard_memtable_bytes: usize = 8 << 20;
    /// The least log between two checkpoints. A shard also waits for two to four times its checkpoint's size.
    shard_checkpoint_log_bytes: u64 = 32 << 20;
    /// Offers that one step of a scan or checkpoint visits, and transactions that one step applies.
    shard_step_count: usize = 2_048;
    /// With less free disk space than this, a replica is full. A shard that depends on it accepts only cancels and expiries.
    disk_reserve_bytes: u64 = 512 << 20;
    /// A replica's memory for the Bloom filters of ids that are not UUIDv7, at 2 bytes each. With more such ids, a new one
    /// costs a disk read.
    id_filter_bytes: usize = 64 << 20;
    /// With an archive, the history that each machine keeps on its own disk.
    local_history_bytes: u64 = 4 << 30;
    /// Fills, receipts and closed offers older than this may be deleted. 0 keeps them forever.
    fill_retention_ms: u64 = 0;
    /// The longest time for which a backup or a copy keeps its revision readable.
    max_pin_ms: u64 = 3_600_000 => max_pin(from_millis);
}

impl Settings {
    /// The longest time that a gateway takes to stop.
    pub fn get_withdrawal_timeout(&self) -> Duration {
        self.withdrawal_notice() + self.request_timeout()
    }

    /// Defaults for a cluster of separate machines, whose links are slower and less reliable than loopback.
    pub fn for_network() -> Self {
        Self {
            health_interval_ms: 1_000,
            health_timeout_ms: 4_000,
            single_chain_bytes_per_s: 9 << 20,
            min_in_flight_requests: 256,
            catch_up_bytes_per_s: 8 << 20,
            stream_buffer_bytes: 128 << 20,
            ..Self::default()
        }
    }
}

//! The packets and CPU time that each job needs, as functions of the load.
//!
//! The unit costs are those of small virtual machines, whose network is tunnelled through their own core. Rates are
//! given for scale 1. `journal/capacity-model.md` has the source of each.

use std::ops::{Add, Mul};

use folkring_wire::map::{Load, REPLICA_COUNT};

use crate::width::{
    CACHE_COPY_COUNT, CANDIDATE_MEGABYTES_PER_S, LOG_SERVER_LOAD, LOOKUP_LOAD, LOOKUP_MEGABYTES_PER_S,
    PACKETS_PER_PART, PARTITIONED_PROXY_LOAD, STRIPED_TICK_MS, UNFILTERED_GATEWAY_FACTOR,
    UNFILTERED_LOOKUP_FACTOR, UNFILTERED_PROXY_FACTOR, Width,
};

/// A third of each budget is kept in reserve, which absorbs a burst of this factor or the loss of one zone.
pub(crate) const PEAK_FACTOR: f64 = 1.5;

// The budgets of one core. A small virtual machine stalls above this CPU load.
const MAX_CPU_LOAD: f64 = 0.6;
const MAX_PACKETS_PER_S: f64 = 3_500.0;

const CPU_S_PER_PACKET: f64 = 100e-6;
const CPU_S_PER_MEGABYTE: f64 = 6e-3;
/// The cost of writing a byte to disk, relative to sending it.
const DISK_BYTE_FACTOR: f64 = 0.5;
const LOG_MEGABYTES_PER_S: f64 = 2.0;
/// The projections of the log for proxies and for gateways.
const CACHE_MEGABYTES_PER_S: f64 = 1.2;
const GATEWAY_MEGABYTES_PER_S: f64 = 1.1;
/// What one subscriber receives in the compact encoding.
const FEED_MEGABYTES_PER_S: f64 = 0.5;
/// What each want after the first adds to those streams.
const WANT_MEGABYTES_PER_S: f64 = 0.03;
/// In cores: applying the log to a stale filter or to a cache.
const FOLLOWING_LOAD: f64 = 0.01;
/// In cores: the requests at all write gateways, and those that pass their filters at all proxies.
const WRITE_GATEWAY_LOAD: f64 = 0.5;
const PROXY_LOAD: f64 = 0.33;
/// In cores: encoding the feed.
const ENCODING_LOAD: f64 = 0.005;
/// Above scale 1, the clients' messages grow in size rather than in number.
const CLIENT_MESSAGES_PER_S: f64 = 16_000.0;
const FEED_FRAMES_PER_S: f64 = 40.0;

/// Work per second. Packets and bytes count both directions and TCP acknowledgements.
#[derive(Clone, Copy)]
struct Work {
    packet_count: f64,
    /// In cores, including the cost of packets and bytes.
    cpu_load: f64,
}

impl Work {
    fn from_packets(packet_count: f64) -> Self {
        Self { packet_count, cpu_load: packet_count * CPU_S_PER_PACKET }
    }

    /// The shares of one core's packet budget and CPU budget.
    fn list_utilizations(self) -> [f64; 2] {
        [self.packet_count / MAX_PACKETS_PER_S, self.cpu_load / MAX_CPU_LOAD]
    }

    fn get_utilization(self) -> f64 {
        self.list_utilizations().into_iter().fold(0.0, f64::max)
    }
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            packet_count: self.packet_count + other.packet_count,
            cpu_load: self.cpu_load + other.cpu_load,
        }
    }
}

impl Mul<f64> for Work {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { packet_count: self.packet_count * factor, cpu_load: self.cpu_load * factor }
    }
}

pub(crate) struct Job {
    /// What each node of the job does, such as following the log.
    repeated: Work,
    /// What its nodes divide among them.
    divided: Work,
}

impl Job {
    /// `budget` is that of one node, in cores. Once the repeated work takes half of it, further nodes cost their
    /// neighbours more than they gain.
    pub fn count_nodes(&self, budget: f64) -> usize {
        let pairs = self.divided.list_utilizations().into_iter().zip(self.repeated.list_utilizations());
        let counts = pairs.map(|(divided, repeated)| divided / (budget - repeated).max(budget / 2.0));
        counts.fold(1.0, f64::max).ceil() as usize
    }

    /// The budget that `node_count` nodes use together, in cores.
    pub fn sum_utilization(&self, node_count: usize) -> f64 {
        (self.repeated * node_count as f64 + self.divided * f64::from(node_count > 0)).get_utilization()
    }
}

/// The share of the log's bytes in one of `slice_count` slices. Half of those bytes are traders' writes. The others are loops,
/// each of which has about six slots.
fn compute_slice_share(slice_count: usize) -> f64 {
    let share = 1.0 / slice_count as f64;
    (share + 1.0 - (1.0 - share).powi(6)) / 2.0
}

/// The work of each job at the peak of one load.
pub(crate) struct Costs {
    width: Width,
    /// What the wants after the first add to the log, its projections and the feed.
    want_megabytes_per_s: f64,
    peak_scale: f64,
    feed_count: f64,
    ticks_per_s: f64,
    client_messages_per_s: f64,
}

impl Costs {
    /// Overcommitted machines get a longer tick, which saves packets but no bytes.
    pub fn new(load: Load, want_count: usize, width: Width, overcommit: f64) -> Self {
        let (scale, tick_factor) = (load.get_request_scale(), overcommit.sqrt());
        // About what a one-core leader derives at this scale.
        let tick_ms = (5.0 + scale * if width.stripe_count > 0 { STRIPED_TICK_MS } else { 1.1 }).min(25.0)
            * tick_factor;
        Self {
            width,
            want_megabytes_per_s: WANT_MEGABYTES_PER_S * (want_count - 1) as f64,
            peak_scale: scale * PEAK_FACTOR,
            feed_count: load.feed_count as f64,
            ticks_per_s: 1_000.0 / tick_ms,
            client_messages_per_s: CLIENT_MESSAGES_PER_S * scale.min(1.0) * PEAK_FACTOR / tick_factor,
        }
    }

    fn compute_tick_work(&self, packets_per_tick: usize) -> Work {
        Work::from_packets(self.ticks_per_s * packets_per_tick as f64)
    }

    fn compute_data_work(&self, megabytes_per_s: f64, processing_load: f64) -> Work {
        Work { packet_count: 0.0, cpu_load: megabytes_per_s * CPU_S_PER_MEGABYTE + processing_load }
            * self.peak_scale
    }

    /// Sending or receiving the log, or its projection, once.
    fn compute_stream_work(&self, megabytes_per_s: f64, processing_load: f64) -> Work {
        self.compute_tick_work(2)
            + self.compute_data_work(megabytes_per_s + self.want_megabytes_per_s, processing_load)
    }

    /// What a consumer of the stripes does in addition to one subscription.
    fn compute_merge_work(&self) -> Work {
        self.compute_tick_work(self.width.stripe_count.saturating_sub(1)) * PACKETS_PER_PART
    }

    fn compute_lookup_work(&self, processing_load: f64) -> Work {
        let factor = if self.width.write_gateways_follow_log { 1.0 } else { UNFILTERED_LOOKUP_FACTOR };
        self.compute_data_work(LOOKUP_MEGABYTES_PER_S, processing_load) * factor
    }

    pub fn build_write_gateway(&self) -> Job {
        let client_packets = Work::from_packets(2.0 * self.client_messages_per_s);
        let factor = if self.width.write_gateways_follow_log { 1.0 } else { UNFILTERED_GATEWAY_FACTOR };
        Job {
            repeated: self.compute_tick_work(3)
                + self.compute_stream_work(GATEWAY_MEGABYTES_PER_S, FOLLOWING_LOAD)
                    * f64::from(self.width.write_gateways_follow_log),
            divided: client_packets + self.compute_data_work(19.0, WRITE_GATEWAY_LOAD) * factor,
        }
    }

    pub fn build_feed_gateway(&self) -> Job {
        let feed = Work::from_packets(2.0 * FEED_FRAMES_PER_S)
            + self.compute_data_work(FEED_MEGABYTES_PER_S + self.want_megabytes_per_s, 0.0);
        let repeated = match self.width.stripe_count {
            0 => self.compute_stream_work(GATEWAY_MEGABYTES_PER_S, FOLLOWING_LOAD + ENCODING_LOAD),
            _ => self.compute_stream_work(FEED_MEGABYTES_PER_S, 0.0),
        };
        Job { repeated, divided: feed * self.feed_count }
    }

    /// With partitions, a proxy still asks most of `group_count` storage machines about retried ids, in every third tick.
    pub fn build_proxy(&self, write_gateway_count: usize, group_count: usize) -> Job {
        let Width { stripe_count, partition_count, write_gateways_follow_log } = self.width;
        let mut repeated = self.compute_tick_work(2);
        let load = if partition_count > 0 { PARTITIONED_PROXY_LOAD } else { PROXY_LOAD };
        let mut divided = self.compute_data_work(9.6, load)
            * if write_gateways_follow_log { 1.0 } else { UNFILTERED_PROXY_FACTOR };
        if stripe_count > 0 {
            repeated = repeated * REPLICA_COUNT as f64;
            divided = divided + self.compute_data_work(CANDIDATE_MEGABYTES_PER_S, 0.0) * REPLICA_COUNT as f64;
        }
        if partition_count > 0 {
            repeated = repeated + self.compute_tick_work(2 * partition_count + 2 * group_count / 3);
            divided = divided + self.compute_lookup_work(0.0);
        } else {
            repeated = repeated + self.compute_stream_work(CACHE_MEGABYTES_PER_S, FOLLOWING_LOAD);
        }
        Job { repeated, divided: self.compute_tick_work(2 * write_gateway_count) + divided }
    }

    /// Without stripes, every proxy exchanges packets with the leader in each tick. Those may take half of its `budget`.
    pub fn compute_max_proxy_count(&self, budget: f64) -> usize {
        match self.width.stripe_count {
            0 => (budget / 2.0 / self.compute_tick_work(2).get_utilization()).ceil() as usize,
            _ => usize::MAX,
        }
    }

    /// One copy of all partitions, which every proxy asks once per tick while the other copy is down. The reserve covers that or a burst.
    pub fn build_cache(&self, proxy_count: usize) -> Job {
        let partition_count = self.width.partition_count.max(1);
        let overlap = compute_slice_share(partition_count) * partition_count as f64;
        Job {
            repeated: self.compute_tick_work(2)
                + self.compute_tick_work(2 * proxy_count) * (1.0 / PEAK_FACTOR)
                + self.compute_merge_work(),
            divided: self.compute_data_work(CACHE_MEGABYTES_PER_S * overlap, FOLLOWING_LOAD)
                + self.compute_lookup_work(LOOKUP_LOAD) * (1.0 / PEAK_FACTOR),
        }
    }

    /// The log servers of one zone. Each stores its bodies, and sends its part to every consumer of the zone. A sync counts
    /// as four packets, and the messages to the peers and the sequencers as eight. It also encodes its part for one
    /// frame relay, and projects it for `root_count` relays unless no write gateway follows the log.
    pub fn build_log_server(&self, proxy_count: usize, group_count: usize, root_count: usize) -> Job {
        let partition_count = self.width.partition_count;
        let cache_count = (partition_count * CACHE_COPY_COUNT).div_ceil(REPLICA_COUNT);
        let root_count = root_count * usize::from(self.width.write_gateways_follow_log);
        let megabytes_per_s = (1.0 + DISK_BYTE_FACTOR) * CANDIDATE_MEGABYTES_PER_S
            + LOG_MEGABYTES_PER_S * compute_slice_share(group_count) * group_count as f64
            + CACHE_MEGABYTES_PER_S
                * (compute_slice_share(partition_count.max(1)) * cache_count as f64 + root_count as f64)
            + FEED_MEGABYTES_PER_S;
        Job {
            repeated: self.compute_tick_work(12)
                + self.compute_tick_work(group_count + cache_count + root_count + 1) * PACKETS_PER_PART,
            divided: self.compute_tick_work(2 * proxy_count)
                + self.compute_data_work(megabytes_per_s, LOG_SERVER_LOAD + ENCODING_LOAD),
        }
    }

    /// The storage machines of one zone. A sync counts as four packets, and the replicas' wakeups as seven.
    pub fn build_storage(&self) -> Job {
        Job {
            repeated: self.compute_tick_work(14) + self.compute_merge_work(),
            divided: self.compute_data_work(5.0, 0.27),
        }
    }

    pub fn build_sequencer(&self, proxy_count: usize, group_count: usize) -> Job {
        let packets_per_tick = 2 * proxy_count + 3 * REPLICA_COUNT * group_count;
        Job {
            repeated: self.compute_stream_work(LOG_MEGABYTES_PER_S, 0.0) * 3.0,
            divided: self.compute_tick_work(packets_per_tick)
                + self.compute_data_work(CANDIDATE_MEGABYTES_PER_S, 0.03),
        }
    }

    /// The fewest storage relays of one zone, by level, with which no source of slices exceeds `budget`.
    pub fn plan_storage_relays(&self, group_count: usize, budget: f64) -> Vec<usize> {
        let slice_megabytes_per_s = LOG_MEGABYTES_PER_S * compute_slice_share(group_count);
        let log = self.compute_stream_work(LOG_MEGABYTES_PER_S, 0.0);
        let relay = log
            + self.compute_stream_work(slice_megabytes_per_s, 0.0) * group_count as f64
            + self.compute_stream_work(CACHE_MEGABYTES_PER_S, 0.0);
        // A follower also forwards the log, and writing it to disk costs about as much.
        if group_count == 1 || (relay + log * 2.0).get_utilization() <= budget {
            Vec::new()
        } else if group_count == 2 || relay.get_utilization() <= budget {
            vec![1]
        } else {
            vec![1, 2]
        }
    }

    /// The children that a zone relay and a feed relay with `budget` can serve.
    pub fn compute_fan_outs(&self, budget: f64) -> [usize; 2] {
        [CACHE_MEGABYTES_PER_S, GATEWAY_MEGABYTES_PER_S].map(|rate| self.compute_fan_out(rate, budget))
    }

    /// The children that a frame relay with `budget` can serve if it merges the stripes, and if it does not.
    pub fn compute_frame_fan_outs(&self, budget: f64) -> [usize; 2] {
        [budget - self.compute_merge_work().get_utilization(), budget]
            .map(|budget| self.compute_fan_out(FEED_MEGABYTES_PER_S, budget))
    }

    fn compute_fan_out(&self, megabytes_per_s: f64, budget: f64) -> usize {
        let stream_count = budget / self.compute_stream_work(megabytes_per_s, 0.0).get_utilization();
        (stream_count as usize).saturating_sub(1).max(2)
    }
}

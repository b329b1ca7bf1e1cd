//! The options that describe the planned load and fix the parts of the wide path.

use folkring_wire::map::{LayoutChange, Override, WidePlan};

#[derive(clap::Args)]
pub struct WidthOptions {
    /// The number of stripes of three log servers; 0 keeps the transactions in the sequencers' log
    #[arg(long = "stripes", value_name = "N|auto")]
    stripe_count: Option<Override<usize>>,
    /// The number of cache partitions; with 0, each proxy caches the whole book
    #[arg(long = "cache-partitions", value_name = "N|auto")]
    cache_partition_count: Option<Override<usize>>,
    /// With cache partitions: whether write gateways follow the log to filter stale proposals
    #[arg(long, value_name = "true|false|auto")]
    write_gateways_follow_log: Option<Override<bool>>,
}

impl WidthOptions {
    pub fn build_plan(&self) -> WidePlan {
        WidePlan {
            stripe_count: self.stripe_count.and_then(Override::into_option),
            cache_partition_count: self.cache_partition_count.and_then(Override::into_option),
            write_gateways_follow_log: self.write_gateways_follow_log.and_then(Override::into_option),
            want_count: None,
        }
    }
}

#[derive(clap::Args)]
pub struct LayoutOptions {
    /// The expected rate of trader writes and proposals together, without bursts
    #[arg(long, value_name = "N")]
    requests_per_s: Option<u64>,
    /// The expected number of open offers
    #[arg(long = "offers", value_name = "N")]
    open_offer_count: Option<u64>,
    /// The expected number of clients that follow the whole book
    #[arg(long = "feeds", value_name = "N")]
    feed_count: Option<u64>,
    /// The expected mean number of wants of an open offer
    #[arg(long = "wants", value_name = "N")]
    want_count: Option<usize>,
    #[command(flatten)]
    width: WidthOptions,
}

impl LayoutOptions {
    pub fn build_change(self) -> LayoutChange {
        let Self { requests_per_s, open_offer_count, feed_count, want_count, width } = self;
        let WidthOptions { stripe_count, cache_partition_count, write_gateways_follow_log } = width;
        LayoutChange {
            requests_per_s,
            open_offer_count,
            feed_count,
            want_count,
            stripe_count,
            cache_partition_count,
            write_gateways_follow_log,
        }
    }
}

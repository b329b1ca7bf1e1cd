//! The options that fix the parts of the wide path.

use folkring_wire::map::WidePlan;

#[derive(clap::Args)]
pub struct WidthOptions {
    /// The number of stripes of three log servers; 0 keeps the transactions in the sequencers' log [default: derived from the load]
    #[arg(long = "stripes", value_name = "N")]
    stripe_count: Option<usize>,
    /// The number of cache partitions; with 0, each proxy caches the whole book [default: derived from the load]
    #[arg(long = "cache-partitions", value_name = "N")]
    cache_partition_count: Option<usize>,
    /// With cache partitions: whether write gateways follow the log to filter stale proposals [default: derived from the load]
    #[arg(long, value_name = "BOOL")]
    write_gateways_follow_log: Option<bool>,
}

impl WidthOptions {
    pub fn build_plan(&self) -> WidePlan {
        let Self { stripe_count, cache_partition_count, write_gateways_follow_log } = *self;
        WidePlan { stripe_count, cache_partition_count, write_gateways_follow_log, want_count: None }
    }
}

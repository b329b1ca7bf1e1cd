//! An operator's change of the planned load, or of the counts that override the capacity model.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ClusterMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Override<T> {
    /// The capacity model decides.
    Auto,
    Fixed(T),
}

impl<T> Override<T> {
    pub fn into_option(self) -> Option<T> {
        if let Self::Fixed(value) = self { Some(value) } else { None }
    }
}

impl<T: FromStr> FromStr for Override<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        if text == "auto" { Ok(Self::Auto) } else { text.parse().map(Self::Fixed) }
    }
}

/// A field that is `None` keeps its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LayoutChange {
    pub requests_per_s: Option<u64>,
    pub open_offer_count: Option<u64>,
    pub feed_count: Option<u64>,
    pub want_count: Option<usize>,
    pub stripe_count: Option<Override<usize>>,
    pub cache_partition_count: Option<Override<usize>>,
    pub write_gateways_follow_log: Option<Override<bool>>,
}

impl LayoutChange {
    /// Changes only the plan of `map`, and does not check its limits.
    pub fn apply_to(self, map: &mut ClusterMap) {
        let (load, wide) = (&mut map.extension.layout.plan.load, &mut map.extension.wide.plan);
        load.requests_per_s = self.requests_per_s.unwrap_or(load.requests_per_s);
        load.open_offer_count = self.open_offer_count.unwrap_or(load.open_offer_count);
        load.feed_count = self.feed_count.unwrap_or(load.feed_count);
        wide.want_count = self.want_count.or(wide.want_count);
        wide.stripe_count = self.stripe_count.map_or(wide.stripe_count, Override::into_option);
        wide.cache_partition_count =
            self.cache_partition_count.map_or(wide.cache_partition_count, Override::into_option);
        wide.write_gateways_follow_log =
            self.write_gateways_follow_log.map_or(wide.write_gateways_follow_log, Override::into_option);
    }
}

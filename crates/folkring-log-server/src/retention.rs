//! Decides which bodies no entry that anybody still needs can name.
//!
//! A log server cannot know whether the keys of a body are still in the network. So the leader states *bounds*: no entry
//! after `last_index` names a body from before `horizon`. Once it has truncated its log up to that index, such bodies can
//! be deleted, whether or not they were ever ordered.

use std::collections::VecDeque;

/// A longer outage of a shard only delays the deletion of the bodies of that time.
const MAX_BOUNDS_COUNT: usize = 4_096;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Bounds {
    pub horizon: u64,
    pub last_index: u64,
}

#[derive(Default)]
pub(crate) struct Retention {
    first_index: u64,
    /// Those whose `last_index` is not truncated yet.
    bounds: VecDeque<Bounds>,
}

impl Retention {
    /// Nobody needs the bodies of the entries up to this index.
    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    /// Returns a `base_index` below which bodies may be deleted.
    pub fn record_bounds(&mut self, first_index: u64, bounds: Bounds) -> u64 {
        self.first_index = self.first_index.max(first_index);
        if self.bounds.len() == MAX_BOUNDS_COUNT {
            self.bounds.pop_back();
        }
        self.bounds.push_back(bounds);
        let mut horizon = 0;
        while let Some(truncated) = self.bounds.pop_front_if(|first| first.last_index <= self.first_index) {
            horizon = horizon.max(truncated.horizon);
        }
        horizon
    }
}

//! One worker's replica of the book, maintained from the feed and indexed for constant-time sampling.
//!
//! Every worker holds all hot offers. The other offers are divided among the workers of all generators by
//! a hash of the offer id, which is independent of shard placement. Workers therefore share no state, and
//! each offer is drawn at the same rate whatever the number of workers.

use std::cell::Cell;
use std::collections::VecDeque;

use folkring_book::store::prefetch_address;
use rand::RngExt;
use rand::seq::IndexedRandom;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::market::{Change, GoodsPair, Market, Shape};
use super::sharded_map::{ExpiringMap, ShardedMap};
use crate::workload::Random;

/// Longer than the five attempts of a request, so that a late verdict can still be classified.
const SUPERSESSION_RETENTION_US: u64 = 8_000_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct OfferEntry {
    pub offer_id: u64,
    pub version: u64,
    pub member_id: u32,
    pub pair: GoodsPair,
    pub total_lots: u32,
    pub remaining_lots: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Location {
    /// A [`GoodsPair`], [`HOT_LIST`] or [`RETIRED_LIST`].
    list: u32,
    index: u32,
}

const HOT_LIST: u32 = u32::MAX;
/// Former hot offers of other workers' partitions. They are tracked but never drawn. No pair has this index.
const RETIRED_LIST: u32 = 2;

/// The change that replaced an offer version.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Supersession {
    /// 0 if the change is too old to be remembered.
    pub revision: u64,
    pub received_at_us: u64,
}

/// Entries of one snapshot chunk or feed frame.
#[derive(Debug)]
pub(crate) struct ChangeBatch {
    pub received_at_us: u64,
    /// 0 if another batch of the frame follows.
    pub last_revision: u64,
    pub is_snapshot: bool,
    /// The entries of the frame, whichever worker they concern. 0 if another batch follows.
    pub entry_count: u64,
    pub changes: Vec<Change>,
}

/// The worker keeps the non-hot offers whose hash is in range `index` of `count` equal ranges.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WorkerPartition {
    pub index: u64,
    pub count: u64,
}

impl WorkerPartition {
    fn contains_offer(self, offer_id: u64) -> bool {
        self.count == 1 || Self::find_index(offer_id, self.count) == self.index
    }

    pub fn find_index(offer_id: u64, count: u64) -> u64 {
        ((u128::from(hash_offer_version(offer_id, 0)) * u128::from(count)) >> 64) as u64
    }
}

pub(crate) fn hash_offer_version(offer_id: u64, version: u64) -> u64 {
    xxh3_64_with_seed(&(u128::from(offer_id) << 64 | u128::from(version)).to_le_bytes(), 1)
}

pub(crate) struct Replica {
    pub revision: u64,
    /// The arrival time of the latest applied batch.
    pub received_at_us: u64,
    /// Hot ranks whose offer has closed since the owner of this list last emptied it.
    pub vacated_ranks: Vec<u32>,
    partition: WorkerPartition,
    locations: ShardedMap<Location>,
    lists: Vec<Vec<OfferEntry>>,
    hot_offers: Vec<Option<OfferEntry>>,
    /// One bit per rank, set if the current version of its offer was read. A worker of a large run reads few of
    /// the versions, and only those can be the subject of [`Self::find_supersession`].
    read_ranks: Vec<Cell<u64>>,
    /// Arrival time and offer id of recent posts, by [`Shape::to_index`].
    recent_posts: [VecDeque<(u64, u64)>; Shape::COUNT],
    recent_window_us: u64,
    supersessions: ExpiringMap<Supersession>,
    estimated_offer_count: u64,
}

impl Replica {
    pub fn new(market: &Market, partition: WorkerPartition, recent_window_us: u64) -> Self {
        Self {
            revision: 0,
            received_at_us: 0,
            vacated_ranks: Vec::new(),
            partition,
            locations: ShardedMap::new(),
            lists: vec![Vec::new(); market.count_pairs()],
            hot_offers: vec![None; market.hot_rank_count() as usize],
            read_ranks: vec![Cell::new(0); market.hot_rank_count().div_ceil(64) as usize],
            recent_posts: Default::default(),
            recent_window_us,
            supersessions: ExpiringMap::new(SUPERSESSION_RETENTION_US),
            estimated_offer_count: 0,
        }
    }

    pub fn apply_batch(&mut self, batch: &ChangeBatch) {
        self.received_at_us = batch.received_at_us;
        self.revision = self.revision.max(batch.last_revision);
        self.prefetch_entries(&batch.changes);
        for change in &batch.changes {
            match self.locations.get(change.offer_id) {
                Some(location) => self.update_offer(location, change),
                None => self.add_offer(change, !batch.is_snapshot),
            }
        }
        self.expire_recent_posts(batch.received_at_us.saturating_sub(self.recent_window_us));
    }

    /// Follows the pointers of all changes one level at a time, so that their cache misses overlap.
    fn prefetch_entries(&self, changes: &[Change]) {
        changes.iter().for_each(|change| self.locations.prefetch_slot(change.offer_id));
        let mut list_locations = Vec::with_capacity(changes.len());
        for change in changes {
            let location = self.locations.get(change.offer_id).or_else(|| {
                let template = change.template?;
                Some(match template.hot_rank {
                    Some(rank) => Location { list: HOT_LIST, index: rank },
                    None => Location { list: template.pair.0, index: u32::MAX },
                })
            });
            match location {
                Some(Location { list: HOT_LIST, index }) => {
                    let entry = self.hot_offers.as_ptr().wrapping_add(index as usize);
                    prefetch_address(entry);
                    prefetch_address(entry.wrapping_add(1).wrapping_byte_sub(1));
                    prefetch_address(self.read_ranks.as_ptr().wrapping_add(index as usize / 64));
                }
                Some(location) => {
                    prefetch_address(&self.lists[location.list as usize]);
                    list_locations.push(location);
                }
                None => {}
            }
        }
        for location in &list_locations {
            let entries = &self.lists[location.list as usize];
            prefetch_address(entries.as_ptr().wrapping_add(entries.len().min(location.index as usize)));
            prefetch_address(entries.as_ptr_range().end.wrapping_sub(1));
        }
        for location in &list_locations {
            let entries = &self.lists[location.list as usize];
            if let Some((entry, last)) = entries.get(location.index as usize).zip(entries.last()) {
                self.supersessions.prefetch_slot(hash_offer_version(entry.offer_id, entry.version));
                // The last entry replaces one that closes.
                self.locations.prefetch_slot(last.offer_id);
            }
        }
    }

    pub fn expire_recent_posts(&mut self, before_us: u64) {
        for posts in &mut self.recent_posts {
            while posts.pop_front_if(|post| post.0 < before_us).is_some() {}
        }
    }

    fn add_offer(&mut self, change: &Change, is_post: bool) {
        let Change { offer_id, version, filled_lots, is_open: true, template: Some(template) } = *change
        else {
            return;
        };
        let (member_id, pair, total_lots) = (template.member_id, template.pair, template.total_lots);
        let remaining_lots = total_lots.saturating_sub(filled_lots);
        let entry = OfferEntry { offer_id, version, member_id, pair, total_lots, remaining_lots };
        match template.hot_rank {
            _ if remaining_lots == 0 => {}
            Some(rank) => self.insert_hot_entry(rank, entry),
            None if self.partition.contains_offer(offer_id) => {
                self.insert_entry(pair.0, entry);
                if is_post {
                    self.recent_posts[pair.get_shape().to_index()].push_back((self.received_at_us, offer_id));
                }
            }
            None => {}
        }
    }

    fn update_offer(&mut self, location: Location, change: &Change) {
        let entry = match location.list {
            HOT_LIST => {
                self.hot_offers[location.index as usize].as_mut().expect("an indexed rank is occupied")
            }
            list => &mut self.lists[list as usize][location.index as usize],
        };
        let mask = 1 << (location.index % 64);
        let clear_read_bit = |word: &Cell<u64>| word.replace(word.get() & !mask) & mask != 0;
        if location.list != HOT_LIST || clear_read_bit(&self.read_ranks[location.index as usize / 64]) {
            let supersession = Supersession { revision: change.version, received_at_us: self.received_at_us };
            let key = hash_offer_version(entry.offer_id, entry.version);
            self.supersessions.insert(self.received_at_us, key, supersession);
        }
        entry.version = change.version;
        entry.total_lots = change.template.map_or(entry.total_lots, |template| template.total_lots);
        entry.remaining_lots = entry.total_lots.saturating_sub(change.filled_lots);
        if !change.is_open || entry.remaining_lots == 0 {
            self.remove_entry(location);
        } else if let Some(rank) = change.template.and_then(|template| template.hot_rank)
            && (location.list, location.index) != (HOT_LIST, rank)
        {
            let entry = self.remove_entry(location);
            self.insert_hot_entry(rank, entry);
        }
    }

    /// The number of offers in the book that one entry of `list` represents.
    fn get_weight(&self, list: u32) -> u64 {
        match list {
            HOT_LIST => 1,
            RETIRED_LIST => 0,
            _ => self.partition.count,
        }
    }

    fn insert_entry(&mut self, list: u32, entry: OfferEntry) {
        self.estimated_offer_count += self.get_weight(list);
        let entries = &mut self.lists[list as usize];
        self.locations.insert(entry.offer_id, Location { list, index: entries.len() as u32 });
        entries.push(entry);
    }

    fn insert_hot_entry(&mut self, rank: u32, entry: OfferEntry) {
        self.locations.insert(entry.offer_id, Location { list: HOT_LIST, index: rank });
        match self.hot_offers[rank as usize].replace(entry) {
            None => self.estimated_offer_count += 1,
            Some(former) if self.partition.contains_offer(former.offer_id) => {
                self.insert_entry(former.pair.0, former)
            }
            Some(former) => self.insert_entry(RETIRED_LIST, former),
        }
    }

    fn remove_entry(&mut self, location: Location) -> OfferEntry {
        self.estimated_offer_count -= self.get_weight(location.list);
        let index = location.index as usize;
        let entry = if location.list == HOT_LIST {
            self.vacated_ranks.push(location.index);
            self.hot_offers[index].take().expect("an indexed rank is occupied")
        } else {
            let entries = &mut self.lists[location.list as usize];
            let entry = entries.swap_remove(index);
            if let Some(moved) = entries.get(index) {
                self.locations.insert(moved.offer_id, location);
            }
            entry
        };
        self.locations.remove(entry.offer_id);
        entry
    }

    pub fn get_entry(&self, offer_id: u64) -> Option<OfferEntry> {
        self.get_entry_at(self.locations.get(offer_id)?)
    }

    fn get_entry_at(&self, location: Location) -> Option<OfferEntry> {
        match location.list {
            HOT_LIST => self.hot_offers[location.index as usize],
            list => Some(self.lists[list as usize][location.index as usize]),
        }
    }

    pub fn get_hot_offer(&self, rank: u32) -> Option<OfferEntry> {
        self.read_ranks.get(rank as usize / 64)?.update(|word| word | 1 << (rank % 64));
        *self.hot_offers.get(rank as usize)?
    }

    /// The non-hot offers of `pair` in this partition.
    pub fn get_offers(&self, pair: GoodsPair) -> &[OfferEntry] {
        if pair.0 == RETIRED_LIST { &[] } else { &self.lists[pair.0 as usize] }
    }

    pub fn draw_offer(&self, pair: GoodsPair, random: &mut Random) -> Option<&OfferEntry> {
        self.get_offers(pair).choose(random)
    }

    /// Draws a recent non-hot post. Returns `None` if there is none or the drawn one has closed.
    pub fn draw_recent_offer(&self, shape: Shape, random: &mut Random) -> Option<OfferEntry> {
        let posts = &self.recent_posts[shape.to_index()];
        let (_, offer_id) = *posts.get(random.random_range(0..posts.len().max(1)))?;
        let location = self.locations.get(offer_id)?;
        self.lists.get(location.list as usize).map(|entries| entries[location.index as usize])
    }

    /// The number of open synthetic offers in the whole book, extrapolated from this partition.
    pub fn estimated_offer_count(&self) -> u64 {
        self.estimated_offer_count
    }

    /// Makes [`Self::find_supersession`] faster.
    pub fn prefetch_supersession(&self, offer_id: u64, version: u64) {
        let key = hash_offer_version(offer_id, version);
        self.supersessions.prefetch_slot(key);
        self.supersessions.prefetch_previous_slot(key);
    }

    /// Returns the change that replaced a version which this replica once held, if any.
    pub fn find_supersession(&self, offer_id: u64, version: u64) -> Option<Supersession> {
        let key = hash_offer_version(offer_id, version);
        self.supersessions.get(key).or_else(|| {
            let is_superseded = self.get_entry(offer_id).is_none_or(|entry| entry.version != version);
            is_superseded
                .then(|| Supersession { revision: 0, received_at_us: self.supersessions.get_horizon_us(key) })
        })
    }
}

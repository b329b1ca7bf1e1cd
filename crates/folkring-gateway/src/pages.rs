//! Reads each page of a snapshot from its shard once for many downloads.
//!
//! When every fleet bootstraps, one copy of the book per gateway would saturate the storage machines, and the relays
//! too if they carried it. So the feed gateways of a group share the work: each page has one owner among them, which
//! reads it from the shard and serves the others. A gateway whose peer fails reads from the shard itself.
//! The shipped client instead requests each slot range from one gateway, which then needs no peer.
//!
//! A page at a committed revision never changes, so no copy needs invalidation.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkring_book::Revision;
use folkring_role::Context;
use folkring_wire::batch::LogGeneration;
use folkring_wire::map::REPLICA_COUNT;
use folkring_wire::query::{Scan, ScanCursor, ShardQuery, ShardReply};
use folkring_wire::{ClusterMap, Instant, Message, NodeId, Role};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::reads::Reads;
use crate::{GatewayOutput, ReadError, ReadResponse};

/// Bounds the connections of a gateway.
const MAX_GROUP_SIZE: usize = 64;
const MIN_CONCURRENT_SHARD_READS: usize = 2;
const MAX_CONCURRENT_SHARD_READS: usize = 6;
/// From all gateways together. A replica stops pacing its scans once their queue would outlast their timeout.
const CONCURRENT_READS_PER_REPLICA: usize = 16;
const MAX_CACHE_BYTES: usize = 192 << 20;
/// Downloads at one revision request a page at any time between their start and their end.
const CACHE_RETENTION: Duration = Duration::from_secs(40);
/// A peer must reply within this many `read_attempt_timeout`s, which lets it try every replica.
const PEER_TIMEOUT_COUNT: u32 = REPLICA_COUNT as u32 + 1;
const PEER_AVOIDANCE_TIME: Duration = Duration::from_secs(10);
/// Tickets from this one upward belong to this module.
const FIRST_TICKET: u64 = 1 << 63;

type PageResult = Result<ReadResponse, ReadError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PageKey {
    /// Must be committed.
    pub revision: Revision,
    pub scan: Scan,
}

/// With fewer gateways, each has a replica of its own.
pub fn exchanges_pages(map: &ClusterMap) -> bool {
    map.list_nodes(Role::Gateway).nth(REPLICA_COUNT).is_some()
}

enum Waiter {
    FrontEnd { ticket: u64 },
    Peer { node_id: NodeId, tag: u64 },
}

enum Page {
    Loading(Vec<Waiter>),
    Cached(ReadResponse),
}

struct Fetch {
    key: PageKey,
    peer: NodeId,
    deadline: Instant,
}

struct CacheEntry {
    key: PageKey,
    byte_count: usize,
    expires_at: Instant,
}

#[derive(Default)]
pub(crate) struct Pages {
    pages: FxHashMap<PageKey, Page>,
    waiter_count: usize,
    /// Oldest first.
    cache_entries: VecDeque<CacheEntry>,
    cache_byte_count: usize,
    /// Requests to peers by tag, which is also the order of their deadlines.
    fetches: BTreeMap<u64, Fetch>,
    avoided_until: BTreeMap<NodeId, Instant>,
    /// A map version, and this gateway's group in it.
    group: (u64, Vec<NodeId>),
    /// By ticket.
    shard_reads: BTreeMap<u64, PageKey>,
    queued_shard_reads: VecDeque<PageKey>,
    last_id: u64,
    pub(crate) outputs: Vec<GatewayOutput>,
}

/// A write gateway is in no group, so that downloads do not delay its writes.
fn list_group(map: &ClusterMap, node_id: NodeId) -> Vec<NodeId> {
    let gateways = map.list_feed_gateways();
    if !exchanges_pages(map) || gateways.is_empty() {
        return Vec::new();
    }
    let mut groups = gateways.chunks(gateways.len().div_ceil(gateways.len().div_ceil(MAX_GROUP_SIZE)));
    groups.find(|group| group.contains(&node_id)).unwrap_or_default().to_vec()
}

fn count_concurrent_shard_reads(map: &ClusterMap) -> usize {
    let total_count = CONCURRENT_READS_PER_REPLICA * REPLICA_COUNT * map.shards.len();
    (total_count / map.list_nodes(Role::Gateway).count().max(1))
        .clamp(MIN_CONCURRENT_SHARD_READS, MAX_CONCURRENT_SHARD_READS)
}

impl Pages {
    pub(crate) fn read_page(&mut self, context: &mut Context, ticket: u64, key: PageKey, is_shared: bool) {
        if !self.add_waiter(context, key, Waiter::FrontEnd { ticket }) {
            return;
        }
        let Some(peer) = self.select_peer(context, &key).filter(|_| is_shared) else {
            return self.queued_shard_reads.push_back(key);
        };
        self.last_id += 1;
        // The tags of other requests are near the incarnation. These cannot wrap around.
        let tag = (!context.incarnation & 1 << 63 | 1 << 62) + (context.incarnation >> 3) + self.last_id;
        let deadline = context.now + context.settings.read_attempt_timeout() * PEER_TIMEOUT_COUNT;
        self.fetches.insert(tag, Fetch { key, peer, deadline });
        context.count_event("gateway_pages_from_peers");
        let generation = LogGeneration::from_map_version(context.map().version);
        context.send_message(
            peer,
            Message::Query {
                tag,
                generation,
                may_read_archive: true,
                revision: key.revision,
                query: ShardQuery::Scan(key.scan),
            },
        );
    }

    pub(crate) fn handle_query(&mut self, context: &mut Context, node_id: NodeId, tag: u64, key: PageKey) {
        if self.add_waiter(context, key, Waiter::Peer { node_id, tag }) {
            self.queued_shard_reads.push_back(key);
        }
    }

    /// Returns whether the caller must load the page.
    fn add_waiter(&mut self, context: &mut Context, key: PageKey, waiter: Waiter) -> bool {
        let has_capacity = self.waiter_count < context.settings.max_pending_reads;
        let result = match self.pages.entry(key) {
            Entry::Occupied(entry) => match entry.into_mut() {
                Page::Cached(response) => Ok(response.clone()),
                Page::Loading(waiters) if has_capacity => {
                    waiters.push(waiter);
                    self.waiter_count += 1;
                    return false;
                }
                Page::Loading(_) => Err(ReadError::Overloaded),
            },
            Entry::Vacant(entry) if has_capacity => {
                entry.insert(Page::Loading(vec![waiter]));
                self.waiter_count += 1;
                return true;
            }
            Entry::Vacant(_) => Err(ReadError::Overloaded),
        };
        self.answer_waiter(context, &key, waiter, result);
        false
    }

    fn answer_waiter(&mut self, context: &mut Context, key: &PageKey, waiter: Waiter, result: PageResult) {
        match waiter {
            Waiter::FrontEnd { ticket } => self.outputs.push(GatewayOutput::Read { ticket, result }),
            Waiter::Peer { node_id, tag } => {
                let end = ScanCursor { slot: key.scan.end_slot, key: (0, 0) };
                let reply = match result {
                    Ok(ReadResponse::Scan { items, next_cursor, .. }) => {
                        ShardReply::Scan { items, next_cursor: next_cursor.unwrap_or(end) }
                    }
                    _ => ShardReply::Unavailable,
                };
                context.send_message(node_id, Message::QueryReply { tag, reply });
            }
        }
    }

    /// Returns the page's owner, unless that is this gateway or has failed recently.
    fn select_peer(&mut self, context: &Context, key: &PageKey) -> Option<NodeId> {
        if self.group.0 != context.map().version {
            self.group = (context.map().version, list_group(context.map(), context.node_id));
        }
        let hash = xxh3_64(&key.scan.end_slot.0.to_le_bytes()) as usize;
        let owner = self.group.1[hash.checked_rem(self.group.1.len())?];
        let is_avoided = self.avoided_until.get(&owner).is_some_and(|&time| context.now < time);
        (owner != context.node_id && !is_avoided).then_some(owner)
    }

    pub(crate) fn is_fetching(&self, tag: u64) -> bool {
        self.fetches.contains_key(&tag)
    }

    pub(crate) fn handle_reply(&mut self, context: &mut Context, tag: u64, reply: ShardReply) {
        let Some(Fetch { key, .. }) = self.fetches.remove(&tag) else { return };
        let ShardReply::Scan { items, next_cursor } = reply else {
            return self.queued_shard_reads.push_back(key);
        };
        let next_cursor = (next_cursor.slot < key.scan.end_slot).then_some(next_cursor);
        self.finish_page(context, key, Ok(ReadResponse::Scan { revision: key.revision, items, next_cursor }));
    }

    pub(crate) fn handle_peer_failure(&mut self, context: &mut Context, peer: NodeId) {
        for (_, fetch) in self.fetches.extract_if(.., |_, fetch| fetch.peer == peer) {
            context.count_event("gateway_page_peer_failures");
            self.avoided_until.insert(peer, context.now + PEER_AVOIDANCE_TIME);
            self.queued_shard_reads.push_back(fetch.key);
        }
    }

    fn finish_page(&mut self, context: &mut Context, key: PageKey, result: PageResult) {
        let Some(Page::Loading(waiters)) = self.pages.remove(&key) else {
            unreachable!("{key:?} has exactly one load in progress")
        };
        self.waiter_count -= waiters.len();
        waiters.into_iter().for_each(|waiter| self.answer_waiter(context, &key, waiter, result.clone()));
        if let Ok(response @ ReadResponse::Scan { items, .. }) = &result {
            let byte_count = size_of::<(PageKey, Page, CacheEntry)>() + items.count_bytes();
            self.cache_byte_count += byte_count;
            self.cache_entries.push_back(CacheEntry {
                key,
                byte_count,
                expires_at: context.now + CACHE_RETENTION,
            });
            self.pages.insert(key, Page::Cached(response.clone()));
        }
    }

    /// Call it after [`Reads::poll`], and before `reads.outputs` is drained.
    pub(crate) fn poll(&mut self, context: &mut Context, reads: &mut Reads) {
        while let Some((_, fetch)) = self.fetches.first_key_value()
            && context.is_due(fetch.deadline)
        {
            self.handle_peer_failure(context, fetch.peer);
        }
        self.collect_shard_reads(context, reads);
        while !self.queued_shard_reads.is_empty()
            && self.shard_reads.len() < count_concurrent_shard_reads(context.map())
            && let Some(key) = self.queued_shard_reads.pop_front()
        {
            self.last_id += 1;
            self.shard_reads.insert(FIRST_TICKET + self.last_id, key);
            context.count_event("gateway_pages_from_shards");
            reads.start_page_read(context, FIRST_TICKET + self.last_id, key);
            reads.poll(context);
            self.collect_shard_reads(context, reads);
        }
        while let Some(entry) = self
            .cache_entries
            .pop_front_if(|entry| self.cache_byte_count > MAX_CACHE_BYTES || context.is_due(entry.expires_at))
        {
            self.cache_byte_count -= entry.byte_count;
            self.pages.remove(&entry.key);
        }
    }

    fn collect_shard_reads(&mut self, context: &mut Context, reads: &mut Reads) {
        let is_page =
            |output: &mut GatewayOutput| matches!(output, GatewayOutput::Read { ticket: FIRST_TICKET.., .. });
        for output in reads.outputs.extract_if(.., is_page) {
            if let GatewayOutput::Read { ticket, result } = output {
                let key = self.shard_reads.remove(&ticket).expect("ticket names a shard read");
                self.finish_page(context, key, result);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::Slot;

    use super::super::Gateway;
    use super::*;
    use folkring_role::{Action, RoleMachine};
    use folkring_topology::plan_cluster;
    use folkring_wire::query::{ColumnChunk, ScanItems, ScanTable};

    const PAGE_COUNT: u16 = 100;

    fn build_items(slot: u16) -> ScanItems {
        let columns = slot.to_le_bytes().to_vec().into();
        ScanItems::OfferColumns(vec![ColumnChunk {
            offer_count: 1,
            want_count: 1,
            columns,
            public_length: 1,
        }])
    }

    /// Every running gateway of 100 machines reads every page. Returns the number of queries that shards received.
    fn download_pages(stopped_gateway_count: usize) -> usize {
        let map =
            std::sync::Arc::new(plan_cluster(vec![Default::default(); 100], &Default::default()).unwrap());
        let mut gateways = BTreeMap::new();
        for node_id in map.list_feed_gateways().into_iter().skip(stopped_gateway_count) {
            let mut context = Context::new(node_id, u64::MAX - 3, map.clone(), Default::default());
            let mut gateway = Gateway::new(&context);
            for slot in 0..PAGE_COUNT {
                let cursor = ScanCursor { slot: Slot(slot), key: (0, 0) };
                let scan =
                    Scan { table: ScanTable::OfferColumns, cursor, end_slot: Slot(slot + 1), limit: 9 };
                gateway.submit_page_read(
                    &mut context,
                    slot.into(),
                    PageKey { revision: Revision(5), scan },
                    true,
                );
            }
            gateways.insert(node_id, (gateway, context));
        }
        let (mut messages, mut query_count, mut result_count) = (Vec::new(), 0, 0);
        for step in 0..300 {
            for (&from, (gateway, context)) in &mut gateways {
                context.now = Instant(step * 10_000);
                gateway.poll(context);
                for output in gateway.drain_outputs() {
                    let GatewayOutput::Read { ticket, result } = output else {
                        panic!("unexpected {output:?}")
                    };
                    let items = build_items(ticket as u16);
                    assert_eq!(
                        result,
                        Ok(ReadResponse::Scan { revision: Revision(5), items, next_cursor: None })
                    );
                    result_count += 1;
                }
                messages.extend(context.drain_actions().map(|action| (from, action)));
            }
            for (from, action) in messages.drain(..) {
                let Action::Send { to, message } = action else { continue };
                if let Some((gateway, context)) = gateways.get_mut(&to) {
                    gateway.handle_message(context, from, message);
                } else if let Message::Query { tag, query: ShardQuery::Scan(scan), .. } = message
                    && map.nodes[&to].role != Role::Gateway
                {
                    query_count += 1;
                    let next_cursor = ScanCursor { slot: scan.end_slot, key: (0, 0) };
                    let reply = ShardReply::Scan { items: build_items(scan.cursor.slot.0), next_cursor };
                    let (gateway, context) = gateways.get_mut(&from).unwrap();
                    gateway.handle_message(context, to, Message::QueryReply { tag, reply });
                }
            }
        }
        assert_eq!(result_count, gateways.len() * usize::from(PAGE_COUNT));
        query_count
    }

    #[test]
    fn shards_scan_each_page_once_for_all_gateways() {
        assert_eq!(download_pages(0), usize::from(PAGE_COUNT));
    }

    #[test]
    fn pages_of_a_stopped_gateway_come_from_the_shards() {
        assert!(download_pages(1) > PAGE_COUNT.into());
    }
}

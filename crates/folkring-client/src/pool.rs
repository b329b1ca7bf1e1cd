//! The cluster's gateways, their health, and the purposes for which the cluster prefers each.
//!
//! A cluster may have hundreds, so each client shuffles the list and reads from only the first few healthy ones.
//! A gateway that fails moves to the end and gets no read until a probe succeeds.

mod balancer;
mod liveness;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use folkring_api::v1::{self, Reason};
use futures::future::{join_all, select_ok};
use rand::seq::{IteratorRandom, SliceRandom};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use self::liveness::{Ping, SEARCH_DELAY};
use crate::connection::{await_response, parse_endpoint, wait_for_name_lookup};
use crate::retry::{AttemptFailure, RetryDecision, RetryPolicy, RetryState};
use crate::{ClientOptions, ClientStatistics, Connector, EndpointSource, Error, Result, Stub};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// Discovery asks twice as many gateways after each such delay, so it rarely opens a second connection.
const DISCOVERY_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Feeds spread out again when the gateways for reads have increased by more than this.
const REBALANCING_GROWTH_PERCENT: usize = 10;

pub(crate) struct Gateway {
    pub endpoint: Arc<str>,
    /// The position in the order of discovery.
    pub index: usize,
    /// For reads. Created on first use, because each stub has a TLS configuration and a task of its own.
    stub: Mutex<Option<Result<Stub>>>,
    /// By the connections of `stub` and of temporary stubs.
    pub received_byte_count: Arc<AtomicUsize>,
    pub event_connection: crate::member_events::EventConnection,
    is_configured: bool,
    /// Whether the endpoint is the cluster's public one; see [`balancer`].
    is_balancer: AtomicBool,
    is_healthy: AtomicBool,
    /// Whether the cluster lists it, but not for reads, or lists only its public endpoint instead.
    is_reserved_for_writes: AtomicBool,
    latest_ping: Mutex<Option<Ping>>,
}

impl Gateway {
    pub fn is_healthy(&self) -> bool {
        self.is_healthy.load(Ordering::Relaxed)
    }

    pub fn is_preferred_for_reads(&self) -> bool {
        self.is_healthy() && !self.is_reserved_for_writes()
    }

    pub fn is_reserved_for_writes(&self) -> bool {
        self.is_reserved_for_writes.load(Ordering::Relaxed)
    }

    pub fn is_balancer(&self) -> bool {
        self.is_balancer.load(Ordering::Relaxed)
    }

    fn mark_as_balancer(&self) {
        self.is_balancer.store(true, Ordering::Relaxed);
    }

    /// The next read opens a new connection. Calls in progress keep the old one.
    fn close_connection(&self) {
        *lock_list(&self.stub) = None;
    }
}

/// What the latest list of the cluster prefers, as gateway indexes.
#[derive(Default, PartialEq)]
struct Preferences {
    write_gateways: Vec<usize>,
    other_gateways: Vec<usize>,
    zones: BTreeMap<usize, u32>,
    read_gateways: Vec<usize>,
    /// This client's gateway for feeds.
    feed_gateway: usize,
}

/// What one feed has seen of the cluster's lists.
#[derive(Default)]
pub(crate) struct FeedAssignment {
    list_version: u64,
    /// The fewest gateways for reads since the feeds last spread out.
    min_gateway_count: usize,
}

pub(crate) struct GatewayPool {
    pub connector: Connector,
    pub policy: RetryPolicy,
    endpoint_source: Option<EndpointSource>,
    gateways: Mutex<Vec<Arc<Gateway>>>,
    /// Every gateway so far, by `index`. One that has left the cluster is unhealthy.
    known_gateways: Mutex<Vec<Arc<Gateway>>>,
    preferences: Mutex<Preferences>,
    /// Increases whenever `preferences` changes.
    list_version: AtomicU64,
    pub client_index: usize,
    pub statistics: ClientStatistics,
    max_gateway_count: usize,
    selection_count: AtomicUsize,
    pub created_at: Instant,
    /// The highest revision that a write of this client has committed.
    pub acknowledged_revision: AtomicU64,
    /// When a write last reached the request timeout without any other write having had a verdict meanwhile.
    pub write_outage_us: AtomicU64,
}

fn lock_list<T>(list: &Mutex<T>) -> MutexGuard<'_, T> {
    list.lock().expect("no holder of a gateway list panics")
}

/// Lists the healthy gateways that the cluster prefers for reads, or all healthy ones if there is none.
fn list_read_gateways(gateways: &[Arc<Gateway>]) -> impl Iterator<Item = &Arc<Gateway>> {
    let is_reserved = |gateway: &Arc<Gateway>| gateway.is_reserved_for_writes.load(Ordering::Relaxed);
    let healthy = gateways.iter().filter(|gateway| gateway.is_healthy());
    let are_all_reserved = healthy.clone().all(is_reserved);
    healthy.filter(move |gateway| are_all_reserved || !is_reserved(gateway))
}

impl GatewayPool {
    pub async fn connect(options: &ClientOptions) -> Result<Arc<Self>> {
        let pool = Self::create(options)?;
        pool.discover_with_new_connections().await?;
        tokio::spawn(maintain_pool(Arc::downgrade(&pool)));
        Ok(pool)
    }

    fn create(options: &ClientOptions) -> Result<Arc<Self>> {
        if options.endpoints.is_empty() {
            return Err(Error::new(Reason::InvalidArgument, "endpoints is empty; name at least one gateway"));
        }
        let pool = Arc::new(Self {
            connector: Connector::from_sources(&options.token, options.ca_certificate_pem.as_ref())?,
            policy: options.retry,
            endpoint_source: options.endpoint_source.clone(),
            gateways: Mutex::default(),
            known_gateways: Mutex::default(),
            preferences: Mutex::default(),
            list_version: AtomicU64::new(0),
            client_index: options.client_index.unwrap_or_else(|| rand::random::<u32>() as usize),
            statistics: ClientStatistics::default(),
            max_gateway_count: options.max_gateway_count.max(1),
            selection_count: AtomicUsize::new(0),
            created_at: Instant::now(),
            acknowledged_revision: AtomicU64::new(0),
            write_outage_us: AtomicU64::new(0),
        });
        options.endpoints.iter().try_for_each(|endpoint| pool.add_gateway(endpoint, true))?;
        Ok(pool)
    }

    /// The monotonic time that the state machines receive.
    pub fn get_time_us(&self) -> u64 {
        self.created_at.elapsed().as_micros() as u64
    }

    fn create_counting_stub(&self, gateway: &Gateway) -> Result<Stub> {
        let channel =
            self.connector.create_counting_channel(&gateway.endpoint, gateway.received_byte_count.clone())?;
        Ok(self.connector.wrap_channel(channel))
    }

    pub fn get_stub(&self, gateway: &Gateway) -> Result<Stub> {
        lock_list(&gateway.stub).get_or_insert_with(|| self.create_counting_stub(gateway)).clone()
    }

    /// Like [`Self::get_stub`], for a caller that visits all gateways. If those are many, the connection closes with the stub.
    pub fn get_temporary_stub(&self, gateway: &Gateway) -> Result<Stub> {
        if lock_list(&self.gateways).len() <= self.max_gateway_count {
            return self.get_stub(gateway);
        }
        self.create_counting_stub(gateway)
    }

    fn add_gateway(&self, endpoint: &str, is_configured: bool) -> Result<()> {
        let endpoint: Arc<str> = endpoint.trim_end_matches('/').into();
        let mut gateways = lock_list(&self.gateways);
        if gateways.iter().all(|gateway| gateway.endpoint != endpoint) {
            parse_endpoint(&endpoint)?;
            self.insert_gateway(&mut gateways, endpoint, is_configured);
        }
        Ok(())
    }

    fn insert_gateway(
        &self,
        gateways: &mut Vec<Arc<Gateway>>,
        endpoint: Arc<str>,
        is_configured: bool,
    ) -> Arc<Gateway> {
        let mut known_gateways = lock_list(&self.known_gateways);
        let (index, stub) = (known_gateways.len(), Mutex::default());
        let gateway = Arc::new(Gateway {
            endpoint,
            index,
            stub,
            received_byte_count: Arc::default(),
            event_connection: Default::default(),
            is_configured,
            is_balancer: false.into(),
            is_healthy: true.into(),
            is_reserved_for_writes: false.into(),
            latest_ping: Mutex::default(),
        });
        known_gateways.push(gateway.clone());
        let position = rand::random_range(0..=gateways.len());
        gateways.insert(position, gateway.clone());
        gateway
    }

    /// Only a gateway can list the others, so this is the last resort when none is healthy.
    fn add_gateways_from_source(&self) {
        let has_healthy_gateway = lock_list(&self.gateways).iter().any(|gateway| gateway.is_healthy());
        if let Some(read_endpoints) = self.endpoint_source.as_ref().filter(|_| !has_healthy_gateway) {
            read_endpoints().iter().for_each(|endpoint| drop(self.add_gateway(endpoint, false)));
        }
    }

    async fn discover_gateways(&self) -> Result<()> {
        let mut gateways = lock_list(&self.gateways).clone();
        gateways.sort_by_key(|gateway| !gateway.is_balancer());
        let mut calls = Vec::new();
        for (rank, gateway) in (1_u32..).zip(gateways) {
            calls.push(Box::pin(async move {
                tokio::time::sleep(DISCOVERY_HEDGE_DELAY * rank.ilog2()).await;
                wait_for_name_lookup(&gateway.endpoint).await;
                let mut stub = self.get_stub(&gateway)?;
                let response =
                    await_response(DISCOVERY_TIMEOUT, stub.list_gateways(v1::ListGatewaysRequest {})).await;
                match response.map_err(|error| self.record_error(&gateway, error)) {
                    Err(error) if error.is_transient() => Err(error),
                    definite_result => Ok((definite_result, gateway)),
                }
            }));
        }
        let ((response, responder), _) = select_ok(calls).await?;
        let mut list = response?.into_inner();
        crate::request_id::record_cluster_time(&list);
        if !list.public_endpoint.is_empty()
            && !self.can_use_public_endpoint(&list.public_endpoint, &responder).await
        {
            let v1::GatewayList { removed_machine_ids, first_machine_id, .. } = list;
            list = v1::GatewayList { removed_machine_ids, first_machine_id, ..Default::default() };
        }
        self.apply_list(&list);
        Ok(())
    }

    fn apply_list(&self, list: &v1::GatewayList) {
        if self.connector.add_removed_machines(list) {
            // An open connection or a resumed TLS session is not verified again.
            lock_list(&self.known_gateways).iter().for_each(|gateway| gateway.close_connection());
        }
        let index_gateways = || -> FxHashMap<Arc<str>, usize> {
            lock_list(&self.gateways)
                .iter()
                .map(|gateway| (gateway.endpoint.clone(), gateway.index))
                .collect()
        };
        let indexes = index_gateways();
        // An advertised endpoint that this client may not use is skipped: the configured ones remain.
        for endpoint in list.endpoints.iter().filter(|endpoint| !indexes.contains_key(endpoint.as_str())) {
            drop(self.add_gateway(endpoint, false));
        }
        let indexes = index_gateways();
        let [listed, writers, readers] =
            [&list.endpoints, &list.write_endpoints, &list.read_endpoints].map(|endpoints| {
                match list.public_endpoint.as_str() {
                    "" => {
                        Vec::from_iter(endpoints.iter().filter_map(|url| indexes.get(url.as_str()).copied()))
                    }
                    public_endpoint => self.add_balancer_entries(public_endpoint),
                }
            });
        let mut gateways = lock_list(&self.gateways);
        for gateway in
            gateways.extract_if(.., |gateway| !gateway.is_configured && !listed.contains(&gateway.index))
        {
            gateway.is_healthy.store(false, Ordering::Relaxed);
        }
        let mut all = Vec::from_iter(gateways.iter().map(|gateway| gateway.index));
        all.sort_unstable();
        let default = if listed.is_empty() { &all } else { &listed };
        let [writers, readers] = [writers, readers]
            .map(|preferred| if preferred.is_empty() { default.clone() } else { preferred });
        for gateway in gateways.iter() {
            let is_known = listed.contains(&gateway.index) || !list.public_endpoint.is_empty();
            let is_reserved = is_known && !readers.contains(&gateway.index);
            gateway.is_reserved_for_writes.store(is_reserved, Ordering::Relaxed);
        }
        all.retain(|index| !writers.contains(index));
        // If one list serves both purposes, the offset keeps one failure from stopping the writes and the feed.
        let feed_gateway = readers[(self.client_index % readers.len() + readers.len() / 2) % readers.len()];
        let preferences = Preferences {
            write_gateways: writers,
            other_gateways: all,
            zones: (list.endpoints.iter().zip(&list.zones))
                .filter_map(|(url, &zone)| Some((*indexes.get(url.as_str())?, zone)))
                .collect(),
            read_gateways: readers,
            feed_gateway,
        };
        if *lock_list(&self.preferences) != preferences {
            *lock_list(&self.preferences) = preferences;
            self.list_version.fetch_add(1, Ordering::Release);
        }
    }

    pub fn get_list_version(&self) -> u64 {
        self.list_version.load(Ordering::Acquire)
    }

    pub fn get_gateway(&self, index: usize) -> Arc<Gateway> {
        lock_list(&self.known_gateways)[index].clone()
    }

    /// The gateway that the cluster's list assigns to this client's feeds.
    pub fn get_feed_gateway(&self) -> Arc<Gateway> {
        let index = lock_list(&self.preferences).feed_gateway;
        self.get_gateway(index)
    }

    /// Returns the indexes of the gateways that are preferred for writes, and of the others.
    pub fn list_write_gateways(&self) -> (Vec<usize>, Vec<usize>) {
        let preferences = lock_list(&self.preferences);
        (preferences.write_gateways.clone(), preferences.other_gateways.clone())
    }

    /// The zone of each listed gateway, by its index.
    pub fn get_zones(&self) -> BTreeMap<usize, u32> {
        lock_list(&self.preferences).zones.clone()
    }

    /// The gateways that are preferred for reads, in the cluster's order.
    pub fn list_download_gateways(&self) -> Vec<Arc<Gateway>> {
        let indexes = lock_list(&self.preferences).read_gateways.clone();
        indexes.into_iter().map(|index| self.get_gateway(index)).collect()
    }

    /// Returns the gateway to which a feed should move from `current_index`. Any change of the list assigns nearly every
    /// client another gateway, so a feed moves only if its gateway is no longer listed or the list has grown noticeably.
    pub fn update_feed_assignment(
        &self,
        assignment: &mut FeedAssignment,
        current_index: Option<usize>,
    ) -> Option<Arc<Gateway>> {
        let list_version = self.get_list_version();
        if std::mem::replace(&mut assignment.list_version, list_version) == list_version {
            return None;
        }
        let preferences = lock_list(&self.preferences);
        let (gateway_count, assigned_index) = (preferences.read_gateways.len(), preferences.feed_gateway);
        let is_listed = current_index.is_some_and(|index| preferences.read_gateways.contains(&index));
        drop(preferences);
        assignment.min_gateway_count = assignment.min_gateway_count.min(gateway_count);
        let has_grown =
            gateway_count * 100 > assignment.min_gateway_count * (100 + REBALANCING_GROWTH_PERCENT);
        if has_grown {
            assignment.min_gateway_count = gateway_count;
        }
        ((has_grown || !is_listed) && current_index != Some(assigned_index))
            .then(|| self.get_gateway(assigned_index))
    }

    /// Rotates over the gateways in use for reads. If none is healthy, returns the one that failed longest ago.
    pub fn select_gateway(&self) -> Arc<Gateway> {
        let gateways = lock_list(&self.gateways);
        let active: Vec<_> = list_read_gateways(&gateways).take(self.max_gateway_count).collect();
        let index = self.selection_count.fetch_add(1, Ordering::Relaxed).checked_rem(active.len());
        index.map_or(&gateways[0], |index| active[index]).clone()
    }

    /// Returns a random gateway for a feed, so that the feeds of one gateway do not move together.
    pub fn select_replacement(&self, excluded_indexes: &[usize]) -> Option<Arc<Gateway>> {
        let mut gateways = lock_list(&self.gateways).clone();
        gateways.retain(|gateway| !excluded_indexes.contains(&gateway.index));
        list_read_gateways(&gateways).choose(&mut rand::rng()).cloned()
    }

    pub fn mark_unhealthy(&self, gateway: &Arc<Gateway>) {
        gateway.is_healthy.store(false, Ordering::Relaxed);
        if gateway.is_balancer() {
            gateway.close_connection();
        }
        let mut gateways = lock_list(&self.gateways);
        if let Some(index) = gateways.iter().position(|other| Arc::ptr_eq(other, gateway)) {
            gateways[index..].rotate_left(1);
        }
    }

    /// Updates the gateway's health and returns `error` with the endpoint in its message.
    pub fn record_error(&self, gateway: &Arc<Gateway>, error: Error) -> Error {
        if !error.is_gateway_failure() {
            return error;
        }
        self.mark_unhealthy(gateway);
        Error::new(error.reason, format!("gateway {}: {}", gateway.endpoint, error.message))
    }

    /// Waits until a failed read may be repeated and returns the gateway for that, or returns its error.
    pub async fn wait_for_retry(
        &self,
        retry: &mut RetryState,
        gateway: &Arc<Gateway>,
        error: Error,
    ) -> Result<Arc<Gateway>> {
        let error = self.record_error(gateway, error);
        let now_us = self.get_time_us();
        match retry.handle_failure(&self.policy, AttemptFailure::Refused, now_us, rand::random()) {
            RetryDecision::RetryAt(retry_us) if error.is_transient() => {
                tokio::time::sleep(Duration::from_micros(retry_us - now_us)).await;
            }
            _ => return Err(error),
        }
        let next_gateway = self.select_gateway();
        let elapsed = Duration::from_micros(self.get_time_us() - retry.started_us());
        if elapsed < SEARCH_DELAY || !error.is_gateway_failure() {
            return Ok(next_gateway);
        }
        let timeout = Duration::from_micros(self.policy.request_timeout_us).saturating_sub(elapsed);
        let search = tokio::time::timeout(timeout, self.find_live_gateway(&next_gateway, &[])).await;
        Ok(search.map_err(|_| error)?.unwrap_or(next_gateway))
    }

    /// A linearizable read also fails on a gateway that responds but is cut off from the cluster. The
    /// probe's connection closes afterwards, which keeps the connection count bounded.
    pub async fn probe_gateway(&self, gateway: Arc<Gateway>) {
        if gateway.is_balancer() {
            return gateway.is_healthy.store(true, Ordering::Relaxed);
        }
        let Ok(mut stub) = self.connector.create_stub(&gateway.endpoint) else { return };
        let call = stub.get_offers(v1::GetOffersRequest::default());
        let result = await_response(Duration::from_micros(self.policy.attempt_timeout_us), call).await;
        gateway.is_healthy.store(!result.is_err_and(|error| error.is_gateway_failure()), Ordering::Relaxed);
    }
}

async fn maintain_pool(pool: Weak<GatewayPool>) {
    let mut discovered_at = Instant::now();
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
        pool.add_gateways_from_source();
        let mut unhealthy = lock_list(&pool.gateways).clone();
        unhealthy.retain(|gateway| !gateway.is_healthy.load(Ordering::Relaxed));
        unhealthy.shuffle(&mut rand::rng());
        unhealthy.truncate(pool.max_gateway_count);
        join_all(unhealthy.into_iter().map(|gateway| pool.probe_gateway(gateway))).await;
        if discovered_at.elapsed() >= DISCOVERY_INTERVAL && pool.discover_gateways().await.is_ok() {
            discovered_at = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_endpoints(indexes: &[usize]) -> Vec<String> {
        indexes.iter().map(|index| format!("http://127.0.0.1:{}", index + 1)).collect()
    }

    #[test]
    fn feed_moves_only_if_its_gateway_leaves_the_list_or_many_join() {
        let options = ClientOptions::new(format_endpoints(&[0]), "token".into(), None);
        let pool = GatewayPool::create(&ClientOptions { client_index: Some(100), ..options }).unwrap();
        let (mut assignment, mut current_index) = (FeedAssignment::default(), None);
        let moves = [20, 19, 20, 40, 2].map(|gateway_count| {
            let endpoints = format_endpoints(&Vec::from_iter(0..gateway_count));
            pool.apply_list(&v1::GatewayList { endpoints, ..Default::default() });
            let next_index =
                pool.update_feed_assignment(&mut assignment, current_index).map(|gateway| gateway.index);
            current_index = next_index.or(current_index);
            next_index
        });
        assert_eq!(moves, [Some(10), None, None, Some(0), None]);
        assert_eq!(
            pool.update_feed_assignment(&mut FeedAssignment { list_version: 0, ..assignment }, Some(10))
                .unwrap()
                .index,
            1
        );
    }

    #[test]
    fn writes_and_reads_follow_the_preferences_of_the_latest_list() {
        let options = ClientOptions::new(format_endpoints(&[0]), "token".into(), None);
        let pool = GatewayPool::create(&ClientOptions { client_index: Some(0), ..options }).unwrap();
        let apply_list = |writers: &[usize], readers: &[usize]| {
            let [endpoints, write_endpoints, read_endpoints] =
                [&[0, 1, 2, 3], writers, readers].map(format_endpoints);
            pool.apply_list(&v1::GatewayList {
                endpoints,
                write_endpoints,
                read_endpoints,
                ..Default::default()
            });
            (
                pool.get_list_version(),
                pool.list_write_gateways(),
                pool.update_feed_assignment(&mut FeedAssignment::default(), None).unwrap().index,
            )
        };
        assert_eq!(apply_list(&[], &[]), (1, (vec![0, 1, 2, 3], vec![]), 2));
        assert_eq!(apply_list(&[0, 2], &[1, 3]), (2, (vec![0, 2], vec![1, 3]), 3));
        assert_eq!(apply_list(&[0, 2], &[1, 3]).0, 2);
        assert!((0..8).all(|_| [1, 3].contains(&pool.select_gateway().index)));
        assert_eq!(pool.select_replacement(&[3]).unwrap().index, 1);
        [1, 3].into_iter().for_each(|index| pool.mark_unhealthy(&pool.get_gateway(index)));
        assert!([0, 2].contains(&pool.select_gateway().index));
    }
}

//! Chooses gateways. A cluster may have hundreds, so each client shuffles the list and uses only the first
//! few healthy ones. A gateway that fails moves to the end and gets no request until a probe succeeds.
//! Writes also move to gateways that commit faster.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::Duration;

use folkring_api::v1::{self, Reason};
use folkring_client_core::selection::{GatewaySelector, SMALL_CLUSTER_GATEWAY_COUNT};
use futures::future::{join_all, select_ok};
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

use crate::connection::{await_response, parse_endpoint};
use crate::retry::{AttemptFailure, RetryDecision, RetryPolicy, RetryState};
use crate::{ClientOptions, Connector, Error, Result, Stub};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(30);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// Discovery asks twice as many gateways after each such delay, so it rarely opens a second connection.
const DISCOVERY_HEDGE_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Gateway {
    pub endpoint: String,
    /// The position in the order of discovery.
    pub index: usize,
    /// For reads. Created on first use, because each stub has a TLS configuration and a task of its own.
    stub: OnceLock<Result<Stub>>,
    is_configured: bool,
    is_healthy: AtomicBool,
}

pub(crate) struct GatewayPool {
    pub connector: Connector,
    pub policy: RetryPolicy,
    gateways: Mutex<Vec<Arc<Gateway>>>,
    /// Every gateway so far, by `index`. One that has left the cluster is unhealthy.
    known_gateways: Mutex<Vec<Arc<Gateway>>>,
    max_gateway_count: usize,
    selection_count: AtomicUsize,
    pub created_at: Instant,
    /// The highest revision that a write of this client has committed.
    pub acknowledged_revision: AtomicU64,
}

fn lock_list(list: &Mutex<Vec<Arc<Gateway>>>) -> MutexGuard<'_, Vec<Arc<Gateway>>> {
    list.lock().expect("no holder of a gateway list panics")
}

impl GatewayPool {
    pub async fn connect(options: &ClientOptions) -> Result<Arc<Self>> {
        if options.endpoints.is_empty() {
            return Err(Error::new(Reason::InvalidArgument, "endpoints is empty; name at least one gateway"));
        }
        let pool = Arc::new(Self {
            connector: Connector::new(&options.token, options.ca_certificate_pem.as_deref())?,
            policy: options.retry,
            gateways: Mutex::default(),
            known_gateways: Mutex::default(),
            max_gateway_count: options.max_gateway_count.max(1),
            selection_count: AtomicUsize::new(0),
            created_at: Instant::now(),
            acknowledged_revision: AtomicU64::new(0),
        });
        options.endpoints.iter().try_for_each(|endpoint| pool.add_gateway(endpoint, true))?;
        pool.discover_gateways().await?;
        tokio::spawn(maintain_pool(Arc::downgrade(&pool)));
        Ok(pool)
    }

    /// The monotonic time that the state machines receive.
    pub fn get_time_us(&self) -> u64 {
        self.created_at.elapsed().as_micros() as u64
    }

    pub fn get_stub(&self, gateway: &Gateway) -> Result<Stub> {
        gateway.stub.get_or_init(|| self.connector.create_stub(&gateway.endpoint)).clone()
    }

    fn add_gateway(&self, endpoint: &str, is_configured: bool) -> Result<()> {
        let endpoint = endpoint.trim_end_matches('/').to_owned();
        let mut gateways = lock_list(&self.gateways);
        if gateways.iter().all(|gateway| gateway.endpoint != endpoint) {
            parse_endpoint(&endpoint)?;
            let mut known_gateways = lock_list(&self.known_gateways);
            let (index, stub) = (known_gateways.len(), OnceLock::new());
            let gateway = Arc::new(Gateway { endpoint, index, stub, is_configured, is_healthy: true.into() });
            known_gateways.push(gateway.clone());
            let position = rand::random_range(0..=gateways.len());
            gateways.insert(position, gateway);
        }
        Ok(())
    }

    async fn discover_gateways(&self) -> Result<()> {
        let gateways = lock_list(&self.gateways).clone();
        let mut calls = Vec::new();
        for (rank, gateway) in (1_u32..).zip(gateways) {
            calls.push(Box::pin(async move {
                tokio::time::sleep(DISCOVERY_HEDGE_DELAY * rank.ilog2()).await;
                let mut stub = self.get_stub(&gateway)?;
                let response =
                    await_response(DISCOVERY_TIMEOUT, stub.list_gateways(v1::ListGatewaysRequest {})).await;
                match response.map_err(|error| self.record_error(&gateway, error)) {
                    Err(error) if error.is_transient() => Err(error),
                    definite_result => Ok(definite_result),
                }
            }));
        }
        let list = select_ok(calls).await?.0?.into_inner();
        crate::request_id::record_cluster_time(&list);
        let endpoints = list.endpoints;
        // An advertised endpoint that this client may not use is skipped: the configured ones remain.
        endpoints.iter().for_each(|endpoint| drop(self.add_gateway(endpoint, false)));
        let has_left =
            |gateway: &mut Arc<Gateway>| !gateway.is_configured && !endpoints.contains(&gateway.endpoint);
        for gateway in lock_list(&self.gateways).extract_if(.., has_left) {
            gateway.is_healthy.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn create_selector(&self) -> GatewaySelector {
        let gateway_count = lock_list(&self.known_gateways).len();
        GatewaySelector::new(
            gateway_count,
            rand::random_range(0..gateway_count),
            self.max_gateway_count,
            rand::random(),
        )
    }

    /// Returns the gateway for a batch of writes.
    pub fn select_write_gateway(&self, selector: &mut GatewaySelector) -> Arc<Gateway> {
        let (known_gateways, now_us) = (lock_list(&self.known_gateways), self.get_time_us());
        selector.set_gateway_count(known_gateways.len());
        selector.update_connections(|index| known_gateways[index].is_healthy.load(Ordering::Relaxed));
        selector.advance_time(now_us);
        let gateway = known_gateways[selector.select_gateway(now_us, true)].clone();
        drop(known_gateways);
        if gateway.is_healthy.load(Ordering::Relaxed) { gateway } else { self.select_gateway() }
    }

    /// Rotates over the gateways in use. If none is healthy, returns the one that failed longest ago.
    pub fn select_gateway(&self) -> Arc<Gateway> {
        let gateways = lock_list(&self.gateways);
        let healthy = gateways.iter().filter(|gateway| gateway.is_healthy.load(Ordering::Relaxed));
        let active: Vec<_> = healthy.take(self.max_gateway_count).collect();
        let index = self.selection_count.fetch_add(1, Ordering::Relaxed).checked_rem(active.len());
        index.map_or(&gateways[0], |index| active[index]).clone()
    }

    /// Returns a random healthy gateway to replace a slow one, except in a small cluster.
    pub fn select_replacement(&self, slow_gateway: &Gateway) -> Option<Arc<Gateway>> {
        let gateways = lock_list(&self.gateways);
        let others = (gateways.iter())
            .filter(|other| other.index != slow_gateway.index && other.is_healthy.load(Ordering::Relaxed));
        others.choose(&mut rand::rng()).filter(|_| gateways.len() > SMALL_CLUSTER_GATEWAY_COUNT).cloned()
    }

    pub fn mark_unhealthy(&self, gateway: &Arc<Gateway>) {
        gateway.is_healthy.store(false, Ordering::Relaxed);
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

    /// Waits until a failed read may be repeated, or returns its error.
    pub async fn wait_for_retry(
        &self,
        retry: &mut RetryState,
        gateway: &Arc<Gateway>,
        error: Error,
    ) -> Result<()> {
        let error = self.record_error(gateway, error);
        let now_us = self.get_time_us();
        match retry.handle_failure(&self.policy, AttemptFailure::Refused, now_us, rand::random()) {
            RetryDecision::RetryAt(retry_us) if error.is_transient() => {
                tokio::time::sleep(Duration::from_micros(retry_us - now_us)).await;
                Ok(())
            }
            _ => Err(error),
        }
    }

    /// A linearizable read also fails on a gateway that responds but is cut off from the cluster. The
    /// probe's connection closes afterwards, which keeps the connection count bounded.
    async fn probe_gateway(&self, gateway: Arc<Gateway>) {
        let Ok(mut stub) = self.connector.create_stub(&gateway.endpoint) else { return };
        let call = stub.get_offers(v1::GetOffersRequest { offer_ids: vec![1], revision: None });
        let result = await_response(Duration::from_micros(self.policy.attempt_timeout_us), call).await;
        gateway.is_healthy.store(!result.is_err_and(|error| error.is_gateway_failure()), Ordering::Relaxed);
    }
}

async fn maintain_pool(pool: Weak<GatewayPool>) {
    let mut discovered_at = Instant::now();
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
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

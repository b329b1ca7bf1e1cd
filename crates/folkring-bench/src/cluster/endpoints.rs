//! The list of a cluster's gateways. It only grows, so that an index names one gateway for a whole run.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use folkring_api::v1;
use folkring_client::{Client, ClientOptions};
use parking_lot::RwLock;
use tokio::runtime::Runtime;

const DISCOVERY_INTERVAL: Duration = Duration::from_secs(10);

pub(super) type Endpoints = RwLock<Vec<String>>;

/// Verifies the token and lists the gateways. A thread adds new ones until the list is dropped.
pub(super) fn discover_endpoints(mut options: ClientOptions) -> Result<Arc<Endpoints>> {
    options.max_gateway_count = 1;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let configured = options.endpoints.clone();
    let client = runtime.block_on(Client::connect(options))?;
    let listed = runtime.block_on(client.list_gateways(v1::ListGatewaysRequest {}))?.endpoints;
    let endpoints = Arc::new(RwLock::new(if listed.is_empty() { configured } else { listed }));
    let weak_endpoints = Arc::downgrade(&endpoints);
    let thread = std::thread::Builder::new().name("bench-discovery".into());
    thread.spawn(move || add_new_endpoints(&runtime, &client, &weak_endpoints))?;
    Ok(endpoints)
}

fn add_new_endpoints(runtime: &Runtime, client: &Client, endpoints: &Weak<Endpoints>) {
    loop {
        let result = runtime.block_on(async {
            tokio::time::sleep(DISCOVERY_INTERVAL).await;
            client.list_gateways(v1::ListGatewaysRequest {}).await
        });
        let Some(endpoints) = endpoints.upgrade() else { return };
        // A failure, as during an outage, leaves the list unchanged.
        let mut listed = result.unwrap_or_default().endpoints;
        listed.retain(|endpoint| !endpoints.read().contains(endpoint));
        if !listed.is_empty() {
            endpoints.write().extend(listed);
        }
    }
}

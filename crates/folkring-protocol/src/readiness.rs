//! Whether a restarted node can take the place of a peer that restarts next.

use folkring_proxy::Proxy;

use crate::Node;

impl Node {
    /// Returns what the node still waits for. A proxy with a cold cache is healthy, so that it keeps its job, but it would pass
    /// the load of a second proxy to the shards.
    pub fn find_readiness_problem(&mut self) -> Option<String> {
        let status = self.get_status().role;
        if !status.is_healthy {
            return Some(status.detail);
        }
        let (proxy, context) = self.as_role::<Proxy>()?;
        let needs_cache =
            context.settings.proxy_cache_bytes > 0 && context.map().does_follow_log(context.node_id);
        (needs_cache && !proxy.cache().is_some_and(|cache| cache.is_warm()))
            .then(|| "filling its cache".to_owned())
    }
}

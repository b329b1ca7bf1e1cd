//! Resolves host names through the system's resolver, and remembers each name's last addresses.
//!
//! With a silent first name server every lookup takes 5 s, which exceeds most timeouts of a connection. So a lookup
//! outlives its caller, and only the first one of a name is awaited in full.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::watch;

/// How long after the start of a lookup its callers use the previous result instead.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// A result is used for this long without another lookup.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);

type AddressResult = io::Result<Vec<IpAddr>>;

#[derive(Clone)]
struct HostState {
    /// `None` until the first lookup ends. A failure does not replace addresses.
    result: Option<Result<Vec<IpAddr>, String>>,
    started_at: Instant,
    /// `None` while the lookup runs.
    finished_at: Option<Instant>,
}

#[derive(Default)]
struct Resolver {
    /// The key includes the process id, because the thread of a lookup does not survive a fork.
    hosts: Mutex<HashMap<(u32, String), watch::Sender<HostState>>>,
}

/// Returns the addresses of `host`, which is a name or an IP address. Only the first call of a process for one name can take
/// longer than 100 ms, so a caller with a short timeout calls this before it starts that timeout.
pub async fn resolve_host(host: &str) -> io::Result<Vec<IpAddr>> {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(Resolver::default);
    if let Ok(address) = host.trim_matches(['[', ']']).parse() {
        return Ok(vec![address]);
    }
    let look_up_host = |host: &str| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect());
    RESOLVER.resolve_name(host, look_up_host).await
}

impl Resolver {
    async fn resolve_name(
        &self,
        host: &str,
        look_up_host: impl FnOnce(&str) -> AddressResult + Send + 'static,
    ) -> AddressResult {
        let mut state = self.start_due_lookup(host, look_up_host)?;
        let deadline = state.borrow().started_at + REFRESH_TIMEOUT;
        let refresh = async { drop(state.wait_for(|state| state.finished_at.is_some()).await) };
        let _ = tokio::time::timeout_at(deadline.into(), refresh).await;
        let state = state.wait_for(|state| state.result.is_some()).await.map_err(io::Error::other)?;
        state.result.clone().expect("wait_for has checked the result").map_err(io::Error::other)
    }

    fn start_due_lookup(
        &self,
        host: &str,
        look_up_host: impl FnOnce(&str) -> AddressResult + Send + 'static,
    ) -> io::Result<watch::Receiver<HostState>> {
        let mut hosts = self.hosts.lock().expect("no holder of the hosts panics");
        let (key, host) = ((std::process::id(), host.to_owned()), host.to_owned());
        let mut state = HostState { result: None, started_at: Instant::now(), finished_at: None };
        if let Some(sender) = hosts.get(&key) {
            let previous = sender.borrow().clone();
            if previous.finished_at.is_none_or(|time| time.elapsed() < RESULT_LIFETIME) {
                return Ok(sender.subscribe());
            }
            state.result = previous.result;
        }
        let (sender, receiver) = watch::channel(state);
        let thread_sender = sender.clone();
        // A runtime would wait for a blocking task when it shuts down.
        std::thread::Builder::new().name("name-lookup".to_owned()).spawn(move || {
            let result = look_up_host(&host).map_err(|error| format!("cannot resolve {host}: {error}"));
            thread_sender.send_modify(|state| {
                if result.is_ok() || !matches!(state.result, Some(Ok(_))) {
                    state.result = Some(result);
                }
                state.finished_at = Some(Instant::now());
            });
        })?;
        hosts.insert(key, sender);
        Ok(receiver)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::{sleep, timeout};

    use super::*;

    /// Returns a lookup that blocks until the sender supplies its result.
    fn create_lookup() -> (mpsc::Sender<AddressResult>, impl FnOnce(&str) -> AddressResult + Send) {
        let (sender, receiver) = mpsc::channel();
        (sender, move |_: &str| receiver.recv().unwrap_or_else(|error| Err(io::Error::other(error))))
    }

    #[tokio::test]
    async fn lookup_outlives_its_caller_and_a_slow_or_failed_refresh_keeps_the_addresses() {
        let resolver = Resolver::default();
        let [first, second] = [1, 2].map(|last| vec![IpAddr::from([127, 0, 0, last])]);
        let (result, lookup) = create_lookup();
        assert!(timeout(REFRESH_TIMEOUT * 2, resolver.resolve_name("host", lookup)).await.is_err());
        result.send(Ok(first.clone())).unwrap();
        assert_eq!(resolver.resolve_name("host", create_lookup().1).await.unwrap(), first);

        for (refreshed, expected) in
            [(Err(io::Error::other("timeout")), &first), (Ok(second.clone()), &second)]
        {
            sleep(RESULT_LIFETIME).await;
            let (result, lookup) = create_lookup();
            let mut state = resolver.start_due_lookup("host", lookup).unwrap();
            assert_eq!(resolver.resolve_name("host", create_lookup().1).await.unwrap(), first);
            result.send(refreshed).unwrap();
            drop(state.wait_for(|state| state.finished_at.is_some()).await);
            assert_eq!(&resolver.resolve_name("host", create_lookup().1).await.unwrap(), expected);
        }
        let error = resolver.resolve_name("other", |_| Err(io::Error::other("unknown"))).await.unwrap_err();
        assert!(error.to_string().starts_with("cannot resolve other"), "{error}");
    }
}

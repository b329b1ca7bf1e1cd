//! Two transports on real sockets, driven by one task.

use std::future::poll_fn;

use bytes::Bytes;
use folkring_wire::version::{ClusterVersion, VersionRange};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::tls::CertificateAuthority;

const TIMEOUT: Duration = Duration::from_secs(30);

struct Peer {
    identity: Identity,
    address: Address,
    transport: Transport,
    received: Vec<Bytes>,
    link_down_count: usize,
    is_paused: bool,
}

impl Peer {
    /// Listens on loopback TCP if `credentials` are given, and on a Unix socket otherwise.
    fn start(identity: Identity, credentials: Option<MachineCredentials>) -> Self {
        let identity = Identity { incarnation: rand::random(), ..identity };
        let (listener, address) = match credentials.clone() {
            Some(credentials) => {
                let listener = bind_tcp(([127, 0, 0, 1], 0).into()).unwrap();
                let (port, machine_id) = (listener.local_addr().unwrap().port(), identity.node_id.0);
                let address = Address::Remote { host: "127.0.0.1".into(), port, machine_id };
                (Listener::Remote(listener, credentials), address)
            }
            None => {
                let socket_name = format!("folkring-test/{}", identity.incarnation);
                (Listener::bind_local(&socket_name).unwrap(), Address::Local { socket_name })
            }
        };
        let transport = Transport::start(identity, credentials, vec![listener]);
        Self { identity, address, transport, received: Vec::new(), link_down_count: 0, is_paused: false }
    }

    fn send_message(&mut self, message: impl Into<Bytes>) {
        self.transport.send_message(NodeId(1 - self.identity.node_id.0), Channel::Clearing, &message.into());
    }
}

fn create_identity(node_index: u32) -> Identity {
    Identity { cluster_id: 1, epoch: 0, node_id: NodeId(node_index), incarnation: 0 }
}

fn start_local_pair() -> [Peer; 2] {
    [0, 1].map(|node_index| Peer::start(create_identity(node_index), None))
}

fn create_credentials(
    machine_id: u32,
    issuer: &CertificateAuthority,
    trusted: &[&CertificateAuthority],
) -> Option<MachineCredentials> {
    let roots: String = trusted.iter().map(|authority| authority.issue_root_certificate().unwrap()).collect();
    let certificate = issuer.issue_machine_certificate(machine_id, "127.0.0.1").unwrap();
    Some(MachineCredentials::from_pem(&roots, &certificate).unwrap())
}

fn start_tls_pair() -> [Peer; 2] {
    let authority = CertificateAuthority::generate().unwrap();
    [0, 1].map(|index| {
        Peer::start(create_identity(index), create_credentials(index, &authority, &[&authority]))
    })
}

/// Runs a turn only when a transport asks for one, so a lost wakeup fails the test.
async fn run_until(pair: &mut [Peer; 2], is_done: impl Fn(&[Peer; 2]) -> bool) {
    let addresses = [pair[0].address.clone(), pair[1].address.clone()];
    let expires_at = Instant::now() + TIMEOUT;
    let mut timer = Box::pin(tokio::time::sleep(TIMEOUT));
    poll_fn(|task| {
        let (now, mut deadline) = (Instant::now(), expires_at);
        assert!(now < expires_at, "the condition is still false after {TIMEOUT:?}");
        for peer in pair.iter_mut().filter(|peer| !peer.is_paused) {
            let has_more_input = peer.transport.poll_receive(task, now, |event| match event {
                Event::Message { message, .. } => peer.received.push(message),
                Event::LinkDown { .. } => peer.link_down_count += 1,
            });
            let flush_at =
                peer.transport.poll_flush(task, |node_id| addresses.get(node_id.0 as usize).cloned());
            deadline = deadline.min(if has_more_input { now } else { flush_at.unwrap_or(expires_at) });
        }
        timer.as_mut().reset(deadline.into());
        if timer.as_mut().poll(task).is_ready() {
            task.waker().wake_by_ref();
        }
        if is_done(pair) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

async fn assert_link_is_refused(mut pair: [Peer; 2]) {
    pair[0].send_message("request");
    run_until(&mut pair, |pair| pair[0].link_down_count > 0).await;
    assert!(pair[1].received.is_empty() && pair[1].transport.links.is_empty());
}

#[tokio::test]
async fn delivers_in_order_when_both_sides_dial_at_once() {
    let expected: Vec<Bytes> = (0..60).map(|index| vec![index as u8; 1 << (index % 22)].into()).collect();
    for mut pair in [start_local_pair(), start_tls_pair()] {
        for peer in &mut pair {
            expected.iter().for_each(|message| peer.send_message(message.clone()));
        }
        run_until(&mut pair, |pair| pair.iter().all(|peer| peer.received.len() == expected.len())).await;
        assert!(pair.iter().all(|peer| peer.received == expected && peer.link_down_count == 0));
    }
}

#[tokio::test]
async fn shares_one_connection_after_both_sides_have_dialed() {
    let mut pair = start_tls_pair();
    for message_count in 1..=3 {
        pair.iter_mut().for_each(|peer| peer.send_message("message"));
        let is_settled = |peer: &Peer| {
            peer.received.len() == message_count && peer.transport.links.values().all(|link| !link.is_dialing)
        };
        let pause_end = Instant::now() + Duration::from_millis(50);
        run_until(&mut pair, |pair| pair.iter().all(is_settled)).await;
        tokio::time::sleep_until(pause_end.into()).await;
        run_until(&mut pair, |pair| pair.iter().all(|peer| peer.transport.now >= pause_end)).await;
    }
    let [first, second] =
        pair.each_ref().map(|peer| peer.transport.links.values().next().unwrap().is_output_dialed());
    assert_ne!(first, second);
}

#[tokio::test]
async fn reports_a_restarted_peer_and_reconnects() {
    let mut pair = start_local_pair();
    pair[0].send_message("before");
    run_until(&mut pair, |pair| pair[1].received == ["before"]).await;
    pair[1] = Peer::start(create_identity(1), None);
    run_until(&mut pair, |pair| pair[0].link_down_count == 1).await;
    pair[0].send_message("after");
    run_until(&mut pair, |pair| pair[1].received == ["after"]).await;
}

#[tokio::test]
async fn replaces_a_connection_whose_peer_vanished_silently() {
    let mut pair = start_local_pair();
    pair[0].send_message("before");
    run_until(&mut pair, |pair| pair[1].received == ["before"]).await;
    let _silent_peer = std::mem::replace(&mut pair[1], Peer::start(create_identity(1), None));
    pair[1].send_message("request");
    run_until(&mut pair, |pair| pair[0].received == ["request"]).await;
    assert_eq!(pair[0].link_down_count, 1);
    pair[0].send_message("response");
    run_until(&mut pair, |pair| pair[1].received == ["response"]).await;
}

#[tokio::test]
async fn fails_the_link_to_a_peer_that_stops_reading() {
    let mut pair = start_local_pair();
    pair[0].send_message("first");
    run_until(&mut pair, |pair| pair[1].received == ["first"]).await;
    pair[1].is_paused = true;
    (0..=link::MAX_QUEUED_BYTES >> 20).for_each(|_| pair[0].send_message(vec![0; 1 << 20]));
    run_until(&mut pair, |pair| pair[0].link_down_count == 1).await;
}

#[tokio::test]
async fn loses_messages_during_a_partition_and_resumes_after_it() {
    let mut pair = start_local_pair();
    pair[0].transport.set_loss_probabilities([(NodeId(1), 1.0)].into_iter().collect());
    pair[0].send_message("lost");
    run_until(&mut pair, |pair| pair[0].link_down_count == 1).await;
    pair[0].transport.set_loss_probabilities(FxHashMap::default());
    pair[0].send_message("delivered");
    run_until(&mut pair, |pair| pair[1].received == ["delivered"]).await;
}

#[tokio::test]
async fn refuses_another_cluster_epoch_or_node() {
    let valid = create_identity(1);
    for identity in [Identity { cluster_id: 2, ..valid }, Identity { epoch: 1, ..valid }, create_identity(2)]
    {
        assert_link_is_refused([Peer::start(create_identity(0), None), Peer::start(identity, None)]).await;
    }
}

fn create_map(cluster_version: u8) -> Arc<ClusterMap> {
    let mut map = ClusterMap { version: cluster_version.into(), ..ClusterMap::default() };
    map.extension.cluster_version = ClusterVersion(cluster_version);
    Arc::new(map)
}

#[tokio::test]
async fn older_build_is_connected_until_the_newer_one_knows_a_higher_cluster_version() {
    for dialer_index in 0..2 {
        let mut pair = start_local_pair();
        for (peer, newest) in pair.iter_mut().zip([1, 2]) {
            peer.transport.handshaker.lock_versions().supported =
                VersionRange { oldest: ClusterVersion(1), newest: ClusterVersion(newest) };
            peer.transport.update_map(&create_map(1));
        }
        pair[dialer_index].send_message("version 1");
        run_until(&mut pair, |pair| pair[1 - dialer_index].received == ["version 1"]).await;

        pair[1].send_message("version 2, queued before the transport has the map");
        pair[1].transport.update_map(&create_map(2));
        run_until(&mut pair, |pair| pair.iter().all(|peer| peer.link_down_count > 0)).await;
        pair[dialer_index].send_message("after the finalization");
        run_until(&mut pair, |pair| pair.iter().all(|peer| !peer.transport.version_conflicts().is_empty()))
            .await;
        assert_eq!(pair[0].received.len() + pair[1].received.len(), 1);
        let [old, new] =
            pair.each_ref().map(|peer| peer.transport.version_conflicts().values().next().unwrap());
        assert!(matches!(old, VersionConflict::OwnBuild { error, .. } if error.is_binary_too_old()), "{old}");
        assert!(matches!(new, VersionConflict::PeerBuild { .. }), "{new}");
    }
}

#[tokio::test]
async fn message_that_does_not_decode_fails_only_the_link() {
    let mut pair = start_local_pair();
    // As `Bytes`, this states a length and lacks the contents.
    pair[0].transport.send_message(NodeId(1), Channel::Clearing, &100_u8);
    run_until(&mut pair, |pair| pair.iter().all(|peer| peer.link_down_count == 1)).await;
    pair[0].send_message("next");
    run_until(&mut pair, |pair| pair[1].received == ["next"]).await;
}

#[tokio::test]
async fn refuses_a_certificate_of_another_authority_or_machine() {
    let (own, other) =
        (&CertificateAuthority::generate().unwrap(), &CertificateAuthority::generate().unwrap());
    let cases = [
        (create_credentials(0, other, &[own, other]), create_credentials(1, own, &[own])),
        (create_credentials(0, own, &[own]), create_credentials(1, other, &[own, other])),
        (create_credentials(0, own, &[own]), create_credentials(2, own, &[own])),
    ];
    for (dialer, acceptor) in cases {
        let pair = [Peer::start(create_identity(0), dialer), Peer::start(create_identity(1), acceptor)];
        assert_link_is_refused(pair).await;
    }
}

#[tokio::test]
async fn closes_and_refuses_the_connections_of_a_removed_machine() {
    let retired_machines = [(MachineId(0), folkring_wire::map::Retirement::Remove)].into();
    let map = Arc::new(ClusterMap { version: 2, retired_machines, ..ClusterMap::default() });
    for dialer_index in 0..2 {
        let mut pair = start_tls_pair();
        pair[dialer_index].send_message("before");
        run_until(&mut pair, |pair| pair[1 - dialer_index].received == ["before"]).await;
        pair[1].received.clear();
        pair[1].transport.update_map(&map);
        for link_down_count in 1..=3 {
            run_until(&mut pair, |pair| pair[0].link_down_count >= link_down_count).await;
            pair[0].send_message("after");
        }
        assert!(pair[1].received.is_empty());
    }
}

#[tokio::test]
async fn closes_a_plaintext_connection_and_keeps_serving() {
    let mut pair = start_tls_pair();
    let Address::Remote { port, .. } = pair[1].address else { unreachable!() };
    let mut stream = tokio::net::TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await.is_ok());
    pair[0].send_message("request");
    run_until(&mut pair, |pair| pair[1].received == ["request"]).await;
}

#[tokio::test]
async fn slow_route_delivers_late_and_in_order() {
    let directory = tempfile::tempdir().unwrap();
    // 100,000 bytes take 100 ms.
    let interface = shaping::Interface::open(&directory.path().join("interface"), 8.0).unwrap();
    let route = Route { delay: Duration::from_millis(50), interfaces: vec![interface.into()] };
    let (mut pair, start) = (start_local_pair(), Instant::now());
    pair[0].transport.set_routes([(NodeId(1), route)].into_iter().collect());
    let expected: Vec<Bytes> = (0..100).map(|index| vec![index; 1000].into()).collect();
    expected.iter().for_each(|message| pair[0].send_message(message.clone()));
    run_until(&mut pair, |pair| pair[1].received.len() == expected.len()).await;
    assert!(pair[1].received == expected && start.elapsed() >= Duration::from_millis(110));
}

//! Measures the CPU time of one hop between nodes: one message circulates through three event loops.
//!
//! `taskset -c 0 cargo run --release -p folkring-host --example hop_cost`

use std::future::poll_fn;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Barrier, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use folkring_host::tls::{CertificateAuthority, MachineCredentials};
use folkring_host::transport::{Address, Event, Identity, Listener, Transport, bind_tcp};
use folkring_wire::{Channel, NodeId};

const RING_SIZE: usize = 3;
const ROUND_COUNT: usize = 20_000;

fn main() -> anyhow::Result<()> {
    let authority = CertificateAuthority::generate()?;
    let certificate = authority.issue_machine_certificate(0, "127.0.0.1")?;
    let credentials = MachineCredentials::from_pem(&authority.issue_root_certificate()?, &certificate)?;
    for message_bytes in [100, 16_384] {
        println!(
            "{message_bytes:>6} bytes, CPU us per hop: blocking socket {:.2}, Unix link {:.2}, TLS link {:.2}",
            measure_hop(|| run_blocking_ring(message_bytes)),
            measure_hop(|| run_transport_ring(message_bytes, None)),
            measure_hop(|| run_transport_ring(message_bytes, Some(&credentials))),
        );
    }
    Ok(())
}

fn measure_hop(run_ring: impl FnOnce()) -> f64 {
    let get_cpu_time =
        || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime)).unwrap();
    let start = get_cpu_time();
    run_ring();
    (get_cpu_time() - start).as_secs_f64() * 1e6 / (RING_SIZE * ROUND_COUNT) as f64
}

/// The lower bound: one blocking read and one write per hop, without framing.
fn run_blocking_ring(message_bytes: usize) {
    let sockets: [_; RING_SIZE] = std::array::from_fn(|_| UnixStream::pair().unwrap());
    (&sockets[0].0).write_all(&vec![0; message_bytes]).unwrap();
    std::thread::scope(|scope| {
        for index in 0..RING_SIZE {
            let (mut input, mut output) = (&sockets[index].1, &sockets[(index + 1) % RING_SIZE].0);
            scope.spawn(move || {
                let mut message = vec![0; message_bytes];
                for _ in 0..ROUND_COUNT {
                    input.read_exact(&mut message).unwrap();
                    output.write_all(&message).unwrap();
                }
            });
        }
    });
}

fn run_transport_ring(message_bytes: usize, credentials: Option<&MachineCredentials>) {
    let (addresses, barrier) = (&[const { OnceLock::new() }; RING_SIZE], &Barrier::new(RING_SIZE));
    std::thread::scope(|scope| {
        for index in 0..RING_SIZE {
            scope.spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
                let (transport, address) = runtime.block_on(async { start_transport(index, credentials) });
                addresses[index].set(address).unwrap();
                let next_address = addresses[(index + 1) % RING_SIZE].wait().clone();
                let task = runtime.spawn(forward_messages(transport, index, next_address, message_bytes));
                let _transport = runtime.block_on(task).unwrap();
                barrier.wait();
            });
        }
    });
}

fn start_transport(index: usize, credentials: Option<&MachineCredentials>) -> (Transport, Address) {
    let (listener, address) = match credentials {
        Some(credentials) => {
            let listener = bind_tcp(([127, 0, 0, 1], 0).into()).unwrap();
            let port = listener.local_addr().unwrap().port();
            let address = Address::Remote { host: "127.0.0.1".into(), port, machine_id: 0 };
            (Listener::Remote(listener, credentials.clone()), address)
        }
        None => {
            let socket_name = format!("folkring-hop-cost/{}", rand::random::<u64>());
            (Listener::bind_local(&socket_name).unwrap(), Address::Local { socket_name })
        }
    };
    let identity = Identity { cluster_id: 0, epoch: 0, node_id: NodeId(index as u32), incarnation: 0 };
    (Transport::start(identity, credentials.cloned(), vec![listener]), address)
}

async fn forward_messages(
    mut transport: Transport,
    index: usize,
    next_address: Address,
    message_bytes: usize,
) -> Transport {
    let next_node = NodeId(((index + 1) % RING_SIZE) as u32);
    let mut pending_message = (index == 0).then(|| Bytes::from(vec![0; message_bytes]));
    let mut received_count = 0;
    poll_fn(|task| {
        transport.poll_receive(task, Instant::now(), |event| {
            let Event::Message { message, .. } = event else { panic!("a link failed") };
            pending_message = Some(message);
            received_count += 1;
        });
        if let Some(message) = pending_message.take() {
            transport.send_message(next_node, Channel::Clearing, &message);
        }
        transport.poll_flush(task, |_| Some(next_address.clone()));
        if received_count == ROUND_COUNT { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    transport
}

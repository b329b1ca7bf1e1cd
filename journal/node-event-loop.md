# The node's event loop and transport

## Problem

A write crosses about 13 hops, and the target machine has one core for several node processes. Every wakeup,
system call and copy in a hop is therefore paid many times per request, and takes time from the other nodes.

## Design

- One task per node reads all ready sockets, polls the role once, and writes one frame per link. The usual Tokio
  design, a reader and a writer task per connection with channels between them, was not built or measured.
  Tokio is still the reactor, because the gateway's gRPC server must share the thread.
- Deadlines use a `timerfd`, since Tokio's timer rounds to 1 ms and the local batch interval is 250 us. It is set
  only when the deadline moves earlier, and never read.
- Nodes on one host use Unix sockets in the abstract namespace: no path length limit and no stale files. Such
  a socket has no file mode, so both ends check the peer's user id.

`strace` shows what a message costs: `epoll_wait` and `recvfrom` at the receiver, `sendto` at the sender.

## Cost of a hop

`examples/hop_cost.rs` passes one message around three event loops pinned to one core. Figures are CPU
microseconds per hop, sender and receiver together, from three alternating runs of two builds on a shared 8-core VM.

| Link | 100 bytes | 16 KiB |
|---|---|---|
| Lower bound: blocking `read` and `write` on a socket pair, no framing | 6.9-8.1 | 9.7-10.3 |
| Unix socket through `tokio::net::UnixStream` | 10.5, 10.9, 11.0 | 15.5, 16.4, 15.9 |
| Unix socket registered for reading only (chosen) | 9.5, 7.5, 8.9 | 13.4, 15.2, 14.0 |
| Loopback TCP with TLS | 15.0-19.7 | 26.2-30.6 |

Tokio registers a stream for write readiness permanently, and Linux signals that on a Unix socket whenever the
peer consumes data. Registering for it only while the socket is full saves about 2 us per hop. Unpinned runs were
too noisy to compare (8.5 to 19.9 us). A hop is now within about 2 us of the lower bound, which is mostly the
context switch. Further gains must come from fewer hops and messages, not from the transport.

## Reconnecting after a silent partition

TCP doubles its retransmission timeout, so after a partition a link can stay silent for about as long again.
Links set `TCP_USER_TIMEOUT` to 1.5 s, and a dial starts another attempt every 250 ms beside the pending ones.
With three hosts in network namespaces, TLS on, and one host detached from the bridge (debug build, loaded VM):

| Partition | 1 s | 4 s | 8 s | 8 s | 14 s |
|---|---|---|---|---|---|
| From healing to a committed write through that host | 0.40 s | 0.21 s | 0.22 s | 0.21 s | 0.80 s |

The same test without the two measures was not run. When both sides dial at once, the link keeps both
connections. Closing one would lose its first messages and report a failure that did not happen.

## Idle cost

Release build, default local cluster, mean per process over 10 s:

| Role | Wakeups/s | CPU, % of a core | Anonymous MiB: glibc | mimalloc | mimalloc without huge pages |
|---|---|---|---|---|---|
| Supervisor | 1 | 0.01 | 0.9 | 7.4 | 1.3 |
| Proxy | 7 | 0.08 | 0.9 | 6.7 | 1.3 |
| Gateway | 30 | 0.27 | 1.4 | 8.7 | 2.0 |
| Shard | 60 | 0.49 | 1.2 | 8.8 | 1.8 |
| Sequencer | 122 | 0.88 | 3.2 | 13.4 | 3.9 |
| Relay | 158 | 1.20 | 1.1 | 8.7 | 1.4 |
| All 39 processes | | 19 | 51 | 346 | 72 |

The aim was nearly no idle CPU, and 19% of a core misses it. The wakeups are the roles' heartbeats, ticks and
repeated durable reports. mimalloc requests transparent huge pages, which costs about 7 MiB per process.
30 machines with 64 shards (222 nodes) start in 1.3 s, report their status in 0.09 s and stop in 0.18 s (debug build).

A timer that a heartbeat had postponed still fired, and replicas woke for ticks without work. The timer is now also set
when its deadline moves more than 20 ms later, and a replica's tick shares the heartbeat's wakeup. A replica then wakes 36
times per second and the cluster 1,720 times, instead of 2,390. Half of a replica's remaining wakeups are the heartbeats
that detect a silent relay within 250 ms.

## Mistakes

- The first loop ran under Tokio's cooperative budget of 128 operations. A gateway with more than that much input
  in every turn would have spent the budget before its TCP writes. Found by reading, not by a test; a turn now
  runs unconstrained and bounds its own input.
- `fs::read_to_string` on two `/proc` files took 19 system calls per health report, because they report a size of 0.
- Syncing each certificate directly after writing it made `cluster init` take 12.5 s for 1,000 hosts (debug build);
  writing all and then syncing took 6.0 s (release build, higher load), so the gain alone is not isolated.

# Faults and first starts in clusters of real processes

## Emulating faults on one host

Tests and benchmarks need faults on real processes, without root. The obvious emulations are easier to survive
than the real faults, so they would hide bugs and flatter recovery times.

| Fault | Obvious emulation, and its flaw | Chosen |
|---|---|---|
| Power loss | SIGKILL. The page cache survives, so a missing sync goes unnoticed; and the kernel closes the sockets, so peers learn of the failure at once. | Nodes hold unsynced writes in their own memory. The machine gets SIGSTOP at the start of the fault, and SIGKILL only at its end. |
| Partition | Close the connections. That also notifies the peers. | The sender holds its output, retries on TCP's schedule, and fails the link after the same 1.5 s as a real one. |
| Packet loss | Drop messages. TCP never does that within a connection. | The link stalls for 200 ms, doubling on repeated loss. |

Holding writes costs a copy of each, so it is on only with `--fault-injection`. Not emulated: clients' connections
to a partitioned gateway, and the loss of unsynced directory operations, which the simulator covers. Network
namespaces would be more faithful but need privileges; `node-event-loop.md` has one measurement with them.

No destructor runs after SIGKILL, so a separate process removes a temporary cluster when its pipe from the owner
closes. It creates the directory itself, so no argument can make it delete another one.

## Slow machines

A delay is easy to get wrong by stalling the link, as packet loss does: that also cuts its throughput to one write per
delay. Instead each segment of a link's output gets an arrival time, and segments overlap as they do on a wire.

A bandwidth limit belongs to a machine, but a local machine is a dozen processes, and what it receives comes from all others.

| Option | Verdict |
|---|---|
| Each link gets the whole rate | A leader with ten links would get ten times the limit |
| Each link gets an equal share | Idle links would waste theirs, so the limit would be far too strict |
| A counter in a locked file | A process that is paused while it holds the lock would stop all others |
| One atomic end time for each direction, in a mapped file | Chosen. A sender reserves its segment's time with two atomic operations. |

A link reserves at most 64 KiB ahead, so a snapshot shares the interface with the log instead of blocking it. Both faults
also apply to clients' connections, because a delayed `busiest_feed_server` would otherwise delay no feed. That needs a
relay task for each connection, so it exists only with `--fault-injection`. Handshakes and TCP's own acknowledgements are not delayed.

The first version marked a link as flushed while it still held delayed bytes. The cluster tests passed, because the next
heartbeat flushed them; only the transport's unit test, which runs a turn solely on request, noticed.

## Who may found a cluster

A sequencer with an empty disk is either new, or has forgotten its votes and its log. Treating the second as the
first can lose committed writes.

| Evidence of a first start | Verdict |
|---|---|
| The directory is empty | Unsafe: a replacement disk is empty too |
| All sequencers are empty | Unsafe: they would start a second history beside the shards' data |
| A marker in the bundle | Unsafe: the bundle is copied again to a replacement host |
| A flag of the supervisor | Unsafe: it stays in the service file |
| A marker outside the machines' directories, removed durably before the node's first message | Chosen for local clusters |
| A command that writes that marker and exits | Chosen for hosts. It writes nothing if the machine has run before or a reachable sequencer has state. |

The price is one more command per host. The remaining risk is an operator who runs it on a replacement disk, with
the original bundle, while the other sequencers are unreachable.

## What the real-process tests found

- `cluster start` failed early on a node's old exits, although their cause, a port in use, was gone.
- A slot move never ended in a test with an hour of version retention: the move waits for a checkpoint, and a
  checkpoint waits for the retention.
- Without a leader, a cluster of several hosts showed "no report" for every node, sequencers included.
  `cluster status` now asks them directly.

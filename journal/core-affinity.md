# Which core a node runs on

A default local cluster has 36 node processes, and each sleeps between the stages of every log entry. All figures are
from 32-core AMD EPYC virtual machines with `folkring.toml`, 8 shards and 300 feeds. "Stolen" is the mean number of
cores that waited for the hypervisor. Per-thread running and waiting times come from `/proc/PID/task/*/schedstat`.

## Problem

At scale 1 the 24 replicas and their log threads woke 90,000 times per second and used 5.2 cores. At the rates of
scale 5, no thread used more than 0.43 core and 12 cores were idle, yet the threads together waited for a core 12 s per second.

## Options

We first set affinities from outside. Scale 1, 600,000 offers, 4 s, in this order:

| Replicas per core, with their log threads | Stolen | Cleared p50, p99 (ms) | Cores of those threads |
|---|---|---|---|
| Not pinned | 1.7 | 7.3, 15 | 5.2 |
| 1 | 0.6 | 6.3, 10 | 3.4 |
| 2 | 1.8 | 8.0, 15 | 3.5 |
| 4 | 0.6 | 6.3, 14 | 2.8 |
| Not pinned | 1.9 | 8.0, 14 | 5.1 |
| 3 | 3.1 | 10, 19 | 3.2 |

**Wrong guess.** A first pair of runs had halved the p99 and cut stolen time from 3.6 to 0.6 cores, so we thought that
pinning reduces stolen time. The table shows that latency followed the host, and that only the CPU gain is certain.
Four different machines all had such contention, so the latency results below come from a host with a higher CPU weight.

At the rates of scale 5, the servers used 13.0 cores unpinned, 12.1 with two replicas per core, and 11.4 when every
other node also had a core. A gateway's event loop fell from 0.43 to 0.36 core.

**Asynchronous log writes** would remove the handoff to the log thread instead. A C program woke N threads that each
made 4 KiB durable, and timed the last; 400 rounds:

| Method | 3 logs, p50 | 24 logs, p50 | CPU per sync, of 24 |
|---|---|---|---|
| Handoff to a log thread | 0.58 ms | 1.70 ms | 156 us |
| Blocking call on the same thread | 0.43 | 1.40 | 83 |
| Linux AIO with `RWF_DSYNC` | 0.41 | 1.70 | 108 |
| Only the wakeups | 0.09 | 0.41 | 17 |

With 24 logs AIO gains no time, and it would add a second path for durability. Not built. The table also bounds the
gain of one log per machine at 1.1 ms per entry. That was not built either: a replica's acknowledged data would be in
another process's file.

## Choice

On a host with enough cores, each node pins its event loop and log thread, two replicas to a core. They also take a
time slice of 0.3 ms, so that they preempt other threads; two pairs of runs gave a p99 of 12.5 and 10.8 ms with it against
14.2 and 11.6, which is within the noise. A node that waits for its core 35% of the time leaves it.

Full book at scale 1, 10 s, in alternation. The later commit also has the memtable changes of `storage.md`.

| Round | b726ec9: stolen, cleared p50, p99, server cores | 2e3bee6, pinned: the same |
|---|---|---|
| 1 | 0.04, 6.7, 11.5, 9.8 | 0.07, 6.3, 10.6, 8.3 |
| 2 | 0.09, 6.8, 10.7, 9.9 | 0.01, 5.7, 8.8, 7.6 |
| 3 | 0.45, 7.3, 15.4, 10.3 | 0.20, 6.6, 11.8, 8.4 |

**Failure: unpinning busy nodes.** One run had a p99 of 315 ms, and we suspected a gateway that could not escape another
thread. So a node left its core as soon as it was runnable for 55% of the time. Gateways then used 0.44 core again instead of 0.35,
and in bursts at scale 5 the p99 was still 340 to 450 ms. Now the cores of gateways and proxies are reserved instead: the
nodes' other threads and `folkring bench` avoid them. A gateway's event loop then waited 0 to 2% of a burst, against about 20% before.

With a burst every 4 s at scale 5 and only the gateways' cores reserved, cleared p99 was 172 ms and a proxy waited for up to
40% of a burst. With the proxies' cores reserved too, a burst every 6 s and a send interval of 1.5 ms, it was 34 ms on a
quieter host. Those changes were not measured separately.

## The generator's priority

A run is invalid if the generator's p99 send delay exceeds 2 ms. At the rates of scale 5:

| Workers | Send delay p99, single runs |
|---|---|
| Ordinary priority | 2.0 to 4.3 ms; 31 ms with the full book and a burst every 4 s |
| A time slice of 0.2 or 0.3 ms | 1.8 to 3.6 |
| A send interval of 0.6 ms instead of 1 | 2.3 |
| 6 workers instead of 12 | 6.4 |
| Real-time priority (chosen, from one worker per four cores) | 1.2 to 1.8; 29 with 3.2 stolen cores |

The servers pay for that: in two alternating pairs of 6 s runs with a burst, cleared p99 was 52 and 86 ms against 30 and 36.
A late worker now loses that priority; `scale-five.md` says why.

## When the host withholds a tenth of the cores

Such a host took scale 1 from a p99 of 5 ms to 62 or 95. A hypervisor's stalls cannot be ordered, so `experiments/stolen-cores/withhold.py` occupies
each core for a tenth of the time, in stalls of 8 ms on average. The scheduler sees those and can move an unpinned thread away, which it often cannot under a hypervisor. So the
differences below are upper bounds. The runs had 300,000 offers and lasted 7 s, on one host. With 31 cores no node is pinned, and without `CAP_SYS_NICE` the workers are neither real-time nor pinned.

| Cleared p99 in ms | Quiet, one run | A tenth withheld | The same: send delay p99 | Scale 8, on another host: cleared p99; send delay p99 |
|---|---|---|---|---|
| Pinned nodes and real-time workers | 6.1 | 51 | 21 | 162; 14 |
| Only real-time workers | 5.7 | 44, 42 | 21, 21 | 524; 1.4 |
| Only pinned nodes | 4.9 | 46, 50 | 9, 6 | |
| Neither | 4.8 | 34, 33 | 12, 8 | 78; 26 |

**Together they cause at most a third of that tail.** The rest is the stalls themselves: a write passes about ten threads in turn, and the leader's `commit` stage leads the slowest loops in every row.

- **The generator now takes real-time priority only from 6,000 requests/s per core.** At scale 1 it gained nothing, cost about 1 ms on the quiet host, and doubled the send delay during stalls, because a pinned worker cannot leave its core.
  At high rates a run is invalid without it.
- **The nodes stay pinned.** Unpinning them gains up to a quarter in the emulation, but next to real-time threads it tripled the tail at scale 8. We did not build a rule that unpins while time is stolen, because
  we could not test it against a real hypervisor. A cluster on several hosts pins nothing.

## The rules in detail

This is the behaviour at commit `63c583f4`.

On a large host (32 cores for the defaults), each node of a local cluster other than a shard replica is pinned to a core, which it leaves while another program competes for it.

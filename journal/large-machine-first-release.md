# One large machine at the first release

These were the figures of `docs/performance.md` before the machine log and the proxy cache.

Folkring's figures are from commit `8c4da47`, or from `568673d` where marked †. No run had a violation. Virtual machines
of the same type differ in speed by up to 2x, so compare only figures of one run.

## One large machine

```sh
cargo build --profile dist -p folkring
python3 benchmarks/single_machine.py idle scale-1 snapshot overload faults-1 overload-1
python3 benchmarks/single_machine.py folkring-4 folkring-5 --bench-options='--send-interval-us 1500'
```

One 32-core AMD EPYC virtual machine with one disk runs a default local cluster and the generator, with `folkring.toml`,
its full book and 300 feeds. Times are in ms and include the generator's send delay. A range covers three alternating
runs; every other figure is one run. "Stolen" is the mean number of cores that waited for the hypervisor.

| Case | Stolen | Loops/s | Cleared p50 | Cleared p99 | Rejected p99 | Cancel p99 | Feed lag p99 | Server cores |
|---|---|---|---|---|---|---|---|---|
| Scale 1, 20 s, first working version (`44807c0`) | 0.04-0.40 | 8,336-8,362 | 7.5-9.8 | 23-25 | 9.2-14 | 22-25 | 23-26 | 14.4-15.6 |
| Scale 1, 20 s | 0.02-0.04 | 8,378-8,399 | 5.6-6.3 | **9.0-10.0** | 4.5-5.2 | 8.9-9.9 | 26-27 | 7.0-7.8 |
| Scale 4, 120 s † | 0.03 | 32,805 | 11 | 20 | 11 | 20 | 32 | 11.0 |
| Scale 5, 120 s: fails † | 0.09 | 40,559 | 15 | 549 | 307 | 84 | 528 | 13.1 |

- Scale 1 meets its target of 10 ms **only on a quiet host**: [latency rises with stolen time](core-affinity.md).
- **The highest passing scale is 4, against a target of 5.** At scale 5 the median second had a p99 of 24 ms, but ten
  seconds had 0.3 to 1.3 s. That run needs 52 GB of disk. The [journal](scale-five.md) has the diagnosis.
- A run is invalid if the p99 send delay exceeds 2 ms, as it did in every run of `44807c0` (2.8-5.7 ms). Scales 4 and 5 had 1.7 and
  1.8 ms, for which the generator needs real-time priority. Their longer send interval saves CPU on both sides.
- With 32 cores or more, the nodes of a default local cluster [pin themselves to cores](core-affinity.md).

| Measure | Target | Measured |
|---|---|---|
| One HTTP post on an idle cluster, p50 | 2 ms plus an fsync of 0.55-0.75 ms | **3.8-4.8 ms: missed**; `44807c0` had 4.7-5.3 |
| One fleet's download of 6 million offers at scale 1, until its feed is current | 10 s | 0.7-1.8 s |
| Cleared rate during 10 s at 5 times the sustainable load | 80% of the rate before | At least 159% in four runs |
| Cancel p99 in those 10 s | 250 ms | 113 ms on a quiet host; 182, 223 and **311 ms** with stolen time |
| Gateway CPU per stale proposal, in batches of 256 (`cargo bench -p folkring --bench gateway`) | 2 us | **2.4 us** on a slow host; 1.1 us on an idle 8-core machine |
| Feed bytes per posted offer (the same command) | 32 | 23.1 |
| Certification at scale 10 (`certifier_benchmark`) | 0.15 core | 0.145 and **0.154** core on two hosts |
| Resident bytes per offer, with old versions (`shard_benchmark`) | 128 | 107 with 6 million offers; 115 with 3 million |
| `folkring import` of the 6 million offers of `benchmarks/commands.py` | 60 s | 29 s |
| `folkring export` of them | 30 s | 8.6 s |

For the overload the servers had 2 cores, 1 shard, 600,000 offers and 30 feeds. The search chose scales 0.25 to 0.42 as
sustainable. Cancels [wait mostly in gateways](overload.md) that are refusing retries.
Run the two named benchmarks with `cargo run --release -p folkring-protocol --example NAME`.

All of `faults.toml` and `overload.toml` pass at scale 1 †. Recovery is measured in steps of 250 ms.

| Fault | Recovery | Limit |
|---|---|---|
| Power loss; partition of the leader's machine | 500; 250 ms | 1 s |
| Pause; one-way partition; destruction of a machine | 250; 0; 250 ms | 1 s |
| Slow disk on the leader's machine | 0 ms | 3 s |
| Power loss of a failure domain, here one machine | 250 ms | 2 s |
| Power loss of all machines, from the restart | 4.5 s | 30 s |

Cleared p99 was 14 ms in `faults.toml`, and no request stayed in doubt for more than 585 ms after a recovery deadline.
In `overload.toml` cleared p99 was 9.4 ms, fleets resynchronized within 9.1 s, and cancel p99 in the bursts was 26 ms.
Those bursts caused no refusal on this machine.

## Roofline

Unit costs †, measured on a fast host. The first three rows are costs of the machine, measured earlier; the
[journal](background-work.md) has the disk probe.

| Unit | Latency | CPU |
|---|---|---|
| Waking a thread on an idle core | 0.12 ms, with up to 0.05 ms of timer slack | 30 us |
| A message between two nodes that share a busy core (`hop_cost`) | | 9 us |
| Write and sync: one log; the last of 3; the last of 24 | 0.4; 0.55; 1.2 ms | 100 us each |
| Stale rejection at a gateway | | 1.6 us |
| Certifying a candidate | | 0.35 us |
| One check at a replica | | 0.21 us |
| A transaction at a replica: apply, log, history | | 1.1 + 0.38 + 1.2 us |

The floors and byte rates below are estimates for this design. Scale 1 has 500 log entries, 85,000 requests and 34,000
transactions of 64 bytes per second.

| Role | Wakeups per entry | Syncs per entry | Bytes/s | Dependent cache misses | Floor, cores | Measured † |
|---|---|---|---|---|---|---|
| 3 gateways | 9, and 30 feed writes | 0 | 3 MB to proxies | 1 per leg | 0.7 | 2.0 |
| 3 proxies | 9 | 0 | 2 MB of candidates | 1 per request | 0.2 | 0.55 |
| 3 sequencers | 10 | 3 | 11 MB sent, 7 MB logged | 1 per key | 0.3 | 0.5 |
| 3 relays | 6 | 0 | 20 MB sent | 0 | 0.1 | 0.5 |
| 24 replicas | 56 | 24 | 13 MB logged, 25 MB of history | 4 per offer | 2.3 | 2.8 |

| Target | Floor | Measured | Remaining distance ([measurements](one-large-machine.md), on earlier commits) |
|---|---|---|---|
| Idle p50 of 2.4 ms | About 18 serial wakeups at 0.07 ms and 2 serial syncs: 2.1 ms | 2.4-3.2 ms † on the fast host | A trace shows no timer. Polling instead of sleeping saves 1.1 ms, but occupies 24 cores. Each thread runs with cold caches, and a relay wakes nine subscribers in turn. |
| Scale-1 p99 of 10 ms | Those wakeups, syncs of 3 and 24 logs, a 2 ms tick and 1 ms of send delay: 6.0 ms | 9.0-10.0 ms | The work on each batch, and variation in about 20 stages. One log per machine would save up to 1.1 ms. |
| 6 CPU s per million requests | 0.4 transactions per request on 3 replicas are 3.3 s; gateways, checks and certification add 2.0 s | 17 s | Mostly gateways and replicas. Batches are small, caches are cold, and several shards decode each loop. No function dominates the profile. |
| Scale 5 | No thread needs more than 0.6 core | Scale 4 † | In a burst, servers and generator keep three quarters of the cores busy, so serial stages wait for one. Longer episodes recurred while the hypervisor took 4 to 5 cores. |

## Beside PostgreSQL, Redis and etcd

```sh
benchmarks/peers/run --round-count 6 --duration-s 4 --warmup-s 3    # needs Debian and micromamba
```

The command installs the peers and measures each system in turn, with the same generator and
history checker. Every system has three replicas, acknowledges after fsync on a majority, deduplicates request ids
and serves one change feed. The workload is `folkring.toml` without bursts, with a book of three offers per
request/s. The table gives the highest rate at which every kind of request had p99 <= 50 ms and 98% of clearable
loops cleared, on one 32-core AMD EPYC virtual machine with one disk, generator included. No run had a violation.

| System | Batched requests/s | CPU s per million | Unbatched requests/s | CPU s per million |
|---|---|---|---|---|
| **Folkring**, defaults | **725,000** | 17 | **458,000** | 25 |
| PostgreSQL 18 | 189,000 | 90 | 26,000 | 475 |
| Redis 8 | 53,000 | 25 | 34,000 | 39 |
| etcd 3.5 | 44,000 | 134 | 36,000 | 215 |

- Each point is one 4-second run at a rate given with `--rate`; the points in `results.csv` of commit 40315b4
  include the misses. All ran in one series on one machine. The next higher rate, which missed, was 10 to 18% above each figure.
- Runs near a limit vary. The hypervisor took 21 to 65 CPU seconds during each of Folkring's unbatched points near its limit,
  28 during PostgreSQL's unbatched miss and 37 during etcd's batched one. [Other hosts](peers.md#all-four-on-one-machine) gave higher rates.
- Redis is limited by its primary's one thread, and its batched figure is low for it: this driver reached 99,000 requests/s
  on another host. A closed-loop driver without a feed reader reached 119,000 batched and 50,000 unbatched.
- etcd's driver validates against a watch cache, so only commits reach etcd. No driver's CPU time is counted.
- Unbatched means one request per message. Folkring and Redis pipeline messages on a connection; PostgreSQL and
  etcd receive one call per request.

## Beside rival commit designs

The [prototypes](../experiments/rival-designs/README.md) have no failover, gateways, authentication, old versions
or history on disk, so they are upper bounds of their designs. At the request rates of scale 1 with 300 feeds,
600,000 offers and no bursts, on the same type of machine, in one 5-second run each †:

| Design | `folkring.toml`: cleared p99, feed lag p99, server cores | `hot-herd.toml`: the same |
|---|---|---|
| Folkring, 2 shards | 9.6 ms, 25 ms, 5.4 | 6.6 ms, 25 ms, 5.1 |
| Serial executor | 3.2 ms, 8.8 ms, 2.7 | 3.4 ms, 8.9 ms, 2.7 |
| Two-phase commit, 3 shards | 6.9 ms, 47 ms, 7.4 | 13 ms, 32 ms, 7.0 |

On one large machine the serial executor is faster and cheaper. It needs the whole book and every request,
rejections included, in one process; Folkring divides both among machines.

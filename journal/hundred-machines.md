# One hundred one-core machines

Servers: one-core, 4 GiB AMD EPYC virtual machines in three failure domains, TLS on. Their network is tunnelled
through their own core, and they differ in speed by up to 2x; some lost 10-50% of their time to the host.
Generators: eight 4-core machines. Every row is one run, and runs with equal settings differed by about 20 ms
at p99, mostly with the machine that won the election. Only larger differences mean anything.

## Rehearsal on ten machines

Scale 0.25: cleared p50 61 ms, p99 121 ms. Our processes reported half a core on the busiest machine, but `vmstat`
showed it 95% busy: the tunnel, the block device's kernel threads and the host took the rest. Process CPU
understates load here by a factor of 2 to 4.

## The p99 of 50 ms was not reached

Scale-1 rates, 300,000 offers, 10 s. Intervals are gateway, proxy and sequencer, in ms.

| Change | Cleared p50 | p99 | Leader's machine busy |
|---|---|---|---|
| 4/4/4, the first default | 61 | 139 | 91% |
| 8/8/8 | 42 | 95 | 61% |
| 10/6/6, 3 proxies | 48 | 91 | 75% |
| 10/6/8, 3 proxies, 2 storage groups | 43 | 130 | 69% |
| 8/8/8, relays wait 8 ms for their slowest child instead of 4 | 46 | 93 | 63% |
| That, without huge pages | 43 | 91 | 60% |
| That, with huge pages and `SCHED_BATCH` | 40 | 84 | 56% |
| That, with `SCHED_BATCH`, no huge pages and no purging of freed memory | 40 | 91 | 48% |
| 8/8/8 on 40 machines, 3 storage groups | 44 | 94 | 52% |
| New default: 8/8/8, `SCHED_BATCH`, no huge pages | 49 | 106 | 79% |
| Default, relays wait 1.5 ms | 48 | 99 | 76% |
| Default, 8 storage groups | 51 | 108 | 78% |
| 2 storage groups directly under the leader, 3 proxies at 5 ms | 41 | 96 | 65% |
| The same links on 25 machines | 54 | 496 | 64% |
| 12/8/12, 3 proxies | 56 | 85 | not recorded |
| Default, 3 proxies, 3 storage groups | 49 | 93 | not recorded |

The first default was a wrong guess: it counted the timers' delay and not the messages. Past 8 ms nothing that we tried
moved the p99 beyond the noise. Removing the zone relays from the storage path cut the wait for durability from
about 15 to 11 ms, but gave the leader more links and no better tail, so we did not keep it.

Where the mean of about 41 ms goes at 8/8/8: 8 between gateway and proxy, with their two timers; 6.4 validation; 11 from
the leader's receipt to the Raft commit, with its timer; 15 from there until the shards are durable. That is 14
network hops and about 12 ms of timers. A shorter timer costs more in queueing than it saves, and each hop has a
long tail because any of the 15 or so machines on a request's path can lose its core for milliseconds.

Not tried, in the order of expected gain:

1. Move leadership and relay roles away from slow machines. The same settings gave p99 84 and 106 ms in two runs.
2. Send entries to the shards before the Raft commit, so that the two syncs overlap: about 5 ms of the mean.
3. Lock the phases of the three timers: up to 8 ms of the mean.
4. One log per storage machine instead of one per replica: a quarter of the syncs.

## A healed partition was worse than the partition

Cutting off one zone of 33 machines cost 0.4 s. Healing it after 12 s stalled clearing repeatedly for 8 s (11 gaps,
3 s in total, p50 above 1 s). Its nodes pulled their backlog at full speed, and by then they were also subscribed to
the healthy zones' relays. Publishers now give all lagging subscribers one shared budget of 8 MB/s beyond the log's own
rate, and keep 128 MiB instead of 32, so fewer fall back to the sequencers' disks. Both changed together. The same fault
then left one gap of 139 ms and about two slow seconds.

## Admission by minimum latency failed

Under a burst of five times scale 1, cancel p99 was 3,523 ms and a proxy grew to 166 MiB. The window followed each
period's minimum latency, as CoDel does. Our reading: with one storage group saturated, requests for the others stay
fast, so the window kept growing. With the mean as the signal and a reserve of 512 instead of 128 requests for cancels,
the same burst gave 253 ms, 28 MiB, and twice the cleared rate of the time before it. That second run was shorter and
had a fresher book.

## Growth took the gateways that clients used

Adding 50 machines to 50 gave 21 machines new roles. Ties went to the lowest machine id, so these were old gateway
machines, and the load generator, which does not discover new gateways, lost 28% of its requests from then on.
Ties now go to the newest machine.

## False violations

Two runs on a reused book reported 13 and 194 atomicity violations. The cause was in the recording
(`history-checker.md`). With the missing part added, the unchanged checker passed both original histories.

## Mass bootstraps are slow

150 fleets that downloaded 6 million offers at once needed 103 s, and the cleared p50 rose from about 60 to 135 ms meanwhile.
Eight at once need 6 to 10 s. Downloads on one gateway share pages, but 65 gateways each scan all 12 storage
machines. The feed relays should share pages too. Not built, and the cause is not confirmed by a profile.

## Why there was no run on 1,000 machines

At twice the scale-1 rates the commit stage was already 62 ms, and at three times the cluster refused 8% of requests.
Scale 10 would only have repeated that at ten times the cost. The simulator's message counts say that the proxies
and the relays above storage groups would also exceed their budget (`simulator.md`).

## Later runs

- **Growth again**, with the fix and seven generators: no request was lost, but single seconds still had a p99 of 360 to
  900 ms while the new machines were in the map and not yet running, and while they took their roles. Not diagnosed.
- **`folkring solve --duration-s 15`** ended before it had the book, beside seven other downloads, and printed zeros.
  With 70 s it cleared 436,214 of 438,829 proposals.
- **Rival designs** on the same machines, at the rates of scale 1 with 300,000 offers, four feeds and four
  generators: the serial executor on 3 machines had cleared p50 23 ms and p99 83 ms on `folkring`; two-phase commit
  on 12 machines had 137 and 319 ms on `hot-herd`, with a clear efficiency of 0.92. The other two combinations gave no
  report within the 28 s that we allowed. So even a path of four hops missed 50 ms on these machines, though under more load per machine.
- **Memory** over 30 minutes at scale 0.1, on one 8-core machine with 4 shards: all nodes together had 1,565 MiB after
  3 minutes and 1,597 after 30, and `max_memory_growth_ratio` was 1.00. No violation in 16.3 million requests.

## Second series

`batch-ticks.md` has the changes, `thousand-machines.md` the run that this file had put off, and the next section the results.

| Runs | Commit |
|---|---|
| `overload` with 300 simultaneous downloads; the first attempt at `faults` | e62b61a |
| Five times the load, scale 3, growth, 25 and 40 servers | ebd2791; the first two with `target_latency_ms=70`, now the default |
| `folkring` on 50 and 100 servers, `hot-herd`, `faults`, `folkring solve` | 169b1b8 |
| `folkring` and `overload` again, on 100 new machines in the order in which they came | 5c1e63b |

- **Cancels at five times the load** had a p99 of 412 ms in the first of these. Gateways then spent their core on
  refusing retries and fell behind the log. With paced reads in overload, retries in the generator's batches and a
  target of 70 instead of 100 ms, all changed together, it was 187 ms.
- **Scale 3** first collapsed, with a p99 of 3.3 s and 19% refused. With twice the tick and those same fixes it has a
  median of 60 ms in most seconds, and episodes of 200 ms.
- **50 servers almost passed.** The 30 s before the growth had a p99 of 41 to 55 ms in each second. A whole run ten minutes later
  gave 62 ms. On 100 servers, three storage groups instead of six gave 55 ms against 56, also with three proxies.
- **Growth.** Slot copies now pause for seven times each page's round trip, and a map change keeps existing links. The worst
  second fell from 900 to 256 ms. It is not diagnosed, and it comes before the copies start.
- **`faults.toml`.** In the first attempt we issued the partition 80 s late and left out two faults. In the second, the
  failure domain was cut off, then its processes were killed, and only its seven machines with data lost power. A sequencer that
  returned after 15 s raised the median to 313 ms; it fetched its 45 MB from the leader at full speed. That is now
  paced, but was not measured again on these machines.
- **The last runs were worse:** a p99 of 94 instead of 61 ms. The machines, their order and the code all differed. The generators'
  send delay rose from 1.5 to 2.0 ms, which suggests busier hosts, but the higher threshold for leaving a contended machine
  (`thousand-machines.md`) may also cost at this size. Staggering the order of snapshot pages did not shorten the 300 downloads: 35 s
  against 33.

## Results of the second series

These stood in `docs/scaling.md`. "Unsorted" runs used the host list in the order in which the machines came. The rows for 650 servers
are from the first run in `thousand-machines.md`.

### Latency

| Servers | Workload | Scale | Duration | Loops/s | Cleared p50 | p99 | Feed lag p99 |
|---|---|---|---|---|---|---|---|
| 25 | `folkring`, 300,000 offers | 1 | 40 s | 4,800 | 38 ms | 88 ms | 104 ms |
| 40 | `folkring`, 300,000 offers | 1 | 40 s | 4,900 | 32 ms | 54 ms | 62 ms |
| 50 | `folkring` | 1 | 120 s | 8,300 | 37 ms | 62 ms | 63 ms |
| 100 | `folkring` | 1 | 120 s | 8,300 | 36 ms | 61 ms | 53 ms |
| 100, unsorted | `folkring` | 1 | 120 s | 8,300 | 40 ms | 94 ms | 80 ms |
| 100 | `hot-herd` | 1 | 120 s | 2,400 | 36 ms | 56 ms | 46 ms |
| 100, unsorted | `overload`, with all 300 fleets resynchronizing | 1 | 300 s | 9,000 | 40 ms | 116 ms | 89 ms |
| 100 | `faults` | 1 | 300 s | 8,000 | 38 ms | 213 ms | 303 ms |
| 100 | `folkring` | 3 | 40 s | 23,600 | 66 ms | 367 ms | 287 ms |
| 650 | `folkring` | 1 | 120 s | 7,700 | 61 ms | 92 ms | 74 ms |
| 650 | `folkring`; a generator was lost, so its part is unchecked | 2 | 120 s | 15,300 | 91 ms | 1,114 ms | 1,106 ms |
| 650 | `folkring` | 3 | 120 s | 23,100 | 103 ms | 1,130 ms | 1,130 ms |
| 650 | `folkring`; 25% refused | 10 | 30 s | 37,200 | 799 ms | 2,818 ms | 36 s |

A cleared loop on 100 servers makes 16 network hops, which are two thirds of its latency. More machines add relay
tiers, and therefore latency. Above scale 1, the wait for commit and shard durability grows first. On 650 servers at scales 2
and 3, a few percent of requests timed out once, in episodes of tens of seconds; the cause is unknown.

### Load by role

Medians per machine over 30 s, from `/proc/stat` and `/proc/net/dev`: busy share of the core, packets/s and MB/s in
both directions. Memory is the largest machine's peak.

| Machine | 100 servers, scale 1 | 650, scale 1 | 650, scale 3 | 650, scale 10 | Memory at scale 10 |
|---|---|---|---|---|---|
| Leading sequencer | 45%, 3,400, 22 | 54%, 3,700, 17 | 55%, 3,400, 51 | 62% and 16% stolen, 4,400, 93 | 295 MiB |
| Other sequencer (4) | 22%, 500, 5 | 15%, 400, 5 | 19%, 700, 14 | 34%, 900, 24 | 275 MiB |
| Relay and 4 shard replicas (18; 72) | 41%, 700, 3 | 32%, 800, 3 | 32%, 900, 9 | 37%, 1,200, 16 | 632 MiB |
| Proxy (6; 12) | 31%, 2,500, 3 | 39%, 3,600, 2 | 33%, 2,100, 6 | 43%, 2,900, 9 | 56 MiB |
| Relay (12; 172) | 23%, 1,500, 25 | 19%, 1,100, 14 | 30%, 2,300, 46 | 41%, 3,400, 79 | 277 MiB |
| Gateway (59; 389) | 27%, 1,500, 8 | 20%, 600, 4 | 30%, 1,100, 12 | 44%, 1,700, 21 | 822 MiB |

### Faults and changes

At scale 1. Recovery ends at the start of 5 s in which every 250 ms has a clear efficiency of 0.9.

| Servers | Event | Effect |
|---|---|---|
| 100 | The leader's machine loses power | No clearing for 0.57 s. **Recovery took 5.6 s** (limit 1 s), because a burst arrived as the backlog ended; 0.48 s in another run. |
| 100 | The leader's machine is cut off | Recovery in 0.64 s |
| 100 | A gateway pauses; the leader's disk slows to 15 IOPS; a machine cannot send | No measurable recovery time |
| 100 | A failure domain of 33 machines, with its relays, is cut off and killed | Recovery in 0.25 s |
| 100 | All machines lose power | Recovery 5.7 s after their planned restart |
| 100 | A storage machine is destroyed | No gap above 100 ms; three replicas again within 45 s |
| 100 | Five times the load, or eight times that of one fleet class, for 10 s | At least 98% of the cleared rate; cancel p99 185 ms; normal within 2.3 s |
| 100 | 300 fleets download the book at once | **35 s** (limit 30). In an earlier run, the p99 of each second was 150 to 260 ms meanwhile. |
| 50 to 100 | Growth, which moves half of the slots in about 100 s | No request lost. The p99 of each second rises from about 47 ms to at most 95 ms, **except for three seconds of 155 to 256 ms** when the new machines start. |
| 100 | `folkring solve` as another fleet for 35 s | 139,000 loops; 99.1% of its proposals cleared |
| 650 | All processes start; `cluster status` | Every node healthy within 17 s; 0.2 to 0.6 s |
| 650 | The leader's machine loses power | **Recovery in 1.25 s** (limit 1 s) |
| 650 | 32 other machines lose power | No measurable recovery time; two seconds with a p99 of 420 ms |

## Third series

Commit 1eb6f5e; the results are in `release-one-at-scale.md`. The work for 650 servers (`log-distribution.md`) did nothing for the p99 at scale 1,
which packets and stalls determine: 69 ms against 61 and 94. Scale 3 went from 367 to 96 ms. We did not repeat `faults.toml`, growth,
the 300 simultaneous downloads or `folkring solve` at this size.

# The manual's figures come from one commit

## Problem

The manual had collected figures from several commits, so a reader could not tell which described the product. We measured those of one
machine and of the simulator again at `821e3bb`. This entry keeps the figures that they replaced, and the runs that the host spoiled.
Hosts of one type differ in speed by up to a factor of two, so a difference from the manual does not prove a change in the code.

## Runs at `821e3bb` that the host spoiled

"Stolen" is the mean number of cores that waited for the hypervisor. The generator was late in all three runs, which makes them invalid.
None had a violation. Times are in ms.

| Case | Stolen; in the worst second | Loops/s | Cleared p50 | Cleared p99 | Send delay p99 |
|---|---|---|---|---|---|
| Scale 1 | 3.2; 14.5 | 8,344 | 6.3 | 48 | 2.6 |
| Scale 1 | 6.1; 16.9 | 8,310 | 16 | 77 | 9.4 |
| Scale 5 | 5.1; 14.9 | 31,931 | 279 | 8,159 | 7,340 |

Directly afterwards the same machine lost only 0.04 cores, and passed scale 4. We repeated scales 1 and 5 once each on a second machine,
which lost 0.2 cores. The manual has those runs.

## One large machine at `9e65e6d`

These builds used thin link-time optimization. [The write path's entry](large-machine-write-path.md) has the analysis.

| Case | Loops/s | Cleared p50 | Cleared p99 | Rejected p99 | Cancel p99 | Feed lag p99 | Server cores |
|---|---|---|---|---|---|---|---|
| Scale 1, 20 s | 8,388-8,393 | 2.7-2.9 | **5.1-5.8** | 3.2-3.4 | 5.3-6.0 | 15-16 | 9.3 |
| Scale 5, 120 s: fails | 40,687 | 11 | 74 | 53 | 86 | 77 | 13.0 |

| Measure | Target | Measured |
|---|---|---|
| One HTTP post with a UUIDv7 on an idle cluster, p50; an fsync took 0.3-0.4 ms | 2 ms | 1.8-1.95 ms |
| The same with any other request id, which a shard must check | 2 ms | **2.1-2.2 ms: missed** |
| `folkring import` of the 6 million offers of `benchmarks/commands.py` | 60 s | 22 s |
| `folkring export` of them | 30 s | 7.4 s |

A cleared loop at scale 1 spent these mean times in its stages:

| Stages | ms |
|---|---|
| The generator's send interval | 0.3 |
| The client's queue, and its connection in both directions | 0.8 |
| Admission, and the wait for the next tick | 0.4 |
| From the gateway to the proxy and the leader, and back | 0.3 |
| Validation and ordering | 0.15 |
| The Raft commit, and the machine logs' syncs | 0.85 |

| System | Batched requests/s | Missed at | CPU s per million | Unbatched requests/s | CPU s per million |
|---|---|---|---|---|---|
| **Folkring**, defaults | **908,000** | 1,000,000 | 13 | At least **751,000** | 15 |
| PostgreSQL 18 | 212,000 | 239,000 | 75 | At least 34,000 | 406 |
| Redis 8 | 88,000 | 119,000 | 13 | At least 41,000 | 32 |
| etcd 3.5 | 53,000 | 61,000 | 77 | 32,000 | 190 |

## The simulator at `4ebeebf`

[The later figures](#the-simulators-later-figures) explain the commands and the cells.

| Role | Messages/s, scale 1 | Messages/s, scale 10 | MB/s, scale 10 |
|---|---|---|---|
| Proxy | 1,973; 1,976 | 2,001; 2,012 | 21; 22 |
| Sequencer | 2,642; 2,563 | 2,581; 2,475 | 75; 96 |
| Zone relay | 266; 258 | 334; 346 | 43; 46 |
| Feed relay | 454; 526 | 534; 697 | 36; 54 |
| Storage machine | 754; 1,041 | 773; 782 | 4; 4 |
| Gateway, without clients | 240; 239 | 258; 266 | 9; 10 |

| Stage | 100, `reset` | 100, `silence` | 650, `reset` | 650, `silence` |
|---|---|---|---|---|
| The new leader commits | 49; 89 | 366; 407 | 51; 57 | 363; 369 |
| First acknowledgement | 75; 118 | 391; 433 | 85; 91 | 392; 402 |
| Every feed has resumed | 115; 350 | 401; 670 | 252; 325 | 404; 630 |
| Last result that took over 125 ms | None; 379 | 406; 651 | None; 393 | 454; 673 |

## Other figures

With `--text-ids --feed-count 8 --set id_filter_bytes=150000`, an earlier manual gave scale 1 a cleared p99 of 15 ms on 24 cores, and named no commit.

The [solver's time until it is idle](solver-search.md#threads), the [bytes written](write-volume.md) and [stored](history-archive.md) per transaction, and the
[bytes per cached offer](proxy-cache.md) were not measured again. The manual keeps the last two as planning values.

## The simulator's later figures

All figures are simulated, with commit `821e3bb`. **Of the 100,000 seeds from 90,000,000 on, 14 failed at that commit**, and the
[journal](simulator.md#one-hundred-thousand-seeds) lists them. Their causes are fixed, and six of them were in the simulator itself.
Commit `f808585` passes the first 10,250 of those seeds, and as many from 140,000,000 on.

Simulated nodes have no CPU load from which to derive a tick, so the following runs fix it at
10 ms, or at 14 ms from 300 machines on. A shorter tick raises the message rates in proportion.

### Traffic

`budget --machines 1000` gives the following for the busiest machine of each role, in both directions. Each cell has
the steady value, then that in the second second after the failures. The budget is 4,000 messages and 100 MB per second.

| Role | Messages/s, scale 1 | Messages/s, scale 10 | MB/s, scale 10 |
|---|---|---|---|
| Proxy | 1,977; 1,983 | 1,995; 2,140 | 15; 19 |
| Sequencer | 2,841; 2,634 | 2,915; 2,790 | 44; 47 |
| Storage relay | 1,478; 1,518 | 1,747; 1,804 | 42; 46 |
| Zone relay | 364; 425 | 427; 428 | 32; 35 |
| Feed relay | 465; 583 | 544; 712 | 35; 54 |
| Storage machine | 823; 1,117 | 868; 1,166 | 4; 5 |
| Gateway, without clients | 250; 247 | 260; 297 | 8; 10 |

`--seed` selects other failures. The tests assert both budgets for every role: on 100 machines at scale 1 with a tick of 5 ms, on
1,000 at scale 0.1, and on 1,000 at scale 1 after a zone has lost its first zone relay and a third of its storage machines.
`cargo test -p folkring-sim -- --ignored scale_ten` does so at scale 10. The simulated book is small, so its log has about
a quarter fewer bytes than a real one.

### Failover

Median and maximum time in ms since the leader and 5% of the machines failed. A network hop takes 0.6 to 2.5 ms.

```sh
folkring-sim failover SIGNAL --machines 100 --scale 0.1 --seed-count 30
folkring-sim failover SIGNAL --machines 650 --scale 0.65 --seed-count 10 --connection-delay-ms 200
```

| Stage | 100, `reset` | 100, `silence` | 650, `reset` | 650, `silence` |
|---|---|---|---|---|
| The new leader commits | 23; 30 | 68; 73 | 23; 27 | 77; 82 |
| First acknowledgement | 48; 99 | 93; 103 | 67; 93 | 111; 115 |
| Every feed has resumed | 99; 119 | 111; 123 | 123; 132 | 137; 141 |
| Last result that took over 125 ms | None; 135 | None; 159 | 136; 199 | 171; 202 |

This table is from commit `be7ae94`. The tests require every stage within 400 ms. Real machines also need CPU time for the backlog.

In three runs of ten, one machine is broken indefinitely after the last fault, and writes to every shard and a snapshot must still succeed. After each poll, a sample of a cache's answers must match the committed log.
Otherwise synced data is destroyed on only one machine until the cluster is healthy again. Sequencers may wait for an
operator in two cases, and only if a status names the sequencer whose disk the simulator damaged:

| One sequencer has lost its log, and | The simulator requires recovery after it has |
|---|---|
| Another has restarted | Sent `accept-surviving-disks` |
| Another of three is on the broken machine; the loss was earlier corruption, found late | Repaired that machine |

## Real machines before release 0.3.0

The manual's page on scaling had these figures at `63c583f4`. Those of `821e3bb` and `a3b60b1` were built with `--profile dist`. The first three rows are planned for scale 4, and each p99 is for all requests and then stall-free.

| Servers | Layout | Commit | Planned scale | Scale | Seconds | Cleared p50 | p99 | Feed lag p99, stall-free | Omitted loops |
|---|---|---|---|---|---|---|---|---|---|
| 100 | Inline | `a3b60b1` | 4 | 1 | 30 | 38 | 108; 96 | 115 | 12% |
| 100 | Inline | `a3b60b1` | 4 | 3 | 30 | 46 | 102; 91 | 118 | 9% |
| 100 | Inline | `a3b60b1` | 4 | 4 | 30 | 60 | 162; 110 | 130 | 16% |

The other sizes ran inline with commit `821e3bb`, and have figures only for all requests:

| Servers | Planned scale | Scale | Seconds | Loops/s | Cleared p50 | p99 | Rejected p99 | Cancel p99 | Feed lag p99 | Clear efficiency | Send delay p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 25 | 2 | 1 | 25 | 8,200 | 57 | 295 | 301 | 240 | 363 | 0.992 | 1.8 |
| 25 | 2 | 2 | 25 | 8,200 | 156 | 4,080 | Refused | 1,294 | 18,088 | 0.698 | 2.5, invalid |
| 50 | 3 | 1 | 25 | 8,200 | 24 | 43 | 39 | 46 | 185 | 1.000 | 1.1 |
| 50 | 3 | 3 | 25 | 24,200 | 37 | 79 | 65 | 85 | 86 | 1.000 | 1.2 |
| 300 | 10 | 1 | 25 | 8,200 | 29 | 82 | 57 | 86 | 93 | 1.000 | 3.4, invalid |
| 300 | 10 | 6 | 25 | 47,800 | 52 | 196 | 138 | 111 | 260 | 0.998 | 1.9 |
| 300 | 10 | 8 | 25 | 61,600 | 65 | 971 | 827 | 700 | 1,204 | 0.978 | 8.1, invalid |
| 300 | 10 | 10 | 120 | 75,600 | 130 | 618 | 404 | 303 | 938 | 0.974 | 11, invalid |
| 300 | 10 | 12 | 25 | 76,500 | 228 | 1,004 | Refused | 262 | 1,638 | 0.779 | 5.5, invalid |

"Refused" means that more than 1% of those requests ran out of attempts.

| Servers | Highest scale that met a p99 of 125 ms and a feed lag of 250 ms | Limiting role |
|---|---|---|
| 25 | None | Five write gateways are 71% busy at scale 1, each with 8,000 packets/s against a budget of 3,500. |
| 50 | 3; no higher scale was run | Write gateways are 60% busy at scale 3, each with 4,600 packets/s. |
| 100 | 3, or 4 without the generators' stalls; scale 7 misses them | At scale 7, write gateways are 57% busy, proxies 52% and log servers 50%, so a burst takes seconds to clear. |
| 200 | 10; no higher scale was run | The leader, the log servers, storage and the write gateways are each about 50% busy. |
| 300, inline | 1, in an invalid run; scales 2 to 5 were not run | The leader is 66% busy at scale 6, and saturates in its burst. Its [roofline](../journal/leader-roofline.md) is 20%. |

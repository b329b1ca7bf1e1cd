# The short write path on one large machine

The machine log, the proxy cache, the derived tick and the credits were designed for one-core machines. This entry
follows their first runs on 32-core AMD EPYC virtual machines, with the generator on the same cores. Each series
had another host, so compare only within a table. Every figure is one run of 4 to 6 s with thin LTO, unless stated otherwise.
"Stolen" is the mean number of cores that waited for the hypervisor.

## The gateway's event loop limited the throughput

With the workload of the peer comparison, 800,000 requests/s had a p99 of 185 ms. At 1.1 million the three event loops were saturated,
also with 2 shards and without pinning. They needed 2.2 us per request. In the connection threads, 22% of the samples were in `malloc`:
they reused the proposals' lists of legs, which the event loop had freed on another core.

We made five changes and measured them only together. Legs cross in one array per batch. Results cross in one copy.
The gateway's and the client's hash maps release the capacity of a burst. The proxy's cache has up to three times the slack while it is far below its budget.
Afterwards `malloc` had left the top of that profile, and compaction had fallen from 12% of the proxy's samples to 3-5%.

| At 800,000 requests/s | Stolen | Cleared p50, p99 (ms) | Cores of gateway loops, of proxies | Server CPU s per million |
|---|---|---|---|---|
| Before | 0.6 | 32, 226 | 1.78, 2.28 | 14.5 |
| **The five changes** | 0.3 | 14, 23 | 1.58, 1.84 | 13.6 |
| Those, and a fixed tick of 2 ms | 0.4 | 9.1, 23 | 1.55, 1.82 | 15.0 |
| Those, and huge pages | 0.5 | 15, 38 | 1.55, 1.66 | 13.0 |
| Those, without prefetching the batch | 3.7 | 84, 220 | 1.79, 2.07 | 12.8 |
| Those, and mimalloc never purges | 1.5 | 80, 963 | 1.76, 1.69 | 12.8 |

The host spoiled the last two rows, so they decide nothing. Huge pages stay off: they save 4%, and cost 29% more memory in an earlier run.

**Wrong guess.** We expected the connection threads to save the 22% of `malloc`. They went from 2.3 to 2.5 cores, with half
again as many wakeups. The derived tick shortens when the load falls, so it converts saved CPU time into latency.

## The generator's threads limited scale 6

The rates of scale 6 with 2 million offers and a burst in one of four seconds. Servers and generator use 22 cores on average, and 10 of them
belong to the generator. The longest stages were `client_queue` and `client_network`, and the clients' threads waited for a core two thirds as long as they ran.

| First host | Stolen | Cleared p99 (ms) | Send delay p99 |
|---|---|---|---|
| Unchanged, twice | 0.2, 0.3 | 161, 164 | 17, 16 |
| Workers without real-time priority | 0.8 | 77 | 32 |
| Clients with real-time priority too | 0.4 | 220 | 1.4 |
| 12 workers instead of 9 | 0.5 | 127 | 1.1 |
| Replicas unpinned, with `SCHED_BATCH` and niceness 5 | 0.2 | 156 | 1.2 |
| A feed frame per 25 ms | 0.6 | 139 | 1.5 |

| Second host, at most 0.04 stolen | Cleared p50, p99 (ms) | Send delay p99 |
|---|---|---|
| Unchanged | 14, 112 | 12 |
| **12 workers, each pinned with its clients' thread; replicas unpinned, with `SCHED_BATCH`** | 9.3, 30 | 0.6 |
| That, and clients with real-time priority | 9.8, 26 | 0.6 |
| The previous row with no node pinned | 11, 31 | 0.6 |
| The same row with 9 workers | 9.6, 58 | 24 |
| The same row with niceness, 25 ms frames and huge pages | 8.4, 44 | 2.8 |

**Wrong guess.** We pinned each pair to save cache-line transfers between its threads. Their CPU time did not fall. The gain
is probably that real-time workers no longer preempt other threads on every core.

**The short run misled us.** The whole workload at scale 6 still fails, with fat LTO on a quiet host: the median second had a p99 of 28 ms,
but bursts had up to 569 ms. With 36 million offers the replicas use 5.0 cores instead of 2.9, and the generator was late again.

## Gateway and proxy in one process

`experiments/gateway-with-proxy` runs both on one thread. It was rejected, and was not measured on one-core machines.

| | Separate | Combined |
|---|---|---|
| Idle post p50, with a UUIDv7 and with a text id | 2.08, 2.53 ms | 1.91, 2.31 ms |
| Scale 1 with a small book: cleared p50, p99 (0.4 and 0.6 stolen) | 2.8, 6.7 ms | 3.9, 14 ms |
| 800,000 requests/s: cleared p99, efficiency | 23 ms, 1.00 | 1,483 ms, 0.61 |

## What stayed unchanged

| Scale 1 with 600,000 offers, one quiet host | Cleared p50, p99 (ms) | Server cores | Idle post with a text id, p50 |
|---|---|---|---|
| Defaults | 3.1, 5.4 | 9.1 | 2.19 |
| No node pinned | 3.4, 5.6 | 9.3 | 2.37 |
| 2 shards; 1 for the idle post | 3.0, 5.0 | 8.6 | 2.17 |
| A fixed tick of 1.5 ms | 3.3, 5.8 | 7.1 | |

The default of 8 shards now costs little, because a machine syncs one log. The tick rule also stays: a longer tick at
scale 1 and a shorter one at 800,000 requests/s each only exchange CPU time and latency. The wakeups around a sync were not changed.

The idle benchmark had always sent a text id, which a shard must check. It now also sends a UUIDv7, as the client library does, and that is 0.3 to 0.45 ms faster.

## What remains

At 1 million requests/s, in a run that passed with a p99 of 19 ms, the CPU seconds per million were: replicas 2.8 and their history 1.3,
connection threads 3.1, proxies 2.1, gateway event loops 1.8, and the rest 1.4. That rate passed in three runs with 12 workers and
collapsed in the final series. Once a gateway's event loop is saturated, queueing and retries raise its cost per request, so it
does not recover within a run. Rejecting stale proposals in the connection threads would keep more than half of the requests out of that loop; it is not built.

## Against the first release

In alternation on one host, with thin LTO and the full book at scale 1. Each version ran with its own generator.

| Commit | Stolen | Cleared p50, p99 (ms) | Feed lag p99 | Server cores | `max_memory_mib` | Idle post p50: UUIDv7, text id |
|---|---|---|---|---|---|---|
| 9e65e6d | 0.01 | 2.7, 5.1 | 15 | 9.3 | 2,039 | 1.95, 2.22 |
| 40315b4 | 0.01 | 5.4, 8.3 | 26 | 6.2 | 1,380 | 2.56, 2.51 |
| 9e65e6d | 0.17 | 2.9, 5.8 | 16 | 9.3 | 2,052 | 1.79, 2.12 |
| 9e65e6d with fat LTO, on another host | 1.6 | 4.8, 14 | 23 | 8.9 | 2,043 | 2.24, 2.55 |

The added cores are in the gateways, which now serve a client per fleet and twice as many feed frames. The whole workload at
scale 5 failed on the first host with a p99 of 74 ms: the median second had 18 ms, and three of the four bursts 276 to 330 ms. We did not profile those bursts.

# CPU time from the generator to the gateway's event loop

Scale 4 was the highest that passed on 32 cores, against a target of 8, and the peer comparison needed twice its rate. This entry has the
profile, the changes to the generator, the client and the gateway, and what still stands in the way.

All figures are from `benchmarks/thread_times.py` on 32-core AMD EPYC virtual machines, with `--release` and one run of 4 to 6 s unless stated otherwise.
Each series had another host, and hosts differ by 15% or more, so compare only within a table. Two loads recur:

- **Fleets**: the rates of a scale with 500,000 offers per unit of scale, 332 clients, 300 feeds, and a burst in one of the six seconds.
- **Pool**: the load of the peer comparison, with 24 clients and one feed.

## Where the time went

At `e0fbd5f0`. Fleets at scale 8 failed with a p99 of 266 ms, with a tick fixed at 6 ms. The pool passed with 22 ms.

| Threads | Fleets, 740,000 requests/s: cores | Of those in the kernel | Waiting for a core | Pool, 1,020,000/s: cores, or us per request | Roofline, us |
|---|---|---|---|---|---|
| Generator's workers (12) | 5.6 | 4% | 1.0 | 5.2 | 1.5 |
| Client library (12) | 4.7 | 25% | 6.6 | 3.4 | 0.7 |
| Generator's feeds | 1.4 | 40% | 2.4 | 0.2 | 0.1 |
| Gateways' connections (15) | 5.9 | 44% | 5.3 | 3.0 | 0.6 |
| Gateways' event loops (3) | 1.8 | 6% | 0.0 | 1.9 | 0.6 |
| Proxies (3) | 1.4 | 7% | 0.0 | 1.6 | |
| Sequencers and machine logs | 1.2 | 50% | 1.5 | 1.3 | |
| Replicas (24) and their history | 3.7 | 15% | 6.0 | 4.4 | |
| All | 25.7 | | | 21.2 | |

The slowest 2% of the fleets' loops took 131 ms in the generator, 57 in the client's queue and 66 between client and gateway, and 14 ms in all later
stages together. All of them were in the burst. So the machine was busy, and the remedy is less work.

The roofline is an estimate. It counts about 0.1 us for each cache miss that the data forces and that cannot overlap with another, 5 ns per encoded or
decoded integer, 0.1 us per hash, and the kernel's copies. A worker must read about ten random offers and apply three changes per request, and an event loop must
probe five filter entries per proposal and record two changes.

**The time is in cache misses, not in instructions.** In `perf annotate`, one load had 88 to 97% of the samples of each of the four largest bookkeeping
functions: the first access to a request's slot. A request is touched three or four times, milliseconds apart, and in between other threads use the core.
The allocator's 8 to 11% had the same cause, because blocks were freed by another thread than had allocated them. That is why the isolated benchmark of
[the gateway](gateway-write-path.md) shows 1.2 us per stale proposal, while a loaded machine spends 4.9 us per request.

## The changes

| Where | Change |
|---|---|
| Generator | Waiting proposals lie in arrays by submit time instead of in 400-byte slots. Workers pass proposals and verdicts in batches. |
| Generator | The replica's hash tables and the requests' slots are prefetched, a few ahead, so that a backlog costs no more per request. The process uses huge pages. |
| Client | The submitting thread encodes a write once, into an inline buffer. Before, the writer's task cloned it, measured it three times and freed it. |
| Gateway | A proposal is decoded without an allocation. A stale one gets no ticket and no output. |
| Gateway | The event loop encodes results directly into one list per stream and tick. Before, each was moved four times and converted twice. |
| Gateway | Writes in flight are neighbours in a ring. The filter reads the log without building transactions, and moves to huge pages under load. |

The generator offers the same load. Its one changed rule is that the 256 parts of an expiring table now rotate in turn, which keeps each entry for the same one to two periods.

## What they gain

`e0fbd5f0` and `d11c66b9` ran alternately on one host, three times each, with `--profile dist`. The later commit also has cheaper proxies and replicas. The first old run
lost about 2 cores to the hypervisor, and no other more than 0.1.

| | Pool at 935,000/s: old | New | Fleets at scale 5: old | New |
|---|---|---|---|---|
| Generator's workers, cores | 5.9, 5.3, 5.8 | 3.6, 3.8, 3.5 | 4.3, 3.9, 3.9 | 3.4, 3.3, 3.3 |
| Client library | 3.9, 3.2, 3.6 | 2.1, 2.1, 2.1 | 4.1, 4.3, 4.2 | 3.9, 3.9, 4.0 |
| Gateways' connections | 3.0, 2.8, 2.9 | 2.5, 2.4, 2.5 | 5.3, 5.7, 5.7 | 5.8, 5.6, 5.7 |
| Gateways' event loops | 2.6, 1.9, 2.4 | 1.3, 1.3, 1.3 | 1.4, 1.3, 1.3 | 1.1, 1.1, 1.1 |
| All threads | 22.1, 20.8, 22.6 | 16.3, 16.6, 16.3 | 20.7, 21.1, 20.8 | 20.0, 19.5, 19.8 |
| Servers' CPU s per million | 12.8, 12.7, 13.2 | 11.1, 11.2, 11.1 | 24.2, 25.7, 25.2 | 24.8, 24.6, 24.7 |
| Cleared p99, ms | 664, 31, 247 | 10, 13, 11 | 43, 26, 18 | 14, 13, 12 |

Each kind of thread shows the changes of its own row in the previous table, except that the workers now also do the client's encoding. We did not separate the changes within one kind,
apart from the huge pages below. The tick shortens when the event loops have less to do, so part of the saving becomes more messages and lower latency.

## What stands in the way

**Scale 8.** With the small book, the fleets now pass at scale 7 with a p99 of 44 ms, and miss scale 8 with 54 ms. With the full book and four bursts, scale 6 had 69 ms and scale 7 had 242 ms.
The median second had 18 and 33 ms, so the bursts decide. We did not profile the full book. At scale 7 its replicas took 4.8 cores instead of 2.9, and its generator was late.
The one run of scale 5 with the full book did not finish within 300 s, on a host that withheld about 6 cores. So scale 4 is still the highest that has passed.

At scale 8 with the small book, 23.5 cores are busy on average, and the six reserved ones are half idle. The largest part is now per message, not per request: the connection threads, the
clients and the generator's feeds take 11.5 cores, 45% of them in the kernel, against about 4 for the same requests through the pool. That is 332 write streams with a message each way per tick, and about 1 GB/s of feeds.
The next step would be a tick that also follows the load of the whole machine, because today only the busiest event loop lengthens it.

**Ten times PostgreSQL.** That is at least 1.7 million requests/s on this host. All threads together take 17.5 us per request at 935,000/s, of which the generator and its clients have 6.4, so it would need
about 30 cores at that cost. Larger batches lower it: the servers took 8.6 s per million at 1.25 million/s, where the p99 was 88 ms. We did not profile that run.

**Six CPU seconds per million.** Of 11.1 at 935,000/s, the replicas have 3.9, the connection threads 2.7, the event loops 1.4, the proxies 1.3 and the two logs 1.7.

The previous comparison, at `821e3bb` on another host, had 1,053,000 requests/s with a p99 of 49 ms for Folkring, 212,000 for PostgreSQL, and at least 88,000 and 53,000 for Redis and etcd. So the ratio's
rise from 5.0 to 6.1 comes from PostgreSQL's lower rate here. Folkring's own gain shows as the p99 of 16 ms at the same rate, on a host where the old commit failed at 935,000/s.

## What was tried and rejected

Fleets at scale 8 on one host, after the first five changes. "Stolen" is the mean number of cores that the hypervisor withheld.

| Variant | Stolen | Cores of connection threads | Cleared p50, p99 (ms) | Send delay p99 |
|---|---|---|---|---|
| Five work-stealing threads per gateway (kept) | 2.7 | 5.6 | 30, 158 | 70 |
| Three of them | 2.3 | 5.2 | 29, 165 | 86 |
| Four runtimes with one thread, each connection on one | 1.0 | 5.2 | 30, 162 | 14 |
| Two such runtimes | 0.3 | 4.7 | 27, 222 | 0.8 |
| Four, and no node pinned | 1.4 | 5.0 | 77, 524 | 1.4 |
| Four, no node pinned, and no real-time workers | 0.1 | 6.0 | 22, 78 | 26 |
| The kept threads, no node pinned, and no real-time workers | 0.1 | 6.3 | 22, 169 | 50 |

- **A runtime per thread** was our main guess for the cost of a message, because a connection's state then stays in one core's cache. It saves 5 to 8% of those
  threads' time, no more than fewer threads do, and beside real-time workers it doubles the mean of `client_network`: a thread that waits for a core holds up all its connections.
- **Rejecting stale proposals on the connection threads** was not built. The filter, its lease, the quotas and the market controls would have to be shared between threads, on
  a path that the simulator does not drive. The event loop now does little more for such a proposal than the lookups, which would only move.
- **Huge pages for the servers' allocator** saved 2% of their time with the pool (12.1 to 11.8 s per million), for 8% more memory. They stay off. For the
  generator's workers they saved 9% (5.2 to 4.7 cores), so `folkring bench` restarts itself with them.
- **Two shards instead of eight** moved a core from the replicas' event loops to their history, and saved nothing.

## Wrong guesses about the measurements

- We first took the generator's share for the cost of 332 clients. With 24 it was nearly as high per request.
- The first large run on a new virtual machine was always the worst, with more time in the kernel. We suspect that the host maps the guest's memory at its first use.
  Later series therefore wrote to that much memory beforehand.
- One series ran on a host that withheld 8 to 10 cores, and every run collapsed. Its profile still showed why a late generator stays late: each of three passes over the
  backlog missed the cache again, and the client sorted a large batch with a hash lookup per comparison. Both are fixed.

# What limits one large machine

Scale 4 was the highest that had passed on 32 cores, against a target of 8. Scale 6 had failed with a p99 of 69 ms, and nobody had profiled the full book.
This entry has the search for that limit, the final table of where the time goes, and each target with what stands in its way.

All figures are from 32-core AMD EPYC virtual machines that run the cluster and the generator. "Stolen" is the mean number of cores that waited for the hypervisor.

## The search

`experiments/burst-scheduling/rotate.py` applies a burst every 4 s, and changes the threads' cores and policies from outside between two bursts, so that the variants share a run and a host.
The builds were `--release` within a few commits of `63c583f4`. Cells are the p99 of each burst in ms.

| Rates of scale 6, 6 million offers | Bursts | Stolen |
|---|---|---|
| The defaults: six cores reserved for gateways and proxies, and 12 for the generator's pairs of a real-time worker and its clients | 43, 52, 54 | 0.9 |
| The clients' threads on any unreserved core | 157, 104, 102 | 1.9 |
| The clients' threads with real-time priority | 61, 118, 62 | 1.7 |
| No reserved cores | 324, 86, 101 | 1.5 |
| Neither reserved cores nor pinned clients | 672, 338, 104 | 1.3 |
| Nothing pinned | 733, 549, 864 | 2.1 |
| The defaults with 15 workers, in another run | 51, 65, 74 | 0.5 |

| Rates of scale 7, 3.5 million offers, one run each on a quiet host | Tick, ms | Bursts; with idle priority for the replicas' background threads | Other seconds | Cores in a burst: all; workers |
|---|---|---|---|---|
| The defaults | 6.4 | 62, 44; 52, 65 | 21 | 25.7; 5.3 |
| A send interval of 1 ms instead of 0.5 | 5.7 | 42, 70; 36, 59 | 20 | 26.4; 4.9 |
| That, and 9 workers | 5.2 | 45, 61; 52, 52 | 19 | 24.8; 4.3 |
| That interval, and a fixed tick | 9 | 45, 41; 38, 45 | 29 | 24.6; 4.8 |
| That, and 9 workers | 9 | 60, 52; 59, 54 | 30 | 23.7; 4.5 |
| That interval and a longer tick, with 0.4 to 1.4 stolen cores | 12 | 68, 70; 66, 124 | 39 | 25.2; 5.3 |

**None of these became a change.** The present placement beat every alternative. A tick of 9 ms saves about 1.5 cores, but its gain in the bursts is within their spread, and it adds 9 ms to all other seconds.
The layout is not the limit either: the map never changed during these runs, and in a burst the event loops of gateways and proxies used on average half of their cores.

**The host decides.** With the full book, scale 6 passed for 50 s with a p99 of 31 ms while 0.02 cores were stolen. On another host that stole about 4, the same scale with a burst every 4 s collapsed: the servers refused 20 million
attempts, and the generator was 0.9 s late. That run also tried idle priority for whole replicas, which may have contributed, because lagging replicas lower the credits.

Wrong guesses:

- **That the six reserved cores are wasted,** because they are half idle. Opening them to other threads gave the worst rows. We think that a gateway's event loop which waits for a core holds up 110 clients at once.
- **That the tick ignores the machine's load,** as [an earlier entry](write-path-cpu.md#what-stands-in-the-way) says. It follows the higher of the thread's and the machine's load, but takes about a second to do so, which is as long as a burst.
- **That the connection threads would follow the number of messages.** A tick of 9 ms removed a quarter of the messages and only 2 to 8% of their time. We did not find out why.

## Where the time goes

These are the runs of [the manual](../docs/performance.md#one-large-machine) at `b5c5b670`, measured with `benchmarks/thread_times.py`.

**The limit.** A cleared loop wakes about ten threads in turn, at 0.12 ms each, and waits for one sync of 0.36 ms. That is 1.6 ms. The median is 1.8 times that at scale 1, and 9 times at scale 6, where the
ticks are 5 ms long to save CPU time. [Our estimate](write-path-cpu.md#where-the-time-went) of the least CPU time is 3.5 us per request for the generator and the gateways, and about 1 us for the other roles. With a core
for copying the feeds, scale 6 would need 3.3 cores. It takes 22.7.

| Stage of a cleared loop, ms | Scale 1: mean | Scale 6: median | Mean of the slowest 2% | Scale 7: median | Mean of the slowest 2% |
|---|---|---|---|---|---|
| The generator's send delay | 0.37 | 0.3 | Below 1 | 0.3 | 1 |
| The client's queue | 0.28 | 2.0 | 15 | 2.9 | 16 |
| Client to gateway and back, with the threads at both ends | 0.48 | 2.7 | 23 | 3.5 | 29 |
| Admission | 0.07 | 0.4 | 1 | 0.5 | 5 |
| The wait for the tick | 0.39 | 2.4 | 4 | 2.8 | 4 |
| Gateway to proxy and back | 0.17 | 0.7 | 3 | 0.9 | 12 |
| Validation | 0.06 | 0.9 | 2 | 1.2 | 4 |
| Proxy to leader and back | 0.17 | 0.3 | 2 | 0.4 | 4 |
| Ordering | 0.10 | 0.6 | 2 | 0.8 | 2 |
| The Raft commit, with its sync | 0.78 | 1.9 | 4 | 2.0 | 18 |
| The machine logs' syncs | 0.11 | 0.1 | 1 | 0.2 | 3 |
| The whole loop: p50; p99 | 2.9; 5.0 | 13.8; 50.4 | | 16.9; 87 | |

| Threads at scale 6 | Cores | Of those in the kernel | Threads that wait for a core |
|---|---|---|---|
| The generator's workers (12) | 4.75 | 5% | 0.03 |
| Its clients (12) | 3.73 | 37% | 5.82 |
| Its feeds (10) | 1.32 | 40% | 1.43 |
| The gateways' connections (18) | 5.26 | 51% | 3.44 |
| The gateways' event loops (3) | 1.17 | 12% | 0.01 |
| Proxies (3) | 1.13 | 8% | 0.02 |
| Sequencers and machine logs | 0.80 | 42% | 0.66 |
| Their threads that write and sync | 0.25 | 64% | 0.38 |
| The replicas' event loops (24) | 2.48 | 13% | 3.00 |
| Their disk threads | 1.75 | 17% | 1.80 |
| All, with smaller ones; stolen | 22.7; 0.37 | | 16.6 |

**Why the last ones were last.** The four bursts had a p99 of 95 to 146 ms, and the median second about 25. Two thirds of the slowest loops' time is in the client's queue and connection. A client's thread shares its core with a real-time worker,
and waits for it longer than it runs. It has nowhere else to go: the 26 unreserved cores are 78% busy on average, before a burst adds half of the load. Disks are not the cause at scale 6. We did not measure the time in which threads were blocked on them.

## The targets

| Measure | Target | Measured | What stands in the way |
|---|---|---|---|
| Feed bytes per change | 7.5 | **Met**: 6.7 in frames of 5 ms | Frames of 1 ms take 7.7. |
| The same with a real batch auction's terms | 9 | **Met**: 8.6 | |
| Snapshot bytes per offer: generated; a real barter event | 13; 25 | **Met**: 10.0; 17 | In chunks of 90 offers the event takes 27, [a miss](compact-feed.md). |
| A cache follows one change of 60 million offers | 90 ns | Missed: 126 | Two thirds of its samples wait for [2.6 random cache lines](cache-rows.md) per change. |
| Highest passing scale on 32 cores | 8 | Missed: 6 has a p99 of 50.4 ms against 50, and 5 passes with 21 ms. Another run of 5 had 24 ms, but we cut off its verdict. Scale 4 had passed with 12.7 ms at `821e3bb` | The cores, as above. The generator takes 9.8, and the gateways' connections 5.3. With a tenth of the book, scale 8 had 51 and 43 ms. |
| Rate over PostgreSQL's | 10 | Missed: 6.1 | That is 2 million requests/s. All threads took 19.9 cores at 1.275 million, so it needs 31. At 1.53 million, with the retries of that overload, the three gateways' event loops took 3.0 cores and the generator 13.8 of its 15. |
| CPU s per million requests | 6 | Missed: 8.5 | No single role. Of 9.3 in a run at 1.275 million/s, the replicas had 3.6, the connection threads 2.1, the event loops 1.3, the proxies 1.3 and the logs 1.1. |
| Highest scale on 100 one-core servers | 7 | Missed: 4. Scale 7 has [a p99 of 291 ms](../docs/scaling.md). | At scale 7 the write gateways are 59% busy and the log servers over half, so a burst or a slow host takes seconds to clear. |
| 2,000 feeds do not delay writes | | **Met**: [7.4 ms](http-load.md#feeds-beside-writes), from 146 | |
| HTTP at scale 1, and no collapse above | | **Met** with 600,000 offers: 5.5 to 8.7 ms, and [clearing stays at its peak](http-load.md#an-overload-that-reaches-the-gateway) | Calls wait in an overload instead of being refused. |
| 95% of the proposals clear, at twice the rates | | **Met** on 32 cores: 19 ms for 6 s without a burst | It takes 20.1 cores, so it still exceeds 18. |
| 16 and 64 wants within 3,000 MiB | | 16: **met**. 64: a feed lag of 17 ms, but 3,343 MiB | A machine holds the wants in its replicas and again in its proxy's cache. We did not separate the two. |
| A JSON download does not expire | | **Met** by [a copy at the gateway](paged-downloads.md) | |
| A host that withholds a tenth of the cores | | Pinning and priority cause [at most a third](core-affinity.md#when-the-host-withholds-a-tenth-of-the-cores) of that tail | |

We stopped here because no function has more than about a seventh of its kind of thread, and no placement gained anything. The next step would be less work per message in the connection threads and the clients, which are
half and a third kernel time, or a generator on a machine of its own.

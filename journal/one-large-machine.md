# Clearing on one large machine

All runs in this part: one 32-core AMD EPYC virtual machine with one virtual disk, three local machines, 300 feed
streams, the generator on the same cores, single runs.

## The first run found a wrong answer

The first scale-1 run cleared 8,321 loops/s and reported 837 violations. A cancel or owner fill that raced with an
edit returned the wants from its validation with the version from its commit; the retry returned the right ones. The
book was correct. The certifier inherited newer wants only for edits. Reading the certifier and the first checked
benchmark found it independently.

That run was also invalid: one generator worker needed 8.8 us per request, and its p99 send delay was 15 ms.

## The first working version: commit 44807c0

`folkring bench benchmarks/workloads/WORKLOAD.toml --duration-s 30 --worker-count 4`, warmup 5 s and 10 s, 8 shards:

| Workload | Loops/s | Cleared p50 | p99 | Clear efficiency | Stale stopped at a gateway | Violations |
|---|---|---|---|---|---|---|
| `folkring` | 8,294 | 7.7 ms | 19.2 ms | 1.0000 | 96.3% | 0 in 9.0 million requests |
| `hot-herd` | 2,757 | 7.9 ms | 20.4 ms | 0.9999 | 92.2% | 0 in 9.4 million requests |

The p99 send delay was 3.6 and 6.0 ms, above the 2 ms that a valid latency figure needs; it is included in the
latencies. The largest replica held 750,000 offers in 126 MiB, which is 176 bytes per offer with everything else in
the process. At scale 0.3, SIGKILL with loss of unsynced writes of the leader's machine, of another machine and of all
machines lost nothing; recovery took 250, 0 and 1,500 ms.

## Where the time goes

The servers used 14.9 cores for 86,000 requests/s, and only 15.3 cores at five times that rate. So the cost is per
batch, not per request. The profile agrees: 360,000 context switches/s, kernel wakeup paths on top, and no function of
ours above 0.4%. The commit stage was 5.6 of 6.9 ms.

Each change alone, with a 600,000-offer book, 8 s:

| Change | Cleared p50 | p99 | Commit stage | Server cores |
|---|---|---|---|---|
| None: 8 shards, a log entry per 0.5 ms | 8.1 ms | 20.7 ms | 5.9 ms | 13.9 |
| An entry per 2 ms | 6.6 | 13.2 | 4.8 | 11.8 |
| That, and a gateway batch per 1 ms instead of 0.25 | 6.8 | 14.1 | 4.6 | 11.3 |
| 2 shards, an entry per 1 ms, a gateway batch per 0.5 ms | 4.3 | 8.1 | 2.8 | 8.8 |

Waiting longer made it faster. One overwrite and sync takes 0.15 ms on this disk, and each entry is synced by 3
sequencers and up to 24 replicas: 4 ms if the disk serves them one after another, which is about what we saw. The
local default is now 0.2 ms per shard, and at least 1 ms. The real fix for many shards on one disk is one shared log per machine,
which is not built.

**A wrong guess.** The disk wrote 430 MB/s, far more than the log, and the profile showed ext4 walking buffer lists.
We suspected that zero-filling segments with large writes made large page-cache folios that each sync rewrote whole.
Filling with 4 KiB to 1 MiB writes gave the same 6 KB and 0.14-0.20 ms per sync, so that was not it.

**mimalloc**, measured together with a longer generator send interval, so not alone: gateways went from 3.5 to 2.9
cores at scale 1, and server CPU did not change at scale 5. Its huge pages doubled a replica's resident memory with the small
book (35 to 70 MiB), so they are off.

## Against commit 44807c0, and beyond scale 1

`benchmarks/single_machine.py`; the tables are in `docs/performance.md`. Scale 1, overload and the idle request ran
on commit 7498335, and the rest on 0512cf5. Commit 44807c0 had `--bench-options='--worker-count 4'`.

**The tuning saved CPU, but hardly any latency.** In alternation, with the full book and 8 shards:

| Round | 44807c0: cleared p99, server cores | 7498335: the same |
|---|---|---|
| 1 | 18.6 ms, 15.1 | 16.0 ms, 10.7 |
| 2 | 19.1 ms, 13.6 (invalid: send delay 2.2 ms) | 18.3 ms, 11.6 |
| 3 | 18.7 ms, 13.6 | 18.4 ms, 11.3 |

The 8 s runs above had suggested a gain of a third. They had a tenth of the book, no burst and no repetition. The
shard count is what matters: 7.7 ms with 2 shards and 7.4 ms with 1.

**Scales 3 and 5 failed**, with 4 shards. Scale 5 cleared 40,833 loops/s with an efficiency of 0.997, but its p99 was
107 ms and the generator's own p99 send delay 34 ms. Scale 3 ran directly afterwards and was far worse: cleared p99
1.7 s, feed lag p99 4.1 s, efficiency 0.879 and too many requests refused or unanswered, with a send delay of 4 ms and
11.3 server cores. That looks like a stall rather than a lack of CPU. The timeline and logs were not kept, and there
was no second run. Candidates, none tested: checkpoints of 12 replicas on one disk, the deletion of the previous
run's data, and the host, for which the virtual CPUs waited 101 s during these two runs.

**Cancels miss their limit in a real overload.** The bursts of `overload.toml` at scale 0.3 caused no refusal, so
their cancel p99 of 12 ms says nothing about overload. We confined the servers to 2 cores (1 shard, 30 feeds, 600,000
offers) and bisected: cleared p99 was 53.5 ms at scale 1, 43 at 0.5, 68.6 at 0.71 and 53.2 at 0.6. That is not
monotonic, so 0.5 is a noisy latency limit and below the throughput limit. Five times scale 0.5 for 10 s gave 175,849
refusals, 2.03 times the cleared rate and immediate recovery, but a cancel p99 of 1,028 ms. This is the client's 1 s
timeout plus its first backoff, so those cancels probably got no response at all. An untested explanation is that
they wait in a stream behind other writes, where the gateway's priority does not yet apply.

**Not measured.** Of the script's small-book variations only the control ran on this machine (`exact`: cleared p99
21.2 ms, 10.9 server cores). `SAME_TERMS`, the stale filter switched off, hot owners, 8-leg loops, partial fills, 64
wants, old snapshots, the retry storm, text ids and HTTP have no figures from it.

## Variations of the workload

`benchmarks/single_machine.py CASE` at 9f238a4, with a small book, one short run each, no violation.

| Case | Loops/s | Cleared p99 (ms) | Rejected p99 | Feed lag p99 | Server cores |
|---|---|---|---|---|---|
| `exact` | 6,602 | 14.9 | 5.9 | 18 | 10.8 |
| `same-terms` (send delay 2.01 ms) | 12,630 | 16.2 | 8.6 | 20 | 11.8 |
| `no-stale-filter` | 6,611 | 16.1 | 8.5 | 19 | 11.5 |
| `hot-owners` | 6,607 | 10.9 | 5.1 | 17 | 10.6 |
| `eight-legs` | 5,236 | 13.1 | 3.4 | 17 | 10.3 |
| `partial-fills` | 6,450 | 12.4 | 4.2 | 17 | 10.0 |
| `retry-storm` | 6,447 | 12.5 | 5.9 | 18 | 13.2 |
| `text-ids` | 6,594 | 11.7 | 5.0 | 17 | 10.4 |
| `many-wants` (send delay 4.1 ms) | 6,613 | 30.1 | 16.5 | 6,652 | 16.3 |
| `http`, at a lower rate | 1,617 | 254 | 251 | 253 | 7.4 |

`SAME_TERMS` nearly doubles the cleared loops. The stale filter saves only 0.7 core here, less than we expected,
because the cost is per batch. The two worst cases are not fixed: feeds fall behind with many alternatives, and
unbatched HTTP has a tail of 250 ms at a median of 7.5. `old-snapshots` was not run.

Scale 3 stalled again (cleared p99 1,311 ms, p50 17 ms), so that was no accident. Cancel p99 was only 87 ms, and
cancels bypass the admission window. That suggests that the window shrinks too far and refuses work; we have not checked.

## After the storage changes

`background-work.md` explains that stall and its fix. `old-snapshots` then passed with 5,081 loops/s and a cleared p99 of 9.0 ms.

**The host decided more than any option.** In one series, the same scale-1 run had a p99 of 15 ms, and 31 ms a minute
later. The variations between those two prove nothing: pinned replicas 14 ms (shard CPU 3.8 cores instead of 5.1),
`SCHED_BATCH` 38 ms, a 2.2 ms tick 24 ms. The script now prints the stolen CPU time of each case.

The rates of scale 5 with 3 million offers, 8 s with one burst, in this order while the host became quieter:

| Shards | Generator priority | Other change | Cleared p50 | p99 | Send delay p99 | Server cores |
|---|---|---|---|---|---|---|
| 4 | Real-time | | 647 ms | 2,032 ms | 92 ms | 10.0 |
| 4 | Ordinary | | 24 | 68 | 22 | 12.0 |
| 4 | Ordinary | 5 gateway workers instead of 3 | 20 | 54 | 6.1 | 12.4 |
| 2 | Ordinary | | 16 | 46 | 4.7 | 12.1 |
| 2 | Ordinary | 5 workers, a tick of 2 ms instead of 4 | 11 | 28 | 3.0 | 12.4 |

We adopted the last row's workers and tick. All five runs are invalid because of their send delay. The rates of scale 3
passed every criterion in three runs of 10 s with the same book size (p99 18 to 28 ms). The rates of scale 8 collapsed:
retries produced 1.4 million refusals per second.

**With the full book, the final runs of scales 3, 4 and 5 all failed** (`docs/performance.md`). Two had 3 to 4 stolen
cores, but scale 4 had a quiet host and still needed 13 s to leave an overload that began with the workload. Every collapse
since the admission window was fixed had the generator's threads at real-time priority. In the two that we profiled, the
kernel workers that complete disk requests waited 0.5 s per second for a core, against 0.04 to 0.09 s with ordinary
priority. So a generator that is busy with retries may starve the disk path that would end them.
With ordinary priority, one
more run of scale 4 did not collapse: p99 102 ms instead of 1,663, all from its burst, and a send delay of 2.4 ms instead of
1.2. The generator now takes real-time priority only with up to 8 cores. What limits that burst was not measured.

## The collapses were a full disk

We added the free space to the per-second samples. Those machines had 23 GB free. At scale 4, cleared p99 went from
37 to 1,442 ms in the second in which usage reached 21.6 GB. With a smaller log encoding, the collapse came 22 s later, again at
21.4 GB. Scale 5 needs 35 GB after one minute, and 52 GB in all. The earlier runs kept no such samples, but they had the same book, so the
generator's priority was probably a wrong explanation. `background-work.md` has the bug that this exposed.

On a machine with 80 GB, scale 5 has a p99 of about 26 ms per second, except in bursts. In a burst:

| Threads | Running, cores | Waiting for a core |
|---|---|---|
| Generator: 12 workers, 12 links, 9 feed readers, history, replica | 8.9 | 4.7 |
| 15 gateway workers | 5.4 | 4.5 |
| 24 replicas with their disk threads | 5.7 | 11.6 |
| 3 gateway event loops | 1.6 | 0.03 |
| 3 proxies | 1.3 | 1.0 |
| Leader | 0.3 | 0.3 |

No thread is saturated by its own work, and the disk writes at most 550 MB/s. The machine is three quarters busy, and
at that load a serial stage waits for a core about as long as it runs. `core-affinity.md` describes what we did about that.

| Further change | Gain alone |
|---|---|
| A tick of 2.0 ms instead of 1.6 at scale 1 (adopted) | Server cores 7.3 to 6.3; cleared p50 5.5 to 5.6 ms, p99 9.7 to 9.0; one pair of runs |
| A feed frame every 20 ms instead of 10 with 100 subscribers (adopted) | Gateway cores 2.45 to 2.17 on two machines; **feed lag p99 rises from 16 to 27 ms** |
| 3 feeds instead of 300, to see whether requests wait behind them | No lower latency, on a contended host |
| A tick of 4.8 ms instead of 3.2 at the rates of scale 5 | Not distinguishable from the host's noise |
| mimalloc keeps freed memory for 20 s instead of 1 s | 26,000 page faults/s instead of 37,000, no less CPU, 13% more memory |
| That, and huge pages | 400 page faults/s, 11.3 cores against 11.4 to 12.0, 29% more memory |

**The default stays at 8 shards.** It is part of the specified interface, and pinning removed much of its extra cost.

**The spike every 3 s did not recur** in any of the scale-1 runs. Single seconds of 14 to 43 ms remain, without a period; we did not find their cause.

**Unbatched requests with 2 shards** had seemed to fall from 649,000 to 450,000 per second. No rate between 450,000 and
620,000 had been run. 595,000 now passes with a p99 of 41 ms, while a gateway's event loop runs for 0.68 of the time.

## One idle request

Context switches from `perf record --switch-events`, for the median of 41 requests on a slow host where an fsync
took 0.6 ms. With the tracing and Python's `http.client`, it took 4.83 ms.

| Stage | ms |
|---|---|
| Client, before and after | 0.66 |
| Gateway: HTTP worker and event loop, in and out | 0.77 |
| Proxy and validation, and the proxy's reply | 0.66 |
| Leader certifies; followers receive | 0.24 |
| Raft sync | 0.75 |
| Followers report; leader and relays publish; replica applies | 0.79 |
| Replica sync | 0.71 |
| Durable reports through relay and leader | 0.26 |

No stage waits for a timer. About 20 threads run in turn, each with cold caches. A sync waits for the disk three times,
presumably for the data, the inode and the flush.

- The benchmark now uses a plain socket, which removes most of the client's share. That changes the measurement, not the product.
- Pinning gave 2.52, 2.37 and 3.14 ms against 2.85, 2.77 and 2.60 on a quiet host: no clear gain.
- A relay needs 0.3 ms to write to nine subscribers. Sending the empty slices one poll later gave 3.86, 3.81 and 3.93 ms against
  3.84, 3.20 and 3.75. Not adopted.
- Polling instead of sleeping would remove wakeups, but would occupy about ten cores at a few hundred requests per second. Not built.

## Final runs, commit 568673d

`docs/performance.md` has the figures. What they leave open:

- **Scale 5 passed a run of 12 s and failed the full run.** Its first seven measured seconds had a p99 of 0.6 to 1.3 s. That is
  about 65 s after the cluster's start, when the first checkpoints commit and the log of the bulk load is truncated, but we had no samples to
  confirm it. An earlier run had a similar episode, so the pacing of `background-work.md` may not have removed its cause. One burst
  of four also reached 365 ms; the others reached 39 to 73 ms.
- **An idle request is no faster than at commit 44807c0**: 3.22, 2.43 and 2.87 ms against 2.58, 2.84 and 2.50, with the same client.
- **Cancel p99 in the overload on 2 cores rose from 207 to 268 ms.** The search now finds a sustainable scale of 0.84 instead
  of 0.5, so the overload is 68% larger. The old load was not repeated.
- **Memory per offer rose** from 127 to 136 bytes with 3 million offers, and from 111 to 117 with 6 million. Both are about 30 to 35 MB,
  so it is probably a fixed cost. The slower checkpoints, which keep old versions for longer, and the denser log are candidates; neither was tested.
- **2 shards are no longer faster at saturation**: they missed at 800,000 requests/s, where 8 shards had a p99 of 35 ms. At 85,000
  requests/s they still have the lower p99, 6.2 against 7.9 ms.
- **CPU per million requests is 15 s, against a target of 6.** At 5ba95a7 and 850,000 requests/s it was 15.5: gateway workers 4.3, gateway
  event loops 2.0, replicas 5.6, proxies 1.8, sequencers 0.9 and relays 0.8. Our largest function, the offer prefetch, had 2.8%.

## Memory after spreading background work

`shard_benchmark 3000000` rose above the limit of 128 bytes per offer. In two alternating runs each on an 8-core machine, the current code had
131 and 131, and the same code with no task deferrable had 125 and 127. We kept the slower checkpoints and merges, because they stop all
replicas from causing one disk peak, and a replica of 6 million offers still meets the limit.

## Further attempts at CPU time and the idle request

`scale-five.md` continues the work on scale 5, and `offer-store.md` that on memory.

**Fat LTO with one codegen unit is adopted.** `background-work.md` had rejected it for a gain of 2 to 4% in `shard_benchmark`. In a cluster,
replicas gain 12% and proxies 10%, though gateways only 2%. Server CPU s per million requests at 595,000 requests/s,
with one feed, in three alternating rounds of 4 s on a slow host:

| Build | Round 1 | 2 | 3 |
|---|---|---|---|
| Before the memory changes | 21.2 | 20.0 | 20.5 |
| With them, and prefetching through the `branches` crate | 20.6 | 20.2 | 19.8 |
| That, with LTO | 19.2 | 19.1 | 18.4 |

A clean build now takes about 20 CPU minutes, of which the last several use one core.

The target of 6 s is out of reach of such changes. In a profile at 680,000 requests/s the kernel had 31% of the servers' samples, the
allocator about 5%, and the largest function of ours 2.8%. Two more changes had no clear gain in one run of `shard_benchmark`, and were not adopted:

| Change | Before | After |
|---|---|---|
| Decode a group of transactions in place instead of moving each | 1,367 ns per transaction | 1,346 |
| Prefetch 12 records ahead in a scan | 87 to 106 ns per offer | 80 |

**Wakeups are 1.1 ms of an idle request.** Two runs each, on a host where an fsync took 0.50 to 0.62 ms, so that the target was about 2.55 ms:

| Event loops | Post p50 |
|---|---|
| Unchanged | 3.50, 3.64 ms |
| Sync the log themselves, without a handoff | 4.02, 4.35 |
| Never sleep | 2.49, 2.53 |

Syncing in the event loop was slower, against our expectation; in this experiment a node's messages also waited for its own sync. Polling just
meets the target, and occupies 24 cores. Neither is adopted.

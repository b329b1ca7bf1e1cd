# Why scale 5 fails on 32 cores

## Problem

The complete scale-5 run of commit 568673d had a p99 of 24 ms in its median second, and of 0.6 to 1.3 s in its first
seven. It kept no samples. We had guessed at checkpoints and log truncation.

The machines of this entry have 32 cores and 24 GB of free disk, and the run needs more than twice that. So each run below has the
rates of scale 5 and `--send-interval-us 1500`, with a smaller book, a shorter time or some of the 27 data directories on
tmpfs. **None of them makes 5 a passing scale.** A temporary patch logged each event-loop turn above 20 ms and each sync above
25 ms, and a script sampled `/proc/stat`, the disk's counters and every thread's `schedstat` once per second.

| Run | Machine | Offers | Measured | On tmpfs | Stolen cores | Server cores | Cleared p99 | Worst second |
|---|---|---|---|---|---|---|---|---|
| 1 | A | 16 million | 55 s | 9 | 0.14 | 10.3 | 30 ms | 70 ms |
| 2 | A | 30 million | 25 s | 9 | 0.09 | 10.2 | 22 | 73 |
| 3, with 30 s of retention | A | 12 million | 25 s | 0 | 0.46 | 9.9 | 22 | 37 |
| 4, after the changes below | D | 30 million | 120 s | 15 | 0.57 | 14.3 | **184**; invalid, send delay 2.3 | 344 |

A complete run on machine A with 17 directories on tmpfs had about 10 stolen cores and ran out of memory.

## What it was not

- **Checkpoints.** With the full book, the first ones commit more than 100 s after the start, not 65 s.
- **Truncation, merges and deletion.** Runs 1 to 3 include them, with up to 100 MB/s of discards, and no sync took more than 30 ms.
  Only run 3 had all replicas on the disk, so this is not excluded for the full book.
- **An overload that sustains itself.** We stopped the sequencers for 0.3 s, and later every process for 1 s. On a quiet host the p99 was below 40 ms
  again in the third and fourth second.

## What reproduced it

On machine C, with 6 million offers on disk, six consecutive seconds had a p99 of 0.8 to 2.0 s. They began with a burst
and outlasted it by five seconds. Two things happened in them.

1. **The hypervisor took 3.7 to 5.0 cores in each**, against at most 0.9 before. The load needs about 20. Seven such seconds
   would be a mean of about 0.1 over a complete run, and the failed run reported 0.09. That fits, but does not prove
   it; `single_machine.py` now also prints the worst second.
2. **A sequencer waited 242 ms for its core, and two replicas almost as long.** A generator worker that is late runs until it has caught up, at real-time
   priority. A pinned node cannot leave that core, because it unpins itself only when it runs. The disk jobs of several replicas ended at
   the same instant, so the kernel's disk completions probably waited too.

A worker that is 10 ms late now has ordinary priority until it sleeps again. After stopping every process for 1 s, in three pairs:

| | Always real-time | Ordinary when late |
|---|---|---|
| Turns, syncs and waits above 80 ms after the pause | 39, 7, 3 | 0, 0, 0 |
| The longest, ms | 816, 156, 186 | |
| Worst second's p99, s | 3.4, 1.7, 1.9 | 2.0, 1.7, 2.1 |
| Three other pairs, with bursts and no pause: p99, ms | 24, 31, 21 | 31, 24, 22 |

So the stalls are gone, but **the latency gain is not established**: the first of these runs was already slow before its pause.

**Descriptor tables.** In three runs eight or nine replicas had one turn of about 30 ms, at the same age. Linux doubles a full descriptor table,
which in a process with threads blocks every `open` for an RCU grace period. A probe measured 10 to 14 ms at descriptors
256, 512 and 1,024 on an idle machine, and at most 0.1 ms if the table had grown before the first thread. Nodes now do that. The gain in a cluster was not
measured alone. It did not remove the gateways' turns of about 120 ms when 300 feeds connect, as we had expected.

## What remains: bursts

In run 4, three of four bursts reached 258 to 344 ms, and no other second exceeded 106 ms. Machine D needed about 40% more CPU
per request than A. In one burst the threads ran on 24 cores and together waited 26 s per second for one. Replicas' event loops took
4.6 cores, background threads 2.7, gateways 5.5 and the generator 7.4.

**Failure: deferring background work in a burst.** A replica held flushes, merges and checkpoints at their minimum rate while its
insert rate exceeded its 3-second mean by 15%. With 19 million offers on disk and a burst every 6 s, cleared p99 was 82 and 251 ms, against 49
and 43 without it. The worse run wrote 713 MB in one second, probably because the deferred flushes all became urgent together. Not adopted.

Confining the generator's workers to 8 or 12 cores gave no result: both runs had 3 to 4 stolen cores.

Runs 1 to 3 also had a slower second about every 3 s, of up to 73 ms. In run 2 no turn or sync was slow in them. Later machines did not show it, and its cause is unknown.

## Where the disk space goes

At the end of run 4, over all three copies:

| Files | GB |
|---|---|
| Live history: results, closed offers, fills and receipts of 53 million transactions | 24.2 |
| Merges in progress, and merged runs that a checkpoint still lists | 13.5 |
| Replicas' logs, and segments kept for reuse | 8.4 + 2.3 |
| Checkpoints, and those in progress | 3.2 + 1.6 |
| Sequencers' logs, and segments kept for reuse | 1.8 + 0.5 |

Only the first row grows with time, and it alone fills these machines, so only a denser history format would let the run
fit. A pending checkpoint could list a merge's output instead of its inputs. That would free part of the second row, which is
0.6 GB per replica; it was not built.

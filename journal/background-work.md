# Background work and the log share one disk

Unless stated, figures are single runs of `folkring bench benchmarks/workloads/folkring.toml` of 8 to 22 s on a
32-core virtual machine, with per-thread CPU from `/proc/PID/task/*/schedstat` and disk figures from
`/sys/block/vda/stat`. Each series had a new virtual machine, and equal code differs by up to 2x between them.

## Problem

Scale 3 stalled in every run, and scale 1 with 8 shards had a p99 of 16 to 18 ms. The per-second timeline separated
three causes.

| Second of the scale-3 run | 0-13 | 14 | 15 (burst of 1.5x) | 16-20 | 21 |
|---|---|---|---|---|---|
| Cleared p99, ms | 20-32 | 61 | 332 | 1,262-1,769 | 32 |
| Refused attempts | 0 | 0 | 29,857 | 14,000-156,000 | 0 |

1. **The stall outlasted its trigger.** The admission windows had shrunk and stayed small for 5 s, with no thread
   above half a core (`admission-window.md`).
2. **The disk was 97% busy** with 475 MB/s, in bursts of up to 898 MB/s. At scale 1, the seconds with more than
   400 MB/s had a p99 of 16 to 20 ms, and the quietest had 12 ms. All replicas receive about the same amount of log,
   so they preallocated segments, flushed and merged in the same second, each at full speed.
3. **58% of the background threads' CPU was one kernel function**, the copy into the page cache. These machines get
   their memory from the host on first use, and every written byte used a new page.

**Wrong guess.** The history store cost 6.2 us per transaction, and we expected to redesign it. Sorting, merging and
encoding were a quarter of its profile. The same benchmark on a machine whose memory had been used before gave 2.1 us
with unchanged code, which also explains the 2x that `offer-store.md` could not.

## Changes

- Logs, runs and checkpoints are written with `O_DIRECT`. `fdatasync` still follows: open(2) says that `O_DIRECT` alone
  does not give the guarantees of `O_SYNC`. The active log segment is also read with `O_DIRECT`, so no cached page
  races with a direct write.
- Flushes, merges and checkpoints advance in steps of 2,048 items, two for each inserted entry and at least 40 steps
  per second. The next segment is zero-filled in proportion to the use of the current one. Thresholds differ by node.
- An entry is merged once (32 runs from 8 MiB memtables) instead of twice (8 runs from 4 MiB).
- Truncation keeps as many segments for reuse as the log has. With a limit of 4, most were deleted and filled again.

These four were measured only together, against the previous commit on another machine:

| | Before | After |
|---|---|---|
| Scale 1, 8 shards: cleared p50, p99 | 8.1, 17 ms | 5.8, 8.3 ms |
| Disk writes in single seconds | 105-460 MB/s | 124-206 MB/s |
| Background threads | 0.35 core | 0.17 core |
| Scale 3, 4 shards: cleared p99 (after: a third of the book) | 1,278 ms | 30 ms |
| Background threads | 2.28 cores | 0.73 core |

At the rates of scale 6, a burst during a merge then reached 920 MB/s and a p99 of 369 ms. So merges and checkpoints
now fall to their minimum rate while slices wait for a sync, until four merges' worth of runs has accumulated, and a
log whose groups exceed 48 KiB appends instead of preallocating. Their gain alone was not measured.
The first version of the latter kept appending for up to two segments after a bulk load, which we noticed only by
reading it. Such a segment now ends after 342 groups.

`SCHED_IDLE` was not adopted. Background threads share locks with the role's thread, and a busy neighbour could stop
every flush. Niceness 10, a tenth of an ordinary share, was already less than a flush needs beside a saturated
replica, and overloaded servers on 2 cores showed pauses in clearing. It is now 3; that cause was not confirmed.

## Ways to sync a log

24 threads each write 1 KB to a preallocated file at the same instant; 200 rounds, 5 ms apart. Times include the
wakeup, which alone takes 0.12 to 0.16 ms and 30 us of CPU.

| Method | 1 thread, p50 | Last of 3 | Last of 24 | CPU per sync, of 24 |
|---|---|---|---|---|
| Buffered write and `fdatasync` | 0.43 ms | 0.56 ms | 1.57 ms | 119 us |
| The same, file filled with 4 KiB writes | 0.53 | 0.64 | 1.40 | 107 |
| `O_DIRECT` and `fdatasync` (chosen) | 0.50 | 0.67 | 1.33 | 99 |
| `O_DIRECT` with `O_DSYNC` | 0.36 | 0.56 | 1.30 | 100 |
| `O_DIRECT` alone: not durable | 0.29 | 0.32 | 0.74 | 68 |

The kernel already merges concurrent flushes: 27 syncs per log entry reached the disk as 4 to 7 flushes. What remains
is 20 to 30 us per write in the one queue of the virtual disk. These were considered and not built:

- **One flush for all direct writes of a machine.** Syncing one file flushes the whole device on ext4, but no manual
  page promises that, and the last row bounds the gain at 0.6 ms less that flush.
- **One log per machine** would save about 0.7 ms per entry (24 against 3 threads) and 1.5 cores at scale 1. It makes a
  replica's recovery depend on another process's file. It is the next step for many replicas on one disk.
- **`io_uring`** would save the handoff to the log thread, but its `fsync` runs on a kernel worker that must be woken too.

## Build and allocator options

`shard_benchmark`, six builds running at once on a quiet machine, ns per mixed transaction:

| Build | Role thread | Background |
|---|---|---|
| Release profile | 1,727 | 1,832 |
| Fat LTO, one codegen unit | 1,690 | 1,757 |
| Transparent huge pages (`MIMALLOC_ALLOW_THP=2`) | 1,533 | 1,786 |

LTO gains 2 to 4%, and its build took 296 s (beside two smaller builds) instead of 71 s. Not adopted then;
`one-large-machine.md` has the later measurement in a cluster.

**Huge pages seemed to halve the p99** at the rates of scale 3, from 30 to 16 ms. They had run second, on memory and
disk blocks that the first run had touched. In the opposite order they gave 28 ms against 24 ms. One huge-page fault on
untouched memory takes 6.4 to 8.6 ms on these machines. Not adopted.

## The minimum rate was not slow

With the full book at scale 5, one run had eight seconds with a p99 of up to 1.9 s, outside any burst. The minimum of 40 steps
per second is 82,000 items, which with 8 shards is more than a replica inserts. So yielding to the log had no effect, and
24 replicas merged, checkpointed and removed files at the same time. While a replica receives writes, merges and checkpoints now
process 1.25 items per insert and at least 10 steps per second, and two obsolete files are removed per second instead of ten.

In the next run, every second outside the bursts and the second after each had a p99 of 22 to 39 ms, with 290 to 520 MB/s of
writes. That run also had a longer tick and half as many feed frames, and the first had no disk statistics, so the cause is inferred.

## Background work took the reserve for cancels

When the disk filled at scale 4, cancels went unanswered although 512 MiB are reserved for them. A full disk made merges and
checkpoints urgent, and they wrote until the file system refused, which leaves nothing for any log on that disk. Each
task now checks the free space before a step, and leaves half of the reserve, or half of what remains. A merge frees
nothing, so it does not start below four reserves and is abandoned below two. Merged runs that no checkpoint lists
are removed without waiting for the next checkpoint. Two tests with an in-memory disk cover the limits; the real run was not repeated.

# Copies that finish

## Problem

On real one-core machines at scale 1, [a move of 2,048 slots](faults-on-real-machines.md) had copied a third of them after nine minutes, and
[rebuilds began anew 38 times](promise-check.md) in three. We had blamed the background budget. The replicas' counters and the code showed four further causes.

| Cause | Evidence |
|---|---|
| A copy's pages were ordinary queries. Downloads filled that queue, and five refusals in a row ended the copy. | 286,000 refused queries at a source |
| A rebuild read everything at one revision of one source, so any failure lost all of it. It also had to end within `max_pin_ms`. | 38 starts for 27 MB |
| A move paused for seven times each page's round trip, which included the source's own pause. | 0.44 MB/s, with a destination process that used 3% of a core |
| Every history entry was decoded, merged, serialized, inserted, sorted and encoded twice. Each page opened every run again. | The history was 925 MB per shard, and the offers about 100 MB |

## Options

| Option | Judgement |
|---|---|
| A larger budget | It takes the time from clearing, and fixes none of the four. Not built. |
| Send the checkpoint and run files | It serves no move, and cannot continue from another source. Not built. |
| Send stored blocks for 32 slots at a time | It makes 32 to 64 small runs of each source run. Not built. |
| **Send each run's blocks for all missing slots, and then the rest in rounds** | Chosen |

History never changes, so it needs no pinned revision. A block is self-contained, so the source only reads and sends it. The destination decodes it to build
the footer, and encodes only the blocks at the edges of its slots. Progress is "all history of these slots up to revision *r*", which any source can
continue. A rebuild now uses the importer of a move, on a generation that follows the log in memory. Copies have their own queue, with one request for each peer,
and their own budget. So beside downloads, background work can take two tenths of a busy core instead of one.

## Measurements

`python3 experiments/storage-recovery/measure.py BINARY --move` on an otherwise idle 32-core virtual machine, with `folkring.toml` at scale 1 and one feed.
Each storage machine's two replicas and machine log share one core. Commits 9d96ed1 and d1e8612 alternated three times, and only the first pair
included the move. Latency is that of one extra client's posts.

| | Before | After |
|---|---|---|
| Rebuild of a machine with 6 million offers, 90 s after the load began | 34.9, 34.6, 34.9 s | 18.9, 19.2, 18.7 s |
| Bytes of that rebuild | 501 to 504 MB | 307 MB |
| Move of 2,048 slots, including the wait of 65 s for retained revisions | Copied, but unfinished after 170 s | 143 s |
| p99 when quiet | 4.5 to 4.8 ms | 4.4 to 4.6 ms |
| p99 during the rebuild | 5.7 to 5.9 ms | 4.9 to 5.2 ms |
| p99 and maximum during the move | 6.3 and 15 ms | 4.6 and **90 ms** |

No post failed. The changes were measured only together. The history was small here, and the old cost grew faster with it than the new one does. This emulation has no
network, so both times are mostly the budget's pauses, whose estimates include 6 ms per MB for a real one. **The new code has not run on real machines in this entry.**

## What was wrong at first

- **Small runs were slow.** Each became a file, with two syncs. On a host with a busy disk, a destination imported about one per second while its source produced
  0.65. They are now buffered in memory and spilled with the destination's own.
- **A page covered only consecutive slots,** so 350 scattered slots needed 350 round trips. With the additional steps, a test exceeded its limit. A page now covers any set.
- **Rounds of 32 slots** made the rebuild of a tiny shard need 128 of them. A round now doubles or halves until it has 16 to 64 pages.
- **The 90 ms.** When the owner changes, all three sources free their offers in one poll, and no write counts as durable until they have synced that map. We inferred this cause
  from the code. They now free one slot in each half tick. The only later run, on a busy host, had a maximum of 120 ms both with and without the move, so it confirms nothing.
- **A rebuild inherited its source's progress.** The progress was a field of the metadata that a source sends, and serde skipped it. But some simulator seeds pass messages
  without encoding them. There a replica that was rebuilt from the destination of an unfinished move skipped history, and answered wrongly. No real cluster could do that, and
  3,840 seeds had passed. The field is no longer in that type.
- **Four moves in 16,251 seeds never ended.** A copied run can be buffered and already archived. It was then evicted while the destination's checkpoint waited for its
  spill. Such a run now stays until it is spilled.
- The test that no archived history is copied compared bytes. Blocks are so much smaller that the fixed records of each slot dominated, with 125 against 142 KB.
  It now compares history entries, with the same ratio.

## Limits

- The index of text ids is still copied entry by entry, within the rounds. One slot of it must fit in `max_pin_ms`.
- A restart of the destination begins a rebuild anew. A move keeps the history that its last checkpoint has, and copies the offers again.
- At the least budget a source replica sends about 12 MB/s, by the estimate. Without an archive, a day at scale 1 is about 100 GB for each of two shards, or over two hours.

## CPU time of a storage machine

In the same runs, the two replicas used 5.42, 5.17 and 5.15 us for each transaction of the log before, and 5.00, 5.04 and 5.05 after. The likely gain is that the apply
loop no longer moves each decoded transaction. Loading 6 million offers took 10.5 to 11.8 s before, and 10.0 to 10.2 s after, on unpinned cores.
Real one-core machines had needed about twice that CPU time, downloads included.

**That is far from the roofline,** which is about 1 us for roughly ten cache misses and 60 bytes of output (estimated). The profile is flat:

| Share of the replicas' samples | |
|---|---|
| Background thread: flush, spill and scrub | 37%, of which the merge loop has 8 and column packing 5 |
| Role thread in user space | 49%; no function has more than 4 |
| Role thread in the kernel | 9% |

| Option | Result |
|---|---|
| Niceness 5 and a time slice of 5 ms for replicas, so that the kernel prefers everything else | Alternating every 7 s in all six runs, it changed the p99 by -0.3 to +0.1 ms. The machine log already preempts them. Not adopted, because a busy neighbour could starve the replicas. On a busy host it lowered the p99 by 17, 19 and 4% in three runs, so a real machine, whose network process shares the core, might gain more. |
| Memtables of 64 MiB and no spill, so that an entry is encoded once | Not built. We estimate a fifth of the CPU time, but member queries would read four times as many runs, and scan a memtable eight times as large. |
| Huge pages | Not repeated; see [background-work](background-work.md). |

## The rules in detail

This is the behaviour at commit `63c583f4`.

A replica [copies slots](../crates/folkring-shard/src/slot_import.rs) when they move to its shard, and copies all its slots when it is
rebuilt. It follows the log meanwhile. Most of a slot is its history, which never changes, so the replica first receives that as the stored
blocks of the source's files. It then copies the open offers, the index of text ids and the newest history, for a few slots at a time. The source
keeps a revision readable only for those few slots. If the source fails, the copy continues from another replica.

A restarting replica reads its last checkpoint and replays the stable part of its log. It keeps the history files that it wrote after that checkpoint, so for most of
the log it only has to update offers. It reports its health meanwhile, so the controller does not replace it.

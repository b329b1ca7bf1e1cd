# Write-ahead log and history store

All figures come from `cargo run --release -p folkring-storage --example storage_benchmark` on an 8-core
virtual machine that other builds were loading. CPU figures are thread CPU time, kernel included.

## Log

A cleared loop waits for two serial fsyncs, so their latency is on the critical path.

| 4 KB record, write and `fdatasync` | p50 in five runs |
|---|---|
| Append to a growing file | 382, 321, 376, 336, 397 us |
| Overwrite of a zero-filled segment | 141, 139, 216, 159, 180 us |

The gain is about 2x here; earlier probes of the one-core target machines showed 6x. Fixed 8 MiB segments
with one spare would make 200 idle replicas write 3 GB at start-up, so segments start at 128 KiB and double.
If the spare is late, the active segment grows instead of blocking the sync.

**Torn tail or corruption.** Options considered, none measured:

- Stop at the first invalid record. This silently drops acknowledged records after a damaged one.
- Write a commit marker after each sync. It costs a second write per commit, and the marker is itself unsynced.
- Chosen: flag the first record of each group. A valid flagged record after an invalid one proves that the
  invalid one had been synced. It costs one bit. Damage to the very last group stays undetected, which is
  equivalent to the rolled-back disk that replication must tolerate in any case.

Recovery always starts a new segment, because a new record of equal length would make intact records beyond
a torn one valid again. It also rewrites the last group before syncing it: after a failed fsync Linux keeps
the pages readable but clean.

## History

Every request asks whether its id is known, and the answer is almost always no. One Bloom filter per run
costs a cache miss per run and memory that grows with the history. A fresh UUIDv7 is newer than every id in
an old run, so a run's timestamp range excludes it with no filter. One client with a fast clock would spoil
that range for everyone, so ids with a future timestamp, or none, have a separate filter that stays in memory.
With 6 million entries (414 MB on disk, 10 runs), filters and block indexes take 1.7 MB, an absent lookup
takes 77-86 ns and a point read from the page cache takes 8-10 us.

Keys are fixed-width instead of byte strings: all four tables fit in 128 bits after the table and slot.
The memtable is an unsorted arena, so the node's thread pays only 52-81 ns per insert.

| Change | Before, ns per entry | After |
|---|---|---|
| Merge 8 runs at a time instead of 4: compaction | 542, 462 | 318, 331 |
| Touch the next 32 values before copying them: flush (machine more heavily loaded) | 484, 518, 554 | 377, 387, 389 |

The guess was that sorting would dominate a flush. In the profile, sorting took under 5% and `memmove` took
21%, stalled on cache misses while it visited the arena in key order. The total before the second change was
0.69-0.77 us per entry with 48-byte values, against a goal of 0.5 us. At least 12% of the profile is the
kernel's cost of syncing every 512 KiB, which is kept because it bounds the delay of log syncs.

## Cache misses in the memtable

With 8 shards, a replica handles a few dozen transactions per wakeup, with cold caches. Shares of each thread's profile
on a 32-core machine, at 425,000 to 850,000 requests/s, one run each:

| Change | Before | After |
|---|---|---|
| A flush prefetches 64 headers and then their values, instead of loading each value: those two functions | 32% | 13% |
| The last chunk is not shared, the index is updated in groups of 32, and the arena is prefetched: all of an insert | 11.4% | 8.2% |

`Arc::make_mut` is an atomic operation, so we expected each insert to wait for the previous one's stores. The three
parts of the second change were not measured separately. Lookups also search the unindexed group, and rose from 2.9 to 3.9%.

## A page of all fills

Fills are stored by slot, so a page over all members searched the whole memtable once for each of 4,096 slots, in 128
round trips. One query now takes all its slots from one pass, and covers up to 1,024 seeks. A page of 10,000 fills over
HTTP fell from 579 to 50 ms (median of 7, development builds, a book of 300,000 offers). It still seeks in every run for
each slot. A separate key range for fills would avoid that, but a slot's copy could then not be one range scan.

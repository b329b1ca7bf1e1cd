# The cache's rows

## Problem

Following one change of the log took the cache 185 to 335 ns with 60 million offers. A prototype with 32-byte rows and a rank bitmap took about 65, and the aim was 90. Wide offers also wasted
memory, because [the old table](proxy-cache.md#the-offer-table) kept up to 80% of slack so that it compacted rarely.

## Result

**The aim of 90 ns was missed.** `cache_benchmark` ran on an otherwise idle 32-core machine, three times alternately. Cells have the median and the range. Scale 10 is 60 million offers.

| | Old table | Rows |
|---|---|---|
| ns per change, scale 1 | 206 (204 to 255) | 129 (126 to 144) |
| Scale 4 | 194 (191 to 210) | 180 (176 to 181) |
| Scale 10 | 198 (188 to 216) | 157 (151 to 168) |
| MB, scale 1 | 279 | 259 |
| MB, scale 4, with huge pages | 2,550 | 1,073 |
| The whole product at scale 1: cleared p99 in ms, three runs | 5.1, 5.0, 10.6 | 4.7, 13.1, 5.3 |

The host took more than a core in one run of each, and those are the high values. The old table had huge pages only at scales 4 and 10, where it reserved its whole budget. So at scale 1 much of the gain is theirs.

| Measured on a loaded host | Old table | Rows |
|---|---|---|
| A proxy with 1.5 million offers of 16 wants, MiB resident | 425 | 317 |
| 6 million offers of 16 wants, MB in the cache | | 925 |
| 64 wants | | 5.2 of 6 million fit the default budget |

**Sixteen wants still exceed the workload's memory limit on three machines.** At scale 1 a machine had 4,322 MiB against 3,000, and every other criterion passed. Its eight replicas took up to 371 each and the proxy 1,015, so no cache can close the gap.
A replica grows by about 430 bytes per such offer, twice its record; we did not find out why. An earlier run, while the host's load average was about 100, had 4,243 MiB and did not keep up.
That needs more storage groups, or replicas that store wants in fewer bytes. We did not compress them, because the generator's wants are nearly equal and would flatter any scheme.

## Options

| Layout | Why not |
|---|---|
| The prototype's rank bitmap | It needs a bit per revision since the oldest offer, which is 3.6 GB a day at scale 10. Warming arrives by slot, so each insertion would move rows. |
| 32-byte rows inside a hash table, and an overflow area | With its id and `terms_version`, even the generator's offer needs about 38 bytes. Every keyed or wide offer would overflow, so real books would take the slow path. |
| Fixed rows for the state, and the terms elsewhere | About 50 bytes per offer, so scale 10 exceeds the budget |
| **One hash index, and rows in size classes** | |

A row starts with the fields that a fill overwrites, at fixed widths. The index holds one byte of the id's hash and the row the other seven, so the generator's offer takes 32 bytes. Size classes are 2 bytes or 6% apart, and a freed row is
reused as it is. Wide and keyed offers take the same path as simple ones. A page of 64 KiB changes its class when it is empty, or when it is evicted at the budget.

The index grows by a quarter, one bucket per change. Moving an entry reads its row, and took about 70 ns. So a growth adds about 100 ns per change while it lasts; at scale 5 one fell into the benchmark's window.

## What stands in the way

A change takes **827 instructions**, by Callgrind, and 2.4 mispredicted branches. Decoding the log is about 330 of them. Its varints have no branch, and take about 30 instructions each.
The table takes about 400, and the ids most of the rest. About 2.3 cache lines per change are random, at 10 ns each when prefetched. The prototype had no key comparison, no `terms_version`, no overflow and no growth.
Reaching 90 ns needs a decoder that reads only what the cache stores, and a path for posts that copies the log's bytes. With partitions, this cost is divided among machines, so we spent the time on [lookups](cache-partitions.md) instead.

## Wrong guesses

- **That memory was the whole cost.** We counted cache lines, and predicted 80 ns. Counting instructions first would have shown the limit before the table was written.
- **That prefetching a bucket while decoding would overlap the two.** The profile showed a third of the decoder's time on that prefetch, which seems to wait for its address translation. Prefetches are in loops of their own again. The host's noise hid the difference.
- **That the index could be five sixths full.** Overflowed entries never move back, so a post's search for its own id ran along long chains. Posts no longer search, and the limit is three quarters.
- **That the index may take whatever the rows have left.** Its last growth then left the rows too little, and 380,000 of 62 million offers were evicted in the runs above. It now takes only its share, and none is.
- **That handing the prefetched row to the update would pay.** It cut the index's own instructions from 140 to 82, but the total only from 841 to 827. It stays for lookups.

## A decoder for the cache, and posts that are written at once

Both steps that the section above asks for were built. A `ChangeVisitor` has one inlined path per kind of transaction, and builds no `Transaction`. A post goes from the log's bytes to its row, and only its index
entry waits for the group. Tags are compared with one vector instruction. **The aim of 90 ns is still missed.**

| | Before | After |
|---|---|---|
| Instructions per change, by Callgrind at scale 1 | 843 | 658 |
| Mispredicted branches | 2.4 | 1.9 |
| ns at scale 10; at scale 1, on a machine of its own | 157; 129, above | 126; 100, one run beside three other benchmarks |
| ns at scale 10, both at once on a loaded host | 201, 165, 130, 99, 86, 147, 183, 195, 277, 328, 229 | 183, 168, 113, 117, 134, 101, 151, 178, 281, 297, 183 |
| The same, sharing one core | 221, 255, 242 | 226, 247, 232 |

Only the counts are reliable. The third row compares different days, and on a loaded host one build varies by more than a factor of two.

Two thirds of the remaining samples are on prefetches and on the first access to a row. A change needs 2.6 random lines, and a prefetch does not retire before its address is translated, so that time does not overlap with the
instructions. The prototype needed fewer lines, because it had no hash index. Reaching 90 ns on a busy host needs such a layout, whose costs are under "Options", rather than fewer instructions.

These showed no gain that the noise did not hide, and were dropped: groups of 64, AVX2 and BMI2 for the whole path, prefetching free rows in groups, and again prefetching a bucket while decoding.

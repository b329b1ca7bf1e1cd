# A replica's CPU time

## Problem

Replicas took a third of the servers' CPU time on one machine, and storage machines had the only long run queue on one-core servers. The aim was half the cost. **It fell by a third, so the aim is missed.**

| Share of the replicas' samples before, at three times the rates with 8 shards on a loaded host | % |
|---|---|
| Flushes and merges: sorting, gathering rows, packing and unpacking columns | 22 |
| Finding and updating offers | 12 |
| Inserting history entries, with their index and hashes | 12 |
| Decoding the slices | 6 |
| The kernel: wakeups and page faults; background writes; the replicas' logs | 14; 4; 3 |
| Reads for retries | 2 |
| The event loop, the allocator, and functions below 0.2% each | 25 |

Most hot instructions were loads and prefetches. A replica handles a few dozen transactions per wakeup, and by the next one even its 128 KB of per-slot hashes have left the cache.

## The limit

By our count, a transaction of the headline mix has 1.7 changes and 2.6 history entries of about 130 bytes in memory and 27 on disk. It touches about 25 random cache lines: 8 for each change, and the entries when they are written and
sorted. At 10 ns for an overlapped miss that is 250 ns. Decoding, hashing, and packing each entry once take about 2,500 instructions, or 300 ns. So the limit of this design is about 0.6 us in each copy, without wakeups.

## What each change gains

`shard_benchmark 1500000 0 1 3` drives three replicas with slices of 200 transactions, including spills and checkpoints. Separate processes varied by a factor of two on this host, so the seven builds **shared one core** and ran at the
same time. That also gives them a cluster's cold caches. Cells are ns per transaction on three cores, and each row adds its change to the previous ones.

| Change | Role thread | Background lane |
|---|---|---|
| Before | 2,225, 2,536, 2,117 | 2,010, 2,272, 1,945 |
| A memtable index with one prefetched line per insert; sort keys that hold the row's position; text inside the row; buffered runs in exact allocations | 1,941, 2,226, 1,914 | 1,722, 1,898, 1,728 |
| A column's divisor and short width are chosen once for 16 blocks | 1,946, 2,199, 1,915 | 1,529, 1,697, 1,535 |
| A merge heap without unpredictable branches, and prefetched filter blocks | 1,925, 2,190, 1,890 | 1,389, 1,557, 1,402 |
| A slot's first ids in one array, and compaction in place | 1,768, 2,010, 1,737 | 1,397, 1,559, 1,405 |
| Prefetched hashes of the slots, groups of 32, and loops decoded without serde | 1,548, 1,693, 1,496 | 1,392, 1,544, 1,409 |
| A flushed memtable's chunks are reused | 1,493, 1,633, 1,479 | 1,401, 1,535, 1,404 |

Together that is 29 to 34% less. The history grew by 0.6%, and no stored format changed. On a machine of its own, four replicas took 1,264 and 1,341 ns. We have no such pair for a whole cluster.

## Failures

- **Huge pages for the whole process** gained 14% before these changes and 6% after them in the benchmark. In a cluster at five times the rates the replicas took 2.95 cores with them, and 3.18 and 2.70 in two runs without. A replica grew
  from 203 to 238 MiB. Not adopted.
- **Prefetching the index at each insert** only moved the stall to the prefetch, which waits for its address translation. It helps only in a loop that does nothing else.
- **Delivering slices every 12 ms instead of 4** left the wakeups at 9,700 per second, against 8,600 and 10,100.

## What stands in the way

1. **Each entry is packed twice,** for a buffered run and for its spill, with an unpacking in between. That is about half of the background lane. Buffering plain or lightly encoded rows would need two to five times the memory, and
   [wide offers](packed-wants.md) have none to spare. Not built.
2. **Wakeups.** At five times the rates a replica wakes 400 times per second, and the kernel has a fifth of its samples apart from first page faults. The longer interval did not help, probably because one validation that waits
   makes the machine log deliver every entry at once, to all its replicas, for 100 ms. Retries cause that continuously. Delivering once, and only to the replica that asks, is the next step. Not built.
3. **Address translation.** Offer lookups and the flush's gathering spend most of their samples on prefetch instructions.

Background steps are unchanged at 2,048 entries or more, but take about 30% less time. A flush still sorts its memtable in one step, and 99.9% of the benchmark's polls take less than 0.4 ms while the longest takes 6. That is
probably the allocator returning a spill's input, because with huge pages it took 2 ms.

## When 95% of the proposals clear

`mostly-clearing.toml` has 311,000 changes/s at scale 1 instead of about 69,000. **Twice its rates still fail on 18 cores.** One run, with 6 million offers and 300 feeds, cleared 87,000 loops/s of about 116,000 at a p50 of 117 ms and a p99 of 1,060.
The run was invalid, because the generator's send delay had a p99 of 9 ms.

| Generator | Gateways | Replicas: role; background; log and reads | Proxies | Sequencers and machine logs | Total |
|---|---|---|---|---|---|
| 6.0 | 4.3 | 2.1; 1.8; 0.3 | 1.0 | 1.0 | 16.4 of 18 cores |

The machine is full, and no function has more than 4% of it. A loop writes seven history entries, so the replicas' largest item is again the double packing. The gateways spend 44% in the kernel, presumably on 300 feeds that each have
the changes of scale 9. We have no run of this workload from before the changes, or on 32 cores.

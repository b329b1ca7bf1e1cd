# The proxy's CPU time

## Problem

The proxies were the first role to saturate [at scale 7](wide-path-on-real-machines.md). Each further proxy also costs the caches, the log servers and the storage machines packets, so at
[scale 20](scale-twenty.md) their number matters twice. The aim was half of the CPU time. **We reached 18% less for the whole process, and 22% less in user space.**

## Roofline

At scale 10 on one-core servers (`e0fbd5f0`, 15 proxies, three partitions), a proxy validated 43,000 requests/s.

| Per validation | Measured, us | Limit, us | How the limit was counted |
|---|---|---|---|
| The tunnel and the kernel's network stack | 4.9 | 4.4 | 420 bytes at 5 ms per MB, and 1,000 packets/s at 100 us |
| The process | 4.2 | 0.9 | About 100 varints at 25 instructions, the rules, 11 cache lines in sequence, and TLS |

So more than half of a proxy's machine is in its bytes and packets, and a process without any cost would not halve it. Of the bytes, 41% are the three copies of the candidates.

The profile of the process was flat. No function had more than 7%, and the first five all waited for memory. A request took 540 bytes, its legs 150, and its observations 190 per check.
Each of the three stages of a request began after a round trip, when those had left the CPU's cache.

## Steps

`proxy_benchmark` runs the role without a transport. It gained the modes `partitions` and `unfiltered`, and now keeps three batches in flight. The host had a load average of 30 to 130 on 32 cores, and equal runs
differed by a factor of two. Cells have the best of five alternating runs in ns per request, and then Callgrind's instructions and mispredicted branches.

| Each includes those above | Own cache | Partitions | Partitions, no stale filter |
|---|---|---|---|
| `e0fbd5f0` | 1,730; 11,400; 67 | 1,470; 10,500; 52 | 1,250; 10,500; 48 |
| 1. Codecs by hand, verdicts without decoding, and a pool of 8,192 requests with prefetching | 920 | 1,200; 8,000; 33 | 810; 8,200; 32 |
| 2. Requests wait encoded, the pool has 64, and buffers are sized from the previous tick | 870; 10,100; 45 | 930; 10,100; 33 | 880; 10,100; 29 |

- The codecs write the bytes of the derived ones, so the gateway is unchanged, and a random test compares the two. With the other parts of step 1, they took decoding from about 2,000 instructions to 1,000.
- A candidate that commits against its validated states needs no decoding for its verdict. The batch keeps a cursor to each candidate for the others.
- In step 2, a usual request waits as 72 bytes that refer to its submission, with 24 bytes per leg. It is decoded again in each stage, into memory that the previous request has just left.
  That gives back the saved instructions. It also takes a waiting loop from about 1,800 bytes to 350, which matters in an overload.

The benchmark overstates the gain, because its memory stays in the cache. So we also ran two local clusters **at the same time**, with `folkring.toml` at scale 1, a tick of 25 ms, one stripe, four partitions and
one stale filter among three gateways. Cells have the proxies' user time in ms per second.

| Pair | `e0fbd5f0` | The other | us per validation, whole process |
|---|---|---|---|
| Step 1 | 258 | 252 | |
| Step 2 | 263 | **203** | 5.00 against 4.06 |
| Step 2 | 271 | **211** | 4.92 against 4.06 |

A pair with the first half of step 2 is omitted, because both clusters fell behind. It had 6.5 against 5.6 us. A proxy with its own cache was not compared on real processes, so the capacity model keeps its cost.

## What failed

| Attempt | Result |
|---|---|
| A large pool with prefetching | The benchmark gained, and real processes gained nothing. The time moved to the prefetch instructions, which stall when the miss buffers are full. The number of lines had to fall. |
| Sorting that pool by address once per tick | No gain in the benchmark |
| Huge pages for the heap | 15 to 20% in the benchmark with the large pool, and 7% on real processes. One such fault takes [6 to 9 ms](background-work.md) on small machines, and step 2 removed most of those misses. |

## What remains

Of the process, wake-ups are 14%, decoding submissions 7%, decoding answers 7%, writing checks 5% and copies 5%. Fixed-width legs would save about 6% of the instructions, by our count. A second path that answers a
usual commit without rebuilding its request would save the third decoding, but it would repeat the rules for responses.

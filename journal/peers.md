# Comparing with PostgreSQL, Redis and etcd

## Problem

A comparison is worth only as much as its slowest driver is fair. An earlier closed-loop study on 8 cores had
reached 146,000 (PostgreSQL), 119,000 (Redis) and 34,000 (etcd 3.5) batched requests/s, and 28,000, 50,000 and
23,000 unbatched. The drivers in `benchmarks/peers` must also serve a feed in revision order, face an open-loop
generator, and pass the full history check.

## Getting one order out of each peer

- **Redis:** a counter in the Lua function, and one stream entry per call.
- **PostgreSQL:** a sequence, drawn while the row locks are held. Transactions commit out of that order, so every
  drawn revision gets an entry, even that of a duplicate that lost, and the reader waits for gaps to close.
- **etcd:** a batch has one revision, so the driver's watch cache numbers the requests in the order of the watch.

Choices that favour the peers: no checkpoint, vacuum, log rewrite or compaction; no authentication per request;
one want per offer; driver CPU is not charged, which for etcd includes all clearing rules; Redis's feed and
rejections may show writes that are not yet replicated. The book is three offers per request/s, so that the cleared
share (6.6%) is the same at every rate; the fastest system therefore has the largest book.

## First tuning

32-core AMD EPYC virtual machines, single 3-second runs. A pool is connections, requests per call and milliseconds
of batching delay. p99 is the highest of cleared, rejected and edit. Series B had several times the host CPU wait
of series A, and later drivers, so compare within a series only.

| Series | Peer and pool | Offered/s | p99 ms | CPU s per million |
|---|---|---|---|---|
| A | PostgreSQL 24,100,5 | 200,000 | 20 | 84 |
| A | PostgreSQL 48,100,5 | 200,000 | 166 | 104 |
| A | PostgreSQL 32,300,5 | 200,000 | 598 | 99 |
| A | PostgreSQL 64,40,5 | 200,000 | overloaded | |
| B | PostgreSQL 24,100,5; 20,200,8; 14,300,8 | 280,000 | all overloaded | |
| B | PostgreSQL unbatched, 64 and 32 connections | 40,000 | 1,057; overloaded | 317 |
| A | Redis 24,100,2 | 60,000; 100,000 | 12; 307 | 21; 14 |
| A | Redis 16,400,5 | 100,000 | 156 | 14 |
| A | Redis unbatched, pipelines of up to 100 | 30,000; 50,000 | 23; 153 | 42; 30 |
| A | etcd 24,50,2, linearizable reads | 20,000 | 60 | 247 |
| B | etcd 12,100,4, serializable reads, none for posts | 28,000 | 70 | 158 |
| B | etcd unbatched, default and `backend-batch-limit=500` | 14,000 | overloaded; 1,516 | |

- Wrong guess: PostgreSQL's connections should grow with the cores, three per core. Fewer connections than cores
  won. Its profile is flat: no symbol above 5.2% batched, and kernel locks and task switches on top unbatched.
- Replacing its upsert of offers by a plain update was not measured by itself.
- Wrong guess: Redis misses 50 ms at about 60,000/s because `hz 500` makes active rehashing take half of the main
  thread. With `activerehashing no`, six rounds reached 64,000 batched (p99 49 ms) and 29,000 unbatched, against
  56,000 and 32,000. That is within the noise, so it was reverted.

That left Redis at 56,000 batched and 32,000 unbatched requests/s, and etcd at 21,000 and 6,400: far below the study.
Folkring with 2 shards had 645,000 and 649,000, and PostgreSQL 205,000 and 35,000 (commit 202916a, 5 s runs).

## Why Redis and etcd were slow

Single runs of 3 s after 1 s of warmup, four at a time on 6 to 10 cores each and one disk, so differences below about
20% in capacity mean little. Cells are p99 in ms, and CPU s per million requests.

**Redis.** Its latency monitor showed no fsync or command above 26 ms, so the tails were no stalls. They were queueing
at a saturated primary. Our function received about six arguments per request, and Lua interns each argument and
each value that it reads; `luaS_newlstr` is still the top symbol.

| Change | Offered/s | Before | After |
|---|---|---|---|
| One string per call; read a proposal's newest leg first and the others only if it is current; one stream field | 65,000 | 83, 21.9 | 19, 18.3 |
| The same, unbatched | 40,000 | 232, 37.0 | 50, 37.1 |
| Huge pages through `JE_MALLOC_CONF`; with the kernel at `madvise`, `disable-thp no` had done nothing. Unbatched. | 40,000 | 240, 37.1 | 35, 31.7 |
| Three I/O threads (rejected), unbatched | 40,000 | 240, 37.1 | 313, 101 |

The feed moved to a replica, which was not measured alone. Calls of 100, 300 and 800 requests did not differ beyond the
noise. The warmup was also unfair to any system near saturation: the first second clears a quarter more loops than
the steady state, and that backlog drains slowly. At 100,000/s, p99 was 232 ms after 1 s of warmup beside other runs,
and 39 ms after 3 s alone.

**etcd.**

| Change | Offered/s | Before | After |
|---|---|---|---|
| 3.5.16 from Debian 13 instead of conda-forge's 3.4.16 | 25,000 | 416, 193 | 43, 123 |
| The same, unbatched | 8,000 | 320, 661 | 18, 566 |
| Validate against a watch cache, as Kubernetes does, instead of reading | 25,000 | 43, 123 | 20, 93 |
| The same, unbatched and without nesting a single transaction | 8,000 | 18, 566 | 13, 405 |
| The default `backend-batch-limit` instead of 500 (no gain; the default is kept) | 45,000 | 57, 80 | 53, 78 |
| 128 instead of 512 unbatched calls in flight | 24,000 | 176, 207 | 30, 216 |

One cause was in the measurement. We had numbered a request as etcd's revision times 64 plus its index. The generator
keeps submit times in a ring that is sized by the request rate, so these gaps overran it, and stale proposals counted
as missed: unbatched clear efficiency was 0.90 at 22,000/s. With consecutive revisions it is 1.00 at 24,000/s.

## Result

The history of `benchmarks/peers/results/results.csv` has every point: interleaved runs of 4 s
after 3 s of warmup. The first 18 rows are commit 73cc6da, with 84 s of host CPU wait in 303 s. The others are 2f79c75
on another machine of the same type, with 46 s in 295 s. They include the passing batched points of Folkring's defaults,
which had missed at 400,000 and 560,000 in the first series; we did not separate the commit from the host.

| Folkring | Batched, against PostgreSQL's 189,000 | Unbatched, against Redis's 34,000 |
|---|---|---|
| Defaults | 3.0 times | 9.4 times |
| 2 shards | 4.0 times | 13 times |

- etcd now exceeds the study (53,000 and 31,000 against 34,000 and 23,000).
- Batched Redis has the study's CPU cost, 13 s per million, at 83% of its rate. An open loop with random arrivals must stay
  below saturation, which a closed loop need not. Unbatched Redis reaches only 68%, at 38 s against 29; that gap is
  not explained. Against the study's 50,000, Folkring's defaults are 6.4 times as fast.
- The CPU target of 6 s per million requests is missed: 18 s with 2 shards and 26 s with 8. Redis is cheaper.
- With 2 shards, unbatched Folkring failed at 620,000/s (p99 2.2 s, efficiency 0.85), where 202916a had passed at
  649,000 with 47 ms. Batched, 950,000/s cleared half as many loops as 750,000/s. The generator shares the cores and
  had changed too; neither result was diagnosed.
- The rival designs were not rerun; `rival-designs.md` has their figures from 202916a.

## All four on one machine

Until commit 8c4da47 the manual combined Folkring's figures (568673d) from one host with the peers' from others:

| System | Batched requests/s | CPU s per million | Unbatched requests/s | CPU s per million |
|---|---|---|---|---|
| **Folkring**, defaults (8 shards) | **921,000** | 15 | **847,000** | 19 |
| Folkring, `--shards 2` ("tuned" in the plot) | 680,000 | 16 | 720,000 | 20 |
| PostgreSQL 18 | 189,000 | 76 | 28,000 | 397 |
| Redis 8.8 | 99,000 | 13 | 34,000 | 38 |
| etcd 3.5.16 | 53,000 | 75 | 31,000 | 208 |

The manual and `results.csv` now hold one series on one host instead; the rows that are described above are in the file's history. Its
ratios to the fastest peer are lower: 3.8 instead of 4.9 batched, and 13 instead of 25 unbatched. That host became contended during
the unbatched half.

To see whether Folkring had regressed, we alternated 395b2c6 and 8c4da47 at 820,000 batched requests/s on another host, three times each. Both missed, with
clear efficiencies of 0.41, 0.60 and 0.88 against 0.55, 0.87 and 0.91. So the difference is the host. CPU per million requests was
15.4 to 17.1 s against 15.9 to 17.3: in overload, the 6% of link-time optimization did not show.

## Redis and its 119,000 requests/s

The series of commit 8c4da47 gave Redis 53,000 batched requests/s at 25 CPU s per million, against the study's 119,000 at 13.
We reran the unchanged driver at 9e65e6d, and sampled the primary's main thread in its busiest 3 s. One run each:

| Offered/s | Cores for Redis and the driver | p99 ms | CPU s per million | Primary's thread busy |
|---|---|---|---|---|
| 55,000 | 32 | 14.5 | 13.7 | 57% |
| 70,000 | 32 | 27 | 13.0 | 66% |
| 88,000 | 32 | 18 | 13.3 | 84% |
| 119,000 | 32 | 212 | 12.5 | 94% |
| 88,000 | 8, as in the study | 29 | 12.8 | 80% |
| 119,000 | 8 | 91 | 12.0 | 92% |

This driver costs Redis no more CPU than the study's, so the 53,000 belonged to a host on which each request cost twice as much.
In the last row Redis served the 119,000 requests/s and cleared the usual 6.6% of them. That is the capacity of its one thread. A closed loop can
run there with a bounded queue, whereas random arrivals queue for more than 50 ms. No rate between 88,000 and 119,000 was run,
so the manual's figure understates Redis by less than 26%.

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
- **etcd:** a batch has one revision, so a request's revision is that times 64 plus its index in the batch.

Choices that favour the peers: no checkpoint, vacuum, log rewrite or compaction; no authentication per request;
one want per offer; driver CPU is not charged, which for etcd includes all clearing rules; Redis's feed and
rejections may show writes that are not yet replicated. The book is three offers per request/s, so that the cleared
share (6.6%) is the same at every rate; the fastest system therefore has the largest book.

## Tuning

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
  56,000 and 32,000. That is within the noise, so it was reverted. **The cause of those tails is not known.** Redis
  still answers everything at 80,000 to 100,000/s, at the earlier study's CPU cost, but with p99 above 120 ms.
  Larger calls (400) had about half that tail in overload, but were not tried near 60,000/s.
- Unbatched etcd reaches about a quarter of the earlier study. conda-forge has only 3.4.16, and the study used
  3.5.16; whether the version explains the gap was not tested.

## Result

Commit 202916a, five or six interleaved runs of 5 s for each system and mode (four for unbatched two-phase commit),
in `benchmarks/peers/results/results.csv`. Folkring sustains 645,000 batched requests/s, 3.2 times PostgreSQL's
205,000, and 649,000 unbatched, 18.5 times PostgreSQL's 35,000 (13 times the earlier study's best, pipelined Redis).
Folkring's unbatched requests are single messages on a gRPC stream, not unary calls or HTTP.

The CPU target of 6 s per million requests is missed: 21 s at the highest passing rate and 19 to 20 s in overload,
which is no better than Redis. The total grows only from 13.0 cores at 300,000/s to 13.7 at 645,000/s, so at these
rates the cost is mostly per batch and per wake-up, over many processes, and not per request.

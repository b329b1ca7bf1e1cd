# Validating from a cache in the proxy

## Problem

Every write went from its proxy to one replica of each touched shard and back before the leader saw it. That is two network hops
and two local ones, and packets in every tick between each proxy and each storage machine of its zone. A skeleton of the path
without this round and with an early sync was 2-5 ms faster at the median on one-core servers.

A proxy now follows the committed log, and answers the same checks as a replica at its own position. The certifier and the
proxy's decision rules did not change. The cache helps the p99 only if nearly every request hits, so it must hold the whole book:
60 million offers at scale 10, on a machine with 4 GiB.

## Result

`folkring.toml` at scale 0.1 ran for 40 s on a local cluster. After the load of the book, the proxies validated 145,023 times, and
1,344 validations (0.93%) went to a shard. Of those, 1,271 lacked only the id, and 73 were repetitions that the certifier had
requested. No offer was missed. The workload repeats 1% of its requests on purpose, and only a shard has their stored results.

The times below come from `proxy_benchmark`, on a 32-core virtual machine with a load average of 40 to 140. Equal runs differed by
up to 40%. Offers are drawn uniformly, so every lookup misses the CPU's caches and its TLB.

| 60 million offers, one run each | Proxy CPU per request | Per change of the log | Bytes to and from shards per request | Resident |
|---|---|---|---|---|
| No cache | 1.52 us | | 93 | 32 MB |
| Text ids | 1.69 us | 0.43 us | Only the id check | 2.36 GB |
| UUIDv7 ids | 2.11 us; 1.26-1.69 us with 6 to 20 million offers | 0.58 us; 0.36-0.47 us | 0 | 2.46 GB |

An offer takes 35 bytes, its index entry and the free space included. **Two goals were missed.** Following the log should have cost
under 0.2 us per change. At 0.4 us, the roughly 650,000 changes/s of scale 10 take a quarter of each proxy's core. And the proxy's
own work per request did not fall: a lookup costs about what encoding a check and decoding its answer did. The saving is in packets,
hops and the shards' CPU. No single allocation or move of a request had more than 1% of the profile, so boxing stayed.

## The offer table

[Another table](cache-rows.md) has since replaced this one.

| Layout | Bytes per simple offer | Why not |
|---|---|---|
| The shards' `OfferStore` | Over 72 | 4.5 GB |
| `hashbrown` with 32-byte entries | 38-75, computed | Capacities are powers of two |
| Open addressing with 32-byte entries, growing by an eighth | 39, computed | An offer that was edited and then filled, or has a reference or a second want, needs a second store |
| Pages indexed by post revision | About 33, computed | Warming arrives by slot, so each insert would move kilobytes |
| **Partitions of variable-length records with a hash index** | **35, measured** | |

A partition is at most 512 KiB. One compaction drops superseded and long-closed records, resizes it and evicts, so no step handles
more than about 12,000 offers. Partitions are chosen by offer id and not by slot, because one member can own a million offers.
Each takes a pseudo-random 12-27% of free space; with equal shares they would all be compacted in the same ticks.

The first index probed 4-byte entries linearly, and ids were in `FxHashSet`s, whose control bytes cannot be prefetched. One load in them
was a quarter of the lookup. Groups of 16 entries in one cache line, together with plain id tables that are prefetched and never rehashed,
gave 0.42 and 0.36 us per change against 0.49 and 0.48 in alternating runs with 20 million offers. They were not measured apart.
What remains is mostly address translation, then compaction.

A page of 2,000 offers takes 0.7-0.9 ms on average, and 1.2-2.1 ms at p99. Single steps of 5-26 ms appeared during warming and just
after it. We suspected a compaction, but it is mimalloc, which returns all freed memory at once after a delay. With
`MIMALLOC_PURGE_DELAY` at 0 or -1 the longest step was 2.9 ms. The default stayed, because a warming proxy is avoided anyway; a bulk
load can cause the same pause.

## Ids from before the cache started

A client with a fast clock can commit an id whose time lies after the cache's start. The first plan was to replicate time ranges
of such ids in the sequencers' state. That would have needed a new stored record, and would have known nothing about the log of release
0.1.0 or about a restored backup. The history files already record the times of their ids, to skip their filters. So each page carries
the replica's ranges, and the cache treats them as unknown. Only the memtables needed a new field.

The ranges are bounded, and the two with the smallest gap are joined. A few ids that are scattered far into the future can therefore
cover the present for a proxy that starts later. Its id checks then go to the shards, which costs time but no correctness.

After the log time is set back, every new id would lie before the filter's floor. Lowering the floor needs the dropped times, so the cache
simply starts again, as it does in a new log generation.

## Pages

Pages travel as validation checks and not as snapshot queries. A query's reply has no position, so a page from a forked replica
would have been passed on under the cache's proven position. It also lacks `terms_version`. Answers to ordinary misses are not installed:
a cache that holds the whole book has no use for them, and they would need the same bookkeeping as pages.

## Misses

A round costs the same packets for one check as for a thousand. With more than eight hits per miss, misses are collected for four
ticks. In the simulator, 100 ticks of 30 posts with one miss each needed 20-30 rounds, and with 10 or 30 misses one per tick.
The leader got one batch per tick in every case, because a miss's candidate leaves by itself only if its tick had no batch. The retry of a
committed write used to be validated again after its round trip to the leader; it now keeps the stored result.

**A cancel-all never uses the cache.** It checks two ids, a reservation and a completion, which one replica answered at one revision.
With the reservation from a shard and an older absence of the completion from the cache, a retry would have closed offers that were
posted after its result. We found this by reading; it was not among the hazards that we had listed beforehand.

## Checks

The model has ten guards and 67,300 states, and a counterexample without each guard. After every poll of a proxy, the simulator compares
a sample of its cache's answers with the committed log. Seven guards were also removed from the code, one at a time. Six made a scenario
fail. The seventh, waiting for a named version before the lookup, only saves work: the decision rules also send such a request back.

## The rules in detail

This is the behaviour at commit `63c583f4`.

The [cache](../crates/folkring-cache/src) saves a round trip to the shards. Each proxy follows the committed log, and
keeps all open offers and those that closed in the last 15 s. Its answers hold at its position in the log, and the leader certifies
them like a replica's.

The cache must also prove that a request id is new, without holding all ids. A UUIDv7 contains its creation time, so the cache
keeps fingerprints of the committed ids whose time is in the last 30 s. An id from that period without a fingerprint is new.
The clients generate such ids by default.

The shards answer what the cache cannot: any other id, the retry of a committed write, a cancel-all, and everything while the cache
lags. Asking them costs the same packets for one request as for many. So when fewer than one in nine requests miss the cache, the
proxy collects those for up to four [ticks](../docs/architecture.md#batching). No other request waits for them.

Plan for [43 bytes](cache-rows.md) per simple offer, and 8 for each further want. The cache uses at most `proxy_cache_bytes` (2.5 GiB; 0 disables it), and at most two thirds of the
machine's memory, or a quarter if other roles run there. Beyond that it evicts arbitrary offers. It takes its memory as the book grows, in huge pages. While its index
grows, it briefly needs up to a sixth more.

A starting proxy copies the book from the shards, in pages of about 2,000 offers and as [background work](../docs/architecture.md#background-work). It serves correctly meanwhile,
but gateways prefer it only when it has finished.

An `EXACT` proposal that names the same versions as one of its proxy's candidates waits for that candidate's result, because it will probably lose. If that candidate is rejected, the proposal proceeds.

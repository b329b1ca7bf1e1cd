# Millions of offers expire at one instant

## Problem

Each replica reported up to 164,000 due offers per second and started again every 300 ms. A backlog older than 600 ms made all three replicas do
so. The proxies queued the copies, so 500,000 offers stopped clearing for 11 s, and 2 million made half of the cancels fail.

## Options

| Option | Judgement |
|---|---|
| The proxy acknowledges each notice | It needs a new message, and the log already tells the replica which offers have closed. Not built. |
| The replica's background budget sets the rate | Most of the cost is on the proxy, the leader and the other replicas, whose load it does not see. Not built. |
| A fixed rate, oldest first | An ordinary offer would wait a minute behind the backlog, and a cluster whose every post expires could fall behind forever. |
| A window, and a rate that includes the rate of new expiries, from both ends (chosen) | |

The rate of 32,000 per second is about one scale-1 load of transactions. It was not tuned. A shard gets at least 4,000, because one member's
offers are all on one shard. A replica takes over when the *earliest* due offer stays open. Watching the latest one too would make all three send
whenever offers become due faster than the rate.

## Measurements

Single runs on a loaded host. With 2 million offers on 4 cores, the expiry took 63 s. All 200 cancels and 466 posts succeeded, the slowest in 90 ms.
The three proxies together grew from 462 to 623 MiB, caches included; the old release grew from 54 to 2,488 MiB. `clearing-first.md` has the effect on clearing.
In the simulator, 48,000 offers are each reported exactly once, by one replica.

The scan after the log time was set back still sends from all three replicas, at up to 20,000 offers per second each.

## A smaller window

`benchmarks/heavy_work.py` showed two faults on a local cluster with 8 shards on 3 cores, at scale 0.2.

- **The first second had a p99 of 471 ms.** Each shard had stored tokens for 4,096 offers, so all together reported a second's expiries at once. A
  shard now stores the tokens of one `shard_tick`.
- **When other work saturated those cores, the median p99 was 453 ms, and 12,982 attempts failed,** while the expiry still ended in 17 s. So there was
  no backpressure. The windows together held 32,768 offers, and after a timeout the 24 replicas repeated up to 41,000 per second (derived). The window is now
  the rate of one tick, plus the offers that have recently received an expiry, and an eighth of that after a timeout.

Three alternating runs of each version, at load averages of 36 to 56, did not saturate the cores. Only the simulator's scenario therefore covers the second fault.

| Version | Median p99 as a multiple of the quiet one | Worst second's p99, ms | Duration, s |
|---|---|---|---|
| `8d41cbc` | 1.83, 2.09, 1.70 | 183, 166, 241 | 16 |
| `cdf73cf` | 1.66, 1.86, 2.05 | 163, 102, 85 | 16 to 17 |

The median did not improve. At this scale, the expiries are five times the other transactions.

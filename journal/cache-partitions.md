# Cache partitions, and write gateways without the log

## Problem

Each proxy followed the whole log and held the whole book, and each write gateway followed the log for its stale filter. Neither cost falls with more machines.
At scale 20 the book needs 5 GB, and with 16 wants it needs 0.9 GB at scale 1. [The design](wide-path-design.md#5-cache-partitions) specifies the remedy. This page records
where the code differs from it, and why.

## Costs

`folkring.toml` ran at scale 0.5 on a local cluster with a tick of 20 ms and four partitions. The host had a load average of 50 to 85 on 32 cores, so the CPU times are high
and differ by a third between equal runs. The counts are exact. Each row is one run of 15 s. One of the three gateways had a feed, and so always followed the log.

| Layout | Proxies, cores | Caches, cores | Validations/s | Checks/s, all copies | Lookup MB/s, all copies |
|---|---|---|---|---|---|
| Inline | 0.18 | | | | |
| Partitions, both copies asked | 0.16 to 0.18 | 0.17 to 0.18 | 21,300 | 140,000 | 2.6 |
| That, with two of three gateways not following the log | 0.24 to 0.30 | 0.22 to 0.28 | 36,900 | 324,000 | 6.5 |
| Partitions, one copy asked, rows copied | 0.22 | 0.18 | 21,500 | 71,000 | 1.7 |

At this size, wakeups and following the log are most of a cache's time, so the last row shows its gain only in the counts. The cleared p50 was 24 to 29 ms with partitions.

| Step, each including those above | Instructions per check in a cache | Bytes per check, both ways | Copies asked |
|---|---|---|---|
| `Check` and `Answer` through serde | Not measured | About 38, computed | 2 |
| Varints of differences, written by hand | 1,220 | 18.5 | 2 |
| One copy, and a hedge | | | 1 |
| The answer copies the row's bytes, and the prefetch pass hands on the row | **459** | 23.6 | 1 |

Instructions are from Callgrind on `cache_benchmark`. With 60 million offers a check takes 147 ns on the loaded host, with 16 wants 236 ns, and with 64 wants 400 ns.

## One copy or two

The first version always asked both copies, as the best run of [the skeleton](wide-skeleton.md) had. On 100 one-core servers at scale 7, without stale filters and with serde, the four caches
were saturated and the cluster collapsed. A proxy now asks the nearest copy, and hedges by [the common rule](standing-alternatives.md). If the hedge wins, it prefers the winner for `health_timeout`.
So a slow spell costs one late round every few seconds. A survivor takes both halves of the load, and must be sized for that.

We lost something. With two replies, a proxy could make each copy wait for the revision that the other had shown, which excluded a lagging copy within a tick and without a timer.
Now only the floor of two heartbeats does that. A tighter floor would make every lookup wait for the log, while an old answer only costs the leader a candidate.

## Waiting for a revision

A request can need a revision that the partition lacks: a rival's verdict has just arrived, or it is a dry run. If a part waited for the highest such revision, those few would delay all others in
most ticks. So it waits for the **lowest**. A request whose answers are too old goes into the next round, and that part waits for it. An idle cluster has one request per round, which waits
at once. About 1.5% of the validations came back this way.

## Deciding a round

At first each reply was decoded on arrival into its requests' observations, which take 200 bytes each. They were allocated, filled, read and freed in four passes over more than a megabyte.
Now the replies stay encoded until the round is complete, and each request reads its answers in order and is decided at once. That also removed the table of targets. The price is that a late
partition delays the whole round, but a loop touches most partitions anyway. We could not measure this step alone on the loaded host.

## Write gateways without the log

The design sent the clock, the map version and the stable revision in `Responses`, and feeds elsewhere. But an idle gateway gets no responses, and must still learn a revocation or a quota.
And a client behind a load balancer cannot be sent elsewhere. So such a gateway **subscribes to no slot**. It receives one header per entry, which is 50 packets/s whatever the load, and every rule about
revocations stays as it was. When a feed opens, it subscribes to the whole log again, and the subscriber reads the gap from the log like any late one.

**It rarely pays.** Without the filter, proxies validate 2.1 times as many requests and caches get 3.2 times the checks, extrapolated from the table. That is about 0.45 cores per unit of scale. By the
[capacity model](capacity-model.md), following the log costs each gateway and its source 0.023 cores per unit of scale. The two are equal at about 20 write gateways. At scale 0.5 the saving was below the noise.

Two things get worse on such a gateway. Every stream of member events makes it follow the log, so a cluster with many of those gains nothing. And it cannot tell the age of a listing's revision, so it treats every listing as about to expire.

## Gateway and proxy on one machine

The skeleton put a proxy on each gateway's machine, which saves a hop of about 1 ms and four packets per tick. We computed this rather than measured it, because loopback does not show the cost of packets.

| Scale 20, 8 partitions, a tick of 20 ms | Proxies | Packets/s at one copy | Packets/s for lookups at one proxy |
|---|---|---|---|
| Separate machines | About 25 | 1,250 | 800 |
| One proxy per write gateway | About 50 | 2,500 | 800, beside the clients' packets |

Each proxy also sends a body to three log servers per tick. So sharing saves 200 packets/s per gateway, and adds more than 1,000 for every second one. The roles stay on separate machines.

## Guards

Each was removed in turn, and the named scenario of `validation/partitions.rs` or `validation/write_gateways.rs` failed.

| Guard | Scenario |
|---|---|
| `IdNoOlderThanCause` | `retry_of_a_cleared_loop_is_not_stale_when_the_partition_of_its_id_lags` |
| `UnknownBeforeCopy`, for times | `id_that_committed_before_a_partition_copied_its_slots_commits_once` |
| `UnknownBeforeCopy`, for slots that the page's replica serves and the partition does not | Nearly all, through the simulator's comparison with the log |
| `CacheOfOwnGeneration` | `answer_from_a_lost_log_rejects_nothing` |
| `DryRunAfterReadRevision` | `lagging_partition_hides_no_cancel_from_a_dry_run` |
| A copy refuses while it fills | `copy_that_is_still_filling_does_not_send_checks_to_the_shards` |
| A skipped entry empties the stale filter | `retry_of_a_loop_that_the_gateway_has_skipped_is_not_stale` |

The generation needed no new code, because the proxy already checks the positions of all observations. The scenario's first version passed without that check; it had paused the proxy, which probably made the gateway use another.
The rule that candidates from shards get a body of their own is unnecessary, because the keys kept a validation revision per candidate.

## The rules in detail

This is the behaviour at commit `63c583f4`.

Once per tick, a proxy sends each touched partition its checks. It asks the nearest copy, and the other one too if the first refuses or is late. A copy refuses until it has
copied its slots. It answers only when it has the commit revision that the proxy knew 120 ms earlier, so a lagging copy counts as late. If neither answers, the shards validate.
A put goes directly to its shard, which alone knows the key.

The partitions answer at different revisions. So a proxy rejects a loop only if its id was absent at a revision no older than the cause, and otherwise lets the leader check
the id. A dry run needs every answer at its read revision. The load of the busiest partition travels with the proxy's batches to the leader.

At the highest scales, write gateways receive only the header of each log entry, which has the cluster map, the clock and the stable revision. They then filter no stale
proposals, and the partitions get 1.6 times the checks. While a client reads the feed or the console through such a gateway, and for 10 s afterwards, it follows the whole log.

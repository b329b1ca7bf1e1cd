# The narrow write path on real machines

The goal was a cleared p50 of 16 ms and a p99 of 30 ms on 100 unsorted one-core servers. **We missed both.** The median fell by about 45%, and the
best runs reached 17 and 35 ms. Figures here are the cleared p50/p99 in ms at scale 1, with TLS and the shipped client.
`docs/scaling.md` has the final runs.

## The skeleton first

A skeleton is a C program that runs only the path's messages, syncs and CPU costs. The design had a collector that merges the storage machines'
reports. We compared return paths on 32 servers, with 18 gateways, 3 proxies, 2 storage groups and a tick of 5 ms, in four runs of 10 s each.

| Return path | Runs |
|---|---|
| A collector | 15.4/32, 13.4/25, 16.6/51, 13.5/40 |
| Reports go to the leader | 13.6/28, 13.3/27, 15.6/46, 13.5/30 |
| Followers merge the reports | 14.4/37, 14.5/46, 16.0/47, 13.6/28 |
| The same with a tick of 4 ms | 13.8/32, 14.4/60, 13.8/47, 12.3/30 |
| The leader feeds storage and receives its reports | 13.2/35, 13.6/44, 13.7/37, 12.0/26 |
| The same, but storage syncs after the commit | 15.3/44, 16.6/92, 14.9/42, 13.7/30 |

The collector won nothing at this size, so we did not build that role.

## Each step

Runs of 20 to 30 s on 100 servers. The rows are from more than one set of machines, so differences of 1 or 2 ms mean little.

| Commit | Step | Result |
|---|---|---|
| 40315b4 | Release 0.1.0, with the new generator | 34.8/67 |
| bf50b21 | Narrow layout, a tick of 7 ms, cache turned off | 32.1/55; validation takes 7.8 ms |
| | With the [cache](proxy-cache.md) | 24.1/45; validation takes 0.8 ms |
| | With the first [derived tick](derived-tick.md) | 27.1/50 |
| eadad1c | [Machine log](machine-log.md), synced while Raft commits | 20.1/40 |
| 6745e6a | Later tuning, with two storage groups | 20.6/37 |
| | The same, but syncing after the commit | 24.3/48 |

Both shortcuts won, so both stay.

## Further attempts

Each followed the largest stage of the run before it. The rejected ones are in [`experiments/`](../experiments/write-path-variants/README.md).

| Bottleneck | Attempt | Result | Decision |
|---|---|---|---|
| Feed lag and `client_queue` | Immediate commit notices, and a smaller client margin | 21.5/59; the leader had 4,900 packets/s | Rejected |
| `durability`, 2.5 ms | The leader feeds both storage groups | 19.2/46 | Rejected |
| The same | One group with 8 shards | 16.8/38; storage 67% busy | |
| Storage CPU | One group with 2 shards, and 18 write gateways | 17.3/35; storage 42% busy | The default |
| The same | One shard and two proxies | 16.9/37 | No gain |
| `tick` | Four proxies and a tick of 5 ms | 16.8/37 | No gain |
| The barrier over gateways | 15 write gateways | 17.3/33 | No gain |
| The leader's packets | One connection between two sequencers instead of two one-way ones | Removes about 750 TCP acknowledgements/s | Kept; not timed alone |
| `commit` p99 of 15.5 ms, with two slow followers | Move a follower to a spare machine | `commit` p99 of 8 to 9 ms on the same machines | Kept |

## Distance from the skeleton

The skeleton reports only the total, so we cut its graph after each stage and ran each prefix for 5 s, with a tick of 5 ms. It used the machines
of the product's run on 30 servers. Its column has differences of medians, from the four client machines whose path had no stall of seconds. The
product's column has sums of its stages' medians.

| Stage | Skeleton | Product | Distance |
|---|---|---|---|
| Client to gateway and back, with the wait for the tick | 4.0 | 9.3 | **5.3** |
| Proxy: round trip and validation | 4.9 | 4.5 | -0.4 |
| Leader: round trip and ordering | 3.4 | 2.8 | -0.6 |
| Raft commit | 5.5 | 5.3 | -0.2 |
| Durability | 2.1 | 0.0 | -2.1 |
| Median of the total | 19.9 | 26.5 | 6.6 |

Medians do not add up: the product's stages sum to 21.9 ms, and the other 4.6 ms come from their skew. The skeleton itself would have missed 16 ms
on these machines. The one stage with a clear distance is the first. There the product derived a tick of 8 ms, because its machines also serve feeds and
apply real writes, and its client holds a write for 2.5 ms to send one message per tick. A client that sends at once would remove that wait,
but more than 300 clients would then exceed the gateways' packet budget.

## Wrong guesses

- **That the fewest storage machines are simply best.** They win 3 ms at the median. We chose that default from quiet runs of 20 s, and saw only
  later that it [leaves little reserve](faults-on-real-machines.md). Storage was 49 to 55% busy in full runs, where the cost model says 42%.
- **That map changes cause the alternating p99 of single seconds.** It follows a disturbance of this network every 2 s.
- **That the leader is a voter like any other.** The first rule for moving sequencers moved each leader in turn, because leading raises a
  machine's own delay. That commit, 6f08713, had 20.4/74 in an invalid run, with seconds of 212 ms. It is also the only one that completed
  `hot-herd.toml`: 19.1/44, which passes, against 35.1/81 for release 0.1.0.
- **That generators can be screened.** We used the 10 of 16 with the least stolen time. Minutes later some of the chosen ones lost 40%, and the others were
  quiet.
- **That a second cluster is free.** To save time we ran 100 more servers beside the alternating runs. Release 0.1.0 had 62 ms without them, 93 ms while
  they were being started and 143 ms beside them. They probably shared physical hosts.

## Figures of commit 1cc25c2

These stood in `docs/scaling.md`. Scale 1 then had one storage group, and nine or ten generators supplied the load.

The workload is `folkring.toml`, whose limit for the three p99s is 50 ms. Times are in ms. The runs of the two versions alternated.

| Servers | Case | Seconds | Loops/s | Cleared p50 | p99 | Rejected p99 | Cancel p99 | Feed lag p99 | Send delay p99 |
|---|---|---|---|---|---|---|---|---|---|
| 100 x 1 core | Release 0.1.0 | 120 | 8,300 | 36 | 62 | 46 | 61 | 55 | 1.3 |
| | | 120 | 8,300 | 39 | 93 | 63 | 86 | 74 | 1.5 |
| | | 120 | 8,300 | 50 | 143 | 95 | 123 | 108 | 1.8 |
| | Scale 1 | 120 | 8,400 | 22 | 53 | 36 | 56 | 59 | 1.7 |
| | Scale 1, passed | 120 | 8,300 | 20 | 45 | 29 | 48 | 65 | 1.1 |
| | Scale 1 | 120 | 8,400 | 21 | 167 | 212 | 210 | 227 | 13, invalid |
| | `--same-terms` | 30 | 15,900 | 23 | 69 | 41 | 98 | 73 | 1.4 |
| | Only 8 legs | 30 | 7,200 | 21 | 89 | 94 | 101 | 129 | 5.9, invalid |
| | `--text-ids` | 30 | 8,200 | 31 | 72 | 54 | 75 | 90 | 1.7 |
| | Scale 3 | 60 | 23,700 | 45 | 240 | 303 | 322 | 3,523 | 16, invalid |
| 30 x 1 core | Scale 1 | 120 | 8,300 | 27 | 75 | 60 | 85 | 196 | 3.0, invalid |
| 9 x 8 cores | Scale 1, passed | 60 | 8,400 | 13 | 27 | 18 | 27 | 33 | 1.3 |
| 3 x 8 cores | Scale 1 | 60 | 8,400 | 17 | 42 | 34 | 46 | 57 | 2.6, invalid |

Clear efficiency was at least 0.995 in every run. The 8-core hosts ran the slightly earlier commit `6f08713`. The passing run on
100 servers spent its time in these [stages](../docs/monitoring.md#where-a-writes-time-goes):

| Stage | p50 | p99 |
|---|---|---|
| `client_queue` | 1.9 | 7.7 |
| `client_network` | 2.7 | 10.9 |
| `admission` | 0.1 | 1.0 |
| `tick` | 2.1 | 7.3 |
| `proxy_network` | 2.4 | 10.2 |
| `validation` | 0.7 | 4.6 |
| `leader_network` | 1.8 | 8.8 |
| `ordering` | 0.9 | 4.7 |
| `commit` | 3.4 | 9.2 |
| `durability` | 0.4 | 9.1 |

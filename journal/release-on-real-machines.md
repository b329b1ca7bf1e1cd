# Release 0.3.0 on real machines

These runs answer [the last questions](scale-twenty-on-real-machines.md#questions-for-the-releases-cluster). The build is `b5c5b670` with `--release`, which has the release's server code. One cluster of 410 one-core servers and 90 two-core
generators ran them all, and shrank between them. [The manual](../docs/scaling.md) has their latencies. No run had a violation or an unverified event. The median generator lost 8 to 10% of its time, and the worst about 60%.

## The base load does not depend on the cluster's size

| Servers | Stall-free p99 of three runs of 30 s, in ms | Of all requests | Map changes |
|---|---|---|---|
| 410 | 37.6, 45.6, 37.9 | 51, 67, 54 | 5, 10, 8 |
| 100 of those | 44.3, 40.2, 40.7 | 75, 63, 62 | 2, 6, 6 |

The ratio of the means is 0.97, against a target of 1.2. The two sizes ran one after the other, not alternately. **The target was for 1,000 servers, which we could not have.** The target of 40 ms on 100 servers is missed by
0.2 to 4.3 ms. The previous build had 50 on other hosts, and no change since then aimed at this figure, so we claim no gain.

## Where the time goes

| In ms and stall-free | Scale 1 on 100, second run: p50 | p99 | Mean of the slowest 2% | Scale 10 on 200: p50 | p99 | Mean of the slowest 2% |
|---|---|---|---|---|---|---|
| `generator` | 0.3 | 3.9 | 6.6 | 0.3 | 7.1 | 12 |
| Waiting for a tick: `client_queue`, `tick` and `ordering` | 2.1, 2.0, 0.7 | 7.7, 7.2, 4.3 | 4.3, 3.6, 1.9 | 6.1, 3.6, 3.0 | 15, 13, 16 | 8.5, 5.7, 5.6 |
| `client_network` | 2.8 | 12 | 8.2 | 4.0 | 26 | 17 |
| `admission` | 0.1 | 0.9 | 0.3 | 0.3 | 3.1 | 2.2 |
| `proxy_network` | 2.2 | 7.9 | 8.6 | 3.3 | 12 | 9.9 |
| `validation` | 0.8 | 3.8 | 2.6 | 5.6 | 16 | 9.4 |
| `leader_network` | 1.7 | 5.3 | 4.6 | 10 | 35 | 30 |
| `commit` | 2.9 | 5.1 | 3.0 | 3.1 | 6.9 | 3.5 |
| `durability` | 1.9 | 5.5 | 3.3 | 13 | 44 | 36 |
| A cleared loop | 19.8 | 40.2 | | 56.8 | 124 | |
| The limit: four idle round trips of 1.9, half a tick and a sync | 11.4 | | | 14.3 | | |
| The same with the wide path's eight round trips | | | | 22 | | |

| Median machine, in % | Computing | System calls | Network | Stolen | Idle | Run queue | Packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|
| **Scale 1:** leader | 12 | 6 | 35 | 1 | 46 | 17 | 4,000 | 10 |
| Proxy (3) | 12 | 3 | 23 | 1 | 60 | 11 | 2,400 | 5 |
| Write gateway (18) | 13 | 4 | 30 | 1 | 50 | 16 | 4,000 | 4 |
| Storage (6) | 16 | 5 | 13 | 4 | 63 | 19 | 600 | 2 |
| Feed gateway (52) | 7 | 2 | 15 | 5 | 70 | 6 | 1,800 | 5 |
| **Scale 10:** leader | 19 | 5 | 29 | 1 | 45 | 17 | 3,400 | 13 |
| Log server (15) | 16 | 6 | 30 | 2 | 44 | 18 | 3,400 | 28 |
| Proxy (15) | 14 | 3 | 19 | 2 | 61 | 9 | 2,200 | 19 |
| Cache (6) | 16 | 3 | 21 | 4 | 57 | 12 | 2,000 | 17 |
| Write gateway (43) | 15 | 4 | 20 | 2 | 61 | 11 | 2,400 | 17 |
| Storage (27) | 25 | 6 | 15 | 2 | 53 | 41 | 1,000 | 6 |
| Feed gateway (57) | 6 | 2 | 15 | 7 | 62 | 7 | 1,400 | 18 |

At scale 1 the median is 1.7 times the limit, which meets the aim of twice. At scale 10 it is four times the limit, and 2.6 times that of its path. The machines mostly wait, and on all but storage the tunnel takes more than
Folkring. The slowest loops at scale 1 wait in the hops to the gateway and the proxy. At scale 10 they wait in the two stages that pass through the log servers, of which the worst lost 20% of its time to its host.
What stands in the way is the number of hops between machines that stall. [Scale 20](scale-twenty-on-real-machines.md#where-the-time-goes) has its own table.

## Scales 5 and 7 on 100 servers

Both miss 125 ms. Scale 7 had 12 of 48 seconds above 150 ms, most of them in or after its two bursts. Its write gateways were 59% busy before any burst.

Scale 5 ran first, on the same layout, and had a p99 of 578 ms from seconds 5 to 8, in which 216,000 attempts failed. There was no burst or election then. The leader logged a congestion at a load of 67 to 78%, and the slowest loops
waited in `proxy_network` and `leader_network`. One log server lost 37% of its time over the run, and a storage machine 34%. We suspect that log server, but did not establish the cause.

## Faults

**The 24 faults caused no refusal.** The previous build had refused 19,140 attempts at a cache's power loss. One run cannot show that the [fix](waits-instead-of-refusals.md#the-caches-power-loss) is the reason.

At scale 10, the leader's losses cost gaps of 146, 114 and 151 ms, so one misses the target of 150. The previous build had 115 to 127 on other hosts. A log server's return from a pause or a power loss had a second with a p99 of 322 and 434 ms.

In `fault-matrix.toml`, the third fault of the leader hit a machine that had handed over 0.3 s earlier, so it does not count. **The partition of the leader's domain cost a gap of 468 ms:**

| Seconds after the fault | Event |
|---|---|
| -0.9 | The controller starts to replace a follower. |
| 0.04 | That follower takes over. |
| 2.4 | It completes its own removal from the group, and stops leading. Three of the five voters are reachable. |
| 2.5 | They suspect it, but elect nobody at the first attempt. |
| 2.9 | One wins after the full election timeout. |

We found this after the code was frozen, so it is a known issue. `known_issue_successor_that_is_being_replaced_causes_a_second_election` reproduces it with a gap of 421 ms. A leader that is being replaced should hand over before it leaves the group.

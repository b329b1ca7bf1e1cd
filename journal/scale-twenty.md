# The layouts for scale 20 and for 1,000 servers

## Problem

The model gave scale 20 on 500 one-core servers 57 proxies, 16 stripes, 18 partitions and 22 storage groups, and a similar guess [had collapsed](wide-path-on-real-machines.md) at scale 7. Every consumer takes a part
from every stripe, and every proxy asks every partition. So each count raised the others' packets, and with them the other counts. This page has the counting before any run. [The runs](scale-twenty-on-real-machines.md) followed.

## Counting

`folkring-sim budget --machines 500 --planned-scale 20 --scale 20 --tick-ms 25` builds the derived layout and counts exactly. Cells have the busiest machine's messages/s, its packets/s if TCP acknowledges
every message, and MB/s. Scale 10 has 200 machines and a tick of 20 ms.

| Job | Scale 10, before | After | Scale 20, before | After |
|---|---|---|---|---|
| Leader | 1,959; 2,796; 6.6 | 1,489; 1,850; 6.3 | 4,486; 6,700; 13.7 | **1,994; 2,324; 12.7** |
| Follower | 752; 1,024; 1.7 | 676; 1,024; 0.8 | 1,753; 2,296; 9.4 | 972; 1,582; 2.6 |
| Log server | 1,758; 2,492; 15 | 1,631; 2,518; 16 | 3,042; 4,270; 14 | 2,180; 3,184; 16 |
| Cache | 1,185; 1,340; 7.1 | 1,128; 1,350; 9.1 | 2,832; 3,088; 3.2 | 1,932; 2,328; 7.2 |
| Proxy | | 1,139; 1,242; 9.2 | | 1,581; 1,672; 8.0 |
| Storage machine | | 562; 756; 3.9 | | 934; 1,310; 4.0 |

The first runs sent every id to the shards, so they have no figure for proxies and storage. The later ones send 1.7%, as the real workload does. They also include the frame relays and the rarer acknowledgements of the stream.
The simulated mix has few losing candidates, and about half of the real bytes at the leader. The layout for scale 20 passes the run's failures without a violation, at the rates of scale 1.

**The layout for scale 30 on 1,000 machines still inflates itself,** to 69 proxies, 23 stripes and 17 partitions. At the rates of scale 1, the leader has 3,267 messages/s, a log server 3,773 and a cache 4,260.
Those exceed the budget of 3,500 packets/s, so plan 1,000 servers for scale 20.

## What each change gains alone

| Change | Gain |
|---|---|
| Two *collectors* per zone merge the reports. Every log server did, for its share of the machine logs. | The leader's reports fall from 3 per stripe and tick to 6: from 764 to 306 messages/s at scale 10, and from 1,968 to 246 at scale 20. |
| An order only marks a candidate without a transaction. | 0.3 bytes per candidate instead of 2.0, in `certifier_benchmark`. The order goes to four followers, and from those to every log server. |
| The constants come from scale 10 on real machines. | Scale 20 has 33 proxies, 11 stripes, 9 partitions and 19 groups. |
| A proxy takes its stripe by its number of write gateways, and the counts are multiples of each other. | Three proxies with 3, 1 and 2 gateways load two stripes equally, instead of 5 to 1. |

A collector waits up to half a tick for its slowest machine log, and has more of them now: 10 at scale 20. We have not measured what that adds to the latency. No carrier is a collector, because a carrier
has about eight more packets per tick than its peers.

## The constants

| Per unit of scale | Estimate | Measured at scale 10 | Now |
|---|---|---|---|
| Candidates, MB/s | 2.4 | 3.65 | 3.6 |
| Lookups, MB/s | 3.0 | 6.9 | 6.9 |
| Answering lookups, cores | 0.05 | 0.027 | 0.03 |
| Proxies with partitions, cores | 0.33 | 0.27 with the packets' system calls | 0.2, after [their changes](proxy-cpu.md) |
| Without the stale filter: proxies; lookups; write gateways | 1.8; 3.2; 1 | Computed: 1.35; 1.6 | 1.35; 1.6; 1.2, of which the last is a guess |
| Packets per part | 2 | About 1.5 per message, with delayed acknowledgements | 1.5 |

**Wrong guess:** that the stale filter removes half of the requests. That holds on one host. On real machines the filter lags, and the proxies validated 64,000 of 85,000 requests. So it saves about 0.25 cores per unit of scale,
and costs each write gateway and its relay 0.018. By that arithmetic it costs more than it saves from 14 write gateways on. The threshold stays at scale 12 until a run confirms it.

## The leader is the limit

`folkring-role-driver` had shown 76% of a core at scale 20. Its hosted nodes have no network delay, so the tick was short, and the driver doubles each body. That gave 14,000 bodies/s, where the layout above has 1,320.
With `--stripes 11 --set batch_interval_us=25000`, the process took **33%** at 617,000 transactions/s and 2,500 bodies/s, over loopback with TLS. The driver was saturated, so that is scale 18 and has no valid latency.

The driver's p99 of 1.5 to 2.3 s was its own fault. A synthetic replica refused a part whose `min_revision` it lacked, where a real one waits. After three refusals the proxy backs off, and the round reached `validation_timeout`
of 1.5 s. At scale 2 the p99 fell from 1,589 to 238 ms on a saturated host, and the failures from 364 per second to none.

A small server pays much more per packet than loopback does, so **we expect the leader's machine above half of its core**:

| % of the leader's machine | Scale 10 at a tick of 15 ms; the sums are measured | Scale 20 at 25 ms, extrapolated |
|---|---|---|
| Packets | 26 | 21 |
| Bytes | 11 | 18 |
| The certifier | 8 | 16 |
| The rest of the process | 8 | 7 |
| Together; in the burst | 53 | **62; 78** |

## Options that we computed and did not build

| Option | Gain | Why not |
|---|---|---|
| Five storage relays per zone between the stripes and the machine logs | A log server sends 12 parts per tick instead of 26, and about 7 stripes suffice. | Each relay moves 41 MB/s. The leader then gets 15 reports per tick, or they take a second level, so a write has two more hops. It would matter from about scale 25 on, which the leader does not reach. |
| A partition remembers the loops that it has just validated, so that a proxy defers another proxy's rival. | Of 48,000 candidates per unit of scale, 14,000 lose. About 6,000 would not be sent, which is 6% of the leader's machine. | Each of the two copies sees only half of the proxies, and a local cluster has too few proxies to measure it. It changes the lookups' format. |
| The followers as collectors | 3 reports per tick instead of 6, on connections that exist | A follower would get 19 more messages per tick, and every commit waits for followers. |
| Only a log server with reports probes the leader. | Up to 220 of the leader's 1,994 messages/s | We built it. Three overload scenarios on wide layouts then failed, and we did not find out whether the change or the shifted random stream was the cause. |
| Fewer probes of the stripes | About 5% of a log server's machine at scale 20 | They detect a steady delay. |

## The base load on 1,000 servers

The write path has the same nodes as on 100 servers. At a tick of 5 ms, the leader has 3,846 messages/s against 3,829, a proxy 3,853 against 3,848, and a write gateway 625 against 627. The simulated p50 and p99 are 9 and 12 ms on both.

| What grows | 100 servers | 1,000 | Assessment |
|---|---|---|---|
| The map; decoding it | 8 KB; 0.05 ms | 45 KB; 0.3 ms | Slow relays move at most every 20 s at either size. |
| A run of the controller, once per second | 0.5 ms | 10 ms, **now 3.7** | It shares the leader's core, at a low priority. It compared each job's holder with every spare. |
| Deriving the links of a new map | 0.5 ms | 37 ms, **now 9** | It looked up two zones for each pair of a child and a parent. The maps are unchanged, by their hashes. |
| The part of a run on the leader's thread | 0.04 ms | 0.6 ms | |
| The busiest zone relay's messages/s | 1,287 | 1,507 | It also supplies proxies. |
| The list of gateways, which each client reads every 5 s | 4 KB | About 50 KB | We estimate 1.5 ms per reading at the client. A random gateway serves it. |

Feed gateways keep no connection to a proxy open, and the health reports arrive merged. We found nothing that should raise the p99 by a fifth, but only real machines can show that.

# The wide path on 100 one-core servers

## Questions that one machine cannot answer

1. At scale 7, which 100 servers did not hold, does the wide path gain on the inline log, and which role limits each?
2. What do a log server, a cache and a thin leader cost where a packet takes 100 us? The controller's counts rest on estimates of that.

Packet costs and stalls exist only on these machines, and 100 servers are the smallest cluster for which a target is stated.

## The first three runs

One cluster of 100 servers and 32 generators with four cores ran three layouts in turn, each planned for scale 7. The build was `--release` with the first working stripes and partitions, before the standing alternatives
and the faster cache. Each run is `folkring.toml` for 30 s with one burst, and none had a violation or an unverified event. Times are in ms, and stall-free.

| Layout | p50 | p99 | p99 of the seconds outside the burst | Feed lag p99 | Refused | Clear efficiency |
|---|---|---|---|---|---|---|
| Inline | 226 | 1,368 | 950 to 2,000 | 1,843 | 1.1% | 0.89 |
| Two stripes | **84** | **778** | 120 to 210 | 848 | 0.05% | 0.987 |
| The automatic one: four stripes, two partitions, no stale filter | 516 | 2,343 | 2,000 to 5,400 | 2,998 | 23% | 0.67 |
| The limit: four round trips, half a tick and a sync | 21 | | | | | |

Each cell below is the percentage of the median machine's core that was busy, and of that in the network's tunnel.

| Role | Inline | Two stripes | Automatic |
|---|---|---|---|
| Leader | 63; 31 | 39; 19 | 50; 30 |
| Follower | 32; 21 | 17; 12 | 20; 14 |
| Log server | | 47; 29 | 39; 26 |
| Proxy | **79**; 21 | **70**; 20 | 71; 23 |
| Cache | | | **78**; 25, and 15 stolen |
| Write gateway | 55; 24 | 55; 26 | 76; 32 |
| Storage | 54; 12 | 43; 12 | 50; 14 |
| Feed gateway | 39; 19 | 38; 18 | 41; 21 |

The machines were busy, so the remedy is less work for each. Stripes took the leader's traffic from 35 to 11 MB/s, and the proxies became the limit: the burst of 1.5 times the load exceeds their cores.
The automatic layout was our wrong guess. Its estimates had the caches at half of their cost, and dropping the stale filter sent them every stale proposal and, once they were saturated, every retry.

## Questions for two more clusters

3. With the recalibrated layout, the cheaper cache and the standing alternatives, what is the highest scale within a p99 of 125 ms, and do partitions now pay at scale 7?
4. What does the loss of the leader, a log server or a cache cost on the wide path?
5. Do the standing alternatives take scale 1 to a p99 of 40 ms, and what does the loss of the leader's domain cost now?

## The recalibrated layout

This cluster's hosts were noisy: the median generator lost 12 to 15% of its time, and the worst 68%. Such a generator stays behind for seconds after a stall, which the stall-free figures do not omit.
The build was `--release` at `f617e7d9`. No run had a violation or an unverified event.

| Layout | Scale | Generators | p50 | p99; stall-free | Feed lag p99, stall-free | Omitted | Refused | Clear efficiency |
|---|---|---|---|---|---|---|---|---|
| Three stripes, 12 proxies | 5 | 32, of which one had a p50 of 16 s | 74 | 3,588; 2,490 | 766 | 12% | 3.3% | 0.82 |
| The same | 7 | 32 | 81 | 877; **301** | 216 | 14% | 0 | 0.959 |
| Three stripes, three partitions, 9 proxies | 7 | The 25 that had lost least | 97 | 913; 477 | 1,098 | 2% | 0.3% | 0.986 |

**Scale 7 within 125 ms is missed.** The first run measured its generators. In the second, the slowest 2% of the stall-free loops spent 243 ms in the generator, and no stage of the servers had a p99 above 57 ms. No write was
refused in the burst. But its p90 was already 123 ms, so quiet generators would not have met the target either. The third began with a backlog from its warmup, which took 8 s to clear and whose cause we did not find. Its last seconds had a p99 of
174 to 189 ms. A cache now took 28% of its core, with six of them and the stale filter. Partitions freed no time in the proxies that their extra hop did not cost.

### Where the time goes at scale 7 on three stripes

| Stage, in ms and stall-free | p50 | p99 |
|---|---|---|
| Waiting for a tick: `client_queue`, `tick` and `ordering` | 10.5, 5.9 and 3.2 | 24, 22 and 22 |
| `client_network` | 5.9 | 31 |
| `admission` | 0.8 | 7 |
| `proxy_network` | 6.9 | 49 |
| `validation` | 3.6 | 28 |
| `leader_network`, which includes the stripe's syncs | 13.1 | 57 |
| `commit` | 3.9 | 8 |
| `durability` | 19.8 | 49 |
| A cleared loop | 81 | 301 |
| The limit: four round trips of 4.6, half a tick of 23 and a sync | 30 | |

| Median machine, in % | Computing | System calls | Network | Stolen | Idle | Run queue | Packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|
| Leader | 14 | 4 | 22 | 1 | 60 | 8 | 1,800 | 12 |
| Follower (4) | 3 | 2 | 11 | 5 | 78 | 5 | 900 | 3 |
| Log server (9) | 9 | 4 | 22 | 4 | 55 | 12 | 1,900 | 23 |
| Proxy (12) | 27 | 3 | 16 | 9 | 41 | 11 | 1,500 | 21 |
| Write gateway (22) | 24 | 4 | 27 | 4 | 42 | 16 | 2,900 | 15 |
| Storage (15) | 30 | 6 | 15 | 4 | 40 | 66 | 800 | 7 |
| Feed gateway (24) | 17 | 4 | 21 | 7 | 47 | 14 | 2,700 | 40 |

No role is saturated any more, and the machines mostly wait. The tick is 23 ms, near its maximum, because it follows an entry's latency and that latency includes waits for ticks. The next experiments are a shorter
tick on this layout, and the 20 ms of `durability`, in which a machine log waits for the slowest of three parts.

### Faults on the wide path

`wide-faults.toml` ran at scale 4 on the layout with partitions, with a clear efficiency of 0.989. A quiet second had a p99 of 121 ms.

| Paused; cut off; without power | Gap in ms | Worst second's stall-free p99 |
|---|---|---|
| Leader | 136; 103; 149 | 250; 168; 336 |
| Log server | 27; 30; 28 | 158; 110; 229 |
| Cache | 28; 29; 18 | 121; 147; 113 |

No write was refused. The seconds after the last log server's return had a stall-free p99 of up to 1,057 ms and 6,650 failed attempts. That was [one generator's stall](faults-under-load.md#a-return-deposed-the-leader).

## Scale 1 before and after

A third cluster had 80 generators with one core. The builds were `--release` and ran alternately for 40 s each, on the inline layout.

| Commit | p50 | p99; stall-free | Feed lag p99, stall-free | Servers' cores | Clients' messages/s |
|---|---|---|---|---|---|
| `640ee5d` | 29.2 | 95; 73 | 95 | 9.6 | 16,400 |
| `d69c5d98` | 22.5 | 80; 61 | 75 | 11.3 | 23,300 |
| `640ee5d` | 22.1 | 65; 53 | 68 | 10.8 | 20,300 |
| `d69c5d98` | 23.0 | 76; 59 | 77 | 10.9 | 22,200 |

**The standing alternatives show no gain without a fault, and 40 ms is missed.** The runs of one build differ by more than the builds do. `client_network` still leads the slowest loops, by 15 to 25 ms.
The simulator had predicted that: an ordinary stall ends before a copy returns.

On one machine with 32 cores, all these changes together cost scale 1 nothing that four alternating pairs of 20 s could show. The host took less time from the new runs, so their lower p99 is no gain either.

| Commit | Cleared p99 in ms | Servers' CPU s per million requests | Seconds that the virtual CPUs waited |
|---|---|---|---|
| `640ee5d` | 6.4, 5.4, 7.6, 6.5 | 112, 112, 112, 114 | 14, 6, 16, 11 |
| `c9d08328` | 5.0, 4.8, 5.3, 5.6 | 112, 112, 113, 114 | 2, 1, 4, 3 |

At five times the rates, with the book of scale 1, three pairs showed no difference either. `640ee5d` had p99s of 75, 157 and 37 ms, and `6cdbdd4a` of 45, 47 and 72. Both took 27 to 29 CPU s per million requests.

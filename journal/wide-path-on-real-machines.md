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

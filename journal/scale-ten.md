# Scale 10 on 200 one-core servers

## Questions that one machine cannot answer

1. Which role limits scale 10 in the automatic layout, whose counts above scale 7 are estimates, and in which functions does it spend its time?
2. At scale 7 the tick settled at 23 ms, although no role was saturated. What do shorter ticks gain, where a packet takes 100 us?

Two hundred servers are the largest cluster that the target allows, and the cost model needs all of them.

## The first cluster

The servers were `e0fbd5f0`, built with `--release`, in the automatic layout: five stripes, three cache partitions, 15 proxies, nine storage groups and 41 write gateways. The load came from 48 generators
with four cores. Each run is `folkring.toml` for 22 s with one burst, on the same cluster, and a patch let the leader change its tick between the runs. None had a violation. Times are in ms and stall-free.

| Tick | p50 | p99 | p50 of the burst's second | Leader: busy %, packets/s | Log server: busy %, packets/s | p99 of `admission` |
|---|---|---|---|---|---|---|
| Derived: 23 | 74 | 221 | 142 | 57, 2,900 | 47, 2,800 | 7 |
| 12 | 74 | 240 | 97 | 72, 4,400 | 59, 4,200 | 57 |
| 8 | 93 | 373 | 124 | Replaced during the run | 68, 5,500 | 150 |

**A shorter tick alone gains nothing,** against our guess. What it saves in waiting, the leader and the log servers lose in the tunnel, which takes 31 to 46% of their cores. In the first run, Folkring's own code took
23% of the leader, 16% of a log server, 19% of a proxy and 31% of a storage machine, and no function took more than 4%. So the packets had to go first. The tunnel also adds about 550 packets/s to every machine of a cluster of this size.

## Which packets are unnecessary

| Kind | How we knew | Change |
|---|---|---|
| TCP acknowledgements | A log server had 2,800 packets/s for about 1,700 messages. Two sockets on one host showed one acknowledgement per message on a one-way link, and none on a two-way link. | `TCP_QUICKACK` is cleared after each read, which gave 0.5 per message at every size up to 25 KB. |
| Entries for late sources | The leader proposed 56 to 67 entries/s at 42 to 50 ticks/s. Each costs about 500 messages in the cluster. | At the carriers and the leader, late work joins the next tick while a regular source will bring one. |
| Stable revisions | A gateway received 112 messages/s for 70 entries. The top relay forwarded the stable revision of the first stripe's part, 2 ms before the entry itself. | It waits for the entry, for at most half a tick. |
| Acknowledgements of the stream | Each subscriber sent 21 to 26 per second, because it assumed 128 hidden bytes for every transaction of the whole entry. | Only a subscriber to a slice or a projection assumes them, and only for its stripe's share. |

Leaving the input unread with `MSG_PEEK` would suppress more acknowledgements, but the kernel's timer sends one after 40 ms anyway, so it gains nothing at these ticks. We did not consider UDP: on an
ordinary network it would give up the kernel's segmentation offload.

## The second cluster: each change alone

Another 200 servers and 42 generators ran five runs of 18 s with two bursts each. Each row adds one change to the row above, through a switch in the same build. The first run had a generator that was seconds behind, and
the hosts' noise varied between the runs, so the counts are more reliable than the times.

| Change | Tick | Entries/s | Log server's packets per entry | p50 | p99 | p50 of the bursts | Writes that waited for credits |
|---|---|---|---|---|---|---|---|
| None, except fewer acknowledgements of parts | 24 | 62 | 48 | 84 | 243 | 89, 93 | 35,000 |
| Delayed TCP acknowledgements | 20 | 67 | 46 | 72 | 257 | 98, 122 | 550,000 |
| The leader gives late sources no entry | 24 | 44 | 61 | 82 | 391 | 119, 210 | 683,000 |
| Replicas at a niceness of 10 | 18 | Not comparable: a new leader | | 65 | 200 | 101, 94 | 449,000 |
| A fixed tick | 15 | 71 | 48 | **55** | **136** | 65, 66 | 14,000 |

- The delayed acknowledgements saved less than two sockets had promised: 4% per entry in a log server's packets, which include the tunnel's own. Its time in the tunnel fell from 31 to 28%.
- Without the extra entries, a tick of 15 ms costs the leader what one of 20 did. By itself the change made latency no better, because the derived tick grew again.
- Deferring late work everywhere failed two scenarios. At the proxies too, it took the slowest request of a quiet second from 61 to 92 ms. On a saturated inline leader, one seed's cancel p99 rose to 497 ms. So only stripes have it.
- The niceness was a wrong guess, and is not kept. `durability` follows the tick in all five runs, and a trace showed that a machine log reports 1 ms after its last part has arrived.
- The derived tick was too long because it equals an entry's latency, and stripes double the hops of that. So they now count as a pipeline of two entries.

### An entry's way at a tick of 15 ms

A patch logged every message with the leader's clock. These are the ms since the first follower sent the entry, to which the leader's own hop adds about 1.5.

| Event | p50 | p90 | p99 |
|---|---|---|---|
| A log server has the order | 0.9 | 2.5 | 12.5 |
| It has sent its parts | 1.7 | 3.3 | 7.8 |
| A machine log has all five parts | 4.3 | 8.5 | 23.2 |
| It has synced them and reported | 5.3 | 9.6 | 21.5 |
| Its log server has merged the reports | 8.1 | 13.5 | 24.9 |
| The leader has sent the verdicts | 11.8 | 17.0 | 23.0 |
| A feed gateway has the entry, which the next one confirms | 28.2 | 40.0 | 100.5 |

Each hop takes 1 to 2 ms, and an idle round trip 1.3. So this stage has no slack left, other than its number of hops.

## Questions for a third cluster

3. With these changes, the frame relays and the cheaper roles, does the whole workload of 120 s meet a p99 of 150 ms with the derived tick?
4. What does the loss of the leader, a log server or a cache cost at scale 10?
5. Does the write gateways' stale filter still pay? Scale 20 is planned without it.
6. Does scale 5 with 16 wants meet 150 ms within 3 GiB per machine?

## The whole workload

The third cluster ran `196e4873`, built with `--release`, with the derived tick, which settled at 16 ms. Its hosts were noisier than the others: an idle round trip had a p99 of 11 ms instead of 4, and three or four
generators at a time lost 40 to 70% of their CPU time. No run had a violation or an unverified event.

| Run | Seconds | p50 | p99; stall-free | Omitted | Feed lag p99, stall-free | Clear efficiency | Refused | Largest machine |
|---|---|---|---|---|---|---|---|---|
| Scale 10 | 120 | 71 | 324; **190** | 6% | 234 | 0.970 | 0.2% | 1.6 GiB |
| Scale 10 without the stale filter, and without four generators | 48 | 69 | 247; 233 | 3% | 243 | 0.998 | 0 | 1.5 GiB |
| Scale 5 with 16 wants, without those generators | 48 | 65 | 754; **220** | 3% | 176 | 0.918 | 1.8% | 1.6 GiB |

**Both p99s miss 150 ms, and two of the runs miss the clear efficiency.** In the first, one generator fell up to 13 s behind and had 1.5 million timeouts, where no other had more than 25. In the third, three
generators were 7 to 14 s behind. The stall-free figure keeps the requests that queue behind a stall, so `generator` is the largest stage of its slowest loops. But that is not the whole miss: the median
second of the first run had a p99 of about 150 ms by itself.

The stale filter no longer decides anything at scale 10. Without it, 30 write gateways replace 43 and 15 feed relays, and two more caches are needed. The median was equal, and the bursts were worse: their seconds had a p99 of 264 to 590 ms, against
181 to 322 in three of the first run's four. The time went to `proxy_network` and `validation`, so scale 20, which has no filter, needs its reserve in the proxies.

### Where the time goes

| Stage of the first run, in ms and stall-free | p50 | p99 | Mean of the slowest 2% |
|---|---|---|---|
| `generator` | 0.4 | 11 | 495 |
| Waiting for a tick: `client_queue`, `tick` and `ordering` | 7.3, 4.5 and 4.3 | 18, 16 and 19 | 12, 9 and 7 |
| `client_network` | 3.8 | 27 | 26 |
| `admission` | 0.4 | 5 | 4 |
| `proxy_network` | 3.9 | 23 | 17 |
| `validation` | 6.8 | 34 | 22 |
| `leader_network`, which includes the stripe's syncs | 11.2 | 50 | 34 |
| `commit` | 3.5 | 9 | 4 |
| `durability` | 16.2 | 60 | 41 |
| A cleared loop | 71 | 190 | |
| The limit: four idle round trips, half a tick and a sync | 16 | | |
| The same with the wide path's 16 hops, which are eight round trips | 24 | | |

| Median machine, in % | Computing | System calls | Network | Stolen; the worst machine | Idle | Run queue | Packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|
| Leader | 20 | 4 | 31 | 7 at most | About 40 | 16 | 3,000 | 14 |
| Log server (15) | 15 | 5 | 32 | 3; 7 | 45 | 16 | 3,600 | 30 |
| Proxy (15) | 15 | 3 | 21 | 2; 7 | 59 | 10 | 2,600 | 22 |
| Cache (6) | 15 | 3 | 22 | 4; 22 | 54 | 13 | 2,400 | 18 |
| Write gateway (43) | 18 | 3 | 25 | 1; 28 | 52 | 13 | 2,600 | 17 |
| Storage (27) | 24 | 6 | 18 | 1; 28 | 49 | 49 | 1,400 | 6 |
| Feed gateway (59) | 5 | 2 | 17 | 6; 36 | 64 | 8 | 1,700 | 17 |

No role is saturated, and the tunnel takes more than Folkring's code on every machine but storage. The median is three times the limit of its path. The tail is spread over the stages, because the hypervisor stalls some
machine on one of 16 hops. It is longest in `durability`, which needs two of three zones for each of 18 shards, and in `leader_network`. What stands in the way is the number of hops on machines that stall.

### Faults at scale 10

`wide-faults.toml` followed on the same cluster. Its quiet seconds had a p99 of 100 to 250 ms.

| Paused; cut off; without power | Gap in ms | Refused attempts |
|---|---|---|
| **Leader** | **314; 632; 293** | 2,714,000; 416,000; 368,000 |
| Log server | 52; 41; 34 | 0 |
| Cache | 41; 26; 34 | 0; 0; 4,155 |

The logs show why the leader misses 150 ms. The first takeover came after 74 ms. About 80 ms later the new leader was silent for more than 60 ms and was deposed, and so were the next two. These needless takeovers
raised the timeout to 320 ms, which the second fault then paid in full.

One cause of that silence is new memory. On these machines, the first write to huge pages took 2.2 to 2.5 ms per MiB. A new leader grew by 43 MB on average, which fits the rings of its window. Followers now grow those rings as the log advances.
By our estimate that removes only 20 ms from the first long turn, and it has not been measured alone.

## Questions for a fourth cluster

7. Generators with four cores lose far more time than servers with one. If the hypervisor shares a host equally among its machines, then more generators with less work each should not. Do 90 with two cores give a run without a lagging generator?
8. Does the loss of the leader at scale 10 still cause further takeovers and refusals?
9. On half of the same servers, does scale 7 meet 125 ms now, and has scale 1 become slower?

## The fourth cluster

The build was `81ae9de4` with `--release`, which adds the prefaulted window and the [changes to takeovers and credits](faults-under-load.md). The load came from 90 generators with two cores, or 70 for 100 servers.
No run had a violation or an unverified event. The hosts differ from those of the third cluster, so the two do not compare builds alone.

| Run | Seconds | p50 | p99; stall-free | Omitted | Feed lag p99, stall-free | Clear efficiency | Largest machine |
|---|---|---|---|---|---|---|---|
| **Scale 10 on 200** | 120 | 59 | 115; **108** | 3% | 134 | 0.999 | 1.5 GiB |
| Scale 5 with 16 wants on 200 | 48 | 71 | 190; **185** | 4% | 186 | 0.999 | 1.5 GiB |
| Scale 7 on 100 | 48 | 65 | 253; **247** | 4% | 237 | 0.998 | 2.2 GiB on the median proxy |
| Scale 1 on 100, `e0fbd5f0` | 25 | 22 | 65; 60 | 3% | 70 | 1.000 | |
| Scale 1 on 100 | 25 | 23 | 60; 50 | 3% | 60 | 1.000 | |

**Scale 10 meets its target in this one run,** after it had missed in the only other whole run. Its four bursts had p99s of 117 to 198 ms. The single pair at scale 1 shows only that nothing became much slower.

Smaller generators still lost up to 65% of their time, so our guess about equal shares is unproven. But each has half the work, and none had a p99 send delay above 300 ms at scale 10. That is what restored the clear efficiency.
With more than 256 machines the tunnel also connects lazily, which may be why every role had fewer packets.

| Stage at scale 10, in ms and stall-free | p50 | p99 | Mean of the slowest 2% |
|---|---|---|---|
| `generator` | 0.3 | 3 | 4 |
| Waiting for a tick of 14 ms: `client_queue`, `tick` and `ordering` | 6.6, 3.5 and 3.2 | 16, 13 and 16 | 9, 6 and 7 |
| `client_network` | 3.8 | 18 | 10 |
| `admission` | 0.4 | 3 | 2 |
| `proxy_network` | 3.3 | 9 | 7 |
| `validation` | 6.1 | 17 | 10 |
| `leader_network` | 10.2 | 32 | 27 |
| `commit` | 3.3 | 6 | 4 |
| `durability` | 14.0 | 35 | 30 |
| A cleared loop | 59 | 108 | |
| The limit: four idle round trips of 1.8, half a tick and a sync | 14 | | |
| The same with the wide path's eight round trips | 22 | | |

| Median machine, in % | Computing | System calls | Network | Stolen; the worst machine | Idle | Run queue | Packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|
| Leader | 20 | 4 | 28 | 2 | 46 | 15 | 3,100 | 14 |
| Log server (15) | 15 | 6 | 30 | 2; 11 | 47 | 16 | 3,400 | 28 |
| Proxy (15) | 15 | 2 | 19 | 1; 4 | 64 | 8 | 2,100 | 15 |
| Cache (6) | 15 | 3 | 19 | 5; 14 | 58 | 11 | 1,800 | 17 |
| Write gateway (43) | 19 | 4 | 25 | 1; 4 | 51 | 13 | 2,700 | 16 |
| Storage (27) | 27 | 7 | 16 | 1; 10 | 47 | 50 | 1,000 | 6 |
| Feed gateway (59) | 5 | 2 | 14 | 3; 26 | 72 | 6 | 1,500 | 25 |

The median is four times the limit, and 2.7 times that of this path. The machines mostly wait, and the slowest loops wait in `leader_network` and `durability`, which both pass through the log servers.
The replicas' CPU time did not fall here, although it fell by a third in [their benchmark](replica-cpu.md). We do not know why.

**The two misses.** With 16 wants, the layout has three stripes, whose log servers were 55% busy, and one of them lost 61% of its time. `leader_network` and `durability` then had p99s of 64 ms, while 112 feed gateways were idle.
More stripes for wide offers are the next experiment. At scale 7, 100 servers are overcommitted: log servers, proxies and write gateways were 50 to 57% busy before a burst, and the first burst took 6 s to clear.

| Paused; cut off; without power, at scale 10 | Gap in ms | Worst second's stall-free p99 | Refused attempts |
|---|---|---|---|
| Leader | 127; 115; 115 | 438; 324; 266 | 4; 0; 0 |
| Log server | 36; 25; 29 | 158; 103; 99 | 0 |
| Cache | 84; 62; 67 | 251; 204; 430 | 0; 0; **19,140** |

Each loss of the leader now took one election. The cache's power loss also caused refusals on the third cluster, and the retries succeeded. [A later entry](waits-instead-of-refusals.md) traces them to the replicas' lag.

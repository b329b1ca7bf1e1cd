# Cancels at five times the load on 100 servers

The cancel p99 was 2,032 ms with one storage group and 1,090 ms with two, against a limit of 100 ms ([the runs](faults-on-real-machines.md)). The causes differed.

## One storage group

The cluster carried all of the load for 5 s, at a cleared p99 of 108 to 227 ms, while its storage machines were saturated. Then nothing was acknowledged for about a second.
Our reading of the per-second samples and the code is this:

1. One machine's replicas fell a second behind, so its machine log stopped reporting for them.
2. The leader measured each replica's lag from its own durable revision, so those replicas now had none. The median was therefore the lag of the *fastest*
   machine, and the credits did not fall before the second machine lost its coverage too.
3. The gateways took the stall for a silent proxy. The run had 159 switches, 156,000 overdue resends and a million checks of repeated ids by the saturated shards.

| Change | Without | With |
|---|---|---|
| The lag is that of the second-fastest replica, and credits end at 0.75 instead of 0.9 s | A lag of 600 ms counts as 0 (unit test) | 600 ms |
| A proxy tells its gateways that results wait for the shards. Simulated stall of 0.8 s: repeated writes | 5,886 | 3 |

## Two storage groups

One of the ten generators lost half of its time to its host and had all 60,146 timeouts, so it probably set the p99. The report could not show that, and now has
each generator's cancel p99 and the stage times of those cancels. The median of 82 ms is the cluster's. The leader was saturated, and once refusals began, the write gateways'
packets rose from about 4,400 to 5,700 per second, which saturated them too. Retries go to a client's second gateway, so each tick had a second message.
A client now sends that gateway at most one batch in 40 ms.

## The tick and the queue

In the first run the tick kept growing although the leader's load had fallen to 55%, and the median rose from 43 to 69 ms with it. The tick's limit applied only
while credits were scarce. It now also applies while the throughput exceeds the planned load.

Lengthening the simulated overload from 4 to the workload's 10 s showed that the base latency rises with each drain. It is now limited while the load exceeds the plan. These are
single simulated runs, limited by the proxies, with a capacity of about 6,500 writes/s:

| Variant | Cancel p99 | Commits/s | Bulk load at a round trip of 0, 20 and 60 ms |
|---|---|---|---|
| Before: a drain allows 70% of the throughput | 105 ms | 5,809 | 6,172; 5,944; 5,432 |
| 90% | 117 ms | 5,891 | 6,478; 5,849; 6,125 |
| And the base latency cannot rise above 30 ms or its earlier value | 92 ms | 5,762 | 6,448; 5,249; not run |
| Or 1.5 times its earlier value (chosen) | 92 ms | 5,762 | 6,478; 5,750; 5,766 |

Draining half as often was worse: 4,446 commits/s at 20 ms. Three of the chosen figures are one or two points below the 90% that the earlier window's model test required.
When the leader is the limit, the figures are 75 ms and 6,557 commits/s. The backlog is gone within 1 s then, and within 1.25 s when the proxies are the limit.

After a burst of 1.5 times the load for a second, the backlog lasts 0.2, 0.9 and **1.8 s** if the leader can take about 1.4, 1.3 and 1.2 times the ordinary load. That is the
excess divided by the reserve, so only refusing writes for good would shorten it.

## On real machines

One run of commit da48ee8 on 100 servers, with the overloads in a shortened workload, had a cancel p99 of **71 ms**. It also had a cheaper leader, two storage groups and
generators with four cores, so it does not show what these changes gain by themselves. It preceded the limit of the base latency.

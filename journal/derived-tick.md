# A tick that follows the hardware and the load

## The problem

The tick was a setting that each node derived from the machine count when it started: 1 to 8 ms on one host, 10 ms on
several and 14 ms from 300. It doubled above a fixed transaction rate. So three 8-core hosts waited as long as a hundred
one-core ones, and a cluster that grew past 300 machines ran old and new nodes on different ticks. Four more settings were
multiples of it.

## Options

| Rule | Why not, or why |
|---|---|
| The time from an entry's proposal to its verdicts, as in a group commit | Needs no knowledge of the hardware. It does not see a saturated gateway, whose packets also depend on the tick. |
| An integrating controller that holds the busiest role at a target load | Where requests rather than ticks cause the load, it drives the tick to its maximum and gains nothing. |
| That latency times the queueing factor, 1 / (2 x idle share) | By our estimate a one-core leader settles near 58%, too close to the 60% at which these machines stall. |
| **That latency times (load / 45%)^2, between 0.5 and 4 times** | Built. Proportional, so it cannot wind up. |

Only the last was measured. The leader announces the length with the clock in the log stream, 100 ms ahead, and tick
numbers stay consecutive across a change. The load travels on the batches' tick labels, so idle standby nodes do not count
and it costs no message. A barrier averages its sources' loads, because one slow machine should be avoided instead of
lengthening everyone's tick.

## Measurements

100 one-core servers at scale 1, commit eadad1c, two storage groups, one run of 20 s each.

| Tick | Cleared p50/p99, ms | Leader: busy, stolen, packets/s | Stage `commit` p50/p99 |
|---|---|---|---|
| Derived: 6 to 7 ms | 20.1/39.7 | 46%, 0%, 3,850 | 2.5/5.5 |
| 5.5 ms | 21.0/58.9 | 63%, 11%, 5,560 | 3.3/11.8 |
| 4 ms | 19.3/44.0 | 60%, 22%, 6,370 | 4.4/16.0 |

The second row also had a proxy that lost half of its time, so its p99 says little about the tick. What a shorter tick
saved in waiting, the leader lost in queueing. With one storage group an entry takes 3.5 ms instead of 6, and the same rule
gave 4.6 to 5.7 ms at 51 to 58% load. That is nearer to the stalls than we intended.

## Mistakes

- Proxies did not follow the log at first, so they assumed the initial 0.5 ms. Their verdicts now carry the clock too.
- The hedge delay of a networked cluster had been twice its fixed tick. We replaced that in one of the three places that
  read it, and the simulator's message budget failed with 4,753 messages/s at a proxy.

## Results on client streams

The gateway held each flush of results for 0.5 ms per stream above 16. With real fleets, 111 streams per gateway on three
loopback hosts, that stage had a p50 of 6.4 ms and a p99 of 15.3 ms. Since the tick now grows with the gateways' load, one
flush per tick already bounds their packets. Commits leave at once, and other results wait for the next commit or one tick.

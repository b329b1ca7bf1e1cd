# Late feeds

## The lag of 3.5 s was a generator

At scale 3 on 100 one-core servers, the feed lag had a p99 of 3,523 ms although the median feed gateway was 26% busy. We suspected a slow relay or gateway
that its subscribers never left. But one of the ten generators had a p99 of 8,651 ms, and the next had 375 ms. It lost 36% of its four cores to the host, and its
real-time workers preempted the threads that received its 30 feeds. The same servers' code with 24 generators had a p99 of **60 ms**, on other machines.

## The encoding stays

We had planned to shrink the feed, because it is most of the cluster's bytes. That second run gave the unit costs. A gateway with 6.25 feeds was 22% busy, of
which about 7% is the load of an idle machine. Counting its own log as a stream, that is 0.66% of a core per stream and unit of scale. So 100 gateways
carry 300 feeds at scale 10 with a load of 33%, or 47% in a burst, and 150 carry scale 20 with 47 and 66% (derived).

| Option, estimated and not built | Saves | Why not |
|---|---|---|
| Compress each frame at the gateway | About 30% of 15 bytes per change | With two or three feeds per gateway, compressing costs most of what it saves, and every fleet must decompress. |
| Bit-packed columns, without the constant ones | About 25% | Released clients need the present format, so gateways would keep two. |
| Relays carry finished frames | The decoding at each gateway | Every gateway can take writes, and its stale filter needs the log. |

## When a client leaves a gateway

About one machine in ten is slow, so the p99 of 300 feeds depends on leaving those. Reading the client showed four faults.

| Fault | Now |
|---|---|
| Only the client's own commits revealed a delay, so a replica without writes never left a late gateway. | The time from a frame's commit to its arrival is also compared with its recent minimum. |
| Each trial doubled the observation period for good, up to 200 s. After three useless trials, a real lag lasted 12 s. | A trial doubles the delay that counts as late, and 20 punctual seconds halve it again. A larger lag always causes a trial within a second. |
| A second stream won by any lead, so feeds moved between equal gateways and lost their even spread. | It needs a lead of 20 ms. |
| The assigned gateway is an index modulo the list's length, so one replaced gateway moved nearly every feed, also back to slow gateways. | A feed moves only if its gateway leaves the list or the list grows by a tenth. |

In the unit tests' model, a constant delay of 80 ms causes a trial after 2 s and then one every 22 s. The old rule needed 6 s for 100 ms. A gateway that stalls for
70 ms in every 200 is tried after 3 s. None of the four changes was measured alone on real machines.

*Failure.* The lead was first measured in time. On an overloaded local host, 100 feeds then moved 189 times in 43 s, probably because the client's own pauses looked
like leads. The lead is now counted in timer ticks, of which a pause skips all but one.

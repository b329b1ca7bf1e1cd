# Slow nodes, and clients that choose alike

On 650 servers with 350 generators, scales 2 and 3 had a median of 100 ms and a p99 of 1.1 s (`thousand-machines.md`).
Every figure after the diagnosis comes from a model or the simulator, not from real machines.

## The cause was the client

*Wrong guesses:* machines that the hypervisor throttles, and retries that pile up. The saved counters of the scale-3 run
showed something else.

- The **median** generator had a p99 of 1,122 ms, but the median gateway 272 ms. So every generator lost a small share
  of its requests, although each writes to only one gateway.
- The busiest gateway received 6,716 packets/s, yet committed only 2.4 times the median. It had many small senders.
- Five of the twelve busiest had node ids from that run's last map changes, and three more were neighbours in the list.

A client tries its spare gateway with up to 20 batches/s, which is 2.8% of its requests. When the list grew, one of the *new*
gateways became the spare. That rule was written for growth from 50 to 100 machines. But the controller creates a
single gateway whenever it moves a relay, so all 350 clients chose that one: 7,000 packets/s. They also continued
their search from it with the same step, so they moved on together. Timeouts were no latency samples, so a saturated spare
ended its trial only slowly. The stolen time on those gateways, 9 to 29%, was probably an effect of their load.

The scale-2 run left no counters. Its controller moved at most one relay per 20 s, which fits two episodes, but that is unconfirmed.

## Choosing gateways

`folkring-client-core/tests/many_clients.rs` runs 350 real selectors against 389 queues, each of which can serve 1.8 clients.
A slow one has a quarter of that. The table gives the batches that took more than 1.5 times the base latency.

| Rule | 3 new gateways in 12 s | 5% slow for 20 s | 25% slow for the first 3 of 25 s |
|---|---|---|---|
| The old rule | 2.4% | 15.9% | 43%, never recovers |
| Random spares, timeouts as samples, short trials, a return; a leaving client uses 2 gateways | 0 | 0.56% | 11.9%, never recovers |
| The same with 3 | 0 | 0.31% | 1.05% |
| The same with 4 | 0 | 0.30% | 0.82% |
| 3, and a displaced client leaves a shared gateway first | 0 | 0.30% | 1.27% |
| The final rule, below | 0 | 0.30% | 0.73% |

The first cell reproduces the real run. The second is a further fault that the model found: a client that leaves a slow
gateway overloads its spare, both clients there leave, and the disturbance multiplies. Dividing the load stops that.
We measured the changes of the second row only together.

*Wrong guess:* that three suffice. A gateway driven alone at scale 10 was 65% busy, so we lowered the model's capacity, and the
cascade returned. It was then far worse than never moving, which would cost about 5%. Each cell gives "5% slow" and "25% slow
for 3 s" in percent, over 40 s; in the first three rows the second value is over 25 s.

| Capacity in clients | 1.8 | 1.54 | 1.38 | 1.25 | 1.11 |
|---|---|---|---|---|---|
| 3 gateways | 0.2, 1.1 | 16, 23 | 27, 31 | 42, 45 | 61, 61 |
| 8 gateways | 0.2, 0.7 | 0.2, 14 | 0.2, 21 | 22, 29 | 45, 46 |
| 8, and a client endures its own gateway 1.5 s longer | 0.6, 2.8 | 0.6, 8.0 | 0.8, 31 | 1.6, 39 | 47, 51 |
| 8, displaced clients leave first, and return for 15 s after one slow replacement | 1.9, 1.9 | 2.2, 2.2 | 2.9, 4.5 | 6.7, 6.8 | 17, 22 |
| The same after three (chosen) | 0.2, 0.5 | 0.2, 1.3 | 0.2, 3.3 | 7.5, 9.3 | 58, 48 |
| The chosen rule with other seeds and other slow gateways | 0.2, 0.4 | 0.2, 1.0 | 0.2, 2.4 | 8.2, 7.6 | 57, 47 |

We tried about 80 combinations. Twelve gateways were slightly better than eight, but each connection costs result packets, which the
model omits. Gateways that were 80% busy still gained nothing from moving clients, and at 90% they lost much; the next
section changes that.

Hedging a write after 200 ms would hide more, but the workload prescribes a timeout of 1 s.

**Feeds.** A feed that lagged but still delivered moved after 6 s at the earliest, and then to the same gateway as its
neighbours. It now reacts to 150 ms of lag that lasts 1.5 s, and picks at random. Our first value, 0.4 s, would have moved
all feeds below a slow zone relay before the relays could bypass it. The generator keeps the old stream until the new one
overtakes it, because a first packet on that network can take seconds. The client library cannot cut an encoded frame, so it
closes first. We have measured no gain of either. Two local pairs of runs with a paused machine, on a contended host, had a feed
lag p99 of 7 and 54 ms before (release build) and 9 and 116 ms after (dev build, 0.4 s), which shows only that failover still works.

## Leaving only when it helps

At scale 10 the leader was the limit, and each client changed its gateway about 20 times. The model reproduces that (10 times in
40 s) with a saturated leader, which adds a random delay with a mean of 20 to 400 ms to every batch. It now also has a tick of jitter, and
counts batches that wait 50 ms at their gateway. It showed three causes:

- A trial has three samples, and among widely varying latencies the quick ones return first.
- A client that saw a timeout gave half of its load to its spare, which has a client of its own.
- A gateway's own client left because of visitors, and a visitor without a faster spare never left.

Each row adds one change, at seed 0. Cells give late batches in percent, and in parentheses the departures of all 350 clients.

| Change | Saturated leader, 80% busy | 5% slow, 90% busy | 25% slow for 3 s, 90% busy |
|---|---|---|---|
| Before | 37 (3,615) | 58 | 45 |
| No second gateway on overload; a spare counts with its recent peak if that is 250 ms or more | 20 (1,188) | 63 | 73 |
| Return once three replacements are slower than the spare was | 0.01 (451) | 15 | 16 |
| Stay while the latency falls | 0.01 (382) | 15 | 15 |
| Wait 2 s unless the gateway is 2.5 times slower | 0 (178) | 7.0 | 8.6 |
| That return only in the first 3 s; stay 4 to 32 s, doubling, instead of 15; small changes of limits | 0 (116) | 6.6 | 7.9 |
| Never moving | 0 | 5.7 | 7.9 |

The last change keeps a later burst from tying a client to a gateway that is really slow. *Rejected:* confirming with the second
spare slowed the escape (0.36% against 0.23%) and stopped no cascade. Requiring a difference of 1.5 standard deviations removed all
departures under the saturated leader, but by its design would keep a client on a gateway that stalls now and then.

The result with a seed that was not used for tuning, before and after
(`cargo test --release -p folkring-client-core --test many_clients -- --ignored --nocapture`):

| Scenario | 55% busy | 80% | 90% | Never moving |
|---|---|---|---|---|
| 5% slow | 0.23, 0.28 | 6.0, 0.46 | 61, **7.3** | 5.7 |
| 25% slow for 3 s | 0.57, 1.3 | 9.7, 4.7 | 52, 7.8 | 3.4, 5.0, 7.9 |
| Saturated leader | 8.8, 0 | 37, 0 | 57, 0.01 | 0 |
| 5% slow, and the leader saturated every tenth second | 4.6, 2.0 | 30, **6.7** | 56, **12** | 5.7 |
| Client library, 5% slow | 1.7, 2.1 | 43, 39 | 62, **60** | 19, 53, 53 |
| Client library, saturated leader | 12, 5.2 | 41, 33 | 59, 40 | 15, 49, 50 |

The bold cases are still worse than never moving, and three cases at 55% became slightly worse. The client library starts at
three random gateways, so it must move to balance them; of these rules it has only the spare's peak. None of this ran on real machines.

## Leaving a slow relay or proxy

Only silence caused a failover, so a node that was 120 ms late was never left. `slow-machines.md` has the rule that replaced this one.

| Option | Result |
|---|---|
| A threshold on latency, or on the age of log entries | Rejected: a slow leader or a burst would move every node at once |
| A revision read through the alternate proxy | Rejected after reading the proxy: a read opens a batch before the tick's validation ends, which would add a message to the leader in most ticks |
| Subscribing to both sources | Rejected: twice the bytes, and no relief for the slow relay |
| Small probes of both routes at once, twice a second | Chosen; they also open the standby connections and keep them in use |

In the simulator, with 650 machines at scale 0.1, one machine sent everything 120 ms late. These values are from the
fifth second, with `slow_route_margin_ms` at 100,000 and at its default of 50. Undisturbed, the p99 is 50 ms.

| Slow machine | p99 (ms) | Gateways of 393 more than 60 ms behind | Nodes that moved |
|---|---|---|---|
| Proxy | 392, now 51 | 0 | 35 |
| Feed relay | 59, now 50 | 4, now 0 | 4 |
| Trunk relay | 48, now 49 | 46, now 0 | 3 |
| Zone relay | 49, now 50 | 131, now 0 | 1 |
| Follower that feeds a zone | 47, now 50 | 131, now 0 | 1 |

Few move because each tier waits 0.4 s longer than the one above. In another run of 15 s, every machine stalled for 15 to
40 ms about once a second, and 5% of them for nearly half of the time. Nobody moved. Such machines remain the controller's task: a
margin below one or two ticks could not tell them from noise.

Storage relays and replicas never move, because a commit does not wait for the slowest of three.

## Lost messages

One lost `Submit` or `Responses` on a path that otherwise worked cost 1.5 s. Resending everything after 300 ms would
load a shard that is merely slow, and turn its refusals into unknown outcomes. So responses are numbered, and only a gap
shortens the timeout; the simulator's test requires less than 450 ms. A closed connection used to cost 300 ms, and now
causes a resend at once.

## Two smaller changes

**Window headroom.** The median admission window was 105 after the real run, and it grew only while requests already
waited. It now grows to twice the weight in flight while latency is below the target. In the window's model, the load doubled
within the capacity, and 38 of the next 3,360 commits were still late after 0.3 s; now none is. That is less than we
had guessed, so the window probably does not explain the p99 of 225 ms in the real run's first burst.

**Result packets.** Each commit caused a packet to every stream with a waiting result. Beyond 16 such streams, each now adds 0.5 ms
between flushes, up to 100 ms. For 216 busy streams that is 2,160 writes/s instead of 54,000 (computed). A gateway cannot bound
the packets that it receives.

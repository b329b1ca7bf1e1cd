# One client for users and for the benchmark

## Problem

The benchmark had its own client. It left a silent gateway after 250 ms and raced a second feed stream after 300 ms, while the
library waited 2 s and 3 s. It also wrote through a few streams per worker, where 300 real fleets would have opened about 900.
And all copies of a herd came from one worker through one gateway, whose filter saw them all. So the published figures
described neither the traffic nor the failover that users get.

## Why many streams raised the p99

The suspect was the gateway's result pacer, and the stage times confirm it. It delays each flush by 0.5 ms for every stream
beyond 16 that had a result in the previous flush. That feeds itself: a longer interval lets more streams collect a result.

Three loopback hosts with TLS, one run each on a busy shared machine, times in ms:

| Scale | Clients per gateway | Stage `response`, p50 and p99 | Cleared, p50 and p99 | Gateway cores |
|---|---|---|---|---|
| 0.7 | 2 | 0, 0 | 10.5, 24.2 | 0.60 |
| 0.7 | 111 | 6.4, 15.3 | 15.7, 27.9 | 1.47 |
| 0.2 | 111 | 0, 1.7 | 14.8, 34.0 | 0.63 |

At scale 0.2 the pacer hardly acts, and the first measurement there nearly acquitted it. Three streams per client would have
tripled the number of streams with a result. Independently of the pacer, the same requests cost the gateways 2.5 times the CPU.

## Decisions

**One stream per client.** Each stream costs packets in every tick. The former selector divided the load of a few heavy workers
among several gateways, with rules against cascades. A fleet is a small share of a gateway, so those rules went. A client uses
a second stream only for retries, for trials, and above 2,048 writes in flight.

**Even spreading by index.** With 92 heavy clients on 60 gateways, a random choice gives some gateway five. An index that the
operator supplies is exact and works with released servers. Clients without an index still choose at random.

**Silence.** The old rule watched only posts, which a fleet never sends. Now any write that waits 250 ms, while nothing commits
or fails, moves the client. The writes in flight move too, or a caller with one pending write would still wait 2 s. Such a write
can no longer be reported as refused.

**Feed silence.** A replica without writes cannot tell an idle book from a hung gateway. Heartbeats every 100 ms would solve that,
at ten times the idle traffic. One early heartbeat after the last change is enough for a busy book. An idle feed takes 1.25 s.

With one of three gateways paused, in three trials of 6 Python writers and 12 replicas, the longest gaps of the affected
clients were 261-280 ms between writes and 254-263 ms between revisions.

**Tick feedback.** The gateway could report the time to its next tick, but the client would then have to estimate the one-way
delay. Returning the client's own send time plus the wait needs no such estimate.

**The workload's retries stay in the generator.** The schema prescribes them, other systems need them too, and the history needs
every attempt. The library makes one attempt per call, in which it still leaves a silent gateway.

**Herds.** Only the builder's replica has a herd's offers. Giving every generator the whole book does not fit its memory. So the
builder hands each copy to its fleet ahead of time, and gets the verdict and the attempts back. Handoffs to one generator share
a packet until one is 25 ms from its submit time. With hundreds of generators few will share one; that cost is unmeasured.

**Clear efficiency.** Broadcasting submit times would cost N² messages. Each worker instead logs them in about 4 bytes each, and
the generators exchange only the needed ones after the run. On 100 servers with ten generators, 0 of 36 missed proposals were
undetermined at scale 1 and 0 of 120 at scale 3, against 97-100% before.

## Cost

The peer comparison pools its senders (`--shared-clients`), as it does for the other systems. Three alternating runs at
340,000 requests/s against a local cluster of the released servers, on a busy shared machine:

| Generator | Its CPU s, check included | Server CPU s per million requests | Cleared p99, ms |
|---|---|---|---|
| Former client | 22.4, 23.7, 26.2 | 14.3-15.6 | 20-27 |
| Library | 26.0, 26.4, 27.4 | 13.3-14.8 | 19-29 |

The generator needs about a tenth more CPU and the servers slightly less. The peak throughput was not measured again. An earlier
comparison showed 40% more, but only the former generator had been built with link-time optimization.

## What went wrong

- **Flapping.** On those servers each client moved about twice in 40 s. A stall started a trial, and its backlog then decided
  that trial. A model with an 80 ms stall per gateway every 3 s made 66 moves among 96 clients. Counting only batches sent during
  the trial, and requiring two lost trials, together bring that to at most 10.
- **A refusing gateway was never left** in the model. Its writes succeeded as retries on the standby, but retries gave no samples.
- **Tokio's timer** has a resolution of 1 ms, which is a quarter of a tick. The client now uses the nodes' `timerfd`.
- **The feedback ignored the 0.3 ms between a stream and the gateway's core.** The stage `tick` had a median of 0.4 ms and a mean of
  2.9 ms. Allowing for the delay gave 1.8 ms, in a run whose tick was also shorter. Another cause was that a planned batch left
  early when the last result arrived; without that, six clients sent 840-1,120 messages/s instead of 1,370-2,390.
  Those last runs had an overloaded machine, where the margin grew with the jitter and `tick` had a median of 2.0-3.5 ms. Whether
  three deviations are the best margin on real machines is open.
- **Send delay.** The first version had a p99 of 1.9 ms at scale 1 and 3.0 ms at scale 3 on ten 4-core generators, of which the
  worst had 16-19% stolen time. The worker interval alone gave a median of 0.6 ms. Halving it, sending before building and letting
  workers preempt their clients' threads gave a median of 0.3 ms on one large machine. Passing requests to the clients ahead of
  time was rejected: it would only rename the delay, and the validity check would then detect nothing.
- **One thread for 332 clients** collapsed at scale 0.2 on an overloaded machine, with a median of 1.5-2.6 s: timeouts caused retries,
  which kept it saturated. The worker count now also depends on the message rate.

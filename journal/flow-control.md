# One flow control

## The problem

Each gateway steered its own window by latency (`admission-window.md`), so it took a longer round trip for a queue. After an overload,
queued requests and their retries kept the cluster saturated for many seconds. The simulator could show neither, because its nodes took no CPU time.

## How we measured

We gave simulated nodes a CPU cost per message and per request. All figures are single runs of
`cargo test -p folkring-sim --test scenarios overload:: -- --nocapture`: three machines, an ordinary load of 4,000 writes/s, a capacity of about
6,500, and the workloads' retry policy. The least credits, and the window's minimum, were scaled down to 32. The window already had joined retries,
and other parts of the write path changed between the two columns. Nothing here was measured on real machines.

| Scenario | Window | Credits |
|---|---|---|
| The round trip rises by 20 ms: lowest commits/s after the first 250 ms | 2,072 | 3,704; no write waited for a credit |
| By 60 ms | 772 | 3,788; none waited |
| By 100 ms, with ten attempts 100 ms apart | 288 | 3,780; at most 1.05 tasks per request |
| Bulk load at a round trip of 0, 20 and 60 ms: commits/s | 5,538; 5,496; 3,291 | 5,832; 5,535; 5,583 |
| Five times the load, limited by the leader: commits/s; cancel p99; recovery | About 5,300; 95 ms; over 4.75 s | 6,428; 63 ms; 1 s |
| The same, limited by the proxies | About 5,200; 83 ms; over 4.75 s | 5,404; **117 ms; 1.5 s** |

The last row misses both targets, 100 ms and 1 s. Its cancel p99 was 77 ms in the previous variant, and we did not find the cause of the difference.

## The design

A count of writes in flight bounds the queues at once, but throttles ordinary load in every stall and on every long path. A rate does not, but by
our calculation five times the load builds a queue of several hundred milliseconds before a new rate arrives. A credit with a *lease* is both: it
returns with its result, or after a time that the leader chooses. With spare credits the leases guarantee twice the mean throughput, with scarce ones
three quarters of it, and with a growing queue almost nothing.

The leader's CPU load is only evidence that a high latency is a queue. It is up to a second old and includes other programs, so we did not steer by it.
The busiest role is therefore fully used in an overload, with a queue of about 30 ms. Followers and machine logs are part of the latency. The replicas' lag is
not, so it scales the credits down. That has only a model test, because applying costs no time in the simulator.

## What failed

| Variant | Result | Remedy |
|---|---|---|
| Every sender may use all spare credits | The leases multiplied too: cancel p99 359 ms when proxies were overloaded | A share in proportion to the largest demand: 95 ms |
| Only load and a latency above 300 ms show a queue | At half the capacity, the queue passed the election timeout, each election renewed it, and **clearing stopped** | A latency that rises in consecutive samples is a queue |
| Four or five rises of 1 ms suffice | A longer round trip looked like a queue: 224 to 592 commits/s | Six rises of 3 to 40 ms, and a steady latency becomes the base |
| A new leader measures its own base latency | It measured the inherited queue: 9, then 47, then 108 ms; cancel p99 125 ms | Gateways repeat the last base latency |
| The tick and the handover of a slow leader ignore overload | A handover per second and a tick of 39 ms | Neither reacts to an overload. With the row above: 67 ms |
| The base latency is the lowest 50 ms sample | After a drain it held only the fastest results: bulk load at 60 ms had 4,318 commits/s | The mean over one latency |
| Leases end whatever a gateway sees | A proxy with 30% of its bandwidth had latencies of 1.5 s | A gateway suspends its leases while its latency rises beyond 300 ms |
| Queue timeouts of 250 and 500 ms in any overload | Five attempts live for 3 s: no recovery in 4.75 s | An eighth while most writes are refused: 1.25 s. A sixteenth: 1 s |

We expected the central controller to be simpler than the window. It is not: telling a queue from a long path needs as many rules in one place as in many.
When the capacity falls to a third, cancels still take up to 600 ms during the first second.

## The start of a load

When scale 10 started on 140 real servers, writes waited up to 0.5 s for credits during the first 5 s, although the rest of their path often took 25 to 45 ms. Scarce credits
had cut the leases to three quarters of a mean that still included the idle time. While no role is busy, the leases now keep twice that mean, up to the planned rate.
In a simulated start, 199 instead of 4,488 of 32,000 writes waited. Without the bound of the planned rate, the first half second of an overload raised the cancel p99
from 92 to 129 ms. A real burst at scale 5 also waited for credits, which the simulator did not reproduce: 54 of 12,000 writes waited there.

## What was removed, and what stays

- **The window** with `target_latency_ms`: see the first table. Its probe survives as the leader's periodic drain.
- **The proxy's refusal** with `max_proxy_requests`. The gateways' `max_in_flight_requests` bounds its memory. No scenario came near the old limit.
- **The front end's overload state, its socket pacing and its second turn size.** The shipped client and the results are now paced by a tick that, on small
  machines, exceeds the 4 ms of that pacing. This is an argument, not a measurement, because the simulator has no sockets. Unpaced clients can again cost a packet per retry.
- **The leader's refusal** at `max_uncommitted_bytes` stays. Cancels need no credits, so nothing else bounds the memory of a leader whose disk has stalled.
- **The intake** stays, now in the protocol crate. With gateways at 2.4 times their capacity, cancel p99 was at most 46 ms.

## Retries

A retry joins its first attempt at the same gateway. A retry at another gateway still runs, so a client that alternates between two at most doubles
its work. Sharing the result alone would let a token succeed after its revocation, so the retries of each tick also share one read of the revocation version.

A generator once made 2.97 million attempts for 345,000 requests on an overloaded machine. The client library makes one attempt per call there. The generator
repeated every failed request with an unknown outcome until it had a verdict, so its rate grew throughout an outage: in a test with immediate unknown outcomes, from 7,800 to 42,000 attempts/s
in 20 s, for 1,700 requests/s. We did not repeat the original run. Each worker now resolves 128 such requests at a time, the book's posts included.

## The rules in detail

This is the behaviour at commit `63c583f4`.

Excess writes wait at the gateways, where cancels can overtake them and where a refusal costs no other node anything. To that end, a
write needs a [**credit**](../crates/folkring-flow/src/lib.rs) to leave its gateway. The leader grants enough credits for the measured
throughput and a queue of about 30 ms, and fewer when the replicas fall behind. Each proxy divides its credits among its gateways by their demand.
Demands and grants travel in the messages of the writes.

A credit can be used again when its write has a result, or after a time that the leader sets. A stall or a long round trip therefore does
not hold back ordinary load or a planned burst. Only a latency that keeps rising ends that guarantee, and a new leader inherits such a limit. After an election, each proxy passes its backlog to the new leader in portions, and its cancels first.

Waiting writes leave in batches of about a third of a gateway's credits, so that the proxies and the leader work at the same time. A saturated
gateway adds credits for the time that its writes wait for its own event loop, and does not report that time as a queue.

Cancels need no credit. Among the writes that wait, traders' writes alternate with proposals, and within each of the two kinds the tokens'
subjects take turns. A write that waits too long is refused, and the counter `gateway_delayed_writes` shows how many had to wait. A retry shares
the result of an equal write that is still in flight at its gateway, so retries do not multiply the load.

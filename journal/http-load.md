# Load over HTTP

## Problem

`folkring bench --http` had a cleared p99 of 59 ms at scale 1 on 18 cores, and cleared fewer loops at twice the rates than at the base rates.

## Where the time went

At scale 0.3, a call cost the gateway's connection threads about 70 us, and the generator's link threads nearly as much. The gateway's profile is flat: 40% kernel, 14% allocator, 12% hyper,
6% the runtime, 5% each for JSON and our code, and 4% axum. A route that bypasses axum might gain a tenth, so we did not build it.

The generator queued calls behind 256 connections for up to 5 s. Once its link threads were saturated, every proposal was stale before it was sent. So the collapse was mostly **the generator's**.
It now writes to plain connections, which halved the link threads' share of the profile. A call takes an idle connection or opens one, and beyond 512 per worker and gateway it counts as refused.

## Result

These are single runs of 6 s on 32 quiet cores, with 600,000 offers and 300 feeds. That small book clears 6,600 loops/s through gRPC. The gateway was unchanged, and the old generator did not run on this host.

| Rates | Loops/s | Cleared p99 | Feed lag p99 | Refused | The gateways' connection threads |
|---|---|---|---|---|---|
| 1 | 6,528 | 10 ms | 20 ms | 0 | 8.6 cores |
| 2 | 11,137 | 33 ms | 76 ms | 0 | 11.6 |
| 4, an invalid run | 8,613 | 506 ms | 827 ms | 49% | 11.7 |

At four times the rates, the gateways and the generator are saturated, and clearing falls to 77% of its peak. Part of that is the gateway's: a frame woke eight subscribers per round of a
runtime whose rounds now took tens of milliseconds, so the solvers' books were stale. A fan-out now wakes all remaining subscribers after 25 ms. That was not enough.

## An overload that reaches the gateway

In the last row above the generator was saturated too. So the case `http-overload` of `benchmarks/single_machine.py` confines the servers to nine cores, where each gateway has one thread for its
connections and all three serve about 40,000 calls/s. The generator has the other 23 cores and up to 15,000 connections. It showed a collapse that was the gateway's own.

Each connection is a task, and the runtime runs tasks in the order of their wakeups. With 5,000 runnable connections a round takes about a third of a second, and a frame of the feed needs several rounds. The solvers' books
became seconds old, so the calls that were served were stale proposals.

| Option | Result |
|---|---|
| Refuse a call before its JSON is parsed | Not built. JSON is 5% of a call and the kernel 40%, so a refusal costs nearly as much as an answer, and the caller returns at once. |
| **At most 64 unary writes pass to the core in a round.** The others wait in arrival order, and cancels never wait. | Built. A connection has one call at a time, so this also bounds the calls that are read and parsed in a round. |
| **A late subscriber's frames wait for no round of their own if they need no encoding.** | Built. All subscribers that were more than 1 s late shared one frame per round, which on a saturated runtime is less than they need, so they stayed late. We found that by reading. |
| Poll the runtime's global queue after every task | No effect in one local run. |

`5f2938d3` ran alternately with both changes, three times, for 5 s each with `--release`. The feed lag starts at a write's scheduled time, so it includes that write's wait.

| Rates | Loops/s: before | After | Feed lag p99, s: before | After | Cleared p50, ms: before | After |
|---|---|---|---|---|---|---|
| 0.5, about the capacity | 2,426, 2,661, 3,194 | 2,787, 3,460, 2,892 | 2.6, 3.2, 0.9 | 1.1, 0.4, 1.0 | 19, 21, 17 | 375, 49, 408 |
| 1 | 2,523, 3,233, 1,981 | 3,304, 3,651, 3,484 | 5.5, 5.6, 5.6 | 1.1, 1.0, 1.0 | 53, 45, 44 | 424, 362, 422 |
| 2 | 1,517, 2,644, 2,105 | 3,232, 4,002, 3,951 | 5.4, 5.5, 5.3 | 1.1, 1.1, 1.1 | 30, 76, 40 | 485, 399, 399 |

Clearing no longer falls as the load rises. **The price is the median in an overload:** every call now waits its turn, where before some passed quickly and the others took over a second. At the edge of the capacity,
5% of the requests found no free connection in two of the runs, against at most 0.4% before. The wait is the callers' number of connections divided by the capacity, and the gateway does not bound it.

Below the capacity nothing changes. At the base rates on 32 cores, the connection threads took 8.59, 8.45 and 8.62 cores before and 8.60, 8.59 and 8.82 after, and the p99 was 7.4, 6.2 and 7.5 ms against 8.7, 5.5 and 7.1.

The limit per round alone took the loops from 2,237, 2,802 and 2,646 to 3,421, 3,318 and 3,516 per second at 0.6 times the rates, in an earlier series. The second change alone has one run on a busy host, with
1,091 loops/s against 941, which is within the noise.

**Wrong guess.** That earlier series still had a feed lag of 7 s at 1.5 times the rates, and we looked for its cause in the runtime's queues. It was the generator: 16 workers opened more connections than its limit of
20,000 descriptors, so feeds could not reconnect. The case now has 10 workers.

## Feeds beside writes

The same host and book, through gRPC, at the base rates:

| | Cleared p99 | Feed lag p99 | Gateways' cores |
|---|---|---|---|
| 1 feed | 4.3 ms | 5 ms | 4.8 |
| 300 feeds | 5.4 ms | 16 ms | 5.7 |
| 2,000 feeds | 7.4 ms | 41 ms | 7.0 |
| 300 feeds, `--want-count 64` | 7.2 ms | 17 ms | 6.5 |

Neither the 146 ms with 2,000 feeds nor the lag of 14 s with 64 wants recurred. The latter was reported before the compact encoding and with the full book, which we did not repeat.

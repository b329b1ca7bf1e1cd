# One rule for standing alternatives

## Problem

On 100 one-core servers the stall-free p99 at scale 1 was 48 to 52 ms, against a target of 40, and `client_network` led the tail ([measurements](failover-on-real-machines.md)). One machine in twelve is slow at any time,
for about a minute. The clients of a dead gateway waited 250 ms, and one local run had 5,276 gateway switches.

Each hop had its own way around a neighbour. A client had a silence timeout and trials with real writes. A gateway had a search of all paths, a second silence timeout and paired probes. A subscriber had the probes and a timer.

## The rule

[`folkring-route`](../crates/folkring-route/src/lib.rs) has it once, for clients, gateways, subscribers and a proxy's log servers.

1. An answer is late after the mean wait plus four mean deviations. The sender then probes all routes.
2. If a standby wins that probe, it also gets the requests in flight. The budget is a tenth of the batches, with a reserve of 32.
3. The sender moves when the standby has answered and the silence lasts 250 to 300 ms or the budget is gone, or when the periodic probes show a slow route [as before](slow-machines.md).

| Option | Result |
|---|---|
| Hedge each write at its p95 latency | Rejected by arithmetic. With a median of 22 ms and a p95 of about 36, the copy returns after 58 ms, which is later than the p99. So copies serve faults, and only **moving** can serve the p99. |
| Race real writes on both routes to find the faster one | Not built. The loser meets the winner's id and is validated again, so the measured lead would be about a round of validation whatever the real difference is. An idle standby would always win. |
| Hedge on silence alone | Not built. A takeover silences all routes, so every client and gateway would copy its backlog to the new leader. The probe costs one round trip and prevents that. |
| A heartbeat per tick on each stream, as [sketched](cheap-takeover.md#one-rule-for-standing-alternatives) | Not built. We estimate a quarter more result packets for fleets, to detect a stall after about 14 ms instead of 26. Probes at half the wait gained only 0.5 ms, below. |
| Move as soon as the standby has answered twice as fast | 1,244 moves of 96 modelled clients in 40 s, with a stall of 80 ms per gateway every 3 s. While copies hide a stall, a move gains nothing; now there are at most 10. |
| Count the probes of a late route as comparisons | Not built: they sample only that route's stalls, so clients would move although all gateways stall equally. |
| Send every report to two collectors | Not built. Reports are 1,176 of the leader's 3,930 messages/s on 100 simulated machines, and a shard's majority already hides one zone's collector. Reports follow a subscriber's second subscription instead. |

A probe of a gateway is an empty batch on the write stream. The reply carries the gateway's estimate of its own stalls, the time for which its writes are overdue, and whether it refuses writes. Clients cannot see
stalls that cover a third of the time in one probe per 0.4 s, and a gateway that is cut off answers probes promptly. We compute about 280 more packets/s on each of 18 write gateways with 332 clients, or 3% of a small core.

Both copies of a write can get a verdict, but never different ones: a rejection says that this id and body will never commit, and the history checker compares the responses to one id. A client reports `REFUSED` only if
both copies were refused. A gateway reports `UNKNOWN` then, because the network may duplicate one refusal.

## What each hop gains

`cargo test -p folkring-sim --test scenarios print_latencies_with -- --ignored --nocapture` runs 100 simulated machines for 15 s with the client library. Each loses 1.5% of its time in stalls of 3 to 40 ms, and eight lose a
third from the start. The quiet p99 is 24 ms. The rows disable hedges with temporary switches, and give the mean and the range of eight seeds in ms.

| Variant | p99 | p99.9 |
|---|---|---|
| Before, on a slightly older write path | 42.8 (39 to 53) | 57.1 |
| The new moves, without any hedge | 42.4 (39 to 47) | 57.1 |
| And only the client's hedges | 40.8 (37 to 46) | 55.0 |
| And only the gateway's | 42.3 (40 to 47) | 56.0 |
| And only the subscribers' | 42.0 (39 to 48) | 55.1 |
| **All three** (chosen) | **40.9** (37 to 47) | **54.5** |
| Also for machine logs below a follower | 40.1 | 53.8 |
| All three, with probes after 10 ms instead of 20 | 40.4 | 54.3 |

So the gain without a fault is about 2 ms of 43, and nearly all of it is the client's. Most of the remaining tail is ordinary machines' stalls of 15 to 40 ms, which end before a copy can return.

A machine log below a follower does not hedge. A follower that supplies storage gets its appends directly, so one false hedge took the leader from 3,930 to 4,300 messages/s for more than a second.

Faults gain more. These are the slowest writes on 40 simulated machines, for one seed.

| Fault | Before, by its timeouts | After |
|---|---|---|
| The gateway stops | At least 250 ms | 51 ms |
| It is cut off from the cluster, but not from its clients | At least 250 ms | 57 ms |
| The proxy stops | At least 60 ms | 63 ms |
| A relay stops: lag of its gateways | At least 100 ms | Below 60 ms |

With a gateway that loses a third of its time, the p99 of successive seconds was 28, 29, 24, 23 and 24 ms.

On 60 machines with two stripes and a quiet p99 of 31 ms, one log server was slow. Cells give the p99 of the first four seconds.

| Fault | A stripe's carrier | Another server |
|---|---|---|
| Sends 60 ms late | 45, 31, 32, 32 | 32, 32, 31, 32 |
| Loses a third of its time | 57, 47, 31, 31 | 32, 31, 32, 31 |
| Its link is limited to 30% of its traffic | **426, 508**, 32, 32 | 33, 32, 32, 32 |

The carrier behind a limited link takes a second too long. We think that it keeps answering, ever later, so that it is never late and only the periodic probes show it.

## With real processes

Commits 8140d27 and c4ce9e5 ran alternately, three times each, as release builds on an otherwise idle host with 32 cores. The load is that of `fault-matrix.toml` on 30 local machines, with seven faults of 3 s
in 46 s. Cells give the p99 in ms of the worst second during the fault, in each run. The median second had 9 to 10 ms. No attempt was refused around a fault, and no history had a violation.

| Fault | Before | After |
|---|---|---|
| The busiest proxy is paused | 39, 41, 41 | 12, 11, 12 |
| It sends 60 ms late | 129, 129, 130 | 11, 10, 13 |
| The busiest gateway is paused | 43, 81, 18 | 14, 18, 15 |
| It sends 60 ms late | 127, 127, 127 | 30, 28, 13 |
| A failure domain is paused | 227, 247, 257 | 35, 26, 28 |
| Its return | 59, 32, 54 | 38, 43, 49 |
| A failure domain is cut off | 10, 11, 14 | 11, 13, 13 |
| The leader is paused | 54, 45, 43 | 47, 49, 46 |
| Gateway switches of 332 clients in the whole run | 761, 339, 343 | 348, 346, 361 |

These runs have all hops' changes together. We did not attribute the switches to the faults; the clients of one domain need about 220 to leave and return.

The case `scale-1` of `benchmarks/single_machine.py` ran in the same turns. It costs 2% more CPU time, most of it on the gateways, which fits the probes. The new build's p99 was higher in each pair, but so was the time
that the host withheld, so three pairs neither show nor exclude a loss of a few percent.

| Scale 1 | Before | After |
|---|---|---|
| p50 | 2.98, 2.88, 3.29 | 3.04, 2.99, 3.58 |
| p99 | 5.28, 4.89, 5.86 | 5.31, 5.28, 7.10 |
| Stolen cores | 0.08, 0.04, 0.15 | 0.09, 0.06, 0.31 |
| CPU seconds per million requests | 113, 112, 113 | 115, 114, 116 |

## Leaving a saturated gateway

The probes see a queue much sooner than the old trials did, and the first version failed `many_clients.rs` for that reason. There, a quarter of 16 gateways are slow for 3 s, and their clients overload the others.
Each row adds one change. Cells give the late batches in thousands, and the moves of 96 clients, for gateways that are 80% and 90% busy.

| Change | 80% | 90% |
|---|---|---|
| Never moving | 33 | 44 |
| The rule of the servers | 51; 284 | 190; 444 |
| *Wrong guess:* each client leaves with a probability of a quarter (not kept) | 86; 392 | 215; 455 |
| *Wrong guess:* a return after 1 s instead of 10 (not kept) | 97; 800 | 288; 1,158 |
| A client that has moved goes back after one clear comparison, and nobody leaves a shrinking queue | 28; 288 | 92; 608 |
| The probability follows the slope of the delay | 20; 198 | 75; 504 |
| **The sum must be at its limit now.** Clients had kept leaving a gateway whose queue was gone. | 16; 107 | 55; 235 |
| A third per comparison, or a third of the slope (chosen) | 18; 82 | 39; 92 |

We tried about 70 combinations on that test's single seed, so the last row is optimistic: its neighbours had 41 to 52 at 90%. Leaving a saturated gateway is thus about as good as staying when the others are 90% busy.

A client also used to move whenever the list of write gateways changed, because its index then named another one. A replacement now takes the position of the gateway that it replaces.

## Size

| | Before | After |
|---|---|---|
| Rules by which a client's writes, a gateway or a subscriber leave a neighbour | 6 | 2: this one, and a subscriber's rotation over all sources after 100 ms |
| Of the [review's](structure-review.md) seven mechanisms, those that do not use this crate | 7 | 2: a proxy's choice of replicas, and a client's feed |
| Named constants in the affected files | 36 | 33 |
| Their lines, without tests | 1,774 | 2,267 |

**The code grew.** The trials and the search went, but no hop had copies before, and each needs its own bookkeeping of them. The leader and the controller share only the sum of excess delays. A subscriber's rotation
stays because it also finds the leader and breaks cycles of relays. A validation's second attempt is also its retransmission, so it cannot have a budget.

## Mistakes

- The first gate compared a route's reply to one probe with the standby's reply to the previous one. Reported delays grow during a stall behind both, so idle machine logs hedged. Only replies to one probe are compared now.
- A proxy that hears no leader first counted as slow. An idle standby notices a dead leader up to 125 ms later, so gateways copied their backlog during takeovers.
- A standby's rejections first counted as answers, and the active gateway's did not. A stall of 1.5 s then moved 96 clients 143 times.
- A subscriber whose preferred source was constantly late kept both subscriptions for good, because comparisons paused while it had two.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A machine can stall, or be alive but slow, which no timeout detects. So clients, gateways and subscribers each keep a connected *standby* beside their
current gateway, proxy or log source, and follow [one rule](../crates/folkring-route/src/lib.rs).

1. An answer is **late** after the usual wait plus four mean deviations. The sender then probes all of its routes.
2. If a standby wins that probe, the sender **hedges**: it uses the standby as well, for at most a tenth of its traffic, and the first answer counts.
   A stall of the leader or an overload delays all routes alike, and so causes no copies.
3. The sender **moves** if the standby answers while the current route stays silent for `proxy_timeout_ms` (300), or until that budget is used up. It also moves if
   periodic probes show a delay that stays above 1.5 times the standby's plus `slow_route_margin_ms` (2). A large excess is detected within a second, and a small one within several.
4. It **returns** to its preferred route once that is as fast. After a slow spell it waits 10 s, and twice as long each time.

The senders of a saturated node leave it a few at a time, so that they do not saturate their standbys. If all machines are slow or far apart, nothing changes.

| Slow node | Response |
|---|---|
| Leader | The sequencers compare their round trips, and the leader hands over to a faster follower. That pauses clearing for a few round trips. A leader that stalls, or whose messages become more than about 40 ms late, is [taken over](../docs/sequencer.md#takeovers) at once. |
| Two followers | Among five sequencers, a majority hides one slow follower. When two are slow, the controller moves the slower one to a spare machine, provided that the leader has the CPU time to send it the log. |
| Proxy | Its gateways hedge their batches and move. A proxy that hears no leader is no standby. |
| Relay, follower or log server | Its subscribers also subscribe at a standby, and send their reports through that. Those of a storage relay never move for good. |
| Write gateway | Its [clients](../docs/clients.md#late-writes) hedge their writes and move. |
| Storage machine | None is needed, because the other two zones form the majority. |

Each node also estimates the delay that it causes itself, from how late it reads the log, from its machine's lost packets and from the CPU time
that its hypervisor steals. If that estimate is high, the controller gives the job of a write gateway or an active proxy to a spare, and moves
relays and proxies to other machines unless the leader is saturated. A proxy or leader also stops waiting for the batches of a sender that is late in most ticks.

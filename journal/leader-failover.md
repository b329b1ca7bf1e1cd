# The pause after a leader's loss

Clearing paused for 0.96 s on 650 real servers and for 0.57 s on 100, and nobody had separated the steps. **Every other figure
before the last section is simulated.** `folkring-sim failover` cuts the power of the leader's machine and of 5% of the others. A hop takes 0.6 to 2.5 ms,
which gives an undisturbed p99 of 49 ms on 100 machines. Simulated nodes take no CPU time, so we also counted repeated work.

Runs are at scale 0.1, with 30 seeds on 100 machines and 10 on 650. With a *reset*, a peer learns of the failure only by sending, as
after the real runs' power loss. The real network of 650 machines delays the first packet on a path that was idle for 30 s. We did not
measure by how much, and **assumed 200 ms**.

## Before

Median time since the failure in ms, with the maximum where it differs much.

| Stage | 100, reset | 100, silence | 650, reset | 650, silence |
|---|---|---|---|---|
| First campaign | 137 (438) | 438 | 48 | 425 |
| First commit of the term | 417 (557) | 452 | 711 | 1,089 |
| Proxies submit to the new leader | 420 | 454 | 713 | 1,099 |
| The log reaches a shard | 421 | 458 | 717 | 1,094 |
| A durable report returns | 420 | 463 | 719 | 1,099 |
| First acknowledgement | 451 (580) | 485 | 751 | 1,138 |
| Every feed has resumed | 441 | 476 | 738 | 1,131 |
| 90% of the requests slower than 125 ms are answered | 469 (711) | 506 (670) | 780 | 1,257 |
| The last of them | 493 (962) | 525 (889) | 1,210 | 1,566 (1,683) |

We had suspected the resubscriptions, the proxies' search and the durable reports. All steps after the election take 30 to 50 ms
together. The time went into the election itself, for two reasons:

- **Followers only reply**, so they saw no reset. One that happened to send a health report campaigned, and the others ignored it until
  their own timeout.
- **An election uses paths that nothing else uses**: between followers, and from them to proxies and zone relays. Without the assumed delay, the
  first acknowledgement on 650 machines came after 101 and 482 ms. So idle paths can explain the real 0.96 s, but we have no packet trace that confirms it.

The transport's reconnect backoff, at most 200 ms, applies only to a link that has failed, so not to the new leader's.

## Each change

Measured by disabling only that change, before the last two rows of "Validation after failures" in `log-distribution.md`.

| Change | Case and measure | Without | With |
|---|---|---|---|
| A proxy that loses its link searches at once, and each follower then sends to the leader | 100, reset: first acknowledgement | 432 ms | 87 ms |
| Keepalives every 10 s between sequencers, from proxies and top relays to them, and from proxies to all validation hops | 650, silence: the same | 1,176 ms | 493 ms |
| A gateway stays on a silent path while no proxy hears a leader | 100, silence: validations for 6,000 requests; path switches | 10,413; 57 | 7,478; 0 |
| Leaving a path resends all its requests, not each at its own timeout | 100, silence: last slow result of any seed | 691 ms | 514 ms |
| The leader announces its first revision, and the backlog is validated there | 100, silence: candidates returned for another validation, median and maximum | 277; 1,445 | 2; 31 |
| A zone whose follower is now the former leader takes an alternate at once | 650, reset: 90% of the slow requests | 269 ms | 127 ms |
| A feed relay tells its gateways that its proxy's link is down | 650, only a proxy fails, scale 0.3, one seed with the default delays: slowest request | 378 ms | 71 ms |
| Followers adopt the leader's tick clock | 100, reset, 20 seeds: log entries in 5 s, median and maximum | 542; 657 | 528; 546 |
| A silent follower causes no search for the leader | 650, only a follower fails: changes of leader in 20 s | 3 | 0 |

The last row was a defect. Two relays of one failed follower kept sending `FindLeader`, which the other followers took for an
unreachable leader.

In the steady state, the leader now exchanges at most 26 keepalives in 10 s, and each message between sequencers carries one more integer.
We rejected probing the leader after a few ticks of silence, because a lightly loaded leader would receive such probes constantly.

## Not changed

- **The election timeout** of 400 ms is now nine tenths of a silent loss. The simulator cannot show how often a shorter one would depose a saturated leader.
- **The backlog is validated twice**, once during the election. Only a conflict window that survives the term would avoid that.
- **A gateway finds a silent path only with a request in flight.** At 10 requests/s per gateway, the slowest request of ten seeds on 650
  machines ended after 1,020 ms; at 66 requests/s, after 539 ms.

We also scripted the leader, partition, disk and zone faults of `faults.toml` on 100 machines, for three seeds. After the first second of each fault, and
after each repair, no second had a p99 above 50 ms. So the real p99 of 213 ms and the recovery of 5.6 s are probably CPU costs of
catch-up and backlog, which the simulator cannot show.

## One probe instead of two

A gateway tested a failed path with a revision read, and compared live paths with `ProbePath`. The reply to the latter now says whether
the proxy's leader answers promptly, which is all that the read showed. The read is gone, with the log entry that it could cause. A return
is now noticed within 500 instead of 300 ms.

## On 100 real servers

Commit 8c4da47, one run each; `release-one-at-scale.md` has the results. Fault times were inferred from their first effect.

- **`faults.toml` met every recovery deadline**, and its p99 fell from 213 to 65 ms. Many changes lie between those two runs, and the machines differed.
- **The simulated 87 ms did not appear.** After the leader's power loss clearing paused for 441 ms, against 485 ms after its partition and 570 ms on older code.
  The fault injection itself takes about 0.5 s, so the machine is probably silent until the election timeout has passed. The shortcut for resets
  is therefore unconfirmed on real machines, and the keepalives are unconfirmed at 650.
- **Scale 3 missed the deadline.** The pause was 490 ms, but five more machines failed during the next 2.8 s, and recovery took 1.9 s. From 20 s after the
  fault, several seconds had a p99 of 0.3 to 0.7 s under the third leader of that run. We did not find out why. The send delay of 2.3 ms made the run invalid.
- We lost a run of `overload.toml` by starting the next one 6 s before its end.

# One rule for slow machines

A dead leader cost 0.5 s, but a slow one cost far more. On 100 servers, a leader that sent 20 ms late kept leading at a p99 of 110 ms,
and one that was limited to 60 Mbit/s stopped clearing. Even without an injected fault, about one machine in ten loses 15 to 45% of its
time to its hypervisor, and the leader, the proxies and the write gateways have no majority that hides this.

Each role had its own rule. The leader left after 30 s of reported contention, the controller moved a proxy every 20 s, gateways and
relays left a route that was 50 ms slower, with a number of votes per tier, and nobody left a follower. Figures here are **simulated** unless stated.

## The rule

Every 110 ms, a node's delay is compared with an alternative's. What exceeds 1.5 times the alternative plus 2 ms is summed, at most 12 ms
per period in either direction, and at 48 ms the node is slow (a CUSUM test). A large excess therefore acts in 0.45 s and a small one
in seconds, while one long stall counts only once. A fixed number of votes cannot do both: it needs a wide margin to be quick.

| Judged node | Its delay | Compared with | Response |
|---|---|---|---|
| Leader | Round trip to its nearest majority | Each follower's | Handover |
| Follower that forwards appends | The same | The leader's | It ends its chain |
| Proxy, relay, or follower as a log source | A probe's round trip plus its own estimate | An alternate, probed at the same time | Its direct users switch |
| Any machine | Its own estimate | The median machine, or the median write gateway | A spare takes its job |

## What to measure

| Option | Result |
|---|---|
| The root mean square of round trips | A leader that lost half of its time was replaced in the third second. A stalled leader sends nothing, so its stalls yield few samples. |
| The fourth-power mean | In the second one. Chosen. |
| A margin of 1.25 times plus 1.5 ms | Three handovers in 10 s when *all* machines lost 30%: the leader has ten times the samples, so it sees more stalls. With 1.5 times plus 2 ms, at most one. |
| Probes between the sequencers | Rejected: about 320 more packets/s on the leader (computed). Timestamps in existing messages, and a `Hello` on links that are silent for 50 ms, cost it 20 to 40. |
| A gateway's own stage times against a probe of the standby | Rejected: the gateway's own stalls would appear in the many samples of its current proxy, and rarely in the probe. |
| The lateness of the log's clock samples, to judge the *source* | A wrong guess: the source stamps a sample after its stall. The lateness shows the *receiver's* stalls. So each node now reports it as its own estimate, which costs no packet and also works on idle spares. |
| The log index of an alternate source | Removed. It made whole subtrees look slow, which is why each tier had needed more votes. |
| Round trips alone, for 3% packet loss | Never detected, at a p99 of 60 to 70 instead of 28 ms. The nearest majority was the followers to which the leader sends least. |

For loss, a node therefore reads its kernel's retransmission counters. It excludes duplicates and timeouts, which a stalled or dead *peer* causes.
Links also lower TCP's minimum retransmission timeout from 200 to 50 ms. The simulator only imitates the counter, and has no such timeout.

## Stolen time

We had hoped that measured delay would make the kernel's count of stolen time unnecessary. **On 100 real servers it did not.** A leader lost 22% of its time
and kept leading for a whole run of 20 s, at a p99 of 44 ms, although one follower lost nothing. The network stage in front of it had a mean of 3.3 ms and a p99 of 13 ms, so real stalls
are probably shorter than the simulator's 3 to 40 ms. A narrower margin would not tell them from a busy leader's ordinary queueing. Stolen time does, so it now counts as delay.

To choose the weight, we replayed 110 s of per-second counters from 100 real machines, for 3,000 random groups of five voters. The replay ignores that
leading raises a machine's stolen time.

| Averaging time | Delay per stolen percent of runnable time | Seconds in which the leader loses 15% or more | Handovers per hour |
|---|---|---|---|
| | None | 6.8% | 0 |
| 10 s | 0.2 ms | 2.4% | 18 |
| 2 s | 0.1 ms | 3.4% | 8 |
| 2 s | 0.2 ms | 1.5% | 26 |
| 2 s | 0.3 ms (chosen) | 0.9% | 45 |
| 2 s | 0.5 ms | 0.5% | 71 |
| 1 s | 0.3 ms | 0.7% | 45 |

A leader above 75% CPU load also counts up to one tick, because it lengthens the tick although its messages are prompt. The next leader may be just as
saturated. So a successor inherits the number of handovers that have not helped, and waits 1, 4, 16, 64 or 256 s.

## A cheap handover

The slowest write takes 14 to 17 ms longer during a handover than just before it. We did not measure these changes separately.

- The leader releases committed verdicts at once, so that proxies repeat only the batches that had no entry, and do so from their caches.
- Each follower keeps an empty certifier, whose 12 MiB would otherwise be cleared during the pause.
- A handover is abandoned only if the successor stops acknowledging. A leader with a limited link must first deliver its backlog.
- No sequencer names a new leader before its first commit. A proxy that heard of it earlier sent its backlog with old validations: 941 of 5,618 candidates after one failure.
- The successor receives the health reports and the controller's timers. Otherwise a handover every 25 s would have kept a dead node from ever being replaced.

*Rejected:* a follower that campaigns without the leader's consent. It usually lacks the newest entry, so it would depose the leader and then lose. *Not built:*
filling the new leader's window from the log, which would save the one repeated validation but adds a rule on which safety depends.

The election timeout fell from 400 to 320 ms, and the pause after a silent failure from about 490 to 380-400 ms.

## Results

These are from 40 machines at scale 0.1, with hops of about 1 ms and a quiet p99 of 23 to 24 ms
(`cargo test -p folkring-sim --test scenarios slow_machines -- --nocapture`). Each cell has the p99 in ms of the first three seconds of the fault, for one seed.

| Fault | Leader | Busiest proxy | Storage machine |
|---|---|---|---|
| Sends 20 ms late | 72, 24, 24 | 81, 24, 24 | 24, 24, 24 |
| Sends 60 ms late | 216, 24, 24 | 201, 24, 23 | 24, 23, 23 |
| Loses 3% of its packets | 46, 23, 24 | 46, 23, 23 | 25, 26, 26 |
| Each direction is limited to 30% of its total traffic | 703, 607, 24 | 522, 23, 24 | 24, 23, 24 |
| Half of its time is stolen | 44, 25, 23 | 47, 27, 24 | 26, 26, 25 |
| A sync takes 600 ms | 30, 23, 24 | 23, 24, 24 | 24, 24, 24 |

With any of these faults on a follower or a zone relay, no second exceeded 25 ms, and no feed lagged after four.

- A proxy with a limited link first kept its backlog, and delivered it with a p99 of 1.5 s in the third second. Gateways now resend it when they leave.
- On 100 machines, the leader, a proxy and a write gateway each lost a quarter of their time at once. The p99 was 63, 55, 48 and 32 ms in the first four seconds, and then 25 ms again.
  The simulated machines report no stolen time, and the simulated clients do not leave a gateway by themselves.
- With failure domains 2 and 20 ms apart, the p99 is 28 and 64 ms, and nothing switches. Nothing does when every machine sends 20 ms late, either.

## With real processes

`gray-faults.toml` ran once on a local cluster of three machines at scale 0.03, with faults of 6 s, `--shared-clients` and a development build, on a heavily loaded host.
After 20 or 60 ms of delay on the leader, the p99 was back at 15 to 21 ms in the next second, apart from one later second of 78 ms. The run still failed its latency limits:

- The emulated loss stalls a connection for 200 ms and leaves no kernel counter. It exposed a flaw: a peer echoed only its last message's transit time, which is short both during a stall
  and after it. Peers now echo the longest one, and add their silence. An aborted handover is also repeated sooner. Even so, only one of three such faults ended within a second, and two kept a p99 of about 200 ms.
- Feeds stay on a gateway that is 60 ms late, and with three gateways that is a third of them.
- Without `--shared-clients`, the p99 stayed at 65 to 185 ms during the delays. Our guess is that each of those clients commits too rarely to finish its trials.

On 100 real servers, the controller made 5 to 9 map changes per minute. They do not explain the slow seconds: one run of 20 s had none and yet two seconds of 47 ms, and in
another their three seconds had 32 to 34 ms, the run's median.

## A remedy that caused the fault

On 140 servers in the layout of scale 10, the p99 was 844 ms at only scale 5. The controller replaced two followers at once, twice in a minute. Their successors
copied the whole log from the leader for 23 and 39 s, which saturated it, and leadership changed six times in two minutes.

Two of the replaced followers had no stolen time and a load of 30 to 40%, but reported own delays of 11 and 16 ms. A relay stamps a new clock sample, whereas a forwarded
or paced append keeps the leader's. So every follower behind a busy forwarder looked slow. A sequencer now reports only what the kernel's counters imply. One moves
at a time, and only while the leader's load is at most 60%. We kept the copy of the whole log, because a lagging replica may need it from any voter.

The pause between futile handovers did not take effect either. A successor counted as better after 0.9 s, before its load and stolen time showed what leading costs. It now needs 3 s, and
an overload no longer adds to a leader's sum, which used to cause a handover just after a simulated burst.

Two later runs showed more of the same kind:

| Run | Finding | Change |
|---|---|---|
| Scale 10 on 140 servers | The leader was about 90% busy or stolen before a burst, so the burst's backlog lasted 6 s. Its throughput could not rise by the 20% that defined an overload. It therefore handed over during the backlog, and refusals rose from 97,000 to 657,000 per second. | Waiting writes count toward an overload, but only while results arrive without gaps: the first version took a stalling leader for an overloaded one. A busy leader whose predecessor's handover was futile waits 16 times as long. |
| Scale 1 on 100 servers | One second had a p99 of 276 ms. A replaced follower left the Raft group 0.4 s before it left the map, so its subscribers waited for their timeout. | It remains a learner until it leaves the map. |

## Limits

- A write gateway that only *sends* late looks healthy to itself, so only its clients avoid it.
- The leader's slow disk still has its own rule, because followers commit without that disk and no round trip shows it.
- A leader with a [saturated link](saturated-links.md) cannot hand over, so its followers depose it.
- Each gateway decides for itself, so without a standby proxy the other active ones must have room for the slow one's load.

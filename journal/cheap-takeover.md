# A cheap takeover

At 1.5 times the base load, the failure of the leader stopped clearing for 380 to 420 ms on 100 one-core servers, and for 346 to 408 ms on 30 local machines.
Nine tenths of that was the election timeout of 320 ms. It was so long because a stall and a death look alike, and a wrong election was expensive. A leader
that stalled for 250 ms in every second kept leading, and one whose packets were 60 ms late caused refusals. The aim was a gap of 100 ms.

Figures are **simulated** unless a section says otherwise: 100 machines, hops of 0.4 to 1.5 ms, a tick of 5 ms, and a leader with four times the ordinary capacity
(`cargo test -p folkring-sim --test scenarios takeovers -- --nocapture`). Each is from one seed.

## One rule: the age of the leader's newest message

Three mechanisms replaced a bad leader: the election timeout for silence, an early campaign for a closed connection, and a [deposition](saturated-links.md) for a
saturated link. A follower now asks only when the newest message that it has from the leader was *sent*. The least delayed message of the last second maps the
leader's clock to its own, so distance does not count, but silence, a new delay and a growing backlog all do. The deposition, with its exemption for a busy CPU, is gone.

The timeout is two missed messages, 20 ms for a stall, and the follower's round trip to a majority. A message is due every 1.5 ticks, and at least every 10 ms. That gives
40 ms on one host, about 50 on one-core servers, and 65 with 22 ms between zones. The 20 ms fit the silences of a live leader on 100 real servers, which were counted before the change:

| Silences above | 20 ms | 30 | 40 | 50 | 60 | 80 |
|---|---|---|---|---|---|---|
| A quiet 45 s, at any one follower | 52 | 10 | 2 | 2 | 1 | 1 |
| The same, at three of four followers at once | 5 | 2 | 0 | 0 | 0 | 0 |
| 42 s with a leader that lost 18 to 56% of its time, at any one follower | 445 | 145 | 70 | 39 | 25 | 9 |
| The same, at three at once | 54 | 12 | 8 | 4 | 2 | 0 |

So one follower must never decide alone, and a quorum errs mostly about machines that are worth leaving.

## Where the gap goes

| Phase, in ms since the failure | Before | After | After, on one host with real processes |
|---|---|---|---|
| A quorum suspects the leader, and one campaigns | 340 to 360 | 40 | 40 |
| Pre-vote won | | 43 | |
| Vote won, after two syncs | | 48 | |
| First commit; the proxies and the top relays are told | About 370 | 52 | 43 |
| The subscribers have their new sources, and the caches the inherited entries | | 56 | |
| The first results reach the clients | 383 | 67 | 51 to 55 |

The first column has the timer's constants and the measured gap, the second a trace of all messages, and the third the nodes' logs. On one-core servers the election took 10 ms,
and the rest 35 to 50. Finding the new leader, the reports and the resubscriptions cost one round trip each and overlap, as [before](leader-failover.md).

## What each change gains alone

Each row disables only that change.

| Change | Case | Without | With |
|---|---|---|---|
| Suspicion by a quorum | The leader fails: gap and p99 | 383, 390 ms | 67, 65 ms |
| | Its packets become 60 ms late: p99 | 196 ms | 66 ms |
| A suspecting follower holds back the leader's appends | The leader stalls for 42 ms: gap | Over 197 ms | 45 ms |
| A voter stays pledged to a pre-vote | The same | Over 197 ms | 45 ms |
| The longest log campaigns first | The leader's zone fails: gap and p99 | 83, 108 ms | 67, 70 ms |
| A follower's own stall extends its deadline | All machines lose 30% for 8 s: suspicions, takeovers | 36, 1 | 1, 0 |
| Backoff | Every leader stalls for 100 ms twice a second, for 10 s: takeovers | 20 | 3 |
| The backlog leaves the proxies in portions | The leader fails: gap and p99 | 83, 76 ms | 67, 65 ms |
| | The same at scale 10 in a burst: gap and recovery | 117, 300 ms | 86, 100 ms |
| The old leader sends its state after it has stepped down | Two needless takeovers in 38 s | A dead proxy is not replaced | It is |
| A gateway leaves a proxy that ignores a probe which another answers | A proxy fails: p99 | 336 ms | 57 ms |
| A subscriber takes an alternate after 100 ms instead of 250, and the next after 40 | Two followers that supply storage fail | Feeds stall for over 200 ms | A gap of 104 ms |
| A high load is no evidence of a queue | All sequencers become 15 ms late at 72% load: refusals in 2.5 s | 8,424 | 0 |
| The successor inherits the credits' baseline | The leader fails: gap | 63 to 68 ms | **The same** |

Without the held appends or the pledge, a leader that resumes just then lengthens the voters' logs between the pre-vote and the vote. The candidate loses, but its term deposes
the leader, and only the long timeout helps. That was the expensive kind of wrong takeover.

**The credits' collapse had another cause than we thought.** We had blamed their restart at an election, but a new leader already left the old grants in place for a second. The inherited
baseline replaces that warm-up and two special cases, and gained nothing that we could measure. The real cause was that a leader above 70% load took any latency above its
target for a queue. It ended the leases, the throughput fell to the credits divided by the latency, and the credits followed the throughput down. Only a steadily rising
latency, or one above 300 ms, now counts. The overload scenarios pass with that: at five times the load, the cancel p99 went from 71 to 80 ms.

## Wrong guesses and failures

- **Backing off after every takeover.** On real servers, the second and third injected failure met a doubled timeout, and cost 146 and 169 ms. Now only a takeover counts whose
  old leader is heard again within 320 ms.
- **The latest round trip in the timeout.** One stall of a follower doubled its timeout. It is now the least of a second.
- **A message from the leader to every follower in every interval.** The follower behind a forwarder added 80 packets/s at the leader, which exceeded its budget. A commit already proves that a
  majority hears the leader, so it sends those messages only while nothing commits.
- **Pledging to any pre-vote.** A voter that was cut off from the leader repeated its hopeless one, and kept the only possible successor waiting.
- **Removing the overload exemption of the handover,** which we expected the cheap takeover to make needless. A leader at its CPU limit then handed over during a burst, and its successor certified
  the backlog again. The cancel p99 rose to 250 to 350 ms, and a bulk load at 60 ms fell from 6,279 to 4,899 writes/s. The exemption stays.
- **A commit notice as soon as a follower asks the new leader** changed no gap by more than 2 ms, and was removed.
- **A shorter timeout for subscribers only under load** fired at the end of each load, and made a machine log subscribe to a fourth follower. The timeout now always includes one idle heartbeat.
- **A warm window** was not built. The leader returned no candidate for another validation in these failovers, and the proxies repeat theirs from their caches in about 3 ms. It would add a rule on which safety depends.

The new schedules also exposed a fault of the controller. It tripled the replacement delay while a quarter of the machines was silent, so the first machines that returned
made all the others overdue. The silence now counts at a third of its rate instead.

## What assumed the long timeout

No read uses a lease, and Raft sees only delayed messages and an early campaign. Held appends pass the guards for old disks when they are released, and a quorum of suspicions
counts restarted voters as a quorum of votes does. The Raft tick of 20 ms, and with it the liveness of peers and the expiry of their clock estimates, is unchanged. The controller's timers
were the one dependency, because only a handover passed them on.

## Results with real processes

**30 local machines** on a host with 32 cores, release builds: `folkring bench benchmarks/workloads/fault-matrix.toml --machines 30`. Commits 5f259aa and e8a2570 ran alternately, once whole and twice for the first
54 and 32 s. The second also has other changes, among them those for [a returning domain](domain-return.md). Cells give the range over the pauses, partitions and power losses. No history had a violation.

| Fault | Before | After |
|---|---|---|
| Leader: gap, and the worst second's p99 (5 faults) | 354 to 387, 371 to 434 ms | 48 to 53, 48 to 55 ms |
| Its packets are 60 ms late: gap, p99, refusals (1) | 204 ms, 1,524 ms, 117,362 | 49 ms, 53 ms, 0 |
| Proxy: p99 (5) | 261 to 276 ms | 35 to 68 ms |
| Feed gateway or storage machine: p99 | 16 to 89 ms | 10 to 83 ms |
| A failure domain without the leader: p99, slow seconds (4) | 358 to 537 ms, 2 to 4 | 237 to 260 ms, 1 to 2 |
| Its return: p99 | 51 to 111 ms | 36 to 103 ms |
| Refusals after a pause, a partition and a power loss of the domain | 0, 88, 521 | 0, **1,796**, 9 |
| Median second's p99 in the three runs | 21.5, 22.3, 12.7 ms | 16.2, 19.7, 18.8 ms |
| Elections at five times the load for 10 s, which did not saturate this host | 0 | 0 |

In a local partition, clients still reach the gateways that are cut off, and those refuse writes: 6,671 before and 5,519 after. We think that the refusals after the return come from the same gateways, but did not check.
The leader changed exactly once per fault of its own.

**100 one-core servers,** one whole run of that workload with commit a3b60b1 ([details](failover-on-real-machines.md)): the leader's pause, partition and power loss cost gaps of 103, 104 and 88 ms, at a p99 of 137, 133
and **189** ms. So the target is missed narrowly there. About 50 ms are the timeout, and the rest is about ten hops and three syncs between machines that stall. A failed proxy cost a p99 of 130 to 150 ms. There was one
needless takeover in 178 s, with a gap of 77 ms, and none in a quiet minute.

A second set of the leader's faults had gaps of 100, 88 and 77 ms, at a p99 of 151, 147 and 132 ms. An overload of 20 s caused no takeover.

The first run also showed that a follower which catches up suspected a live leader every 30 to 60 ms, because its paced appends carried the time at which they were queued. They now carry their send time.
That last fix has not run on those servers.

With it, at f497802, the whole workload passed once more on 30 local machines, beside two builds and a median second's p99 of 29 ms. The leader's three faults cost gaps of 49, 45 and 46 ms, at a p99 of 51, 58 and 59.
A proxy's cost a p99 of 51 to 60 ms, a feed gateway's 79 to 127, and a domain's 259 to 274. The domain's returns had 0, 186 and 586 refusals. There were three elections, and no violation in 29 million requests.

## What remains

- **A failure domain that holds the leader,** on one-core servers that lost a domain every 11 s. The gaps were 81, 101, 114 and 1,479 ms, with 12,869, 13,874, 90 and 100,786 refusals. The last came 0.15 s
  after a new voter was promoted, so the quorum probably needed a voter that lagged. [A later entry](lost-leader-domain.md) reproduces that, and has a likely cause of the other refusals.
- **The return of a domain** can still cause refusals there. One cost 19,608, after a needless takeover 0.2 s into it.
- **Distant zones.** With 22 ms between zones nothing is suspected, but a failure costs 173 to 194 ms: the timeout, and five round trips from the suspicion to a result. The pre-vote
  repeats what the quorum of suspicions has shown, and could be dropped for one of them.
- **A split vote, and a second failure during the election,** still wait for the long timeout. So does the first write after half a second without one.
- **The clients of a dead gateway** wait 250 ms. They now move to another zone, which saves the second and third move after a zone's loss.

### One rule for standing alternatives

The leader's rule would serve every link. Each hop that a request waits for should promise a message per busy interval, also when it has nothing to report, and stamp it with its send time. The
receiver then needs no probe to tell a dead or late neighbour from a stall behind it, and one timeout, `Context::get_silence_timeout`, replaces the others.

1. **Gateway to client:** an empty result batch while writes wait. The client's 250 ms could then fall to about 60 without every client moving during a takeover.
2. **Proxy to gateway:** the same, with whether the proxy hears a leader. That replaces the search, its rounds and the reply deadline that this change added.
3. **Log subscriptions:** a relay's own heartbeat beside the forwarded one, so that only the children of the failed relay move.
4. **A budget:** a receiver that finds its neighbour overdue uses the alternative *as well*, for at most a tenth of its traffic over 20 s, and stays with the one that answers first. The backoff of the
   takeover is such a budget, and could be the shared type.

## The rules in detail

This is the behaviour at commit `63c583f4`.

| Event | Response |
|---|---|
| The leader dies, stalls, is cut off, or its messages become late | A follower [takes over](../docs/sequencer.md#takeovers). |
| A proxy loses its connection to the leader, or gets no reply | It asks every sequencer, and each follower tests its own connection. So a rebooted leader is replaced without a timeout. |
| No leader is heard for `election_timeout_ms` (320), as after a start or a split vote | The voters campaign in turn, 40 ms apart |
| The leader's disk lags behind the commits for `election_timeout_ms` | Followers commit without it, and it hands over |
| The leader has less than `sequencer_reserved_bytes` free, and a majority has more | It hands over to one of those. |
| The leader is [slower](../docs/architecture.md#slow-machines) than a follower would be | It hands over. After each handover that does not help, the next leader waits four times as long, up to 256 s. An overloaded leader stays, because its successor would have the same queue. |
| A supervisor restarts a voter's process | The supervisor's memory holds the vote and the last entry that the previous process had synced. If the log contains both, the voter counts at once. |
| A voter restarts in any other way | Its disk may be an old copy. Until it holds a new committed entry, a quorum that counts it needs one more voter. |
| A voter's log is missing or corrupt at its start | It copies the retained log under a new Raft id, and then replaces its old id |
| A voter starts from a copy that has such an old id | It adopts its current id, and counts as a restarted voter |
| Two of five voters are silent for `health_timeout_ms` | They become learners, and the other three the only voters, which survive a restart of one. Once a fourth sequencer has caught up, it replaces a silent voter, or else the group returns to five. It never has fewer than three. Silent voters stay while two running sequencers have wrong clocks, which would be a majority of three. |
| A running voter reads a corrupt entry | It keeps voting, and truncates its log after the entry once no shard needs it. Otherwise it restarts after eight `health_timeout_ms`. |

A takeover has these steps:

1. A follower **suspects** the leader when the newest message that it has from it was sent more than a timeout ago, or when the connection closes. The
   usual transit time does not count, but a backlog does. A follower that has stalled itself first reads its sockets.
2. It tells the other voters, and holds back the leader's entries. A timely message from the leader ends the suspicion.
3. When a quorum suspects the leader, the one with the longest log starts a pre-vote and then an election.
4. The successor announces itself to the proxies and to the top of the log's tree. It continues with its predecessor's [credits](../docs/architecture.md#overload),
   which the gateways repeat to it. A predecessor that still runs also sends it the controller's timers.
5. Each proxy validates its unanswered requests again, and passes them on in portions.

| State of the log | Timeout |
|---|---|
| It has gained a transaction in the last half second | The **silence timeout**, plus the follower's round trip to a majority. The silence timeout is 20 ms plus three ticks, and at least 40 ms. Its fixed parts scale with `election_timeout_ms`. |
| Idle | `election_timeout_ms` |

A new leader gets the whole `election_timeout_ms` for its first 0.9 s, because it takes on the backlog of its election.
A takeover was needless if the old leader is heard again within `election_timeout_ms`. Each needless one doubles the timeout, up to
`election_timeout_ms`. One doubling lasts 10 s, and each further one 20 s. The counters `sequencer_suspicions`, `sequencer_takeovers` and `sequencer_needless_takeovers` show how often this happens.

# A check of takeovers, lost machines and jumps of the clocks

A language model that wrote none of the code made this check, from the manual, on real processes. It ran the debug builds of `b21dd58` and of the fix below on one 32-core
host, whose load average was 30 to 50 from other work. Each row is one run. No complete run lost an acknowledged write.

## The promises

- A takeover affects none of the five promises, also after a power loss or with one old disk, and causes no election storm.
- Two silent voters of five become learners, the other three survive a restart, and former voters with an old disk elect no leader.
- `accept-surviving-disks` keeps every acknowledged write while each shard has a majority of its disks. A machine that was declared lost never rejoins with its data.
- An offer inside an unconfirmed jump can only be cancelled, and can be filled again when the clocks are corrected. A minority of wrong clocks has no effect.
- `/healthz` answers 503 on a gateway that reaches no proxy.

## Recorded runs

The clients and the verifier are those of `tools/promise_check`, with additional faults. On local clusters, a kill also drops the unsynced writes. The TLS clusters came from
`cluster init` and `folkring machine` on loopback, and had separate data directories. There a kill drops nothing.

| Cluster | Faults | Count | Exchanges | Violations |
|---|---|---|---|---|
| 3 local | 148 pauses of the leader, of 50 to 450 ms, with power losses and old disks between them | 17 | 38,811 | 0 |
| 6 local | Two voters are silent while leaders change. Then an old disk joins those two, or all lose power while the group grows. | 13 | 35,570 | 0 |
| 6 local | The shrunken group loses logs or a machine. Lost machines return, also three sequencers together, or during a second recovery. | 8 | 49,547 | 0 |
| 6 with TLS | Lost machines return from a kill or a pause, also after two recoveries; a shrunken group with an old disk | 7 | 32,203 | 0 |
| 5 with TLS | A lost machine without replicas returns after two recoveries; takeovers, old disks and shrinking | 7 | 26,051 | 0 |
| 6 with TLS | Lost machines with and without replicas return, also three together and after two recoveries | 5 | 26,024 | 0 |
| 5 local | The tool's own clock steps, delays, one-way partitions, old disks and lost logs | 18 | 40,924 | 0 |
| 6 local | `folkring bench` with `fault-matrix.toml` at scale 0.01, and `folkring check` | 15 | 294,602 | 0 |

The benchmark missed two latency limits, and was invalid as a measurement because of its send delay.

One more run **failed because of its script**, which paused only a machine's supervisor. The command rightly refused to declare that machine lost, so the cluster had no leader for the final audit.
The verifier then lacked the results of 900 writes, and reported violations of 19 rules. A passing record without its audit gives the same kinds of violation. The last TLS row repeats that run's seed with the corrected script.

## Single cases

| Case | Result |
|---|---|
| 14 sequences of wrong clocks or downtime, with 58 observations. They include failovers, restarts, a second jump, puts, edits, a cancel-all, a restore, lost logs, and three upgrades from `af3ef0f`. | As documented |
| An upgrade from `af3ef0f` with two of five sequencers down | Waits for them, or continues with every write when they are declared lost |
| A machine that was declared lost later has the only data | The command refuses. |
| Three lost machines that were a quorum return from a kill or a pause, also while the others are paused | No stale read in six runs |
| All proxies, all sequencers, or only the leader are paused | `/healthz` is 503 after 2.5 s, after 1.0 s, or never. It is 200 again 0.1 s after the pause. |
| Five machines without faults: 30 s idle, 40 s at 100 posts/s, and 30 s at 2 posts/s | One election and no suspicion. `af3ef0f` beside it had one election too. |

## Finds

1. **Two wrong clocks of five moved the cluster's time** once two other sequencers were silent, because they were the majority of the remaining three. `af3ef0f` was not affected.
   This is [fixed](silent-voters.md). Clocks that go wrong after the group has shrunk still count among three, and the manual now says so.
2. **Machines that are declared lost while they run behind a partition can answer stale reads.** Three of them had the leader, three of five voters and one replica of each shard. They showed an offer as open
   for 3 s after the new generation had acknowledged its cancel, and refused from 9.3 s after the start of the partition. We did not establish that this time is a bound. The manual now says to switch such machines off first.
3. **A recovery can be refused although every storage disk is intact,** if a shard missed a recovery by release 0.2.0 and no other shard shows that its last write was committed.
   It now has a `known_issue_` scenario.
4. After a recovery without one storage machine, the status was `refusing_writes` for about 2.5 s, until the other replicas had caught up. With TLS and a lost machine that
   was paused instead of dead, the command took about 11 s instead of 5. Neither was investigated.

## The changed fault tests

| Tests | Change | Judgement |
|---|---|---|
| `roles_stay_when_all_machines_are_slow` | The limit rose from one change of leader to two. | Weaker without need. It allows one again. |
| `workload_is_kept_if_a_shard_missed_...` | The workload gained a loop, which avoids a refusal. | That hid find 3, which the old workload reaches with seed 11. |
| The fixture of `witnesses.rs` | Two more seconds between the same posts. One of two cases no longer asserts that the predecessors stay. | The case that needs the assertion keeps it. |
| `each_page_of_the_first_snapshot_...` | Bytes instead of a count of pages | A repeated page still exceeds the limit. |
| `writes_commit_while_the_leader_machine_is_delayed`, and the scenarios of a late or stalling leader | The fault need only cost 40 ms instead of 60. They count elections, and a busy leader is replaced too. | Follows from the takeover |
| Failovers, bursts and `gateways_resend_nothing_during_an_election` | Lower limits, and a second case | Stricter |
| `log_time.rs` and `slow_clocks.rs` | A jump is confirmed first, and an offer is refused instead of expired. | Follows from the new rule, with more assertions |
| The simulator's faults | A new kind, so each seed draws other faults. `EXPIRY_UNCONFIRMED` may remain while a jump is possible. | Justified |
| Lost logs, replaced replicas and old maps | They declare absent machines lost, and withhold the new map message too. | As strict |

Not checked: real networks and several hosts, heavy load, a jump that lasts a real hour, and a gateway that alone is cut off from the proxies.

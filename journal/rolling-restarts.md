# Rolling restarts

## The problem

Release af3ef0f stopped every node with SIGKILL, so a planned restart was a crash: the gateway's calls ended with an unknown outcome, and the leader's
death cost a takeover. `cluster restart` took one machine at a time, which is hours for 1,000. An orchestrator had only `/healthz`, which an empty machine answers with 200 after
0.3 s, so a replacement that waited for it removed the second sequencer before the first had its log. [The manual](../docs/restarts.md) describes the result.

## The stop

| Option | For | Against |
|---|---|---|
| Mark the machine as restarting in the map, and relink around it | Every neighbour moves before the stop | Two maps to all machines per wave. It needs a leader, so SIGTERM needs a second path anyway. It is the reshuffling that a restart should avoid. |
| A `Leaving` message in each role | The same, without a leader | One more state in six roles, and a message that the next release must keep |
| **Only the gateway and the leader stop gracefully. The others close their connections.** | Nodes stay crash-only. Each neighbour already has a connected standby, and every improvement also helps after a crash. | What was in flight is sent twice. |

The third was built first, to measure what the others could gain. In the simulator, on 40 machines with a tick of 10 ms, the longest time without a commit during a whole rolling restart was:

| Layout | At first | With the fix below |
|---|---|---|
| Inline | 25 ms | 24 ms |
| Two stripes and two cache partitions | 20 ms | 20 ms |
| Inline, with the single chain of followers | 129 ms | 24 ms |
| Three machines | 40 ms | 30 ms |

The leader ignored a follower's closed connection, and waited two heartbeats before it repaired the chain. It now excludes that follower at once. That left nothing for the first two options to gain.

The gateway is the exception because a client cannot repeat a request for free: after a closed connection it does not know the outcome. Each kind of client needs its own signal.

- A write stream gets `is_closing`, and the *client* closes it. If the gateway closed it, the writes in transit would be unknown.
- hyper's graceful shutdown closes an idle HTTP/1.1 connection at once, which races with the client's next request. So for half a second each response first says `Connection: close`.
- A balancer needs some seconds of failing health checks. A gateway that has had no health check for a minute skips them, so its stop takes 0.55 s at the median. Five of 133 took
  5.5 s, because one connection stayed open until the deadline. Which kind of client that was is unknown.

A plain HTTP client without a balancer still sees refused connections. A supervisor that kept the listening socket would turn those into waits for the whole restart, which is worse than trying the next gateway.

## Readiness

The probe asks the machine's nodes over their local sockets. The leader's table would be cheaper, but for up to 4 s it has the reports of the previous processes. Each reply lists the machine's nodes in the sender's
map, because a machine with an empty disk starts from the bundle's map, and would otherwise be ready with the wrong nodes.

A proxy with a cold cache is healthy but not ready. If it were unhealthy, the controller would give its job to the standby and never give it back.

The same staleness explained why `cluster start` sometimes printed `refusing writes`. An earlier search had failed in 43 starts with small books. With 2 million offers it happened in 6 of 6, because
only a replica that opens for longer than a health interval reports that it does. The start now also waits for the leader's view, and it happened in 0 of 3.

## Waves

A wave is a greedy choice within one zone, under [limits that follow from the map](../crates/folkring-topology/src/restart_waves.rs). A whole zone would need three waves, but two of five sequencers
would leave no majority for a further failure, and a third of the gateways is the whole reserve. A sixth gives six waves, of which the five sequencers need five anyway.

| Machines | Planned scale | Machines in each wave |
|---|---|---|
| 100 | 1 | 18, 18, 18, 15, 16, 15 |
| 100 | 7 | 19, 19, 19, 12, 13, 12, and six of 1 |
| 1,000 | 1 | 168, 168, 168, 165, 166, 165 |
| 1,000 | 10 | 171, 171, 171, 160, 161, 160, 2, 2, 2 |
| 1,000 | 30 | 174, 175, 174, 148, 149, 147, 11, 11, 11 |

The command keeps no record of its progress. With one, a repetition after the operator has installed yet another binary would skip the machines that run the wrong one.

Without a service manager, a supervisor that cannot start again is gone for good, and a wave would lose 170 of them. So every machine runs its installed binary with `--check` before the first one stops.

## Questions for real machines

The simulator has no CPU time, and a shared host cannot show a gap of 100 ms. So 100 one-core servers under the base load had to answer these:

1. How long does one wave take, and what does it wait for? That times the wave count gives the time for 1,000 machines.
2. Does a rolling restart fail an attempt, or pause clearing for more than 100 ms, on the inline and on the wide layout?
3. Does the catch-up of a sixth of the machines make the controller move roles?

## The first runs

These are single runs of `rolling-restart.toml` at scale 1, with 60 one-core generators and a `--release` build of d546c663 plus the chain's repair. The hypervisor stole 6 to 14% of the median machine's time.
The load ended after 120 s, so the last three waves of the first run were idle.

| | Inline | Two stripes, two cache partitions |
|---|---|---|
| Duration | 146 s | 118 s |
| Each wave (s) | 25, 47, 26, 25, 10, 8, 1 | 28, 25, 11, 9, 28, 13, 2 |
| Longest gap | 57 ms | 140 ms; four above 100 |
| Refused attempts, of about 10 million | 27 | 55 |
| Other failed attempts; violations | 0; 0 | 0; 0 |
| Stall-free p99 of the median second; of the worst | 64; 180 ms | 96; 250 ms |
| Map changes | 21 | 21 |

- A wave with a proxy's or a partition's cache takes 25 s. The cache asks each shard for one page of 2,000 offers per round trip and tick, so it is waiting, not computing. A replica of 1.5 million offers opens in 4 to 10 s.
- The wave of 47 s waited for a proxy that the controller was moving off a slow machine. The command now ignores joining nodes.
- All refusals came within two seconds of a wave's start, which fits connections to a closed port: a client whose standby had closed drew the next one from the same zone. It now avoids the zone of the last failure.
- The four long gaps were in the `durability` stage, while one zone's replicas were opening or catching up. A stall of either other replica is then a gap. The catch-up on stripes was not yet paced.

A local run with 300 fleets at scale 0.05 showed latencies of 500 ms during the restart. That was the generator, whose one client thread was 80% busy before 300 clients reconnected. With 30 fleets the worst second's p99 was 51 ms.

## The second runs

Two questions remained: how many of those map changes and gaps also occur without a restart, and how long a wave takes with the 20 million offers that one cache holds at scale 10.
These are single runs of eaaeedb3 on another cluster of the same size, with two stripes and the rates of scale 1. That commit also has paced catch-up and cheaper replicas, so no gain is that of one change.
The first run had 30 s of load before the restart and 43 s after it. In the second, the load ended before the last three waves.

| | 6 million offers, two partitions | 20 million offers, one partition |
|---|---|---|
| Duration | 72 s | 161 s |
| Each wave (s) | 16, 15, 7, 13, 8, 9 | 13, 62, 56, 11, 7, 8, 1 |
| Longest gap | 211 ms; three above 100 | 56 ms |
| Failed attempts, all of which were repeated | 61 `OVERLOADED`, 13 `UNAVAILABLE`, 12 timeouts | 3 `UNAVAILABLE` |
| Violations | 0 | 0 |
| Map changes during the restart; outside it | 0; 7 | 3; 2 |

- The controller moved no more during a restart than without one. Its changes are its usual response to slow machines.
- **The wide layout missed the target of 100 ms in two of three runs.** None of the long gaps occurred in the 73 s without a restart. Two adjacent ones, with all 61 overload refusals, came 4.6 s after a wave had stopped. Requests then spent
  255 ms in `validation` or `durability`, while one copy of a partition and one replica of two shards were down. That fits a stall of a remaining machine, but the logs do not prove it. The third gap, of 112 ms, began with a wave's stop,
  which took a follower, two log servers, two caches and a proxy. It is the only evidence so far for a `Leaving` message, and would be the case to try it on.
- All 12 timeouts were on one generator, whose p99 send delay was 146 ms. In the same wave six gateways waited for connections until their deadline, probably for that generator's.
- A cache copies about 340,000 offers per second. That is the limit of a wave at any larger scale, and more pages in flight are the next step.

## The time for 1,000 machines

This is the wave count times the measured waves. No cluster of that size was restarted.

| Planned scale | Waves | Estimate |
|---|---|---|
| 1, inline | Six, each with a proxy's cache | 6 x 25 s = 150 s |
| 10 to 30, wide | Nine, of which three have caches of about 20 million offers | 3 x 62 s + 6 x 13 s = 264 s |

The second row is optimistic, because its waves were measured at the rates of scale 1, and copying a cache yields to the load. Its replicas also hold more offers. The command's own poll of every node was not measured
above 100 machines. If the five minutes are missed, the next waves of a zone could start while its caches still fill.

## Two commands at once

Two commands see the end of a wave at the same time, and each may then stop a replica of the same shard. A file lock excluded only those of one directory.

| Option | For | Against |
|---|---|---|
| A lease in the cluster map | Survives any restart | Each renewal is a map for all machines. It needs a leader, but a restart is how an operator repairs a cluster that has none. |
| **A lease in the memory of each sequencer** | No leader and no disk. A wave restarts one sequencer, so the others remember. | It needs an expiry, and a new message and therefore cluster version 2. |

Before each wave, most of the answering sequencers must grant the lease. Requiring all would let a second command abort the first, by reaching a restarted sequencer earlier. Requiring a majority of all sequencers would block the repair of two that keep exiting.

The holder is the directory, the host name and the boot id, not the process. So a command that is repeated after an interruption continues at once, and the lease can last for a minute, which is longer than a poll of silent nodes. It then needs no thread of its own.

## The remaining failures

**Refused attempts.** A client learns of a stop from `is_closing` on a stream. One without a stream to that gateway, such as an idle client or one that has just drawn a standby, finds a closed port instead. That fits the `UNAVAILABLE` refusals
of all four runs above. Nothing has been transmitted then, so the client now sends the write to its next gateway within the same attempt, without a backoff. It does so only for a write's first transmission, so an outage still fails attempts. This was tested on local processes, and not measured on real machines.

**Gaps.** While one replica of a shard restarts, every write to it needs both others, and later writes wait until that one is stable. A stall of either machine is then a gap for the whole cluster. In the simulator, a stall of 200 ms causes no gap
above 100 ms by itself, and does so during a restart (`known_issue_stall_of_a_second_storage_machine_pauses_clearing_during_a_restart`). That fits the gap of 211 ms, and does not depend on stripes. Only a fourth replica for the time of the restart would prevent it, which is a copy of every shard.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A planned stop has these steps:

| Step | Duration | What happens |
|---|---|---|
| 1 | `withdrawal_notice_ms` (4 s), or no time if the gateway has had no health check for a minute | The probes fail, but the gateway still serves. Feeds end with `UNAVAILABLE`, and write streams get `is_closing`. The shipped clients move at once. |
| 2 | Up to 0.5 s | The port closes. Each HTTP/1.1 response has `Connection: close`. |
| 3 | Until the calls have finished, and with step 2 at most `request_timeout_ms` (5 s) | Idle connections close, and HTTP/2 connections get `GOAWAY`. |
| 4 | A few round trips, and at most three `election_timeout_ms` | A leader hands over to its most current follower. |
| 5 | None | The other nodes exit. Their neighbours see the connections close, and move to their standbys. |

1. The command waits until every machine is ready.
2. On each selected machine, the installed binary checks that it can run with the bundle and the data there. If one cannot, the command says why and restarts none.
3. It restarts one *wave* of machines, and waits until every machine is ready again. It ignores nodes that the controller is still adding.
4. After the last wave, it waits up to `health_timeout_ms` until `cluster status` shows the new state.

A wave lies in one [zone](../docs/architecture.md#layout). It has at most one sequencer, one node of each shard, stripe and cache partition, one of any node's alternative sources or proxies, and a sixth of
the machines with each job, rounded up. The leader's machine follows the other sequencers', so the leadership moves once. Three machines need three waves, and 100 to 1,000 need six to twelve. With `--json`, the result lists each wave's
machines and duration.

A wave lasts until its replicas have read their checkpoints and its caches have copied the book, at about 300,000 offers per second. Several machines that are not ready can be restarted by their ids if they fit in one wave.

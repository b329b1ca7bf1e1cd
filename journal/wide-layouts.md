# Wide layouts: who gets stripes and cache partitions, and how a running cluster changes

## Problem

[The wide path](wide-path-design.md) has three independent parts: stripes, cache partitions, and write gateways without the log. Each costs latency and machines at a low load. An operator should need no option, and a
cluster that was created small, or by an earlier release, must gain them without a stop.

## The map

| Choice | Rejected | Why |
|---|---|---|
| A partition has an immutable range and a state. Other ranges are a second set, which opens in one map. | The design's `partition_starts` | One list cannot hold the old set while the new one copies. An id that always means the same slots also spares caches a protocol for changing them. |
| A consumer's `log_sources` are the three servers of one stripe, and it derives the others. | A new `LogSource` | Health reports, keepalives and replacements then work unchanged, and a log server could be a plain relay until its crate existed. |
| The wide links are a pass over the inline ones: whoever would subscribe to a sequencer or a storage relay becomes a consumer. | A second tree builder | Switching one zone at a time is then a condition in that pass (`striped_zone_count`). |
| Links follow the parts that are *in use*, and counts the planned ones. No relay is removed in between. | One set of counts | The storage relays would vanish at the first step, and the followers would cut every slice until the last. |
| Two copies of a partition | Three | A third costs every log server another subscriber. After the loss of a zone, two thirds of the partitions have one copy. |

## Removing a stripe

The design removes a stripe when its last body is deleted. That never happens in an idle cluster: bodies go when the leader truncates, and it truncates only whole segments of 8 MiB. A report of "no bodies" also races with a
proxy that has an old map. So the rule is about readers instead:

1. The leader orders no body of a stripe that is not open in its committed map.
2. Orders that it proposed before that commit can follow the map in the log. An entry which states that all replicas have synced the map was proposed after all of them, so its index bounds them.
3. The stripe goes when every replica has synced that index, and `revision_retention` has passed for the feeds.

A new leader starts that count again, which only delays it. A replica that is down keeps the stripe until it returns or is replaced. Only one live server of a stripe is replaced at a time, because a body counts with two copies.

## The counts

All constants are in [`width.rs`](../crates/folkring-topology/src/width.rs). A threshold applies to the planned scale *divided by the inline layout's overcommit*. So 9 machines that are told to expect scale 10 stay inline,
since they cannot reach the load at which the leader limits them. A running cluster keeps a part down to 80% of its threshold, and keeps surplus partitions until they are half, because other ranges copy the book again.

The first constants were guesses, and [the first run](wide-path-on-real-machines.md) of their layout collapsed at scale 7: p50 514 ms and 23% refused, where two stripes without partitions had 84 ms.

| At scale 7 on 100 one-core servers | First model | Measured | Now |
|---|---|---|---|
| Busy share of 6 proxies with their own caches | 41% | 70% | 0.33 cores per scale instead of 0.11 |
| The same of 21 write gateways | 43% | 55% | 0.5 instead of 0.3 |
| Storage machine; feed gateway; log server of 2 stripes | 42%; 43%; 50% | 43%; 38%; 47% | Unchanged |
| Tick | 13 ms | 24 ms | With stripes, 2.7 ms per scale. The short tick's packets had asked for 4 stripes. |
| Work without the stale filter | 1.3 times | 1.8 times at a proxy, and 3.2 times the lookups, on one host | The filter stays up to scale 12 instead of 5. |
| A cached offer with one want | 99 bytes | 43, with the new rows | Partitions from scale 7.5 instead of 5 |

The first column evaluates the first constants with the measured tick. The new loads also fit the earlier runs: proxies at 55% against 54% measured at scale 10, and write gateways at 46% against 44%.

**Wrong guess:** that partitions relieve the proxies. At scale 7 the model needs about 12 machines either way, for proxies with their own caches or for proxies and partitions together. Following the log is only a sixth of a proxy's work.

Proxies now ask only one copy, so a cache is sized for all lookups without a burst, or for its half with one.

The higher cost gave a forced inline layout 21 proxies at scale 10, and the simulator's budget test found 4,284 messages/s at the leader. So without stripes, the proxies' packets may take only half of the leader's budget.

## Following the load

After the load tripled, nothing changed for 227 s, because the plan follows three periods of 60 s. It cannot simply be faster: storage groups are never removed, and the plan never falls.

- A **surge** is the least load of three periods of 5 s. It is a separate field of the map, sizes every role but storage, and ends three minutes after the load has fallen. The controller's test sees it within 20 s at each of five phases.
- A bulk import would be a surge, and a benchmark's preload would change the layout during its run. So the growth of the book is subtracted from the requests: that part of a load cannot last.
- A slot move used to reset the meter, and an overload causes such moves. Now only the count of offers is ignored during a move.

## Full disks

A full shard gave up a quarter of its slots per round, and a round takes a `rebalance_interval` and a retention. If the disk stays full, the last of 512 slots leaves after about 20 rounds. Moving everything at once would fill
destinations of the same size instead. So shards that refuse writes now give up the share of their data that fits half of the destinations' free space, and new shards take it in their first move.
On a local cluster with 100,000 offers and the default intervals, the last slot had left the full disks 67 s after `add-machines`. It used to take 23 minutes.

## The leader's machine

The least occupied machine is often one that has only a sequencer, so a rebuild put every replica of a dead machine beside the leader. That machine now comes last in its zone. If the zone has no other, the leader hands over.

## Checks

| Check | Result |
|---|---|
| The controller's model on 3 to 100 machines, through six widths | Each ends with the jobs of a new cluster. Every map satisfies `check_wide_transition`, also when the change is reversed after 1 to 85 s. |
| Simulated widening, narrowing and replacement, each interrupted by a power loss | 12 seeds each |
| Real processes: `set-layout`, a drain, a backup and a restore to another width | Ten runs of ten pass. |
| `tools.check_upgrade` from `af3ef0f` | The upgraded cluster widens. It showed that the old command line could not decode the new map, which now has a file of its own. |
| `wide-faults.toml` at scale 0.02 on 30 local machines, with two stripes and two partitions | No violation. The host was busy, so the run is invalid for latency. |
| Random seeds, half of them wide | At `8140d27`, none of 459 failed, at `2ee67b05` none of 1,567, and at `d54e570e` none of 961 with only changes of the layout, machines and slots, lost logs and disks, crashes and partitions. The first 300, before the hints were ready, had found a cache without memory that was never healthy, and two broken assertions of the leader. |

## What is open

The constants [have since been measured](scale-twenty.md) at scale 10.

- **No count has been measured with the new constants,** and those above scale 10 are extrapolated. Without the filter, proxies and partitions multiply each other's packets: the model asks for 57 proxies and 18 partitions at scale 20.
  With it, following the log takes five sixths of a write gateway's budget. A filter that needs only a part of the log would avoid both.
- The feed tree has a fan-out of two from scale 10 on, so relays take a fifth of the machines.
- With two stripes and two partitions, 36 of the 43 overload scenarios passed at `8140d27`. One failure was a proxy that never left a paused carrier, which is fixed. Two limits assume the inline round trips, two scenarios no longer
  create their precondition, and overloaded proxies commit 5,822 writes/s against a limit of 5,850.
- The seventh is the loss of the leader's zone while all other machines lose 30% of their time. It showed [a backlog that never ended](bugs/endless-backlog.md). Three of eight seeds still refuse up to 463 writes, where inline refuses none.
- On a later commit, the credits also delayed 8 of the 18,000 writes of a burst during an election, where the scenario allows none. Its p99 was 77 ms, against 79 inline.

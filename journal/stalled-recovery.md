# Five causes of stalled recovery

Of 122,936 simulator seeds at `fc3ab08`, 19 made no progress in time. They had been attributed to extreme settings and
to a double fault that needs an operator. Their traces showed five defects instead, three of which do not depend on a
small setting. Each has a scenario that was run against the old code and fails there. The seeds themselves replay only
at `fc3ab08`.

| Seeds | Cause | Scenario |
|---|---|---|
| 4210534, 4230212, 4280801, 4410343, 4450292, 4631198, 4770409, 4880704, 5081655, 5083906, 5101034, 5113293 | One corrupt record cost a voter | `sequencer_that_finds_corruption_keeps_voting_while_another_is_down` |
| 4330340 | A rebuild outlasted the log | `rebuild_that_outlasts_the_log_retention_needs_one_copy` |
| 4610726, 4680046, 4940798 | Reads of old log were too slow | `replica_and_follower_overtake_a_log_that_grows_by_more_than_fetch_bytes_per_read` |
| 4760867, 5100621; earlier 2330956 | A busy replica looked silent | `replica_that_applies_a_fetch_slowly_is_not_replaced_as_silent` |
| 5082386; earlier 3000237 | A map named only removed nodes | `leader_sends_the_map_to_a_node_that_reaches_no_peer` |

The earlier seeds, and 2680950 and 2870730 (slow reads), are attributed by their recorded symptoms and were not replayed.

## One corrupt record cost a voter

The two faults were not independent. Nothing reads old log until a node falls behind, so the failure of one machine
was what exposed the corruption on another. That sequencer then stopped and erased its whole log, although its vote and
every unapplied entry were intact in memory.

| Option | Verdict |
|---|---|
| Let the simulator accept the wait | Leaves an avoidable outage. Accepting the surviving disks is also unsafe when the third voter is merely cut off. |
| Verify the log in the background | Rereads up to 8 GiB periodically, and only shortens the exposure |
| Keep running, and truncate the log after the record | Chosen. It is an ordinary truncation, so it first waits until no shard's majority needs the record. |

If a shard still needs the record after eight health timeouts, the node restarts and copies the leader's log, as before.
Corruption that is found at a start also still costs the whole log. The simulator therefore allows a wait for exactly
that combination of injected faults.

## A rebuild outlasted the log

A replica copied a peer for 10 s, found the log after the copy truncated, and copied again; the trace has nine copies.
With default settings this happens to any replacement whose copy takes more than 65 s, because a joining replica does
not hold back truncation.

Retaining the whole log for it would cost every sequencer the cluster's log rate, and still end at a byte budget.
Instead the replica subscribes at the position of the copy and keeps only its own slices, up to 256 MiB of memory.
A map that changes the shard's slots during the copy can still force a second copy.

## Reads of old log were too slow

A node has one read in flight. With `fetch_bytes` of 500 and seven to twelve readers on a slow disk, a follower received
about 25 entries per second, which was about the rate at which the log grew. Consecutive reads now double in size up to
1 MiB, the default. Merging concurrent reads into one disk job was considered and not built: it helps only readers at
the same position.

## A busy replica looked silent

Reports travel through the log source, and a replica contacts none while it applies a fetch. After 1 s it had no route,
so the controller replaced it, and its successor too: one trace has 74 map versions. The route now lasts as long as
the catch-up.

## A map named only removed nodes

A node without a route asks the nodes of its own map, and all of those had been removed. The leader knows the node and
knows that it is silent, so it now sends the map to one silent node per health interval.

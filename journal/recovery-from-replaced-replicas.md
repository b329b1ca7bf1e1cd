# A recovery continued from two replaced replicas

**Found by** the tester of the core (a model), on 20 machines. Two storage machines went down, and the controller replaced their replicas. Later all machines lost power, and the sequencers' machines
lost their disks. The operator started those and the two old storage machines. `accept-surviving-disks` succeeded, and dropped every write since the replacement.

**Cause.** The survey took two intact replicas of the newest known map as a majority. But the controller replaces two replicas while only the third runs, so the two old ones never learn the next map,
and intersect no later majority.

## First fix: quorum rules

The command asked the machines for their maps, and continued only in one of these cases.

| Case | Why no data is elsewhere |
|---|---|
| Every replica, joining ones included, answers with its data | The source of any copy has a map that lists its destination. |
| More than half of the machines answer, without those whose sequencer and replicas have all lost their data | A silent node is replaced only while half of the machines run. |
| All absent machines are in one zone | This is no proof, but a zone can be lost for good. A newer map stays hidden only if every machine of the other zones missed it or lost its disk. |

It still dropped acknowledged writes if every running machine had missed the replacement or lost its directory. Those machines are in the same state as if no replacement had happened
and the absent ones were lost for good. Drains and slot moves need no majority of the machines either. No rule over the running machines can separate these cases, but the operator knows which disks are gone.

## Decision: every machine answers or is declared lost

A machine starts a node only after it has saved a map that lists it. So if every machine of the newest known map answers, no node with data is outside that map. The three cases above are deleted.

- **Every node is asked,** not one per machine, because a machine's nodes can have different maps. The survey ends when all have answered, or `health_timeout_ms` after the last answer.
- **The operator's map counts.** `add-machines` writes it, so it lists machines that no running node may know.
  A node with an older map fetches it when it is asked. Without that, a first command on real processes named two running machines as absent: all their nodes had been replaced, and no random peer of theirs had the map yet.
- **Without `--confirm`** the attempt runs up to the finished snapshot, so it makes the same refusals but for full disks, and shows the last revision and time. It also shows the end of the shard that
  is furthest behind, because the maximum hides one outdated shard.
- **A lost machine's nodes with data get new ids** in the generation's first map. A directory is named after its node, and the handshake checks the id, so no further state is needed.
  A node also answers a map of an earlier generation with its own. That stops a leader which returning machines elect among themselves, with its first message to a surviving node.

| Alternative | Why not |
|---|---|
| Keep "every replica is intact" as an exception | It is a proof only if no disk is an old copy, and an absent machine can still have an acknowledged map. The operator could also not predict when the option is needed. |
| Remove a lost machine from the map | A cluster of three cannot remove one, and a local cluster has no certificates with which to refuse it. |
| Store the lost machines in the map, and let the supervisor erase them | That needs a new stored format, and the old nodes would run under valid ids until the supervisor has the map. |
| Require every node instead of every machine | One replica that keeps exiting would force the operator to give up all data of its machine. The majority rule for a shard's replicas is a proof once the map is the newest. |

**On real processes,** with 20 local machines: two storage machines were replaced, a post was acknowledged, and all machines but the current replicas' returned, most of them empty. Release af3ef0f continued without the post.
The command now names the absent machines, and keeps the post once they run.

**A bug that this uncovered.** On 40 local machines, returning machines whose only node had been replaced took 2 s, 13 s and more than 15 s to learn the map. Such a node asks a random peer twice a second on the bulk channel.
The reply used the clearing channel, for which the peer had no connection, and it has no address for a removed node. So only the few peers that already had such a connection could answer. The simulator has no connections
and could not show it. The reply is now `RequestedMap`, on the request's channel. The three machines then took at most 0.6 s.

**Cost.** With three machines, one that is only down must now be declared lost, and copies its data again when it returns. In a large cluster every dead gateway machine must be named.
The command takes `health_timeout_ms` longer if any node is absent: 2.1 s on four local machines.

**Limits.** A machine that neither the operator's directory nor any running machine knows cannot be asked. Two sequencers must run, because the command starts no node. If several of five are lost, the generation starts with
[three voters](silent-voters.md). If all but one are lost, a host needs a replacement under the same name.

## A slot move that had no effect

A slot move was reported to have had no effect after a recovery that followed its acknowledgement. **I could not reproduce that.** With release af3ef0f, the move survived and ended in seven runs on 3 and 12 local machines,
with and without paused replicas and a power loss. A replica stores each map before it reports it, so a move that a shard has synced survives.

My first guess was that the survey missed a map which only gateways and proxies had, because it skipped the other machines if all replicas were intact. But the replicas need two rounds to answer, so it asked those machines anyway.
`slot_move_that_no_replica_has_seen_is_kept` covers that case, and also passes with the earlier condition.

Reading found one real gap, which needs an old disk: a surviving log continued although a node had a newer map, and then issued that map's version again. It now starts a new generation.
Two explanations remain. A move takes at least `revision_retention_ms`, and [longer after a restart](promise-check.md), so it can look lost. And the controller silently drops a move whose destination has a full disk.

**Tests.** The scenarios in `recovery/lost_logs/replaced_replicas.rs`, and on real processes `absent_machine_stops_the_command_until_it_is_declared_lost_and_then_returns_empty`.

## The rules in detail

This is the behaviour at commit `63c583f4`.

Declaring a machine lost gives up its data, as does starting it with an empty directory. Acknowledged writes that only such machines had are dropped.
The replicas, the machine log and the sequencer of a lost machine get new node ids, and the controller replaces them as for any machine that stays down.
If the machine returns, it joins as an empty one and deletes its old data. Otherwise remove it with `remove-machine`.
Switch off a machine that is only cut off before you declare it lost. Such machines cannot learn of the recovery, and with a majority of the old sequencers they can answer reads from the old book.

A change of machines or a slot move is acknowledged without the shards while none of them has a majority. It is lost if only lost or emptied machines had its map, so check
`cluster status` after such a command. A revocation always waits for a shard.

If no machine is lost, every sequencer and replica runs, a majority of the sequencers have their logs and no shard is ahead of them, the log simply continues.
Otherwise the command copies each loop that only some of its shards have to the others, drops the unacknowledged writes that depend on a lost one, and starts a new *log generation*.
Revisions then skip at least 2^32 values, and earlier
feed positions give `REVISION_EXPIRED`, so subscribers and `backup --follow` take a new snapshot. Offer ids, request ids and receipt
positions stay valid. A single node that was down on a running machine catches up by itself.

In the following cases the command changes nothing and gives the reason. Start the missing nodes with their disks, or
[restore a backup](../docs/backup.md).

- A machine neither answers nor is declared lost, or `--lost-machine` names one that answers.
- Only one sequencer runs, or only two of five while fewer than two of the others are declared lost.
- A replica on a running machine does not answer, and its shard lacks two intact replicas. One that may just have replaced another counts only when its shard has applied the newest map.
- Full disks leave no shard two running replicas that can write, and a new log generation is needed. Free some space.
- No replica of a shard has any data, and a new log generation is needed.

The command also refuses in two cases that are [known issues](../README.md#known-issues):

- A shard lags, and neither the other shards' logs nor any [hints](../docs/sequencer.md#stable-revisions) list the loops that it lacks. That needs a time
  without hints, as under release 0.2.0, or a shard whose three replicas all lose their logs between two hints.
- A shard missed an earlier recovery by release 0.2.0, and one of its replicas is absent or empty, or the logs cannot prove that no loop would be partial.

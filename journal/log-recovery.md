# Recovering a lost log from the shards

## Problem

An audit paused one follower during 200 posts, emptied the other two sequencers, and ran `accept-surviving-disks`. The
next 200 writes were acknowledged with reused revisions although no shard stored them, and then every replica exited with
"the log has forked". There were three causes. The leader compared only the revision of a durable report. A subscriber that
was ahead of its source counted as current. And the command ignored the shards, which had all 200 posts.

Reports and validations now name a whole position, and the leader looks it up among its last 65,536. That costs 8 bytes
per report, about 12 per validation reply, and 1.5 MB per sequencer. It stops the wrong answers, but leaves a cluster that
cannot continue.

## Options

These were compared by reasoning. Only the chosen ones were built.

| How to continue | Judgement |
|---|---|
| Refuse whenever a shard is ahead | Safe, but the only way on is a backup, which loses writes that still exist |
| Rebuild the missing Raft entries | Impossible. The hash covers headers and terms that no shard stores, and a transaction may be on no shard. |
| Cut every shard back to the slowest | Loses acknowledged writes, because an acknowledgement waits only for the touched shards |
| Export the shards and restore a new cluster | Still needs a consistent cut, and copies the whole book and its history |
| Roll the slower shards forward, in a Raft snapshot | Chosen. Every touched shard stores a loop whole, and snapshots already carry the slices of lagging shards. |

The surviving log is then just one more source of slices, so the command also works when no sequencer has a log. It
chooses fresh voters, which removed the revival of old Raft ids that had [once lost data](old-disk-rule.md).

| How to separate the two logs | Judgement |
|---|---|
| The next restore epoch | The epoch is in every handshake and bundle. A restore of the same cluster could also take the same number. |
| A generation field | Changes the stored `Position`, and every comparison must remember it |
| The high bits of indexes, terms and map versions, and a gap of 2^32 revisions | Chosen. Old voters lose elections, relays skip and gateways restart their feeds through existing code. |

A new generation expires all feed positions. So the log simply continues if a majority of voters have their logs and
no surveyed replica is beyond the longest.

## Guards

The model (`lost_log.rs`, 524,696 states) has a counterexample without each of its eight guards. Three of them were not in the
first sketch:

- A proxy may still hold the result of a dropped write. Every new durable revision is above it, so it would be acknowledged.
- A replica that was down can be ahead of its shard's surveyed end. Its hash is on the lost log, so only its index shows
  that it has dropped transactions. It copies a peer.
- A relay can deliver more of the lost log after the survey. If all three replicas took it, none could continue.

Two more concern a command that is interrupted, and only the simulator covers them. Replicas durably reserve the generation
number, so that two attempts never build different snapshots with one term. And nothing follows a snapshot until its generation
has committed an entry, because until then a single disk has it.

## What the simulator found

The first random run passed 105 of 123 seeds. Those had 1,096 lost logs, and one refusal for a loop that had spent a lost version.

| Seeds | Cause | Fix |
|---|---|---|
| 8 | A checkpoint committed while the cluster waited for the operator, and truncated the slices that the command needed | Slices age with the log time, which stands still without a leader |
| 7 | A replica restarted during the command and refused its own reservation, so the command waited for its timeout | The reservation names the attempt |
| 2 | The simulator's own check used slot owners from after the recovery | It uses the generation's first map |
| 1 | After 66 recoveries in one run, a scan in tiny pages did not finish within 60 s | A run has at most three of these faults |

Later runs found two more needless refusals. A restart from a checkpoint left a gap in the slices, because empty slices are
not logged. A newly added shard has a position but no log.

On real processes the command sometimes waited for its whole timeout, for two reasons that the simulator had missed. A
sequencer that did not execute it replied on a channel that the operator has not opened. And two sequencers that had just
started, and had not yet heard each other, reserved the same generation and both waited. Each now refuses at once.

## A shard that has stored nothing yet

In seed 21,200,400 at `4ebeebf`, all machines lost power 0.35 s after the cluster's creation, and one sequencer lost its log. One shard had
not stored an entry yet. It looked like a shard that had lost all three disks, so the command refused, and the cluster could never start.

| Option | Judgement |
|---|---|
| Let the simulator accept that refusal | The other shards may have acknowledged writes, and no advice of the message can be followed |
| Treat the shard as empty while the logs still begin at index 0 | A young cluster that really lost the three disks would silently lose writes |
| Use the machine logs as evidence | With several storage groups, that shard's machine logs can be empty too |
| Chosen: at a new cluster's first start, each replica writes the file `original-disk` | Two original disks without an entry prove that the shard acknowledged nothing. One does not suffice. |

The seed has had another schedule since, so the evidence is the scenario
`shards_that_have_stored_nothing_yet_continue_but_a_shard_that_lost_two_disks_is_refused`.

## Limits

- A surviving loop that spent a lost version can be neither completed nor undone, since a later write on its other shard may
  have been acknowledged. The command refuses. It also refused if what the shards lack exceeded 24 MiB, until [paging](bugs/recovery-size-limits.md).
- The pause is in memory and expires. If no leader is elected in time, or all three replicas of a shard restart, while a relay
  offers more of the lost log, all three can pass the surveyed end. They then keep their data but cannot continue.
- Map changes, revocations among them, are acknowledged without the shards. The newest map that a replica knows is kept.
- `folkring check` expects consecutive revisions, so only the simulator checks a history across generations.

## The rules in detail

This is the behaviour at commit `63c583f4`.

1. The sequencer with the longest log takes the newest map among the operator's and those of all nodes.
   [Every machine](../crates/folkring-recovery/src/lost_machines.rs) of that map must answer, unless the operator has declared it lost. The sequencer pauses the
   map's replicas, and asks for their positions in the log.
2. Each replica answers for its machine log too, which must therefore run. Entries whose commit the machine log never learned are
   included, unless [a later term replaced them](../crates/folkring-recovery/src/suffixes.rs). Every replica stores
   where each term starts.
3. If a replica or an absent node may have entries that the sequencer lacks, it [merges their last slices](../crates/folkring-recovery/src/merge.rs) and hints
   into a Raft snapshot that starts a new log generation. The generation forms the high bits of every index, term and map version, so none of
   those is used twice. Generation N issues node ids from N million upward, first to the lost machines' nodes that had data. All slices travel in pages of `fetch_bytes`.
   A lagging shard skips the maps that no log has any longer, because its last slice has the newest one.
4. The [**cut**](../crates/folkring-recovery/src/cut.rs) is the end of the gapless revisions among those slices. It is at least the stable revision. The snapshot has every transaction
   whose dependency is at most the cut. A replica that has synced any other transaction has not applied it, and replaces it with the snapshot's slices.
5. Before the generation starts, each replica stores the slices that lead its shard there. If the logs are lost again and only some
   replicas have entered that generation, the others apply those slices in step 1. A shard without them, as after a recovery by release 0.2.0,
   is [completed from the other shards' logs](../crates/folkring-recovery/src/outdated_shards.rs) if those prove that no loop would be partial.

Releases before storage format 5 applied unstable entries, and copied a loop's unstable dependencies into its entry. After an upgrade, the leader therefore certifies nothing until
the earlier log is stable and a map has recorded that. Without such a map, a recovery keeps every surviving transaction and uses those copies.

A fenced shard's slices move into the sequencer's checkpoint when the log is truncated. While those slices exceed 24 MiB, the log is not truncated.

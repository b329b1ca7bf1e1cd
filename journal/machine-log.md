# One log per storage machine, synced while Raft commits

## Problem

A write waited for two syncs in series, first on the sequencers and then on the shards. Every replica synced by itself, so a machine
with eight replicas did eight syncs and eight process switches per entry before its relay could report. Slices and reports also passed a
zone relay in each direction.

A skeleton of the path ran on 32 unsorted one-core servers, with 3 proxies, 2 storage groups and a 5 ms tick. Each cell has p50/p99 in ms
of four runs.

| Path | Runs |
|---|---|
| A separate collector, 9 hops | 15.4/32, 13.4/25, 16.6/51, 13.5/40 |
| Machines report straight to the leader, 9 hops | 13.6/28, 13.3/27, 15.6/46, 13.5/30 |
| Each follower merges its zone's reports, 10 hops | 14.4/37, 14.5/46, 16.0/47, 13.6/28 |
| The leader sends the slices, 8 hops | 13.2/35, 13.6/44, 13.7/37, 12.0/26 |
| The same, after the commit, 10 hops | 15.3/44, 16.6/92, 14.9/42, 13.7/30 |

So there is no collector. The leader feeds one group itself, followers feed more, and above three groups followers also merge the
reports: ten groups had taken the simulated leader to 5,200 messages/s.

## The leader's messages

In the simulator with 3 proxies and 2 groups, the leader has 2,128 messages/s at a 10 ms tick and 3,887 at 5 ms. That is 18 per tick:
3 batches, 3 verdicts, 3 appends, 3 responses and 6 reports. About 330 per second are periodic. Commit notices were 3 more per tick, and
now travel with the next append. The price is that feeds, caches and replicas see a commit up to one tick later. The fourth follower's
response would be one more, and is sent once per 25 ms.

## The first real run

On 100 one-core servers, the first version had a p50/p99 of 20.1/39.7 ms, after 27.1/50.4 for the previous build. These are single runs,
and the builds may differ in more than the machine log. The `durability` stage fell from 7.2 to 3.8 ms at the median, where the skeleton
has about 1.2. Feed lag rose from 24/48 to 28/58 ms, which the deferred commit notices would explain. The leader had 23 packets per entry,
pure TCP acknowledgements included. Two changes followed, and neither has been measured alone:

- A report was about 45 bytes per replica, and Linux acknowledges at once when more than one segment is unacknowledged. Between full reports,
  which go every 100 ms, a machine now sends one position and a hash of the rest, about 22 bytes.
- Replicas could receive an entry while the next one was being synced, and then competed with its report for the core. They now wait for
  that sync, for up to half a tick.

## Decisions

These were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Do replicas keep their logs? | Yes, written behind. Stored data needs no migration, and a replica can do without its machine log. | One shared log, which a slow replica's checkpoint would hold for minutes |
| Does a restarted replica read the machine log's disk? | No. It cannot serve without a leader, and the sequencers keep its log from its own `resume_index`. No uncommitted entry can then reach it. | A second catch-up path |
| What happens to a dead replica's slices? | At most one second of them stays, and is copied to the end of the log when that is truncated | Dropping them: they were acknowledged, and the replica would later claim an intact disk |
| How does a map change the slots? | The machine log stores no map, so its chain breaks there, and replicas sync a map at once | Tracking every replica's slots and imports in the machine log |
| How long do verdicts wait for their shards? | One tick. The durability then follows in its own message. | 60 ms, which delayed the batch's rejections and reads. No wait at all, which doubles the proxies' messages. |
| Where does the sync run? | On the disk thread. On one core, both threads preempt the replicas. | In the event loop. It saves two wakeups, but validations pass through this process and would wait for each sync. |

## Terms

The first design gave each machine log a synced term, like a Raft follower. Hashes make that unnecessary in normal operation: a report
counts if its position is on the leader's log, and only a committed entry replaces a stored one.

We guessed that terms were then not needed at all. That is wrong once the sequencers lose their log. An acknowledged write can exist only as
an unconfirmed entry, and a machine that missed an election has unconfirmed entries that were replaced. The other shards have dropped
those positions, and log only their own slices, so hashes cannot tell the two apart. Machine logs therefore store where the last eight
terms start, and a recovery drops an entry at or after the start of a later term.

That brought back the case of figure 8 of the Raft paper, in which the highest term is the one that lost. One rule removes it: a sequencer
sends uncommitted entries only after an entry of their term has committed. It costs nothing, because no leader certifies before that.

The model (`machine_log.rs`, 261,826 states) has a counterexample without each of its eight guards. The rules about gaps, maps and
lagging replicas have unit tests instead.

## Limits

- A machine log that has not noticed its replica's failure reports for it for up to one second.
- If a replica is ahead of every machine log and sequencer, a later term could have started unseen. Replicas therefore report
  their last 1,024 positions, which decide the unconfirmed entries by hash; without them, about one random seed in 5,000 ended in a
  refusal. A restarted replica knows only the positions that it logged, so a refusal remains possible. The model does not include this case.
- Kept entries count toward the 24 MiB that a [recovery](log-recovery.md) can move. Replicas first apply the confirmed ones themselves.

## The rules in detail

This is the behaviour at commit `63c583f4`.

The machine log reports for a replica only if its slices begin where that replica's files end. In the following cases it does not,
and the replica counts as durable only up to its own last sync:

- The replica is being rebuilt, has found its data to be damaged, or is still copying a slot.
- The replica has not yet synced a new cluster map.
- The replica lags by one second or 32 MiB.
- The machine log has failed. The replica then receives the log from another machine, and syncs every slice itself.

A machine log syncs an entry before its commit, so it can hold one that never commits. Three rules make that harmless. Replicas
receive only committed entries, a stored entry is replaced only by a committed one, and the leader counts a report only if the
reported entry's hash is in its own log.

Under load, replicas receive their slices every second tick, or at once while a validation or a read waits for them.

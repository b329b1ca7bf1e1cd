# Showing and spending only what survives the loss of the log

## How it showed

The recovery tester (a model) found both faults on real processes. The promise check on 60 machines had met the first.

1. `accept-surviving-disks` refused for good although every storage disk was intact. An owner's fill had reached no shard, and a later loop
   that spent its version had reached another shard.
2. After the command, a `REJECTED` loop committed and a version went backward. The cancel that had caused the rejection was only in the sequencers' logs.

The manual listed both as exceptions. The simulator counted the refusal as a pass and gave the sequencers their disks back, and both the
simulator and the promise check removed the affected rejections, reads and feed events before they verified a run.

## Cause

Only `COMMITTED` waited for the shards. Rejections, reads, the feed and administrative replies needed just the Raft commit, and the certifier
spent any version. So a client or a surviving loop could depend on a transaction that existed only on the sequencers.

## Fix

A transaction is stable once it would survive the loss of the sequencers' logs. The leader computes the stable revision as the lowest durable revision of
the shards that have unsynced commits. It travels in verdicts, Raft messages, commit notices and the log stream.

- A gateway holds batches back from the feed and the stale filter until they are stable, and a sequencer serves feed catch-up only up to that revision.
- The proxy holds a read's revision until it is stable. It holds a rejection or a dry run only for the shards that the request names.
- An administrative reply waits until two replicas of one shard have synced the map.
- An entry carries copies of the unstable transactions on which its loops depend.

A shard without a majority would stop the feed for good. [Hints](hinted-handoff.md) prevent that.

## What failed

The design review recommended that a loop spend only durable versions, and warned that this allows one loop per offer and sync. It was built first, and the
proxy released one waiting loop per offer at a time. The overload scenarios clear 1,400 `SAME_TERMS` loops per second on the same three offers. Their total
rate fell from 4,000 to about 400 commits per second, and eight of them failed. An owner who fills an offer in every tick would also have starved every loop on it.

Allowing a dependency when the later transaction's shards are a subset of the earlier one's does not help, because each loop's id has a random shard.
Copying all unstable entries would send the whole log to every shard whenever one loop needs it. The copies are therefore the closure of the spent versions.
Waiting remains for the two cases in which the leader cannot copy: just after an election, and with more than 4 MiB of unstable log.

The first administrative wait counted its timeout from each command. The gateway repeats a command after 400 ms and forgets the earlier attempt, so no reply
was ever in time. The timeout now counts from the commit of the map.

The tester of the fix (a model) still lost an acknowledged revocation. The reply waited for the map in the replicas' logs, but after a restart the recovery read only
the map that the machine saves in the background. Each replica now stores the map before it syncs that entry; the test is
`replica_restarts_with_the_map_that_it_reported_although_its_machine_has_not_saved_it`.

That tester also found that no administrative command worked while a write was pending and no shard had a majority. The gateway confirmed the caller's token with a
read of the revision, which now waited. It uses a read of only the revocation version instead, and so does the check of a joined retry.

It found one more refusal. A slot that moves is on two shards, so a write to it could survive on the destination without its predecessor from before the move. Such a
predecessor is now copied too.

## Cost

The wire version is 5 and the storage format 4. Under load the feed, a read and a rejection by the leader can arrive a tick later. While no shard has a
majority and a write is pending, reads and the feed wait, although one replica could answer. A revocation is then not acknowledged, and another administrative
command takes 2 s. A loop on an offer that changed in the last few milliseconds makes every replica store a copy of that change.

`folkring bench benchmarks/workloads/folkring.toml` ran at scale 1 for 30 s, on six loopback machines with two storage groups and one 32-core host. Commit `4081e11` and
commit `8ec593c`, which has this fix, alternated three times. The table has the median and the range, in ms. No run had a violation or an unverified event.

| Figure | `4081e11` | `8ec593c` |
|---|---|---|
| Cleared loop, p50 | 5.57 (5.15 to 5.92) | 5.06 (4.67 to 5.57) |
| Cleared loop, p99 | 8.58 (7.97 to 12.22) | 7.78 (7.36 to 8.96) |
| Rejection, p99 | 6.27 (5.76 to 7.65) | 5.66 (5.18 to 6.43) |
| Feed lag, p50 | 9.92 (9.66 to 10.56) | 9.66 (8.77 to 10.18) |
| Feed lag, p99 | 14.72 (14.34 to 17.79) | 14.66 (13.82 to 15.62) |

The host became quieter during the runs and the old commit ran first, so the lower medians are no gain. The feed's p99 minus that of the loops rose by about 0.5 ms. The
latency of reads, the peak throughput, and real networks were not measured.

Two scenarios failed by a small margin once the schedule changed. After an election on 650 machines, 2.1% of the candidates were validated twice, against a limit of 2%.
Proxies now validate their open batch again when a term starts. In `credits_delay_few_writes_when_the_planned_load_starts_on_machines_that_stall`, 1,221 writes waited,
against a limit of 1,000. That had [an older cause](leases-at-the-start-of-a-load.md).

## Tests

The model `lost_log` has the guards `CopyDependencies` and `ShowStableTransactions`, and no longer has a refusal. The scenarios are in `stable_revision.rs`,
and `loop_that_spent_a_version_which_its_shard_lacks_is_completed` replaces the test that required the refusal. The exemptions of the simulator and of the
promise check are gone. Two scenarios about a dropped write now also drop the hints, which would otherwise keep that write.

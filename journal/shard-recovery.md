# Checkpoints, copies and backups of a shard

Four features need a slot's contents at one revision while writes continue: checkpoints, the rebuild of a
replica, slot moves and backups. All four scan a pinned revision through the undo log, 2,048 offers per step.
Sending checkpoint files would have been simpler for a rebuild, but serves neither a move nor a restore to
another shard count. It was not built. Rebuilds and moves [later stopped scanning most of the history](replica-copies.md).

## Decisions

**A checkpoint waits for the retention time before it replaces its predecessor.** It has no old versions, so
committing it at once would make a restart forget revisions that clients were promised. The cost is 65 s more
log on disk and in replay. Recovery of 3.2 million offers and their log took 3.7-4.4 s in `shard_benchmark`,
whose retention is 5 s. The same wait makes the destination of a move able to serve every retained revision,
and so no move is shorter than 65 s.

**A rebuild writes a new generation of files.** Erasing first is simpler, but a replica that is merely behind
may hold the last copy. A test crashes a rebuild at every file operation.

**An empty disk means empty slots only in epoch 0.** A restored cluster's log does not contain its book, so a
replica that replayed it from the start would serve an empty shard.

**Horizons travel with the data.** A source can forget ids during a long copy, under a horizon later than the
copy's revision. Without that horizon the copy would report a forgotten id as absent, and execute it again.

## What was wrong at first

| Mistake | Found by | Fix |
|---|---|---|
| The replicas of an added shard asked only each other for a copy, so growth hung once the first log entry was truncated | Simulator: 90 of 11,384 seeds | A replica without slots takes its position from any shard |
| An empty replica was healthy when it had received the end of the log, before it had applied it | Reading the code | It is healthy once its queue has been empty while it was current |
| A validation reply waited for its disk reads. An invented offer id reads every history run, so one solver could delay all clearing. | Reading the code | The replica answers `Loading` and caches the read; the proxy repeats only that request |
| A receipt consumer could continue from a revision that a restore had abandoned | Writing the restore test | Shards record where each epoch ended |
| The second host of a restored cluster took the first one's non-zero revision for a running cluster, and did not found it | Following the manual | Compare with the epoch's first revision |

## Permanent ids were counted twice

In three simulator seeds one replica's state hash exceeded its peers' by 13, 1 and 6. So small a difference
points to the hash's count of permanent ids, not to an offer. A checkpoint that began during a slot copy omitted
the incomplete slots' offers but kept their counts. After a restart the replica copied those slots again and added
to the counts. Its offers and history were correct, but it would have reached `permanent_ids_per_shard` early, and
it was quarantined and rebuilt. Different excesses on two replicas would have quarantined all three. Loading a
checkpoint now discards the counts of slots that it does not hold, which also covers existing checkpoints of an
unfinished copy.

## Backup figures

One run each on a shared 8-core machine at load 40 to 70.

| | Backup | Restore | Archive |
|---|---|---|---|
| 1 million imported offers, directory, release build | 2.2 s | 6.4 s (2.1 s of CPU) | 111 MB |
| 300,000 offers, SeaweedFS 4.18 on loopback, development build | 3.0 s | 2.4 s | 32 MB |

## Open problems

- Closed offers are never deleted, and a lookup of an id that never existed reads one block of every run.
- The state hash covers open offers and the number of permanent ids, not the history. Only checksums protect
  that, and only when a read or a compaction reaches the block.

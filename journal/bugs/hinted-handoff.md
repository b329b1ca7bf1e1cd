# A shard that lags when the log is lost

## How it showed

The design review (a model) found two cases by reading. `accept-surviving-disks` refused if one shard was further behind than the other shards' log
retention, because nothing listed the loops that it lacked. And a [stable revision](stable-revision.md) either stops at a fenced shard's unsynced writes,
which stops the feed of the whole cluster, or passes them and shows writes that a recovery can drop.

## Cause

A lagging shard's slices existed only on the sequencers.

## Fix

The leader copies them to the three replicas of a shard that does not lag. Two copies make the transactions stable. The copies are consecutive slices, so they
also prove that no other loop touched the shard. The leader keeps no state across terms: each reply lists the ranges that the replica holds, and the leader sends
what is missing. Any sequencer can release hints, because the log records how far each shard's majority has synced.

| Option | Why it was not chosen |
|---|---|
| Replicas keep their logs while any shard lags | Their disks would grow at the rate of the log, and writes that touch only the lagging shard would still be unstable. |
| The slices as a control record in the log | They would reach every node, and would have to be repeated within each retention period. |
| The replicas fetch the slices | Each lagging shard would make each witness replica read the whole log. |

## Cost

A shard that loses its majority with unsynced writes pauses the feed and the reads for about 300 ms. Until it is fenced they then advance in steps of about
60 ms. While a shard lags, the leader reads its log once more for each of three replicas.

No shard takes hints while all of them lag. Nothing then becomes stable, and a shard that reaches the revision for which it lagged becomes the witness at once.
`loop_is_completed_after_all_shards_have_lagged` tried to turn that into a loss or a refusal, and passed without a change.

## Tests

`shard_that_is_behind_the_retention_receives_its_loop_after_the_loss_of_all_logs`,
`hints_survive_the_loss_of_one_witness_disk_and_are_deleted_when_the_shard_has_caught_up`, and the longer stalls of the other scenarios in
`stable_revision.rs`. The model `lost_log` has the guards `HintQuorum` and `ApplyHints`.

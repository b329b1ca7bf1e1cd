# A refused recovery gave a false reason

**Found by** the reviewer of the recovery (a model). A shard had [missed a recovery by release 0.2.0](generation-without-stored-slices.md), and one of its replicas was empty.
`accept-surviving-disks` said that no replica had data, and advised a restore. It said the same if the replica was only stopped, although starting it would have sufficed.

**Cause.** The survey omitted such a shard, and the next step reported every omitted shard as empty.

**Fix.** The survey refuses with the id of the missing replica. The refusal itself remains, because that replica may have followed the earlier recovery and served reads.

**Cost.** None. Only the message changed.

**Tests.** `refusal_names_the_stopped_replica_of_a_shard_without_stored_slices` shows the fix. The three scenarios
`known_issue_recovery_is_refused_if_a_shard_without_stored_slices_*` show the remaining refusals.

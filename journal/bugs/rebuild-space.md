# A rebuild needed space for two copies

**Found by** the tester of the history (a model). With less free space than its history, a replica with one damaged file filled its disk and never recovered.

**Cause.** The old generation was removed only after the new one had caught up.

**Fix.** Once the disk is low on space during a rebuild, the replica activates an empty generation and removes the old ones. The rebuild continues, and
a crash meanwhile leaves what an empty disk would. A rebuild begins only after a trusted peer has offered a later state, so three damaged replicas
still keep their files. Waiting for a full disk was rejected, because that already refuses the writes of every shard on it.

**Cost.** On a disk with less than four times `disk_reserve_bytes` free, the damaged files are no longer available for inspection.

**Tests.** `quarantined_replica_rebuilds_without_space_for_two_copies` and
`replica_that_starts_corrupt_or_behind_the_log_rebuilds_without_space_for_two_copies`.

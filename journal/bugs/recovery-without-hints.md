# A recovery refuses a shard that fell behind under release 0.2.0

**Found by** the operator tester (a model). Under 0.2.0, one shard was down for longer than `revision_retention_ms`. All machines then crashed, the sequencers lost their logs, and the
operator upgraded in order to recover. `accept-surviving-disks` refused, so only a restore remained.

**Cause.** That release wrote no hints, and the other shards had truncated their logs.

**Why it is not fixed.** A loop's receipt is stored only in the slot of its id. If that slot is on the lagging shard, the other shards have only their own legs, and no disk has the missing ones.
Continuing would keep part of a loop. A scan of all history could prove in some cases that no such loop exists, but that was not tried.

The command succeeds if the new release has run for 15 s before the logs are lost, because its leader then writes the hints.

**Test**, expected to fail: `known_issue_recovery_refuses_a_shard_that_fell_behind_the_retention_without_hints`.

**Why no general fix exists.** Take two histories with one loop after the lagging shard's end. The loop's id and three consecutive legs are on that shard, and its fourth leg is on another. The histories
differ only in which of two equal offers of the lagging shard the middle leg spends. After the truncation, the storage disks differ only in opaque hashes, so nothing names the offer to complete.
The other shard may have acknowledged later writes to its offer, so the loop cannot be undone either.

# A refused recovery advised starting nodes that ran

**Found by** a tester of the recovery (a model). `accept-surviving-disks` ended each refusal with "start the missing nodes", even if every node had answered.

**Cause and fix.** The advice was a constant. The survey now selects it by whether a sequencer or a replica is absent. The refusal for a gap in the logs also says whether loops or maps are missing.

**Cost.** None.

**Test.** `shard_without_stored_slices_does_not_keep_a_loop_that_the_previous_recovery_dropped` checks the message.

# A new shard that blocked a recovery

In seed 90070671 of a long simulator run, `accept-surviving-disks` refused: "shard 2 ends at revision 54 and shard 0 at 208". Shard 2 had been added 0.9 s before the
loss, and was still reading the log from its start. The command required every loop between the two positions, although a shard without slots shares none.

Such a shard now needs no coverage. `new_shard_that_is_far_behind_needs_no_loops` got the same refusal without the fix.

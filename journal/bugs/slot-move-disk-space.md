# A slot move filled its source's disks

The operator's tester (a model) moved one empty slot away from a shard whose history was larger than its disks' free space. Within 20 s the cluster refused all
posts. Adding machines, which is the remedy for low space, had the same effect.

A shard that gives up a slot rewrites all of its history files. Each old file stays until the next checkpoint, and without an archive only new log made a checkpoint due.
So the history doubled, and a shard that refused writes never got the log that would have freed it.

A checkpoint is now also due when the replaced files exceed the replica's share of a quarter of the space above the reserve, and no compaction starts until they are
released. The cost is more checkpoints, and a slower rewrite, on a disk with little space.

The test is `slot_move_needs_less_free_space_than_the_history_of_its_source`.

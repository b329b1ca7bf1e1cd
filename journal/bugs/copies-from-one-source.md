# Concurrent copies all read one replica

**Found by** seed 7100061 of the simulator, in which slot moves and several replacements on slow disks ended 66 s after the last fault, against a limit of 60 s. Later changes of timing made the seed pass
narrowly, with the cause unchanged.

**Cause.** A replica chose its source by its own node id modulo 3, and kept it. The successors of a machine with two shards and a machine log get three consecutive ids, so the successors of a shard
chose the same source. It reads one page at a time, while the disks of the other two replicas were idle.

**Wrong guess.** The time was first taken for the physical limit of copies with two items per page.

**Fix.** A search starts at the replica's own index in its shard, or at its predecessor's. That also gives the three destinations of a slot move three sources.

**Cost.** The successor of a dead replica asks that one first, which takes one `shard_tick`.

**Test.** `concurrent_successors_of_a_shard_copy_three_different_replicas`. Without the fix, six successors use two sources.

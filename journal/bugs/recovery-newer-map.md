# A saved map that no shard had applied

Reading suggested that a saved map can be newer than every shard's. It lost an acknowledged cancel in the simulator. The cancel was on replicas A and C, and the next map
replaced C with D. The logs were lost before B and D had either entry, and A was down. `accept-surviving-disks` counted B and D as two intact replicas.

Until a replica of a shard has applied the newest map, the one with the highest id now counts only if it has had its disk since the cluster's creation. The command then asks
for A. One replacement is the most that a shard can miss, because a successor must be current before it takes over. The cost is that the command may ask for a third replica
that it would not have needed. The leader now also [delays the replacement](replaced-last-holder.md) until B or D has the cancel.

Without the fix, the command succeeded in `successor_does_not_stand_in_for_a_silent_replica_before_its_shard_has_applied_the_map`.

# A replaced replica that was one of two holders of a write

A developer (a model) suspected this by reading. A cancel is acknowledged by replicas A and C. The controller then replaces C with D, which was current one health interval
earlier, and C deletes its data. If A's disk and the sequencers' logs are lost before B or D has the cancel, `accept-surviving-disks` finds two intact replicas and drops an
acknowledged write. Hints close that window after 250 ms, but only if another shard can take them.

Reading C in the recovery cannot work, because its directory is gone. So the leader now changes a shard's replicas as Raft changes voters. From the moment that the
controller plans the map, a write must be on a majority of both the old and the new replicas. The map is proposed only when the successor or a majority of the new ones has everything
that was committed before that moment. If they do not catch up, the controller's next run withdraws the plan.

The first version always required that majority. A tester (a model) drained the last running replica of a shard. That plan could never be proposed, and it blocked every other change of
the controller. `shard_is_repaired_when_two_replicas_fail_while_the_third_is_drained` covers this.

A replacement ends a few milliseconds later. If both B and D lag at that moment, the shard's acknowledgements wait for up to two health intervals.

The test is `replica_is_not_replaced_while_it_is_one_of_two_holders_of_an_acknowledged_write`.

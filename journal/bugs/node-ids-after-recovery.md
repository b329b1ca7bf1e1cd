# Node ids that a recovery issued again

A developer (a model) found this by reading. A machine can save a map with new nodes that no replica receives before the logs are lost. If that machine is down during
`accept-surviving-disks`, the new generation continued from the earlier `next_node_id`. The same id could then name another role or shard, while the machine still had a
process and a directory under it.

Generation N now issues ids from N million upward, as it already has its own indexes, terms and map versions. The only cost is longer ids in `cluster status`.
The test is `node_ids_of_a_lost_map_are_not_issued_again`.

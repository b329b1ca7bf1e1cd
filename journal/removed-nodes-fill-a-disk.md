# The directories of removed nodes filled a returning machine's disk

**Found by** the tester of the operator's tools (a model). A machine whose disk was 65% used returned after its nodes had been replaced. It received new replicas, which copied
their data beside the old directories until the disk was full. The cluster stayed `degraded`. A drained machine that received replicas again also kept both copies.

**Cause.** The supervisor kept the directory of a removed node for an hour, whatever else the machine stored.

**Fix.** When a replica or a sequencer joins on a machine, the supervisor deletes those directories before it starts the process. No acknowledged write depends on a node
that the controller [has replaced](replaced-last-holder.md), and a recovery reads only the nodes of its map.

**Rejected.** Deletion at the moment of removal is simpler. But a recovery of the log can undo the last maps, or drop nodes that the controller never replaced. The hour therefore still applies
while the machine receives no node, and whenever the log generation has changed since the supervisor last saw the node in its map.

**Cost.** An operator no longer has that hour to inspect the old files.

**Limits.** The supervisor knows that generation only in memory, and assumes 0 after its own restart. In a cluster that has recovered its log, a restart between the removal and the next join
thus leaves the directories for an hour. A disk without space for the map itself was not tested; its supervisor cannot learn of the removal.

**Tests.** `machine_deletes_its_replaced_replicas_before_it_copies_new_ones` and `space_is_not_reclaimed_from_a_node_that_a_log_recovery_may_have_dropped`.
`known_issue_restarted_machine_keeps_its_replaced_replicas_after_a_log_recovery` is expected to fail.

# The directories of removed nodes filled a returning machine's disk

**Found by** the tester of the operator's tools (a model). A machine whose disk was 65% used returned after its nodes had been replaced. It received new replicas, which copied
their data beside the old directories until the disk was full. The cluster stayed `degraded`. A drained machine that received replicas again also kept both copies.

**Cause.** The supervisor kept the directory of a removed node for an hour, whatever else the machine stored.

**Fix.** When a replica or a sequencer joins on a machine, the supervisor deletes those directories before it starts the process. No acknowledged write depends on a node
that the controller [has replaced](replaced-last-holder.md), and a recovery reads only the nodes of its map.

**A first version** kept the directories whenever the log generation had changed since the supervisor last saw the node, because a recovery could undo the last maps. The supervisor knew that only in memory,
so after a restart in a recovered cluster the disk could still fill. A recovery now [asks every machine for its map](../recovery-from-replaced-replicas.md), and drops only the nodes of machines that were declared lost.
That condition is therefore deleted. A lost machine's new nodes do not join, so a replica or a sequencer without a directory also triggers the deletion.

**Rejected.** Deletion at the moment of removal is simpler, but the hour costs nothing while no node needs the space, and lets an operator inspect the files.

**Limit.** A disk without space for the map itself was not tested; its supervisor cannot learn of the removal.

**Tests.** `machine_deletes_its_replaced_replicas_before_it_copies_new_ones` and `restarted_machine_deletes_its_replaced_replicas_after_a_log_recovery`.

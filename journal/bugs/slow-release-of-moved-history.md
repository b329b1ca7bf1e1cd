# A slot move freed space slowly on a low disk

**Found by** a developer (a model), by reading the [fix for a full disk](slot-move-disk-space.md).

**Cause.** A replica stops rewriting its history until a checkpoint has released the replaced files. That checkpoint was not urgent, so it waited for
`revision_retention_ms`, 65 s, before it committed. The less space a disk had, the more of those waits a move needed.

**Fix.** The background work is urgent while the replaced files exceed their limit, as it is on a full disk. But a replica that restarts from an urgent checkpoint cannot serve the revisions
before it, so a restart of the cluster would have expired them early. A shard's first replica therefore keeps its pace. The other two suffice for accepting writes.
In the test, such a replica releases 34 of 35 files within 40 s, and used to release none.

**Cost.** Such a move writes its checkpoints in quick succession, within the background budget. The first replica frees its space as slowly as before, unless its disk is full.

**Test.** `majority_on_low_disks_frees_moved_history_within_the_retention_and_old_revisions_survive_a_restart`.

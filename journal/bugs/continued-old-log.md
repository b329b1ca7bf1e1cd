# A continued log that an absent machine was ahead of

The tester of the core (a model) committed an edit on sequencers A and B, which only A's replicas applied. A then went down, and B started from an older copy of its disk.
`accept-surviving-disks` let the log of B and C continue, so an acknowledged cancel got the edit's revision. When A returned, its replicas answered that the offer was open, and
then exited without end with "the log has forked".

The command kept the generation if a majority had logs and no surveyed replica was ahead. But the cluster waits for the operator precisely because a disk may be old, and an
absent node can then have committed entries that the survivors lack. The log now continues only if every voter runs and every replica answers. Otherwise a new
generation starts, which the returning nodes already know how to join.

A second tester (a model) then suspected, and the simulator confirmed, that one full storage disk made the command fail, because every replica had to store the generation's number. A majority of one shard now suffices,
which `generation_starts_if_a_majority_of_one_shard_has_disk_space` checks.

The cost is that accepting the disks while a machine is down now expires the feed positions, so subscribers take a new snapshot.
The test is `revision_that_only_an_absent_machine_has_is_not_issued_again`.

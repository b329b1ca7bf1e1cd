# A replica that had removed its files did not report the loss

**Found by** a model that read the code, and confirmed by a test of one shard. No loss of a write was reproduced.

**Cause.** A rebuild on a disk with little space replaces the replica with an empty one. Only a replica that had started empty told `accept-surviving-disks` that it may lack
what it had reported as durable, so this one could count as intact.

**Fix.** It reports the loss until it has caught up. That has no cost.

**Test.** `replica_that_removed_its_files_for_a_rebuild_reports_lost_data_to_a_log_recovery`.

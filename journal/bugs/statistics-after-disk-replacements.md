# An idle cluster lost its statistics when its disks were replaced in turn

**Found by** the operator tester (a model).

**Symptom.** Each machine's directory was emptied in turn while no proposal or backup arrived. The fleets' sums disappeared, and `backup_age_seconds` became infinite.

**Cause.** The [collector](../fleet-statistics.md) sent its ledger to the other candidates only when its event count had changed. A candidate that had lost its disk,
had missed that message or had just become a candidate stayed without a copy.

**Fix.** The collector sends a nonempty ledger after every round. Tracking each candidate's copy would need more state and another field in the reports.

**Cost.** An idle cluster sends the two copies per round that a busy one always sent: an estimated 52 KB every 2 s for 300 fleets. An unchanged ledger is not written to disk.

**Test.** `keeps_counts_while_every_disk_of_an_idle_cluster_is_replaced_in_turn`

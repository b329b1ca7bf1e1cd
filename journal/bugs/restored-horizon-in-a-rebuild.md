# A rebuilt replica lost a restored fill horizon

**Found by** the tester of the retention fixes (a model). It restored a backup that had `fill_retention_ms` into a cluster without that setting, and then emptied one of three machines. One gateway
listed 40 expired loops for 24 s. When a second machine stopped during that time, the two remaining replicas had different hashes and refused reads.

**Cause.** A replica that starts empty takes its horizon from the log, and the restored log had none.

**Fix.** The backup's horizon now [belongs to the restored revisions](restored-horizon-after-fast-clocks.md), and is copied with their slots. Copying the current horizon instead would let a replica apply
it before the log does, and so differ from its peers.

**Cost.** None beyond that of the linked fix.

**Test.** `replicas_that_start_empty_receive_the_restored_horizon_with_their_slots`.

# A rebuilt replica loses a restored fill horizon

The tester of the retention fixes (a model) restored a backup that had `fill_retention_ms` into a cluster without that setting, and then emptied one of three machines. One gateway
listed 40 expired loops, which had ended 24 s later. When a second machine stopped during that time, the two remaining replicas had different hashes and refused reads.

By reading, a replica that starts empty copies its slots, but `Horizons::merge` omits `fill_time` and the restored log has no `FillHorizon`. All three replicas of a new shard would
agree on that state, so there the expired fills could return for good. That case is untested.

This is not fixed, and has no test. The restored log could start with the backup's horizon.

# A gateway that caught up reported an old cluster time

**Found by** a tester (a model), as a lead from reading the code.

**Symptom.** After a pause, a gateway's `cluster_time` was behind by up to the length of the pause. Clients take the time of their ids from it, and an id that is older than
`id_retention_ms` gives `ID_EXPIRED`.

**Cause.** The gateway took the time of each entry as the time of that entry's arrival.

**Fix.** An entry that is behind the estimate replaces it only after the gateway has been current for 2 s without a pause, or if the log's time has gone back. Keeping the
highest estimate for good was rejected, because it would accumulate the drift of the gateway's clock and ignore a log time that stands still.

**Cost.** None that a client can observe.

**Test.** `old_entries_after_a_pause_or_a_partition_do_not_lower_the_estimate`

# Two damaged replicas quarantined themselves together

**Found by** the tester of the operator's tools (a model). Two replicas whose scrubs had failed left their shard with one replica, although it had been clearing.

**Cause.** Each waited for a matching hash from both peers. The hash comes from the ledger, so a damaged peer matched too, and one comparison released both.

**Fix.** After a failed scrub a replica sends its hash only to peers with a lower node id, except in a dispute, and only its latest comparison can release it. It
also refuses to be the source of a copy, which would read the damaged file and quarantine it.

**Cost.** Such a replica serves no slot move until it is rebuilt.

**Test.** `two_replicas_with_decayed_runs_rebuild_one_at_a_time`.

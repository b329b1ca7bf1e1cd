# The status missed an idle shard without a majority

**Found by** the operator's tester (a model).

**Symptom.** With two of three storage machines down, an idle cluster reported `degraded`, which means that it accepts all writes.

**Cause.** The state followed the leader's refusals, and a shard is fenced only after a write has waited for it.

**Fix.** The leader also reports a shard with slots of which two replicas are unhealthy or silent. A new leader has no reports yet, so it counts a missing
report only after `health_timeout_ms`. Otherwise every failover would show `refusing_writes`. A shard without slots no longer counts, because no write
touches it.

**Cost.** None.

**Test.** `status_refuses_writes_for_an_idle_shard_without_a_majority_but_not_after_a_failover`

# A long queued write got no retry

**Found by** a tester (a model) of the fix for [slow links](slow-link-writes.md). An import at 128 kbit/s failed when a gateway restarted after 35 s.

**Cause.** Progress prolonged an attempt, but the request timeout still counted that time. So the write's first failure was final.

**Fix.** The time by which progress prolongs an attempt is added to the request timeout. An attempt that ends within its own timeout adds nothing. Restarting the request timeout at each
delivery was rejected, because the writes to a failed shard would never end while others commit. A refusal adds time only if it is the write's first failure, because slowly
delivered refusals would otherwise hide an outage.

A review (a model) noticed that `UNKNOWN` results still added time at every retry, which a test of the scheduler confirmed. They now follow the rule for refusals.

**Cost.** Eight bytes for each pending write.

**Tests:** `write_that_was_queued_for_the_request_timeout_is_retried_until_another_has_passed`, `slowly_delivered_refusals_extend_the_request_timeout_only_once` and
`slowly_delivered_unknown_results_extend_the_request_timeout_only_once`.

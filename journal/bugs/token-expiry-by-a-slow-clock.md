# A slow clock kept expired tokens valid

**Found by** the [second audit](../wrong-answer-audit.md#second-audit) (a model), which left it as a documented limit.

**Symptom.** A gateway whose clock was a year slow accepted tokens for a year after their expiry.

**Cause.** It compared the expiry with its own clock only. The audit had rejected the log time, because that can stay ahead for a minute after fast clocks are corrected, and
would lock every client out.

**Fix.** The gateway uses the later of its clock and the last log time, but ignores a log time that has stood still between two entries for half a second. A log time
advances only if a majority of the sequencers' clocks have reached it.

The first version took a gateway's first log time for an advancing one. The tester of the fix (a model) showed that a starting gateway then refused valid tokens for a
second. A log time now counts only after the gateway has seen it change.

**Cost.** While a majority of the sequencers have accepted a time in the future, tokens expire early on every gateway, as offers do.

**Tests.** `gateway_whose_clock_is_a_day_slow_refuses_an_expired_token`, `log_time_that_is_ahead_counts_only_while_it_advances`

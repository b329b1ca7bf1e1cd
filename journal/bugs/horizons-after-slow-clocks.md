# The correction of slow clocks expired new fills

**Found by** the core tester (a model). With `fill_retention_ms` of 60 s, the clocks were behind for over a minute. When they were corrected, fills that were 3 s old left the listings for good.
A request id from just before the correction got `ID_EXPIRED`.

**Cause.** After a jump, a horizon may advance only by the leader's running time. That was counted from the start of the term, so it included the period in which the horizon had stood still,
and the correction applied all of it at once.

**Fix.** The running time does not count while the clocks hold the horizon back. The tester of that fix (a model) corrected the clocks before the log time was set back, which was not seen as
a jump. So a standstill now counts as one too.

**Cost.** None was measured. Records are kept for at most one more retention period, or 24 hours, after such a correction. After an outage of over 5 s, they are kept longer by its duration for that time.

**Tests.** `correction_of_slow_clocks_expires_no_new_fill_and_no_new_id` and `fill_from_a_standstill_of_the_log_time_does_not_expire_when_that_ends`.

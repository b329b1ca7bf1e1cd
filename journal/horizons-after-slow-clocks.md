# The correction of slow clocks expired new fills

**Found by** the core tester (a model). With `fill_retention_ms` of 60 s, the clocks were behind for over a minute. When they were corrected, fills that were 3 s old left the listings for good.
A request id from just before the correction got `ID_EXPIRED`.

**Cause.** After a jump, a horizon may advance only by the leader's running time. That was counted from the start of the term, so it included the period in which the horizon had stood still,
and the correction applied all of it at once.

**Fix.** The running time does not count while the clocks hold the horizon back.

**Cost.** None was measured. Records are kept for at most one more retention period, or 24 hours, after such a correction.

**Test.** `correction_of_slow_clocks_expires_no_new_fill_and_no_new_id`.

# `restore --time` missed a rewind that no transaction showed

**Found by** a model that read the fix for times that occur twice. If the cluster's time was set back while nothing was written, or
before the archive's first snapshot, `restore --time` restored the second occurrence without an error. That state could have
transactions whose `committed_at` was after `--time`.

**Cause.** The restore inferred rewinds from the times of archived transactions. The archive lacked the time from which the log was set back.

**Fix.** The gateway appends the map's rewinds to each page of the log, after its map has reached the leader's version. `backup` stores them
at the end of each log object, where the checksum covers them, pruning cannot separate them from the log, and earlier releases ignore them.
The restore refuses a time if a rewind before the resulting revision began at a later time.

**Cost.** Each page of the log takes one more request to the leader. After clocks that were a year ahead, `--time` is refused for a year, also in a new
archive; the message names the `--revision` to pass. Logs of earlier releases lack the rewinds, so the restore [infers them](rewinds-in-old-logs.md).

**Tests.** `restore_refuses_a_time_that_recurs_after_a_rewind_before_the_first_snapshot` and
`time_that_recurs_after_a_rewind_without_writes_is_refused`.

# A finder that should stop when idle waited through an outage

**Found by** a tester (a model). With all shards paused and a request timeout of 3 s, a new finder's call with `until_idle` waited for the whole pause of 25 s.

**Cause.** The finder discarded every transient error of its feed and its download, and retried its read of the revision without a limit. So the call never failed once it had read the revision.

**Fix.** With `until_idle`, the call returns these errors, as `solve --until-idle` does. Errors from before the call are still discarded.

**Limit.** A download's request timeout starts at its first failure. With paused shards and a timeout of 3 s, a book's download failed after 15 s.

**Failed attempt.** The first test only paused the shards, and timed out with the fix too. Its cluster has a `request_timeout_ms` of 60 s, which probably delayed each failure.

**Cost.** A caller must handle that error.

**Test.** `finder_that_stops_when_idle_reports_an_outage_during_its_download`.

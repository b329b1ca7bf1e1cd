# A finder that should stop when idle waited through an outage

**Found by** a tester (a model). With all shards paused and a request timeout of 3 s, a new finder's call with `until_idle` waited for the whole pause of 25 s.

**Cause.** The finder discarded every transient error of its feed and its download, and retried its read of the revision without a limit. So the call never failed once it had read the revision.

**Fix.** With `until_idle`, the call returns these errors, as `solve --until-idle` does. Errors from before the call are still discarded.

**Limit.** The reported pause of 25 s still gives a late, correct result. A download waits 60 s for each chunk, because a gateway may queue it, and the request timeout starts at its first failure.
With paused shards, `solve --until-idle` failed after 35 s. A first test, which only paused the shards under a finder with a 3 s timeout, had no result after 90 s even with the fix.

**Test.** `finder_that_stops_when_idle_reports_an_outage_during_its_download`.

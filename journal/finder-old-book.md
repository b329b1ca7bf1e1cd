# A loop finder that searched an old book

**Found by** a model that read the code, and reproduced by the clients tester (a model). A reused finder reported no further loop although a cycle
had been acknowledged before the call.

**Cause.** A finder applies the feed only during a call, and it compared its replica with the revision at `open`.

**Fix.** Before a call reports that it is idle, it reads the revision and waits for its replica to reach it. That costs one read for each such
call, and in an outage the call fails instead of reporting idle.

**Test:** `reused_finder_is_idle_only_after_the_writes_that_precede_the_call`.

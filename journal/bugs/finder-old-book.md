# A loop finder that searched an old book

**Found by** a model that read the code, and reproduced by the clients tester (a model). A reused finder reported no further loop although a cycle
had been acknowledged before the call, and returned a loop with an offer that had been cancelled seconds earlier.

**Cause.** A finder applies the feed only during a call. Between calls the feed stops after 256 frames, and the finder compared its replica only
with the revision at `open`.

**Fix.** Before a call reports that it is idle, it reads the revision and waits for its replica to reach it. That alone left the cancelled offer. So a call
that finds the queue full does the same before it searches, and loops left from an earlier call are dropped if one of their offers has changed.
Reading the revision in every call was simpler, but a caller with a timeout shorter than that read would never get a loop.

**Cost.** One read for a call that ends idle or follows a long pause. In an outage, a call with `until_idle` fails instead of reporting idle.

**Tests:** `reused_finder_is_idle_only_after_the_writes_that_precede_the_call` and `finder_that_was_not_called_for_many_frames_returns_no_cancelled_offer`.

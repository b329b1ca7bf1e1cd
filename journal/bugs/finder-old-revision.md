# A loop finder that caught up to an old revision

**Found by** the tester of the [previous fix](finder-old-book.md) (a model). After a call that timed out and a pause, the next call returned a loop with
an offer that had been cancelled seconds earlier.

**Cause.** A call that finds the feed's queue full reads the revision to which it must catch up. That read outlasts a cancelled call, and the next call
took its result however old it was.

**Fix.** Every call that finds the queue full starts a new read, and drains the queue before it waits. A call that follows at once finds room in the
queue and continues the same read, so short timeouts still make progress. A limit on the result's age would have needed a threshold.

**Cost.** A caller whose pauses always fill the queue, and whose timeout is shorter than a read, gets no loops. It got outdated ones before.

**Test:** `finder_returns_no_cancelled_offer_after_a_cancelled_call_and_a_pause`.

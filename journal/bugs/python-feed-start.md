# Where Python's feed starts

**Reported by** a tester (a model), as a lead. A program called `follow_changes()`, posted an offer and then iterated. The post never arrived.

**Cause.** The method is a generator, whose body starts at the first `next`. Its docstring in release 0.2.0 promises exactly that, so this is no bug.

**A change that was undone.** The call itself read the revision. A program that followed the docstring then received changes that it did not expect, or `REVISION_EXPIRED` if it
iterated after the retention, and the call blocked during an outage. `AsyncClient` cannot wait in that call, so it could still miss another client's write within one round trip.
Users gained nothing that `after_revision` does not give them exactly. The manual now says where the feed starts.

**Test:** `test_change_feed_starts_at_its_first_next`.

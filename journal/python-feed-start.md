# Python's feed missed the changes before its first `next`

**Found by** a tester (a model), as a lead. A program called `follow_changes()`, posted an offer and then iterated. The post never arrived.

**Cause.** The method was a generator, whose body starts at the first `next`.

**Fix.** Without `after_revision`, the call reads the revision, and waits through an outage as the feed does. `AsyncClient` cannot wait in that call, so it starts the read as a task, and its writes
wait for the first attempt. A write of another client within that round trip can still precede the feed.

**Cost.** One read. A program that waits longer than the retention before its first `next` now gets `REVISION_EXPIRED`.

**Tests:** `test_change_feed_starts_at_its_call` and `test_asynchronous_change_feed_starts_at_its_call`.

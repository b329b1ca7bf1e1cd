# A loop that was rejected as expired committed after lost logs and slow clocks

**Found by** the core tester (a model). It paused the storage nodes while three offers became due, and their loop was `REJECTED`. The sequencers then lost their logs and
restarted with clocks that were five minutes slow. After `accept-surviving-disks`, the retry committed.

**Cause.** The rejection depended on a log time that no shard had stored, and a recovery continues from the shards' time. [An earlier fix](expiry-rejection-after-an-election.md)
had made such a rejection wait for the start of the term, but not for the time.

**Fix.** The leader rejects a write to an offer that is due but still open only if a majority of one shard has synced an entry of its term by whose time the offer is due. Otherwise it logs
such an entry, and the proxy validates the write again. That rule replaces the earlier one. The entry repeats the id horizon, because a replica does not store an entry without contents.

**Cost.** The first write after an offer has become due waits for one more synced entry. Offers that became due at the same time share it.

**Test.** `loop_that_was_rejected_as_expired_does_not_commit_after_lost_logs_and_slow_clocks`.

**Later.** The leader now [logs the offer's expiry](../unconfirmed-time-jumps.md) instead, and the same test passes without the stable time.

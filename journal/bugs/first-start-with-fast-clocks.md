# The simulator expected a time jump at a cluster's first start

**Found by** the simulator's seed 10659 at 138bf648: an offer expired 3.4 s early. The check was wrong.

**Cause.** All clocks moved 61 hours ahead at 1 ms, before the first election, and were still 36 hours ahead at the expiry. The first log time was therefore the wrong one, and no process had ever stored the true time.
The cluster cannot tell that from a correct start, and the offer's `expires_at` was in the past for every clock. The check measured the step from the offset 0, and so expected an [unconfirmed jump](../unconfirmed-time-jumps.md).
The lost log of that run came later and has no part in it.

**Fix.** The check allows the offset of a process that starts before any committed entry has a log time. Its bound for all later starts is unchanged. The manual now lists the case.

**Test.** `first_start_has_no_earlier_time_and_so_no_jump` fails with the seed's message under the old check. With the new one, the seed passes at its commit.

# A cache waited for the log for good

**Symptom.** In one of 600 random seeds, a cache stayed at `waiting for the log` after bandwidth limits and a partition had ended. The other copy of its partition answered, so no request failed.

**Cause.** The cache's subscriber of one stripe had skipped three entries, and had queued the event that says so. A second `TooOld` then cleared its position. The merge looked for a gap by comparing
that position, found none, and so did not fetch the missing entry. The stripe did not subscribe again either, because it waits until its queued events have been taken. Any consumer of stripes could stop in this way.

**Fix.** A queued restart at a later index counts as a gap, whatever the position.

That model's review found a second form, in relays, which skip a gap instead of fetching it. If the merge and all stripes lost their positions while events were queued, nothing took those events. They are now discarded.

**Tests.** `stripe_that_skipped_an_entry_and_then_lost_its_position_causes_a_fetch` and `stripes_discard_their_events_and_subscribe_again_if_nobody_has_a_position`.

**How it was found.** The fixed seeds no longer reached a gateway's switch from a slow proxy, and we ran 600 seeds to see whether that branch was gone. It occurs 12 times in them, so 100 seeds miss it by chance.
The test now runs further seeds, up to 500, until it has reached every branch. A first repair added seeds with only slow machines, which a second model rejected as less strict.

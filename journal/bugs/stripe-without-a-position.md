# A cache waited for the log for good

**Symptom.** In one of 600 random seeds, a cache stayed at `waiting for the log` after bandwidth limits and a partition had ended. The other copy of its partition answered, so no request failed.

**Cause.** The cache's subscriber of one stripe had skipped three entries, and had queued the event that says so. A second `TooOld` then cleared its position. The merge looked for a gap by comparing
that position, found none, and so did not fetch the missing entry. The stripe did not subscribe again either, because it waits until its queued events have been taken. Any consumer of stripes could stop in this way.

**Fix.** A queued restart at a later index counts as a gap, whatever the position.

**Test.** `stripe_that_skipped_an_entry_and_then_lost_its_position_causes_a_fetch`.

**How it was found.** The fixed seeds no longer reached a gateway's switch from a slow proxy, and we ran 600 seeds to see whether that branch was gone. It occurs 12 times in them, so 100 seeds miss it by chance.
The test now also runs 40 seeds with only slow machines, of which four reach it.

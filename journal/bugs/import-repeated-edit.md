# Concurrent imports applied an edit twice

**Found by** the tester of the fix for [equal offers](import-equal-offers.md) (a model). One of two imports of a file was paused, the other finished, and the owner edited an offer.
The first import then undid that edit, or failed with `OFFER_CLOSED` after a cancel. No release has this bug.

**Cause.** A binary search found the next unused number of the terms. It skipped the ids under which the other import had committed the same edits.

**Fix.** The import reads every used id before it skips it, and drops an edit if an id names its offer at a revision after the comparison.

**Cost.** An edit to terms with `n` used ids takes up to `2n` rejected requests instead of `2 log n`, in `log n` round trips.

**Limit.** The ids are scoped to the subject, and no read sees a request that is still in flight. Imports with different subjects, or with different lists of pending edits, can therefore each apply an edit.

**Test:** `paused_import_does_not_repeat_the_edits_of_a_concurrent_one`.

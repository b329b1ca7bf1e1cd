# A slot move ended a long backup

**Found by** the operator tester (a model). A backup to slow storage failed with `UNAVAILABLE` if a slot move began and ended meanwhile.

**Cause.** The backup's pin kept its revision on the destination, so that did not count as expired. The moved slots had been copied at a
later revision, and for those the replica answered `Unavailable`, which no retry could change.

**Fix.** A replica that holds a slot only from a later revision answers `RevisionExpired`, for scans and lookups. The backup already
continues at a newer revision after that answer.

**Cost.** Such a snapshot spans two revisions, so it prints no state hash.

**Test.** `pinned_revision_has_expired_in_the_slots_that_were_copied_later`. A first test on real processes passed without the fix: it
pinned only one replica, and the gateway preferred the others' answer.

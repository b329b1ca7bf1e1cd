# A closed offer stayed readable after `fill_retention_ms`

**Found by** the reviewer of test changes (a model). A simulator test had failed on it, and its read had been replaced with a cancel.

**How it showed.** With `fill_retention_ms` below `revision_retention_ms`, a lookup and a member's listing returned an offer whose cancel already got
`OFFER_NOT_FOUND`.

**Cause.** Both reads applied the fill horizon to the history, but preferred the offer store. That keeps a closed offer for `revision_retention_ms`,
and does not know when it closed.

**Fix.** Once there is a fill horizon, reads take every closed offer from the history, as the validation of a cancel does. A closing time in the
offer store would have enlarged every record.

**Cost.** With `fill_retention_ms`, the lookup of a recently closed offer reads the disk if its memtable has been flushed.

**Tests.** `closed_offer_expires_after_the_fill_retention_while_its_revision_is_retained` and
`log_time_is_set_back_below_the_fill_horizon_and_no_new_fill_expires_early`.

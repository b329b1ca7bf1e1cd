# A restore brought back expired offers

**Found by** the operator tester (a model). A cancelled offer that had passed `fill_retention_ms` was readable again after a restore.

**Cause.** A copy of slots ignores the source's fill horizon, because the destination follows the same log. A restore used that code, but
starts a new log. The archived log also dropped every control, so it had no horizon either.

**Fix.** All restored shards start with the latest horizon of the snapshot and the applied log, and a logged horizon never lowers it. The
horizon is logged in entries without transactions, which a backup does not receive reliably, so a sequencer now states it in every batch
that it reads after a revision.

A restore is also the way out of a cluster time that is far ahead. Keeping that cluster's horizon would delete every new fill, so a
shard drops a horizon that is later than the log time. My first version checked that at the log's first entry, whose time is 0, and so dropped
every horizon. The test on real processes showed it. Dropping the horizon was [a bug of its own](restored-horizon-after-fast-clocks.md).

**Cost.** Seven bytes per archived batch, with `fill_retention_ms` only. Log that earlier releases archived has no horizon, so its restore
uses the snapshot's. `fill_retention_deletes_the_closed_offers_that_no_retained_cancel_refers_to` uncovered the stored records by logging
horizon 0. It now adds a time floor instead, and asserts the same.

**Tests.** `restore_keeps_expired_offers_hidden_whether_a_snapshot_or_the_log_has_the_horizon`.

# A restore after fast clocks listed parts of expired loops

**Found by** the tester of the storage fixes (a model). The clocks had been ahead by more than `fill_retention_ms`. The restored cluster listed 240 loops with three legs, 160 with two and 100 with one.

**Cause.** A backup holds the expired entries that its shards have not yet deleted, and only the fill horizon hides them. A restored shard dropped a horizon that was in the future, because
it would have deleted every new fill.

| Option | Judgement |
|---|---|
| Add a time floor at the start of the epoch | A restore would no longer end the pause of deletion after fast clocks. |
| Delete the expired entries during the restore | Retained results refer to some closed offers and receipts, so those would return. |
| Express the horizon as a revision | Times are not monotonic in revisions, so it would expire too much. |
| **Keep the horizon for the restored revisions only** | The restored cluster hides exactly what its source hid. |

**Fix.** A restore records its backup's horizon with the last restored revision, and a floor applies only within its epoch. The new cluster starts its own horizon, so nothing is ever reset.
A gateway now receives all floors, and filters its listing with the same function as the shards.

**Cost.** With `fill_retention_ms`, each page of `/v1/fills` takes one more read of a shard. Expired closed offers in a backup keep their disk space until the new cluster's own horizon passes them.

**Tests.** `horizon_that_is_ahead_of_the_clocks_applies_only_to_the_restored_history`, which replaces a test that expected the reset, and
`restore_with_earlier_clocks_lists_every_fill_but_those_that_had_expired`.

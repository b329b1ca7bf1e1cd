# Expired ids stayed on disk after fill retention was turned off

**Found by** a model that read the code, and confirmed by a test of one shard.

**Cause.** A run is rewritten once for its age. With a fill horizon, that waits until the horizon has passed the run. After `fill_retention_ms` was set back to 0, the horizon
stayed where it was, so no later run was rewritten for its expired ids.

**Fix.** Without `fill_retention_ms`, the id horizon decides again, as soon as no sweep is due.

**Cost.** None beyond the rewrites of a cluster that never had the setting.

**Test.** `ids_are_still_deleted_after_the_fill_horizon_has_stopped`.

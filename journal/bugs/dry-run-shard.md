# A dry run needed an unrelated shard

**Found by** the core tester (a model). A dry run gave `UNKNOWN` while a shard that held none of its offers was paused.

**Cause.** The proxy asked a shard for the request id, and then ignored the answer.

**Fix.** A dry run checks its first leg in place of the id, so the number of checks is unchanged.

**Test:** `dry_run_needs_only_the_shards_of_its_legs`.

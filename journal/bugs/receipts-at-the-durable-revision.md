# Pages of receipts omitted acknowledged loops

**Found by** the tester of the clients (a model). Two replicas of one shard were paused, and the leader was killed. `/v1/receipts` and `/v1/fills/stream` then answered 200
with no entry and a `last_revision` of 0, although they had listed ten loops before. Without the election, they lacked the loops that the other shards acknowledged.

**Cause.** These pages ended at the lowest revision that a majority of every shard had synced. That revision stops with one shard, and a new leader takes it as 0.
The rule predates [stable revisions](hinted-handoff.md), which already keep any read from showing a write that a recovery could drop.

**Fix.** The pages end at the stable commit revision, like every other read.

**Cost.** If no replica of some shard has reached that revision, the read gives 503 where it gave an incomplete page. As in the feed, a loop can be listed before its proposal is acknowledged.

**Test.** `receipts_reach_the_last_write_before_and_after_an_election_while_a_shard_has_one_replica`, in the simulator.
Every simulation also requires that a page advances if a later revision was acknowledged before the read.

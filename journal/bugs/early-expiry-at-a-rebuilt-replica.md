# A rebuilt replica can expire a retained revision

The [promise check](../check-of-release-0.3.md) found it under load, in one of 120,481 exchanges of seed 406 at `a92928eb`.

A machine's disk was emptied, and its replicas copied their shards. Such a copy has no older versions. Three seconds after the cluster was healthy again, all machines lost power. A read at a revision that was 12 s old then got
410 `REVISION_EXPIRED`, although the manual promises 60 s. Two seconds later, a read at another revision from before the copy succeeded.

The gateway kept one replica's "expired" as a fallback, and returned it once it had *tried* every replica (`try_next_node` in `folkring-gateway`). A replica that is down or still opening counts as tried. The right answer is
`UNAVAILABLE`, after which a client retries. After 410 it takes a new snapshot instead, and an export fails. No data is lost, and no read shows a wrong book.

The bug needs both other replicas of a shard to be unavailable within a minute of a rebuild. A revision now expires only if two replicas of one shard lack it. So while a shard has no majority, a read at a revision that has really expired
gets `UNAVAILABLE` too. If two replicas were just rebuilt and the third is down, the early 410 remains: the old revision then has a single copy, which may be lost.

The scenario `revision_expires_only_if_a_majority_of_the_replicas_lacks_it` has the rule, and a test in `tools/promise_check` has the rebuild on real processes. A first reproduction failed, because an empty replica of a young cluster replays the whole log and copies nothing.

# A rebuilt replica can expire a retained revision

**Open.** The [promise check](../check-of-release-0.3.md) found it under load, in one of 120,481 exchanges of seed 406 at `a92928eb`.

A machine's disk was emptied, and its replicas copied their shards. Such a copy has no older versions. Three seconds after the cluster was healthy again, all machines lost power. A read at a revision that was 12 s old then got
410 `REVISION_EXPIRED`, although the manual promises 60 s. Two seconds later, a read at another revision from before the copy succeeded.

The gateway keeps one replica's "expired" as a fallback, and returns it once it has *tried* every replica (`try_next_node` in `folkring-gateway`). A replica that is down or still opening counts as tried. The right answer is
`UNAVAILABLE`, after which a client retries. After 410 it takes a new snapshot instead, and an export fails. No data is lost, and no read shows a wrong book.

The bug needs both other replicas of a shard to be unavailable within a minute of a rebuild. A fix could require the answer from a majority. It was found too late to test a change of the gateway's retries.

`test_known_issue_retained_revision_expires_while_only_a_rebuilt_replica_runs` in `tools/promise_check` shows it. A first reproduction failed, because an empty replica of a young cluster replays the whole log and copies nothing.

# A gateway that was cut off served a revoked token

**Found by** the review of the manual's promises (a model). The manual named it as an exception.

**Symptom.** After a revocation was acknowledged, a partitioned gateway still answered reads at a named revision for 10 s. It opened feeds from
its memory and answered `/v1/activity` for as long as the partition lasted.

**Cause.** Only writes and linearizable reads reached the leader. Every other request trusted the gateway's own map.

| Option | Verdict |
|---|---|
| Acknowledge a revocation once every gateway has it or its lease has ended | One dead gateway delays each revocation by 10 s, and a paused one takes queued heartbeats for a new lease. |
| Confirm the token in each handler of the front end | The next handler can omit it. |
| Confirm it in the core for every read, and in the few handlers that answer from memory | Chosen. It needs no clock. |

**Fix.** A read at a stable revision first asks the leader for the revocation version, and waits for that map. So do `/v1/activity` and the start of a
feed or a snapshot stream. An open stream is not confirmed again, because its request preceded the revocation and it can deliver nothing newer.

A gateway cannot tell its own partition from a cluster without a leader, and operators need the monitoring routes during both. [Another entry](monitoring-on-a-cut-off-gateway.md) has their rule.

**Cost.** These requests take one more round to the leader, as does each step of a long lookup or of a feed's catch-up. They fail with `UNAVAILABLE` while there is no leader.

**Tests.** `gateway_that_missed_a_revocation_serves_nothing_of_the_book` and `gateway_that_missed_a_revocation_refuses_a_read_at_a_named_revision`

# A gateway that lags rejects a revoked token's proposal instead of refusing it

**Found by** the clients' tester (a model).

**Symptom.** A gateway that had been paused for a second answered a proposal with `REJECTED`, and with an offer's version and remaining quantity, although the token's revocation had been acknowledged. Nothing commits.

**Cause.** The stale filter and a proxy's validation reject a write without asking the leader, which alone can rule out a revocation. Both refuse the token once their map has the revocation, and a gateway stops
answering writes after `revocation_timeout_ms` without the log.

**Not fixed.** Each rejection would have to wait for a round to the leader, as a joined retry does. Nine in ten proposals are rejected, so that changes the latency and the load of most requests, and makes them fail during an election.
We did not build it. The filter's state comes from the log before the revocation, which the token was allowed to read.

**Test.** `known_issue_gateway_that_missed_a_revocation_rejects_a_stale_proposal`

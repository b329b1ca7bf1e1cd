# A gateway that lags rejects a revoked token's proposal instead of refusing it

**Found by** the clients' tester (a model).

**Symptom.** A gateway that had been paused for a second answered a proposal with `REJECTED`, and with an offer's version and remaining quantity, although the token's revocation had been acknowledged. Nothing commits.

**Cause.** The stale filter and a proxy's validation reject a write without asking the leader, which alone can rule out a revocation. Both refuse the token once their map has the revocation, and a gateway stops
answering writes after `revocation_timeout_ms` without the log.

**Fix.** The filter's rejection waits for a read of the revocation version that starts after it, as a joined retry does. All rejections of one tick share that read. A proxy's own rejection waits for the
leader's reply to its next batch, as a stored commit does. Neither adds a candidate for the leader.

**Cost.** A rejection takes a round to the leader. Without a leader it is refused with `UNAVAILABLE`, or with `OVERLOADED` once `max_queued_requests` rejections wait. The latency was not measured.

**Tests.** `gateway_that_missed_a_revocation_does_not_reject_a_stale_proposal`, `proxy_that_missed_a_revocation_does_not_reject_a_stale_proposal` and
`stale_proposals_share_one_check_and_are_rejected_only_if_it_rules_out_a_revocation`

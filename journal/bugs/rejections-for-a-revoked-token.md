# A gateway that lagged rejected a revoked token's proposal instead of refusing it

**Found by** the clients' tester (a model).

**Symptom.** A gateway that had been paused for a second answered a proposal with `REJECTED`, and with an offer's version and remaining quantity, although the token's revocation had been acknowledged. Nothing commits.

**Cause.** The stale filter and a proxy's validation reject a write without asking the leader, which alone can rule out a revocation. Both refuse the token once their map has the revocation, and a gateway stops
answering writes after `revocation_timeout_ms` without the log.

**Failed attempt.** In `af263f0`, the filter's rejections of one tick waited for one shared round to the leader, and a proxy's for the reply to its next batch. That closed the gap.
But on 380 simulated machines, the slowest request of `only_the_children_of_a_slow_relay_leave_it` rose from 67 to 85 ms, against a limit of 80 ms, and that test's count of lagging gateways changed for a reason that we did not find.
The [median of rejections](cost-of-the-fixes.md#rejections-that-wait-for-the-leader) more than doubled too. Nine in ten proposals are rejected, and all of those would be refused during an election.

**Fix.** A lease. A gateway or a proxy may reject on its own for 1 s after it has *sent* a request whose reply proved that its map had every revocation. The gateway that serves a revocation
acknowledges it 1.02 s after its commit, when every older lease has ended. A proxy's batches renew its lease at no cost. A gateway that filters adds ten checks per second to its batches. Without a lease,
a gateway forwards the proposal, and a proxy makes a round to the leader and validates again.

So a busy node never waits, and the lease outlasts an election. The costs are a second for each revocation, one round for the first rejection of an idle node, and the assumption that monotonic clocks run within 2% of each other.
The lease uses the clock that also advances while a machine is suspended.

**Tests.** `gateway_that_missed_a_revocation_does_not_reject_a_stale_proposal`, `proxy_that_missed_a_revocation_does_not_reject_a_stale_proposal`

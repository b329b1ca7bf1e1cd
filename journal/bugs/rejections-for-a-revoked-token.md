# A gateway that lags rejects a revoked token's proposal instead of refusing it

**Found by** the clients' tester (a model).

**Symptom.** A gateway that had been paused for a second answered a proposal with `REJECTED`, and with an offer's version and remaining quantity, although the token's revocation had been acknowledged. Nothing commits.

**Cause.** The stale filter and a proxy's validation reject a write without asking the leader, which alone can rule out a revocation. Both refuse the token once their map has the revocation, and a gateway stops
answering writes after `revocation_timeout_ms` without the log.

**Failed attempt.** In `af263f0`, the filter's rejections of one tick waited for one shared round to the leader, and a proxy's for the reply to its next batch. That closed the gap.
But on 380 simulated machines, the slowest request of `only_the_children_of_a_slow_relay_leave_it` rose from 67 to 85 ms, against a limit of 80 ms, and that test's count of lagging gateways changed for a reason that we did not find.
The [median of rejections](cost-of-the-fixes.md#rejections-that-wait-for-the-leader) more than doubled too. Nine in ten proposals are rejected, and all of those would be refused during an election.

We reverted it, because the bug is the smaller harm: the filter's state comes from the log before the revocation, which the token was allowed to read.

**Test.** `known_issue_gateway_that_missed_a_revocation_rejects_a_stale_proposal`

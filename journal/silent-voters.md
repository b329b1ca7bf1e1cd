# Silent voters become learners

**Problem.** On six hosts, a failure domain with two of five sequencers was lost. A hundred seconds later a third sequencer's machine restarted, and all writes stopped until `accept-surviving-disks`.
A quorum that counts a restarted voter needs [one extra member](old-disk-rule.md), which is four of five. The controller replaces dead nodes only after 75 s when a third of the machines are silent, and only if a machine without a sequencer is left.

**Decision.** The leader keeps the group in a state that survives one more restart or failure, which is three of three or at least four of five.

| Live sequencers that have caught up | Change |
|---|---|
| Three of five voters, and two are silent | Those two become learners. |
| Two of three voters and a learner | The learner replaces the silent voter. |
| Three of three voters and a learner | That learner and a silent one become voters. |

A voter is silent if Raft does not hear it and the leader has had no health report for `health_timeout_ms`, so no timer was added. The cluster map does not change, and the controller replaces the dead nodes as before.
Each step is a joint consensus under the old-disk rule. Two former voters and a voter with an old disk are a majority of the five that they know, but the restarted one requires a fourth.

| Alternative | Why not |
|---|---|
| Replace the dead sequencers at once | It needs a spare machine and a copy of up to 8 GiB of log while the cluster is already short of capacity. Five hosts have no spare. |
| Shrink when one voter of five is silent | Four of five already survive a restart, and three voters cannot hide a slow follower as well. |
| Shrink as soon as Raft misses two voters | On machines that stall often, that would change the membership constantly. |
| Grow only when both have returned | A single learner would stay unhealthy, and the controller places nothing on its machine. |
| Drop the extra member when few voters remain | An old disk could then lose acknowledged writes. |

**Measured** on six local machines, one run each. Two machines with sequencers were killed, and 8 s later a third was restarted.

| | Release af3ef0f | Now |
|---|---|---|
| The status warns of the next restart | Never | From 0.7 to 2.4 s after the loss, when the group had shrunk |
| A post after the restart | `UNKNOWN` after 30 s | Committed in 0.2 s |
| Healthy after the two have returned | 0.7 s | 0.5 s |

**Cost.** While the group has three voters, two of them share a failure domain. If the first domain returns and that one fails before a returning sequencer has caught up, writes stop, whereas five voters
could have continued if none had restarted. A power loss of all machines in that state needs exactly those three. Two failures and a restart within `health_timeout_ms` still stop the writes.

**Wrong clocks.** The [check on real processes](check-of-takeover-and-recovery.md) found that two wrong clocks of five became the majority of the three remaining voters, and moved the cluster's time
by a year. Silent voters now stay while two running sequencers disagree with that time. Requiring all three clocks of a shrunken group would also cover clocks that go wrong later. We did not build it, because
one slow clock would then hide real downtime, and expired offers could be filled.

**A wrong guess.** The first test on real processes waited until the status named no unreachable sequencer. That is also true in the first 0.7 s, so the test restarted the third voter before the change, and reproduced the standstill.

**Tests.** The scenarios in `recovery/lost_domains.rs`, and `clears_after_the_loss_of_a_failure_domain_and_the_restart_of_another_sequencer`.

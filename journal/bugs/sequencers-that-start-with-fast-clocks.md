# Sequencers that start with fast clocks expire offers

**Found by** the model that fixed the [steps of running clocks](../clock-steps.md). It stayed open, because no rule that decides at once can be right in both of these runs. It is now
fixed by [a fourth behaviour](../unconfirmed-time-jumps.md), which this argument had missed.

| Run | What happens | The right answer for an offer with 30 days left |
|---|---|---|
| A | All machines lose power for a minute, and start with clocks that are a year ahead. | It is open. |
| B | All machines lose power for a year, and start with correct clocks. | It has expired, and must not be filled. |

Every process reads the same disks, the same wall clock and the same monotonic clock in both runs, so it answers alike. The other machines' clocks and the times in
clients' ids can be the same too. Any behaviour is therefore one of three:

- Expire the offer. That is wrong in A, where its owner sees the expiry and can post it again.
- Let it be filled. That is wrong in B, and trades on terms that the owner had withdrawn, which cannot be undone.
- Refuse until an operator confirms the time. That breaks the promise that a cluster serves again by itself after a power loss, for every outage beyond some threshold.

The cluster did the first. A minority of fast clocks has no effect, and neither ids nor fills are deleted because of the jump.

One case could be told apart: sequencers that restart without a reboot, since the boot clock continues. But such a restart is the documented way to make a cluster accept
a correct forward step, so refusing it would need a new command. A majority that crashes during a step therefore accepts that step too.

A second model checked this argument. It holds only while the cluster has no time source other than its machines' clocks, and only for the restart after a reboot.

After run A and the correction of its clocks, the same processes also accept a later step to the wrong time at once. They read the same clocks as sequencers that started
correctly, stepped back by a year and were then corrected, and those must not fill expired offers for ten years.

**Tests.** The scenarios in `log_time/jumps.rs` replace two expected failures.

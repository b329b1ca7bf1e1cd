# A burst and a longer tick each reduced the throughput

Two overload scenarios failed after unrelated fixes had changed their schedules. The developer (a model) first suspected the new rule for a
[second slow leader](second-slow-leader.md), but undoing it changed nothing. A trace of the credit controller showed two older faults.

**A handover during a burst.** The leader needed 200 ms of scarce credits to recognize an overload, and its comparison with the followers could finish first. The successor had the
same queue, and the backlog lasted 1.2 s. The leader now decides after 100 ms. It still averages over 200 ms, because a shorter time made a small loss of capacity look like an overload.
The test is `backlog_of_a_burst_beyond_the_leaders_capacity_is_gone_within_a_second`.

**A base latency from a shorter tick.** The tick rose from 5 to 20 ms while the base latency stayed at 8 ms. The controller took the difference for a queue and cut the credits to a
fifth, so the cluster committed 1,914 writes per second where 2,000 are required. The base latency is now at least two ticks, which gives 2,294. Three ticks gave 2,450, but lowered a
bulk load from 6,134 to 5,353 per second, where two give 5,763. The test is `queue_stays_short_when_the_capacity_falls_below_the_ordinary_load`.

Each figure is from one seed, and both values were chosen on these scenarios. Their results still vary by about a tenth with the schedule.

# Gateways shed the backlog of a handover

**Found by** a reviewer of the changed tests (a model). A scenario had been moved from 100 to 60 machines, because writes failed in it.

**Symptom.** The leader's link is limited to 58% of its traffic, and clients make ten attempts without a backoff. 33 writes failed, all attempts being refused in those that we inspected.

**Cause.** We had blamed the late handover, which ends 0.7 s after the fault begins. But a trace showed writes failing after it. The old leader had drained its queue, so for one period of
250 ms the gateways refused twice as many proposals as they admitted. They took that for an overload and cut the queue timeout from 250 to 16 ms, just as the successor began. Its credits needed
0.2 s to grow, in which a client used up its attempts. Those refusals also renewed the shedding.

**Fix.** Shedding starts after two consecutive such periods.

| Variant, simulated with eight seeds | Seeds with failed writes | Refusals | Recovery (s) |
|---|---|---|---|
| Before | 6 | 2,444 to 4,744 | 1.0 |
| The leader counts a backlog twice from 40 ms on, instead of 110 ms | 2 | 1,050 to 2,976 | 0.9 |
| Two periods (chosen; measured with an early form of [the smaller batches](one-batch-of-credits.md)) | 0 | 365 to 688 | 1.0 to 1.1 |

We did not keep the earlier handover, because a single stall of three comparison periods could cause it too.

**Cost.** In a real overload, shedding starts 250 ms later. A longer outage still causes it.

**Test.** `leader_with_a_saturated_link_is_replaced_before_any_write_fails` has 100 machines in every case again.

# All of a gateway's credits travelled in one batch

**Found by** a reviewer of the changed tests (a model). The limits for overloaded proxies had been loosened from 90% to 85% of their capacity, and from 1 s to 1.25 s of recovery.

**Cause.** In a trace, results arrived in multiples of a gateway's credits, and the proxies were only 80 to 85% busy. Credits that leave together return together, and the waiting writes
take them all at once. So each gateway had one batch in flight, and its proxy was idle while the leader handled that batch.

**Fix.** A batch takes waiting writes only up to a third of the credits, because a write takes about three ticks. By calculation, a fixed third would throttle a gateway with long ticks or rare polls. So the
limit also allows twice the measured throughput for the time since the previous batch.

| Simulated, one value per seed | Limit | Before | After |
|---|---|---|---|
| Overloaded proxies: commits/s | 5,850 | 5,777; 5,897; 5,862 | 6,249 to 6,293 in seven seeds |
| Their cancel p99 (ms) | 100 | 94, 97, 99 | 83 to 86 |
| Their p99 one second after the overload (ms) | 100 | 179, 146, 127 | 46, **103**, 76, 67, 56, 76, 70 |
| Bulk load at a round trip of 20 ms: commits/s | 5,850 | 5,763; 6,495; 6,058 | 6,020; 6,273; 6,122; 6,257 |
| At 60 ms | 5,850 | 6,321 in the third seed | 6,089; 6,215; **5,818**; 6,756 |

With half of the credits in a batch, the p99 after the overload was 104, 143 and 95 ms.

**What remains.** Two of the other seeds narrowly miss a limit. The bulk loads vary by a tenth with the schedule, before and after, so these runs show no gain for them.

**Cost.** A backlog needs up to two more ticks to use new credits.

**Tests.** `overloaded_proxies_serve_cancels_and_recover_within_a_second` and `bulk_load_uses_most_of_the_capacity_at_any_round_trip` have the original limits again.

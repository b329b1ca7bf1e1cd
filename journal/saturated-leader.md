# A leader at its limit

On slower one-core machines, commit f1ad783 had a cleared p50/p99 of 187/918 ms at scale 10, where [da48ee8](leader-roofline.md) had 75/152 on faster ones.
At scale 13 it cleared 50,000 loops/s, against 64,000 at scale 10. Each figure is from one run.

The per-second samples show the main cause. The leader was about 77% busy and lost another 19% to its host, so it had no idle time. That stolen time followed the
leadership across all five machines, and followers had almost none. A reported load of 78% therefore meant saturation, and several rules reacted badly to it.

| Suspicion | Finding | Change |
|---|---|---|
| The tick is too short. | True. Leaders at 78% had ticks of 9, 13 and 16 ms, and their target was 25. Any load that rose and waited for credits counted as an overload, which [limited the tick](cancels-in-a-large-overload.md). | The limit applies only beyond the planned load, and is three times as high behind storage relays. Under saturation a step covers 75% of the distance instead of 25%. |
| Leaders change too often. | Partly. At scale 10 there were one or two handovers per run, and the two logged ones took under 80 ms. At scale 13 the followers deposed saturated leaders, and the first successor moved about half as many bytes for 8 s. | Followers do not depose a leader that is at least 65% busy. Handovers are unchanged. |
| The credits allow a long queue. | True at scale 13, where two leaders' base latencies added up to 348 ms. A queue that no drain empties became the base latency. | While a role is saturated, the base latency is limited to 1.5 times its earlier value, 30 ms or three ticks, whichever is longest. |
| The controller moves nodes because of their load. | Probably. It moved up to three nodes every 20 s, and one successor again after 42 s. We did not measure what that cost. | No process moves for its delay while the leader is saturated. Jobs still move to spares. |
| Some writes take 7 to 17 s. | Not in the cluster, by our reading of the generator. After five failed attempts it resolves unknown outcomes 128 at a time, and its timeline counts them from their scheduled time. They were scheduled in the warmup, and the slowest measured loop took 2.6 s. | None |

Removing the tick's limit altogether would be simpler, but at 25 ms a cancel's four ticks would use its whole allowance of 100 ms.
Counting stolen time as load would be more exact, but every threshold was chosen with the present measure, and a machine with a busy neighbor would lengthen every tick.

The simulated overloads changed little: the cancel p99 is 90 ms when the proxies are the limit and 75 ms when the leader is. A cluster that saturates below its plan can now have
longer ticks and so slower cancels. The simulator charges nothing for sent packets, so it cannot show what the longer tick gains. We made these changes without a further real run.

## Unexplained

- At scale 10 a third of the validations went to the shards, and at scale 13 three quarters. A proxy waits only two ticks for its cache, so the short tick may have caused part of that.
- After the load of scale 13 ended, the leader stayed saturated for 12 s by about 6,000 small packets per second.

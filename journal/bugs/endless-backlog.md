# A proxy's backlog never ended when the path had become longer

**Found by** a developer (a model), with the overload scenarios on a wide layout.

**Symptom.** The leader's zone fails, and the other machines lose 30% of their time. The cluster then committed 4,200 of 6,000 writes/s for as long as that lasted, with no role busy. Cancels stayed fast.

**Cause.** After a change of leader, a proxy passes on its backlog through a window of twice its credits, and later requests queue behind it. The credits were those for the path of 20 ms before the fault. At 100 ms that window carried
less than the load, so the backlog only grew. The leader took that queue for congestion and lowered the credits, which caused the refusals. The inline path reached 60 ms in the same scenario, and so barely escaped.

**Wrong guess.** That the limit of 300 ms for a round trip was too low for the wide path. With 900 ms the refusals only came later, and the latency rose in a straight line. The stage times then showed all of it in `validation`.

**Fix.** The window grows with each request that completes.

| Refusals with two stripes and two partitions | Seed 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|
| A fixed window | 36,492 | 963 | 9,945 | 14,910 | 1,650 | 11,119 | 8,721 | 15,437 |
| It grows by a quarter of the released requests | 0 | 0 | 236 | 197 | 0 | 10,982 | 0 | 0 |
| **By the completed ones** | 312 | 0 | 0 | 236 | 0 | 463 | 0 | 0 |
| By half of the released ones | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 132 |
| By all of them | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

The last two rows also passed the inline scenarios of a takeover. But one doubles the first window and the other removes it, and neither has run on real machines, where a new leader is the bottleneck. The chosen rule
leaves the first round trip as it was, and the pauses and recovery times of the inline scenarios did not change.

**Test.** `backlog_ends_although_the_wide_path_has_become_five_times_longer`. The remaining refusals are a `known_issue_` scenario beside it.

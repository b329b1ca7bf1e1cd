# The backlog of an election

[Earlier failover figures](leader-failover.md) came from simulated nodes without a CPU cost. With one, the pause exceeded 0.5 s, and a leader with the
reserve that it has at scale 10 did not recover at all. Leases let the gateways continue during an election, so the proxies sent the new leader 0.4 s of
candidates at once. It committed nothing until it had certified them. Gateways then took their proxies for silent and resent everything, and the leader's
queue made it look slow, which caused a third election.

A proxy now keeps twice its credits in progress and holds the rest, and a leader is not judged during its first second.

All figures are simulated, one seed each (`cargo test -p folkring-sim --test scenarios overload::faults -- --nocapture`). Recovery is the time until every later
100 ms have a p99 of at most 125 ms. At scale 10, every twentieth machine fails too. The layout of that test changed between the columns, from 320 to 150 machines.

| Layout, the leader's capacity | Load | Pause and recovery before | After |
|---|---|---|---|
| Scale 1, 4 times the ordinary load; power loss | Burst | 519 ms, 0.5 s | 401 ms, 0.5 s |
| The same, cut off | Burst | 525 ms, 0.5 s | 407 ms, 0.5 s |
| Scale 10, 1.6 times | Ordinary | Not run | 431 ms, 1.0 s |
| Scale 10, 1.6 times | Burst | 693 ms, none in 3.3 s | 463 ms, **1.4 s** |

The last two are at the leader's limit: with 60% in reserve, the backlog of 0.37 s takes another 0.6 s even without a burst. Later changes of the credits
moved their recoveries to 0.9 and 1.6 s.

| Variant | Result |
|---|---|
| The window alone, on 320 machines | 2.6 s, still with a third election. Without judging the new leader, 2.4 s. |
| Requests that wait for a shard do not count, so that a slow shard cannot close the window | A defect, which both figures above include. A proxy whose cache lagged released everything: 2.7 instead of 1.4 s. Rounds now count for their first 60 ms. |
| A window of once the credits, at 2.3 times the load | The pause is 30 to 60 ms shorter, but one of three seeds recovered in 1.7 instead of 1.1 s. |
| New requests overtake the backlog | Not built. In a burst they would fill the window, and the backlog would wait until its deadline. |

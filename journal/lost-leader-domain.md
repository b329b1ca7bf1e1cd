# Why the loss of the leader's failure domain is expensive

On [100 one-core servers](failover-on-real-machines.md#faults-at-15-times-the-load), four such losses cost gaps of 81, 101, 114 and 1,479 ms, with 12,869, 13,874, 90 and 100,786 refusals. One return cost 19,608.
The nodes' logs show two bugs, which the scenarios in `overload/lost_domains.rs` reproduce. Both are [fixed](#fixes). [The refusals](refusals-after-a-takeover.md) have an entry of their own. The next sections describe the code before the fixes, and each simulated figure is from one seed.

## A sequencer becomes a voter while it lags

| Seconds into the run | Log |
|---|---|
| 23.2 | Sequencer 115 joins as a learner, to replace the slow sequencer 4. |
| 55.0 to 57.9 | It calls the live leader overdue about every 60 ms. In that build, this means that its appends waited in the queue for lagging followers. |
| 57.73, 57.85 | It becomes a voter, and sequencer 4, which is current, a learner. |
| 58.0 | The domain of sequencers 2 and 5 is paused. The only quorum is 1, 3 and 115. |
| 58.07 | Sequencer 4 is already in the next term, so the campaign was not late. |
| 59.32 | Sequencer 1 starts to lead, which needs a commit in its term. |

`list_live_sequencers` calls a learner caught up once it has recovered and holds the last *membership* entry. That entry is the one which added it, 34.5 s earlier. So a learner is promoted when it has copied the log
up to its own start, and still lacks what was written during the copy. The logs do not state its lag.

`learner_replaces_a_live_voter_only_when_it_no_longer_lags` drains a follower, and pauses two old voters when it has left the map. The successor's link then carries 12 Mbit/s.

| Simulated, at 2,000 writes/s | Successor's lag in revisions | Gap |
|---|---|---|
| The failure follows the replacement at once | 4,383 | 331 ms |
| It comes 9 s later | 8 | 55 ms |
| At once, without a limit on the link | 4,383 | 53 ms |

The last row is why no scenario had noticed: appends are not paced while commits stall, and the simulator's links have no limit by default.

## A new leader undoes its predecessor's choice of proxies and write gateways

A new leader runs the controller at once, with no health report and no record of slow machines. It inherits those only from a predecessor that is alive and has stepped down. No node then counts as impaired,
so `select_nodes` only evens out the zones. That returns jobs to the nodes from which the predecessor had taken them.

| Event | The new leader's map, 1 to 3 ms after it starts to lead | Refusals |
|---|---|---|
| Loss at 3 s | Activates the proxy on machine 12 (own delay 15 ms) instead of that on 13 (2 ms), for 3 s | 12,869 |
| Loss at 14 s | The same, for 3 s | 13,874 |
| Loss at 36 s, when a healthy proxy had replaced the other slow one of that zone | No change | 90 |
| Takeover 0.2 s after a return | Moves a proxy and six write gateways into the returned zone, none of which has reported to it | 19,608 |

A handover at 7.9 s activated the same proxy for 1 s, and cost no refusal. So the wrong map alone is not sufficient. The three losses without the leader in that run had none either.
The last row is the weakest evidence: the old leader had just planned to move six write gateways into that zone too, though only to machines that had reported.

- `new_leader_activates_no_proxy_that_its_predecessor_found_slow` shows the first two rows' map. Its p99 is 79 ms, without a refusal.
- `new_leader_selects_no_write_gateway_in_a_lost_zone` shows that six of 18 write gateways move to machines that are still paused. Its clients ignore the new list, so it does not measure the cost.

**That these maps caused the refusals is an inference** from the table. The refused and slow writes waited in `admission`, and most that were then admitted finished within 20 to 60 ms. So the gateways lacked credits while
the path behind them was fast. No log records the credits, and we do not know which rule lowered them. The replicas' lag is an untested candidate: machine logs left a slow follower in the same seconds.

## Wrong guesses

None of these made the simulator refuse a write or lower the credits by more than a few percent.

- All clients of the lost gateways move to one surviving gateway.
- One of the three remaining voters loses half of its time.
- The load exceeds the plan, so that the leases no longer guarantee twice the throughput. Most large scenarios offer a tenth of their plan, which might have hidden that.
- The leader stalls for 150 ms just after a zone has returned from a partition of 3 s.

One slow proxy did not reproduce the wrong map, because its spare is in the same zone, and the zones stay even. Both proxies of a zone must be slow.

## First attempts

Both ran together, and only against these three scenarios, which then met their expectations. Neither was kept as it was.

1. In `list_live_sequencers`, require a match index of `membership_index.max(self.timers.commit_indexes[0])`, as a handover does. The lag fell from 4,383 to **12** revisions, and the gap from 331 to **56 ms**.
   The same flag selects the voters that remain when two are silent, and decides the status's warning about a restart, so those need checking. A distant learner may never be within three ticks.
2. In `ControllerRun::plan_map`, skip `assign_jobs` while `machine_delays` is empty and the nodes are unchanged. No job then moved to a slow or lost machine in the 0.5 s that the scenarios observe.
   That covers only the first run, because a silent node counts as impaired only after `health_timeout`. A complete fix should move no job merely to even out the zones until then, and the scenarios should then observe that long.

## Fixes

**A learner replaces a voter that answers only while it does not lag.** It lags if it lacks an entry that committed an election timeout ago. Unlike the first attempt's three ticks, that window is open to any learner that is near enough to
be a voter at all. It is a flag of its own, so the selection of the remaining voters and the status are unchanged. A lagging learner still replaces a silent or emptied voter at once, because it is better than that.

**The controller took the absence of bad news for health.** A node is now *proven*, *healthy*, *unknown* or *impaired*, and a spare is selected in that order.

- Only an impaired holder gives up its job in an ordinary run.
- Zones are evened out every 20 s, and only with spares that have been healthy and not slow for 10 s. A new leader has no such record, and neither has a machine that has just returned, so one rule covers all four rows of the table.
- With the 10 s alone, a zone whose machines returned gradually caused 7 map changes instead of 3. Evening out on a schedule restored that count.

The cost is that a returned zone gets its write gateways back after 10 to 30 s instead of 5. The two scenarios now observe the map for twice `health_timeout`. The number of map changes in a quiet run on real machines, 38 in three minutes
before, has not been measured again.

# Refusals after the loss of the leader's failure domain

## Question for a cluster

On 100 one-core servers at 1.5 times the base load, the loss of the leader's failure domain [cost up to 100,786 refusals](lost-leader-domain.md). The writes waited for credits, and no log said which
rule had lowered them. Neither the simulator nor 30 local machines reproduce it. So which rule does, on the same 100 servers, with a log line for each of the leader's samples?

## The cluster did not refuse

One run of 80 s lost the leader's domain seven times, by pauses and partitions in turn, with the servers of `640ee5d` and the log lines, built without whole-program optimization. Its hosts were quiet:
the median generator lost 1.5% of its time. The seconds of the faults had a p99 of 276 to 352 ms, and **no write waited long enough to be refused**. The log showed how near that was:

| Second after the first fault | Mean latency in ms | Target | Guaranteed writes/s | Offered |
|---|---|---|---|---|
| Before | 11 | 42 | 117,000 | 58,000 |
| 0.07 to 0.22, and again from 0.37 | 24 to 61 | 42 | 42,500 to 45,000 | 58,000 |

Scarce credits cut the leases' guarantee to three quarters of the mean, with a floor of *half* of the planned requests. That floor is the base load's share of writes, and 70% of the peak load's.
The credits then return only with results, so a mean latency above the target lowers the throughput. The next grant follows that throughput, and a lower rate does not shorten a stall.
On quiet hosts the latency fell below the target within 0.2 s. With a slow proxy or voter that the lost domain no longer hides, it need not.

The replicas' lag, which I had suspected, read 100 to 200 ms throughout, and exceeded its threshold of 300 in three of 1,600 samples.

## Why no scenario had shown it

The large scenarios offer a tenth of their plan, so the floor was always above their load. The earlier entry had tried a load beyond the plan, but with steady delays, which the controller recognizes as a longer path.
It takes both: a load between half of the plan and the plan, and a latency that *varies*. `overload/slow_paths.rs` has both. Its throughput settled at the floor, 4,300 of 6,000 writes/s, with a leader that was 30% busy.

| Rule; each cell is one seed | Refusals when machines lose 30% of their time | When they lose 40% | Cancel p99 in ms when the capacity falls to a third (limit 250) |
|---|---|---|---|
| Before: half of the plan, while no role is above 70% | 4,318 | 5,162 | 134 |
| The whole plan | 0 | 427 | 475 |
| The same, up to a load of 90% | 0 | 427 | 458, already at half of the capacity |
| The plan, up to the rate that makes the busiest role 75% busy | 0 | 536 | 482 |
| That, and two samples above 300 ms instead of one for a congestion | 0 | 446 | 237 |
| That, and a new leader inherits its predecessor's load | | | 296 |
| **That, and at most the throughput at the last congestion, for 2 s** | **0** | 1,967 | **123** |

The three last rows each add to the fourth. The load is a mean over a second, and a new leader's is still that of a follower. So it read 10% while a queue of 400 ms formed, and alone it cannot bound the floor.
The throughput during a congestion is the capacity, and is known at once. The chosen rule replaces a threshold and the constant share by those two measured bounds.

When every machine lost 40% of its time, single samples exceeded 300 ms and counted as a congestion. That seed had no refusal after the stable prefix and the standing alternatives had landed, and I did not find
which of them helped. **The wide path still fails** at 30%, with 36,492 refusals, as a `known_issue_` scenario. Its results are 330 to 470 ms late for 0.8 s whatever the credits are, so a part of the path
stalls. That counts as a congestion, and the chosen rule then keeps the throughput of the outage as the capacity for 2 s.
That this floor caused the refusals on real machines fits their size and their wait in `admission`, but no real run with refusals had the log.

The wide case had a further cause, [a backlog that never ended](bugs/endless-backlog.md). Without it, 3 of 8 seeds refuse up to 463 writes.

## On real machines again

The same seven faults ran with `d69c5d98` on a noisier cluster, whose median generator lost 8% of its time. So the two runs do not compare builds alone. Neither had a violation.

| | `640ee5d`, quiet hosts | `d69c5d98`, noisy hosts |
|---|---|---|
| Gap after a loss, in ms | 55 to 139 | 69 to 87, and once 200 |
| Stall-free p99 of its worst second | 279 to 354 | 201 to 494; the median is 234 |
| Refusals after a loss | 0 | 0 in six, and 671 |
| Failed attempts after a loss | 0 | 540 to 2,719 |
| Gap after a return | 22 to 70 | 26 to 49, and 243 and **534** |
| Refusals after a return | 0 to 8 | 0 to 4 in six, and **29,329** |

So refusals remain. The bad loss and the bad return belong to one partition, and the run had nine elections for seven faults. We did not fetch the servers' logs of this run, and do not know the cause.
The other failed attempts were timeouts, which the earlier clients did not have after a loss. [A later entry](faults-under-load.md) explains both.

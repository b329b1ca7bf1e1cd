# Slow machines and overload on 100 one-core servers

The simulator met the targets for [slow machines](slow-machines.md) and came close for [overload](flow-control.md). Commit 1cc25c2 did not on real machines.
No history had a violation. `docs/scaling.md` has the tables; this entry has the causes that we found.

## A leader with a saturated link

Leadership left the affected machine in all four of the leader's faults. With a limit of 30 Mbit/s, the leader logged its decision after 0.6 s, with a
measured delay of 404 ms. It stepped down after 1.6 s, and its successor led after 2.5 s. We infer that the handover waited behind queued entries.
Clearing then collapsed a second time, 8 s after the start, and retried writes completed for 20 s.
[Saturated links](saturated-links.md) has the cause and the remedy, and [another entry](cancels-in-a-large-overload.md) has those of the overload runs.

## Growth on busy storage machines

`gray-faults.toml` posts 2 million more offers, so the controller raised the plan and added a second storage group. We then ran the whole
`overload.toml` on the same cluster. **The move of 2,048 slots had not finished at the end of that run**, at least seven minutes after the group was added.
The busiest source averaged 83% of its core. From the burst of five times the load onward, the cluster stayed behind:

| Measure | Result |
|---|---|
| Cleared p99 outside the overloads | 1,368 ms, of which `durability` had 672 |
| Clear efficiency; requests that finally failed | 0.877; 4.6% |
| 150 downloads | Not all finished |

The [background budget](clearing-first.md) lets scans raise a machine's load to 50%. These machines were already above that, so by that rule the move and the
downloads shared a tenth of a core. Growth is therefore slowest when it is needed most.

## One storage group or two

On fresh clusters, one group saturated after 6 s at five times the load, and two groups did not build such a backlog. Release 0.1.0 had six groups, a cancel p99 of
171 ms and 150 downloads in 22 s, on sorted hosts and with a lighter client. So **the narrow layout is worse under overload than the wide one was.**
Raising the storage cost in `topology/costs.rs` from 0.27 to 0.35 cores would match the measured load and select two groups. We left the default, because two
groups also missed both limits, cost 3 ms at the median, and had no alternating runs. The [promise check](promise-check.md) afterwards found that one group also
restarts far more slowly, so the evidence now favours two. The next step is to change that cost and repeat the alternating runs.

## Not run

`faults.toml`, half a CPU, a slow disk, clients that retry early, growth from 50 to 100 machines, 300 downloads and distant failure domains have not run on
100 servers with this write path.

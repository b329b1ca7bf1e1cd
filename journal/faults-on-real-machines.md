# Slow machines and overload on 100 one-core servers

The simulator met the targets for [slow machines](slow-machines.md) and came close for [overload](flow-control.md). Commit 1cc25c2 did not on real machines.
No history had a violation. The first sections have the causes that we found, and the last has the runs after their fixes.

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
After [the fix](replica-copies.md), `no_write_needs_a_retry_while_half_of_the_slots_move` moves 2,048 slots under load in the simulator, which charges no CPU time for the copy.

## One storage group or two

With the events of `overload.toml` within 105 s, one group had a cancel p99 of 2,032 ms and needed 44 s for 150 downloads. Two groups had 1,090 ms and 35 s. Both runs were invalid.

On fresh clusters, one group saturated after 6 s at five times the load, and two groups did not build such a backlog. Release 0.1.0 had six groups, a cancel p99 of
171 ms and 150 downloads in 22 s, on sorted hosts and with a lighter client. So **the narrow layout is worse under overload than the wide one was.**
Raising the storage cost in `topology/costs.rs` from 0.27 to 0.35 cores would match the measured load and select two groups. We left the default, because two
groups also missed both limits, cost 3 ms at the median, and had no alternating runs. The [promise check](promise-check.md) afterwards found that one group also
restarts far more slowly, so the evidence now favours two. The next step is to change that cost and repeat the alternating runs.

## After the fixes

Scale 1 now has two storage groups. The other fixes are in [saturated links](saturated-links.md), [cancels in a large overload](cancels-in-a-large-overload.md),
[divided downloads](divided-downloads.md) and [replica copies](replica-copies.md). They ran only together. Each row is one run on 100 servers at scale 1, with 15 to 24
generators. Ten generators had been too few: most of the earlier 1,090 ms came from one of them.

| Commit | Case | Result |
|---|---|---|
| da48ee8 | The events of `overload.toml` within 95 s, with 300 downloads | Cancel p99 71 ms; downloads 19 s. Only the p99.9 failed, with 220 ms against 150. |
| f1ad783 | The same, on slower processors | Passed. Cancel p99 **102 ms**, against a target of 100; downloads 24 s. Three seconds of the downloads had a p99 of **53 to 72 ms**, against 32 when quiet. |
| f1ad783 | `heavy_work.py`: receipts, wide offers, 30 HTTP snapshots, 2 million expiries | The median second's p99 was 0.95, 0.97, 0.91 and 1.05 times the quiet one, with no failed write. The worst second of the expiry had 127 ms, and the worst quiet one 93. The two kinds of feed were skipped. |
| f1ad783 | Growth from 50 to 100 machines, then the loss of a storage machine and a move of 256 slots | p99 **77 ms** and a clear efficiency of 0.9999. Invalid, because a generator lost 58% of its time. The move had not finished after 28 s, when the run ended, and we did not time the rebuild. |

With da48ee8 and clients that retry ten times every 100 ms, we gave 13 machines in turn a fault of 7 or 8 s. A quiet second had a p99 of about 33 ms.

| Machine | Faults | Highest p99 of a second from 2 s after the start |
|---|---|---|
| Leader | 30 Mbit/s; half its CPU; 15 IOPS; 20 ms | 38; 42; 53; 43 |
| Follower | 60 ms | 47 |
| Proxy | 60 ms; 3% loss; half its CPU | 44; 34; **78** |
| Write gateway | 60 ms; 3% loss; half its CPU | 39; 36; 51 |
| Zone relay | 60 ms; 60 Mbit/s | 34; 50 |

### A slow sequencer soon after another

The final commit, 821e3bb, had 39 such faults in one run; `docs/scaling.md` has the method. At about the start of one sequencer's delay of 60 ms, two seconds had a p99 of 375 and 475 ms.
The same delay on the next sequencer, 16 s later, gave 477, 860, 2,073, 3,162 and 3,817 ms until it ended. Only a leader can do that, so we infer that it had just taken over and was not replaced.
We have no logs of that run. The suspects are the pause after a handover, and the new rule that followers do not depose a busy leader: retries make a slow leader busy.
[Another entry](bugs/second-slow-leader.md) has the reproduction and the fix.

A sequencer's limited link had one second with 457 ms, a write gateway's packet loss one with 156, and a zone relay's limited link one with 137. We did not record when these faults really began,
so each of those may be its first second.

### Not measured

- `faults.toml`, `gray-faults.toml` and the whole `overload.toml`. The faults of the second were injected too late, so that run had only its mass expiry. It was invalid, with a p99 of 96 ms.
- The loss of the leader during a burst. That fault also came late, and probably paused and killed a sequencer of the next cluster in its first seconds. That cluster did not become healthy within 180 s,
  and its status asked for `accept-surviving-disks`. We have not reproduced this. In 1,500 simulated starts of three or five voters, one was paused and killed at a random time,
  and in half of them another started late. All had a leader 6 s later. `new_cluster_becomes_healthy_although_a_sequencer_is_paused_and_killed_during_its_start` keeps 40 such starts.
  A new cluster does wait with that status while two of five voters, or one of three, have not started as founders. [An enumeration of the first start](bugs/first-start-enumeration.md) found no other cause.

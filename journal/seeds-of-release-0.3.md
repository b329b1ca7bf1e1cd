# Random seeds before release 0.3.0

The release needed at least 20,000 new seeds, half of them wide, and a fix or an expected-failure test for each failure. The runs alternate blocks of 50 seeds between `--layout wide` and `--layout inline`, beginning with wide, so a replay needs that option.
They used the `simulation` profile with thin link-time optimization, which keeps every assertion.

## Runs

| Code | First seed | Wide | Inline | Mixed versions | Failures |
|---|---|---|---|---|---|
| `63c583f4` | 200,000,000 | 2,200 | 2,200 | None | 3 |
| `63c583f4`, with the default layouts | 200,100,000 | About 500 | About 500 | None | 0 |
| `842334dd` with the clock fixes, the upgrades below and two corrected checks | 201,000,000 | 5,700 | 5,650 | A third, with equal formats | 6 |
| `850fd0ce` | 202,000,000 | 1,450 | 1,400 | A third | 0 |
| `e5231187` | 203,000,000 | 3,400 | 3,350 | A third | 0 |
| The same, with only disk faults, crashes, slot moves and bulk expiries | 204,000,000 | 1,600 | 1,550 | A third | 1 |
| The same, with only lost logs, empty disks and operators' commands | 205,000,000 | 1,050 | 1,000 | All | 0 |
| The same, with only clock faults, crashes, slow machines and bulk expiries | 206,000,000 | 1,150 | 1,100 | A third | 0 |
| The same, with only bandwidth limits, partitions and operators' commands | 207,000,000 | 1,100 | 1,100 | A third | 0 |
| `382cc5bb` | 208,000,000 | 2,150 | 2,150 | A third | 0 |
| The same, with only slow or unreliable machines and operators' commands | 209,000,000 | 700 | 650 | A third | 0 |
| The same, with only lost logs, damaged disks, crashes, archive outages and operators' commands | 210,000,000 | 500 | 500 | All | 0 |
| `b71d4986` | 212,000,000 | 7,400 | 7,400 | A third | 0 |
| **`b5c5b670`, the server's code at the freeze** | 213,000,000 | **10,000** | **10,000** | A third | **0** |

That is 77,450 seeds, of which 10 failed. Each seed draws whether its versions are mixed, and those shares were not counted. In a separate 100 mixed seeds, 45 rolled machines back and 89 finalized the upgrade.
The open failure occurred once, so the last run's result does not mean that it is gone.

## Failures

| Seeds | Symptom | Cause |
|---|---|---|
| 200002608, 201010870 | Replicas diverged | [History was counted twice](bugs/history-counted-twice.md). Fixed. |
| 201003942 | Log servers stayed unhealthy | [The bound of a deposed leader](bugs/refill-after-a-deposed-leader.md). Fixed. |
| 200000942 | `EXPIRY_UNCONFIRMED` after the faults | [A small jump outlasted its correction](bugs/needless-time-jumps.md#a-small-jump-outlasted-its-correction). Fixed. |
| 201009627 | The same | [A start with a slow clock](bugs/needless-time-jumps.md#one-clock-was-briefly-behind-during-downtime). **Open**, with an expected-failure test. |
| 151000345, from an earlier run at `63c583f4` | The same | The simulator. All sequencers had started with slow clocks, so the jump was right, and the check allows that refusal. But it read the result of the last attempt, and an earlier hedged attempt had ended the write. It now reads the failure that made the client give up. |
| 200001816 | A replica lost a transaction that it had reported | The simulator. The replica had entered a recovered log, which had dropped that unacknowledged transaction, and restarted before the reference log had followed. The check now requires only [what the recovery kept](review-of-release-0.3.md#changed-tests) of such a start. The final checks still require every acknowledged write. |
| 201001313, 201004091, 201010305 | A put reopened a cancelled key | The simulator. A cancel had guessed a future offer id, and its rejection was logged after the offer's post. The model took that entry for a late cancel. |
| 204003088 | A replica lost a transaction that it had reported | The simulator. A rebuild on a full disk had [given up the old files](bugs/rebuild-space.md), as designed, and the replica was then killed. The simulator now counts that as a damaged disk. |

Each seed with a fixed cause passes with the fix, on code that replays it identically up to the affected step. Seed 151000345 had been taken for the known issue of seed 910117, because the message is the same.
The four corrections of the simulator have no scenario of their own.

## The leader's queue

A seed has too few requests to fill the [leader's queue](scale-twenty.md), so no run above reaches it. We therefore changed a copy of `36d0a0a8` to certify one batch per poll, and to refuse a quarter of the batches that had waited. That refusal occurred in 49 of 60 seeds.

Of 4,000 seeds from 211,000,000 on, half of them wide, one failed. In 211002180, two replicas were still copying 60 s after the last fault. The run had ten times the usual requests, pages of two entries and disks of up to 20 ms, like [seed 7100061](simulator.md#seeds-that-the-new-copies-affected).
With a longer timeout, for the diagnosis only, the last slot move ended after 80 s and all checks passed. The queue had no visible part in it. The timeout is unchanged, and this failure has no test.

## Upgrades during faults

Only scripted scenarios had mixed builds. A third of the seeds now start at the previous cluster version. Between the faults, a quarter of the machines at a time get the new build or, until the first `finalize-upgrade`, the old one again.
A finalization that the faults have prevented must succeed after them. The steps have their own random generator, so the other two thirds of the seeds are unchanged.

The old build is emulated: it is the new code, limited to the old version. So these seeds check the version gates and the switch, and not the old binary.

## A review of the fixed-seeds test

The test required that 100 seeds pass and that each of 24 recovery branches occurs in them. It failed by chance when a new kind of fault changed what the seeds draw, and `887e8f97` let it run up to 500 seeds until each branch had occurred once.
A model that had not written that change compared the two.

**It was as strict for failures, and weaker for coverage.** The same 100 seeds had to pass, but every branch could become five times rarer unnoticed. The repaired test keeps the original rate: it also runs up to 500 seeds, and a branch counts once it has occurred in 1% of
those that have run. The table has the probability that a test accepts a branch, from 10,000 sampled sequences per cell.

| Share of all seeds that reach the branch | Original | `887e8f97` | Repaired |
|---|---|---|---|
| 0.1% | 10% | 40% | 10% |
| 0.2% | 18% | 63% | 21% |
| 0.5% | 39% | 92% | 48% |
| 1% | 63% | 99% | 82% |
| 3% | 95% | 100% | 100% |

It is still somewhat more lenient near 1%, which is the price of not failing by chance at 3%. In 1,000 seeds at `63c583f4`, the rarest branches were `gateway_slow_path_switches` with 30 seeds, `shard_corrupt_at_start` with 59 and `sequencer_corrupt_log_erased` with 70.

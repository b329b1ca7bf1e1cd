# One slow clock and one stopped sequencer stopped the cluster's time

**Found by** the core tester (a model). With one of three machines down and the clock of another set back, a loop committed 14 s after its offers' `expires_at`.

**Cause.** The log time was the latest time that a majority's clocks had reached, and a silent voter counted as 0. So the slow clock decided.

| Option | Judgement |
|---|---|
| Ignore silent voters | One fast clock would then expire offers. |
| A voter ignores backward steps of its clock | Two voters that had started with fast clocks at different times would form a fast majority, although both were corrected. |
| **The leader continues the log time by elapsed time** | No step of one clock has an effect. |

**Fix.** The log time advances by the leader's monotonic clock, unless a majority's clocks are known to be behind the result. A new leader continues from the last time that it applied without delay.

**A failed version.** At first it continued from the last applied time. The tester of the fix (a model) paused a sequencer for 20 s, so that an old entry committed in the new term, and those 20 s were lost.

**Cost.** While only two of three voters run, the log time follows the leader's rate if their clocks drift apart. If both restart and one has a slow clock, nothing shows which is right, so
the log time lags by the downtime until the third returns. It no longer stands still.

**Tests.** `one_wrong_clock_and_one_stopped_sequencer_change_no_expiry` and `period_without_a_leader_counts_with_one_slow_clock_and_one_stopped_sequencer`.

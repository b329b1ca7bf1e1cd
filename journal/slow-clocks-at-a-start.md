# A rewind outlasted clocks that were briefly slow at a start

**Found by** the core tester (a model). A cluster started with all clocks a day behind, and they were corrected after 2.5 s. In between, one post whose `expires_at` lay in that day made
the leader set the cluster's time back. It then stayed a day behind, and a loop cleared 20 s after its offers' `expires_at`.

**Cause.** A sequencer accepts a correction at once only up to the latest time that it remembers, and it remembered only readings of its own wall clock. After a slow start, the
correction therefore looked like a forward step, although the log had already reached that time. The same happened without a post if the clocks were slow for a minute.

**Fix.** A sequencer also remembers a log time that is more than 5 s beyond its own limit, and continues it by the monotonic clock.

| Rejected | Reason |
|---|---|
| Delay the post until the minute has passed | It leaves the longer case, and fails posts for a minute after fast clocks are corrected. |
| Remember every log time | What the log gains during one forward step would be added to the next one at once. |
| Use the peak times of the rewinds in the map | They are permanent, so one start with fast clocks would disable the bound for good. |

**Cost.** No clock has measured the downtime before such a start, so the cluster's time regains that part at 10% or with the restart that `cluster status` advises.
A sequencer that starts with a correct clock on a log with a wrong later time now [remembers that time too](sequencers-that-start-with-fast-clocks.md).

**Test.** `log_time_resumes_when_clocks_that_were_slow_at_the_start_are_corrected`.

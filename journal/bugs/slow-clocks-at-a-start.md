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

**Test.** `log_time_resumes_when_clocks_that_were_slow_at_the_start_are_corrected`.

## Cost, and what remains

The tester of this fix (a model) showed three cases. In each, the sequencers read the same disks and clocks as in a run that needs the opposite answer, so no rule is right in both.

| Case | Effect | It looks like |
|---|---|---|
| Sequencers start with correct clocks on a log whose time is ahead. Later all clocks step forward. | The time jumps back to that lead, and offers expire early. **This fix causes that.** | The fixed case |
| The clocks step back for over a minute, a majority of the sequencers restart, and then the clocks are corrected. | The time catches up at 10%, and offers expire late. | A wrong step after fast clocks were corrected and the sequencers restarted |
| The cluster was down before it started with slow clocks. | After the correction, the time regains that downtime at 10%. | A shorter downtime and a correction that went too far |

The fix stays, because its own case needs only one fault of the clocks and clears loops on withdrawn terms, whereas the first row needs two and closes offers that can be posted again.
In the other two rows, `cluster status` advises the restart that ends the lag.

**Later.** [Unconfirmed jumps](../unconfirmed-time-jumps.md) removed this memory. In all three cases the offers now wait, and are neither filled nor closed.

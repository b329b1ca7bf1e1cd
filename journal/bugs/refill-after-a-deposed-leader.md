# A log server waited for entries that never committed

**Found by** the simulator's seed 201003942, with bandwidth limits and changes of machines. Four log servers still reported `comparing its bodies with the log` a minute after the last fault.

**Cause.** A log server that starts is healthy once it has compared every entry that can name a body of its earlier process. It kept the first such bound that a leader stated. That leader's followers were slow, so its log ended at index 1,017 while about 400
entries had committed. Its successor replaced the rest, and an idle log gains about four entries per second. Writes continued, but whatever waits for healthy nodes, such as a rolling restart, would have waited for minutes.

**Fix.** Every leader's bound is true, so the server keeps the lowest. The queue of bounds that decides when bodies are deleted has the same delay. It only keeps bodies longer, so it is unchanged.

**Test.** `refill_does_not_wait_for_the_uncommitted_entries_of_a_deposed_leader` injects such a bound. The seed passes with the fix too.

# Leases followed the idle time before a load

`credits_delay_few_writes_when_the_planned_load_starts_on_machines_that_stall` failed after an unrelated change, and passed again after the next one. Over
eight seeds, 22 to 777 writes waited for a credit, and one schedule had 1,221 against the limit of 1,000. The developer (a model) printed the count every
250 ms, and nearly all of it arose at the start of the load.

The leases guaranteed at most twice the mean throughput of the last two seconds, and that mean included the idle time. A stall in the first half second
therefore exhausted the credits, so the count depended on where the first stall fell.

While no role is saturated, the leases now guarantee twice the latest throughput, still bounded by the planned rate. The same seeds then had 1 to 158 waiting
writes in their first two seconds. The scenario is unchanged, and `leases_guarantee_the_rate_of_a_planned_load_soon_after_its_start` fails without the fix.
The cost is that an overload below the planned rate is admitted sooner.

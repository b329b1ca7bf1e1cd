# Seeds in which a burst of retries gets no result in time

This is not fixed.

## How it showed

Seeds 90032918, 90051515, 90060834, 90072494, 90091619 and 90093865 of commit `4081e11` end with a write that times out after the last fault. All six have
memtables of 500 bytes, two items per step and disks of up to 20 ms, so a shard stores only some tens of writes per second. Bulk expiries leave 2,435 to 5,693 writes
unresolved, and the simulator repeats them all at once, each with a timeout of 30 s.

## What is known

Seed 90032918 commits about 40 writes per second under that burst, and 43 per second if the writes are repeated in groups of 100, which takes 133 s. So the test asks
for more than the simulated disks can do. But in 90091619 the commits fell from 30 to about 5 per second at the end of the burst, against 28 in groups. That may be an
overload that sustains itself, and its cause is unknown.

With groups of 100, all six seeds pass. That change was not kept, because it removes the workload in which the unexplained fall appears.

## Seed 7100061

The last fault ends at 59.3 s, with two slot moves and several replacements pending. They copy two items per page and finish after 66 s, against a limit of 60 s.
No stall was found, and the limit is unchanged.

# A bandwidth limit that outlasted its end

## How it showed

In seed 90051230 a write timed out with one of three machines cut off. A replica on a second machine had been "copying another replica" for 30 s.
A design review (a model) suspected that it kept asking the unreachable peer.

## Cause

It asked both peers in turn. At 3.054 s the reachable one had sent it a message of about 270 KB, while its machine was limited to 0.06 Mbit/s. The simulator
fixes an arrival time when a message is sent, here 34.8 s later, and later messages on the connection wait behind it. The limit ended at 3.197 s,
but the connection stayed blocked in both directions. So the shard had two broken replicas where the run promises one.

## Fix and evidence

When all faults end, each message in flight arrives within 5 s, in its order. That exceeds every delay that the other faults add to one message, so
they are not shortened. No limit of the checks changed. With this change to commit `4081e11` the seed passes.

The scenario `transmission_under_a_bandwidth_limit_ends_soon_after_the_faults` timed out without the fix.

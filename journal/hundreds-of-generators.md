# Hundreds of one-core generators

The distributed generator had run only on eight 4-core machines at scale 1, and every run was invalid: the p99 send
delay was 2.1 to 9 ms. Scale 10 needs about 350 machines with one core and 4 GiB.

Unless stated, figures are single runs of 12 s on one 32-core virtual machine, with the cluster on 10 cores and each
generator process pinned to one of the other 22. "Derived" means computed, not measured.

## What would have failed

| Work of each generator | At scale 10 with 350 generators (derived) | Now |
|---|---|---|
| Two whole snapshots | 2 x 21 billion offers read from the shards. 65 gateways had needed 103 s for 390 million. | 1/N of the slots |
| Recording the whole feed | About 6 GB, decoded three times by the check | Excerpts, decoded once |
| Loading with 16,384 posts in flight in total, but at least 512 per worker | 179,000 in flight, far above what the gateways admit | An adaptive window |
| Joining one by one, and waiting 30 minutes for a lost machine | No report | Concurrent joins, heartbeats |
| Acknowledged revisions as ranges | Up to 1.4 GB on generator 0 | Roaring bitmaps |

The fixed window probably also explains why eight generators needed 55 s for 6 million offers: 16,384 posts per 150 ms
are 110,000 per second. We did not measure that latency. The window now grows until a round takes 250 ms. The local
cluster then accepts 320,000 to 630,000 posts/s. On 100 real machines the gain was small, 37 to 44 s for 6 million offers and
95 s for 12 million more, so the window was not the only limit there.

## The initial book

A replica holds the hot offers and a hash partition of the others, and a cluster can list cheaply only by slot.

| Option | Result |
|---|---|
| Make a generator's slots its replica | Rejected: its loops would touch one or two shards, which weakens the workload, and it would still lack the hot offers |
| Save the replica for the next run | Rejected: one lost machine or aborted run would leave no way to start |
| Relay through generator 0 | Rejected: 19 GB of hot offers through one core |
| Download slots, then exchange offers in log2 N rounds | Chosen |

350 processes joined in 1.4 s, read 1.5 million offers in 0.2 s, and exchanged them and posted 316,000 more in 4.8 s.
Their final read of 1.8 million offers fell from 10.2 s to 0.4 s. With 1.8 million hot offers, as at scale 10, 44
processes needed under 4.2 s for the exchange and 240 MiB each. The checker's partitions became slot ranges, so that the
final read needs no exchange and survives a lost generator.

## Excerpts

A generator records a whole transaction if it touches its slots, its replica or one of its posts, or lies in its
share of the revisions. Keeping only the relevant entries would be smaller, but a write that also changed a foreign
offer would then go unnoticed. A digest of every entry still detects a forked feed. A generator's own post has an id
that it may never learn, so a Bloom filter of the posted terms recognizes it. Hot offers make about a fifth of the
feed, so a history still grows with the scale: 117 MB for 17 s at scale-3 rates, with the load of 1.8 million hot offers.
Its check took 3.7 s with two processes per core.

## The cost of a feed entry

At 188,000 entries/s with 1.8 million hot offers, the thread that decodes the feed used 20% of a core and the worker
17%, much of it in hash tables. Three changes, measured only together, gave 11% and 11%: a prefetched Bloom filter
instead of the set of hot ids, prefetching in the replica, and remembering a superseded hot version only if the worker
had read it. From the profile we derive 0.36 us per entry, or 24% of a core at scale 10, before the network's share.

## Send delay

The worker now sends first, then handles responses, then applies the feed in steps of 128 entries, and it and its link
thread run with `SCHED_RR`.

| Run | p99 send delay (ms) |
|---|---|
| 22 generators, scale 1 | 1.06 |
| 350 generators, 16 per core, scale 0.3 (two runs) | 1.18, 1.15 |
| 44 generators, 2 per core, scale-3 rates (two runs) | 1.25, 1.1 |
| The same on a contended host, with and without real-time priority | 2.6, 3.2 |
| Ten real 4-core machines against 100 servers (two runs) | 1.3, 1.3 |

No priority helps while the hypervisor holds the core. The worker's input queue had to stop being a standard channel: its
receiver spins while a sender is in the middle of a send, which a real-time thread on the sender's only core would
never let end. We found that by reasoning, not in a run.

## CPU per request: not much gained

On one large machine at scale 3, 11 workers that each wrote to all three gateways used 2.29 cores, and their link threads
2.63, mostly for wake-ups. Six workers with one gateway each used 1.89 and 1.44, on another and more contended host and
with the feed changes above. That is 13 us per request instead of 19; the worker alone needs 7.2 instead of 7.9. The rest
of the profile is flat: no function above 5%. At scale 5, where the servers were saturated, the send delay was 3.3 ms.

## Gateways

A worker used to rotate over its whole share of the gateways, so the slowest of them set its p99. It now uses one per
6,000 requests/s and compares them with spares by the root mean square of commit latency. Real batches try the spares:
duplicates would be unmeasured load, and return stored results faster. We have no measurement of the selection alone.

*Wrong guess:* that few gateways are always better. At 1.5 times the capacity of 100 real machines, refusing the retries of
ten generators saturated the gateways that they used, which fell 38 s behind the log while the median gateway was 68%
idle. A worker now adds gateways while it is refused.

h2 writes each data frame of 256 bytes or more separately, so a batch on three streams was up to three packets. The link
now writes through an in-memory pipe. Its gain alone was not measured either.

## Late external faults

A fault that another tool injects starts seconds late, so results are kept unclassified until its real time is known. On
100 real machines the first effects came 1.3, 5 and 6.5 s after the planned times, and five of eight faults had none. The
5 s case, the loss of a failure domain, coincided with a burst, so its recovery time of 1,250 ms holds only if the fault really
began then. Clearing fell by 12% in the second before, which suggests that it did. Reported times avoid this doubt.

## Does the load stay the same?

22 generators cleared 8,275 loops/s at scale 1; one generator had cleared 8,294. 350 generators at scale 0.3 cleared 2,313
and 2,328, 7% below that in proportion, and only 71% of their proposals had a recent leg instead of 80%. Each then holds
only about 12 recent offers: the serial reference at one such share also gives 72%, and at a 350th of scale 1 it gives 80.5%.

A rank's owner posts only every 28 ms at scale 1 with 350 generators, so top ranks would stay vacant and contention
would fall. For the top 1,000 ranks it sends its next post early. One difference remains: all copies of a herd group come
from one generator and mostly through one gateway. A gateway that compared proposals in flight would profit unfairly.

## A few dozen generators at scales 10 to 20

Each generator decodes the whole feed on one thread, and a burst at scale 20 has two million entries per second. We replayed a synthetic feed of 49 million entries
through one of 32 generators at scale 10. The figures are ns of thread CPU time per entry, from two pairs of simultaneous runs on a host with a load average near 70.

| Step | Before | After | Change |
|---|---|---|---|
| Decoding | 147, 143 | 129, 128 | An offer with one want fills its inline buffer directly. The worker's unchanged step also fell by a tenth, so this gain is not established. |
| Selecting and recording | 398, 387 | 239, 232 | Both Bloom filters are prefetched, 32 entries at a time. |
| The same while loading | 338, 378 | 176, 203 | |
| Applying, in each worker | 152, 151 | 133, 136 | None |

The filter of the generator's own posts had not been prefetched at all, and the other for a whole frame at once. The decoding thread now needs about a quarter
of such a core at scale 10, and 78% in a burst of scale 20 instead of 113% (derived). The default number of workers now allows for the last row, which does not
shrink with more generators. Checking that history took 5 to 28 s, depending on the host's load.

Loading is bound by the servers. At 610,000 posts/s on 100 servers, the leader was about 76% busy and lost 6% to its host. The generators of an earlier run were 21% busy at 500,000.

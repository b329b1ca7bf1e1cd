# One thousand one-core machines

There were two runs; the last section has the second. The first had 650 servers and 350 generators, at commit 3b20659. From the scale-10 run on, the sequencers also had 931271d. The
results are in `hundred-machines.md`. Scale 10 ran for 30 s after 10 s of warmup, and the others for the whole workload.

## Rehearsal

- The simulator counted messages and bytes for 1,000 machines (`simulator.md`). That led to a relay fan-out of four,
  alternates that differ between siblings, and a tick of 14 ms, or 28 ms above 55,000 transactions/s.
- The whole procedure ran on 60 servers with 40 one-core generators at scales 1 and 2.
- We did not drive each role alone at scale 15 on real machines. The unit costs from 100 machines already predicted
  that the leader would fail: at scale 10 it must move about 146 MB/s, which needs more than its whole core. We ran anyway, to
  find the limit and whatever else breaks.

## Avoiding slow machines became the disturbance

The first scale-1 run had a p99 of 126 ms, one above the limit. The controller moved a relay whenever its machine lost
12% of its time. One machine in twenty was above that, so among 184 relays and proxies there was always one. The map changed every
2.6 s, and each move closed a gateway. On 100 machines the same rule had looked harmless. With a threshold of 20% and one check per 20 s, a
new cluster on the same machines gave 92 ms and passed. We changed both values together.

## Scale 3: the median holds, some gateways do not

The median stayed near 100 ms, and the first 15 s had a p99 of 125 to 170 ms. From the first burst on, requests timed out at the rate of
thousands per second. The leader was 55% busy, and no relay above 50%. The busiest gateway was at 74%, with 8,900 packets/s against a
median of 1,100, and the worst generator's feed lagged 15 s. Our reading is that retries pile onto a few gateways and keep them
saturated. It is not confirmed. This run still had the frequent map changes, but they are not the cause: a later run at
scale 2 without them had two such episodes, and between them a minute with a p99 of 113 to 163 ms. A storage machine and a generator were
lost during that run. We do not know whether the host took them back or they ran out of memory; the largest shard process had 100 MiB.

## Scale 10: the leader's bytes

The book of 60 million offers loaded at 210,000 posts/s. The cluster then cleared 37,200 loops/s, which is scale 4.4, and refused or
left unanswered a quarter of the requests. The leader received 28 MB/s and sent 65, and lost 16% of its time to the host. The median
relay moved 79 MB/s at 41%, so relays are next. Storage machines were 37% busy and proxies 43%: validation and apply do scale. The
history had no violation.

So the design has the serial bottleneck that it predicted, at about half the predicted scale. Certification is not the cause. The
log has 3.1 MB/s per unit of scale, twice the initial estimate, and the leader sends it three times.

## Faults

At scale 1, the leader's power loss took 1.25 s to recover by the workload's definition. No pause in clearing above 100 ms was reported,
but admission refused 8,600 attempts while the backlog drained. Power loss on 32 machines, every twentieth of the host list, gave
two slow seconds. That run's p99 outside the deadlines was 167 ms; the second fault came 6 s after its declared time, so its effect counted.

## What scale 10 would need

This was our plan after the first run, and the figures are estimates. The second and third items are now built.

1. **Bodies off the leader.** Proxies write candidate bodies to striped, replicated log servers, and the leader orders
   only keys and verdicts. It would receive about 15 MB/s and send about 10.
2. **Less log per relay.** A storage group needs a tenth of the log, and a gateway only the changes and id digests. Cutting
   both near the root would at least halve every relay's bytes.
3. **Leaving a lagging source.** A subscriber changes its source only when that is silent, not when it is slow.

## What scale 100 would need

Scale 100 is 3.3 million transactions/s, a log of 310 MB/s and 600 million offers.

- **Certification** alone is about two cores, and its keys are 150 MB/s. It must be partitioned by key. Nearly every loop
  crosses partitions, so either a loop that loses in one partition leaves false conflicts in the others, or the partitions
  exchange verdicts once per batch. The alternative is one large machine for the sequencers, which is far simpler.
- **No machine can follow the whole log.** The stale filter would be partitioned by slot, with proposals routed by their
  hottest leg, and the order would be a sequence of cuts across striped logs.
- **No fleet can follow the whole book on one core**, at 160 MB/s. Fleets would subscribe by goods or by slot range. All
  300 whole feeds would be 48 GB/s, or about 1,000 gateways for the feed alone.
- **Validation** is all-to-all between about 100 proxies and 200 storage groups, and needs two relay tiers to stay within the packet budget.
- **The map** would need more than 4,096 slots, and changes as deltas.

## The second run

The same sizes at commit 1eb6f5e, with the changes of `wire-encoding.md`, `log-distribution.md` and `slow-nodes.md`. The results are in
`release-one-at-scale.md`. This time we drove each role alone first, which took three minutes per attempt and found that relays would fail
before the leader. We then rehearsed on 300 servers with 100 generators, and added 600 machines to those.

| Scale | First run: p50, p99 | Second run |
|---|---|---|
| 1 | 61, 92 ms | 54, 81 ms |
| 3 | 103, 1,130 ms | 62, 92 ms |
| 5 | Not run | 74, 117 ms |
| 10 | 799, 2,818 ms; 37,200 loops/s | 211, 1,778 ms; 69,400 loops/s |

**The timeouts were a client bug.** Every client chose the newest gateway as its spare (`slow-nodes.md`). None of our three guesses
named it. With that fixed, no request timed out at scales 1, 3 or 5, and the busiest gateway had at most 1.24 times the median's requests.

**Scale 5 failed by one millisecond**, on the workload's p99.9 limit of 150 ms. We did not repeat it.

**Scale 10 has two states.** In about a quarter of the seconds it had a median near 115 ms and a p99 near 175. In the others the leader was
saturated, and stayed so for up to 40 s. Over the run it was 72% busy, lost 13% to the host and moved 72 MB/s, where the driver
needs 55. Our reading is a feedback loop: a longer latency lets more losing proposals reach the leader, and refused requests return. On 300
servers we counted about 1.3 candidates per transaction in that state, against 1.1 locally. Clients also changed their
gateway about 20 times each, which cannot help when the leader is the limit. The generators were 62% busy, and their send delay made the run invalid.

**Faults.** The first attempt was lost: its start time had passed before the generators began. By the second, the book had 60 million
offers, so it ran with those at the rates of scale 3. The leader's machine and 32 others lost power within 1.2 s. Clearing paused for 961 ms,
against 570 ms on 100 machines; we did not separate the election from the later steps. The p99 before the fault was already 105 to 169 ms,
under another leader and with the larger book.

**What scale 10 still needs.** Even its good seconds miss 125 ms, and its bursts are scale 15, at which a driven leader has no
reserve. The leader receives about 30 MB/s of candidates and sends 20 of log, and certification is a fifth of its core. Moving bodies off it would now
save less than we had estimated, because a candidate is little more than its keys and states. Sequencers with two cores are the simple remedy; that is untested.
The figures for scale 100 above shrink with the log, to 200 MB/s, and their conclusions stand.

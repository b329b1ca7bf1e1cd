# Lost and returning machines under load

## Questions for a cluster

1. One return of the leader's failure domain [cost a gap of 534 ms and 29,329 refusals](refusals-after-a-takeover.md#on-real-machines-again), and that run's logs are lost. What stops the log after a return, and which rule then lowers the credits?
2. What do a returning log server, cache, replica, proxy and domain cost on the wide path, and which machine does the catch-up load?

Neither the simulator nor local machines charge for packets, so this needs the same 100 servers. The build logged each node's counters, bytes and longest pause every 100 ms, and the leader's
credit samples. It was `e0fbd5f0` with the client's fix below, and 24 generators with four cores ran it. One run lost the leader's domain seven times at 1.5 times the base load. The other had three stripes and
two partitions at scale 5. It cut the power of a log server, a cache, a storage machine and a proxy, and then lost the leader's domain twice.

## Timeouts after a loss were the client's

They continued at a falling rate for the whole fault, and hardly showed in the p99. So they were the workload's duplicates and retries, which go to the client's *standby*. The [shared rule](standing-alternatives.md) watches
only the active gateway. A silent standby was replaced, but its writes waited for their timeout, and every second successor was in the lost zone too.

A late write at any other gateway now causes a probe. If that gateway stays silent for four round trips and the hedge delay while the active one answers, its writes are sent again. The next standby avoids the zone of
the latest failure. In the model of 96 clients, the slowest write after a zone's loss went from 2,097 ms to below 200. On the cluster, seven losses had 57 timeouts instead of 7,580, apart from one generator that stalled in the warmup.

*Failure:* without the round trips in that timeout, clients 100 ms away took every standby for silent.

## A return deposed the leader

Returns cost gaps of up to 264 ms, and the run had 11 elections for 7 faults. The worst shows the chain:

| Second | Log |
|---|---|
| 6.97 | Two followers return, 4 s behind. Their catch-up is paced. |
| 7.00 | The leader hands over. It had been slow for a while, but a handover needs a quorum without it. |
| 7.00 to 7.14 | The **old** leader sends 21 MB, and the new one 21 MB, where 0.6 MB per 100 ms is usual. Nothing commits. |
| 7.2 to 7.5 | Gateways read the feed's log from the sequencers, 53 times 1 MB in this second. The new leader serves 15 reads at once, and pauses for 107 ms. |
| 7.43 | It is taken over. |

Appends were paced "unless commits stall", and a term without a commit counted as a stall. That held for the deposed leader too, which flushed its queues. A stall of 80 ms had the same effect, and the flush then prolonged it.

- A sequencer that no longer leads drops its queued appends. A leader ends the pacing only if the current voters that it hears are no quorum, or after half an election timeout of its *own running time* without a commit.
  The cost is 160 instead of 80 ms when a voter's disk stalls while another voter lags.
- Reads that begin before the stable revision are [background work](background-work.md), on the sequencer that replies and on the log server that adds the bodies. Hints and the entries of a lost stripe are not
  stable, and writes wait for them, so they are not paced. A replica's read has four times the share, because it must finish while its machine log still buffers the later entries.

*Rejected by arithmetic:* one byte budget at the sequencers for both layouts. At scale 10, the replicas of one zone need 15 times the log's rate just to keep pace, so any budget that protects the log servers could never end.

*Wrong guess:* that a lagging replica loads one log server. The reads rotate: a storage machine's return took 63 reads in 5 s over nine servers, and no second was slower for it. So a log server still builds whole entries for one slice.
The refill of a restarted log server, 871 bodies in 5 s, did not show either. **The earlier p99 of 1,057 ms and 6,650 failed attempts after such a return were one generator's stall:** all of the timeouts were its own, and its send delay had a p99 of 1,384 ms.

## The credits took a stall for a queue

On the wide path, a return cost 34,493 refusals, and the start of the load 13,389. No role was above 72%.

| Cause | Evidence | Rule now |
|---|---|---|
| A returning gateway reports results that are seconds old, and one sample above 300 ms was a congestion. The leases then guaranteed 217,000 of 275,000 writes/s for 2 s. | The mean was 119 ms just before, and single results had 4 s. | A result counts with at most 600 ms. A congestion needs two samples above 300 ms, of which the second is no lower. The backlog of a stall completes oldest first, so its latency falls. |
| The capacity was estimated as the *mean* of 2 s divided by the load. At the start of a load and in a burst, that mean is too low. | 178,000 guaranteed at a throughput of 227,000 | It uses the latest throughput, and is limited to 1.25 times the plan instead of the plan itself. |
| A proxy's backlog grew while its window doubled, because new requests queued behind it. | Simulated: `validation` of 260 to 420 ms for a second | After the first result, the window includes the new requests. |

The second row is probably also the backlog with which [an earlier run at scale 7](wide-path-on-real-machines.md#the-recalibrated-layout) began: for 6 s its slow writes waited about a second in `admission`, and then three stalled generators repeated 1.6 million attempts. That run had no credit log.

| Refusals in eight simulated seeds, when the leader's zone fails and all machines lose 30% | Wide path |
|---|---|
| Before | 3 of 8 seeds, up to 463 |
| With the backlog's window and the limit of 600 ms | 3 of 8, up to 504 |
| And with two samples | 0 |

### What that did to a real loss of capacity

`queue_stays_short_when_the_capacity_falls_below_the_ordinary_load` failed with two samples. Over eight seeds, both layouts and a half and a third of the capacity, it turned out to have passed by the luck of its seed.

| Each row adds to the one above | Of 32 runs, those with a cancel p99 within 250 ms and enough throughput | Runs in which 1% of the cancels failed |
|---|---|---|
| Before | 14 | 4 |
| Two samples, and the latest throughput | 7 | 6 |
| After a congestion, the credits follow no peak above its throughput | 20 | 1 |
| That limit also follows from the load, and leases may reach 1.25 times the plan | 11 | 6 |
| **A new leader inherits the throughput of a recent congestion** | 23 | 1 |
| **Or the rate that its saturated predecessor allowed** | **31** | 1 |

A queue caused an election or a handover. The successor had a follower's load, doubled the leases, and built the next queue. The baseline that gateways repeat to a new leader now carries the limit.

*Failure:* raising a congestion's limit to the highest throughput since then, as BBR does. Results arrive in bursts after a drain, and the cancel p99 went from 122 to 409 ms.

## Smaller changes

- **One needless takeover did not double the timeout,** because its backoff fell below one period at once. It now does for 10 s. When all machines lose 30% of their time, 4 of 8 seeds changed the leader twice in 10 s before this, where the scenario allows once. Three of those involve a handover, which this does not change.
- **A proxy leaves a slow carrier at once.** It used to leave with a probability of a third per comparison, which protects a standby from load. A stripe's other servers store every body anyway.

## The leader's loss at scale 10

On 200 servers, with the changes above, each loss of the wide leader still cost a gap of 293 to 632 ms and 0.4 to 2.7 million refusals. That run had no credit log.

- **Each new leader was deposed in turn,** up to four in 1.5 s, because it was silent for 60 to 330 ms soon after its election. Those takeovers counted as needless, so the next real failure, 30 s later, met a timeout of 320 ms. The rounding
  above had made that worse. A new leader now gets the whole election timeout for 0.9 s. A second failure within that time costs 320 ms.
- **The slow writes then waited 300 ms in `admission` for 1.5 s, while the path behind it took 60.** A long backlog drains slowly, so among its noisy samples some pair above 300 ms does not fall. For 2 s after an election or 150 ms without
  a result, the latency now shows a congestion only if a role is saturated, if the predecessor had one, or if less than half of the ordinary throughput completes in 400 ms.
- **A pause of the log counted as a lag of the replicas,** because their last revision was then as old as the pause. A simulated gap read as 520 ms and halved the credits. The lag is now measured on a clock that stops with the log.

| Refusals in four simulated seeds, after a gap of 400 ms with a leader that is 60% busy | |
|---|---|
| Before the second change | 78, 51, 21, 3,029 |
| With it | 0, 0, 0, 433; the last had a second election |

The third change was not measured alone. The allowance for a backlog costs some control of a real loss of capacity: 29 of the 32 runs above stay within their limits. Two have a cancel p99 of about 320 ms. **In one wide run the
throughput still falls to 295 of 2,200 writes/s,** because the successor's queue outlasts `certify_timeout_ms` and the proxies repeat their batches. Without the test of the throughput it fell to 23.

## The same two runs again

The build was `f46c4fbc` with the same log lines, so it lacks the test of a backlog's throughput and has other changes of the write path. **Its hosts were quieter:** the median generator lost 2 to 4% of its time instead of 12%.
So these single runs do not compare builds alone. None of the four had a violation or an unverified event.

| | First cluster | Second cluster |
|---|---|---|
| **Inline, seven losses of the leader's domain.** The median second's stall-free p99 in ms | 109 | 55 |
| Elections | 11 | 7 |
| Gap after a loss | 49 to 199 | 52 to 68, and 134 |
| Its worst second's stall-free p99 | 156 to 239, and 606 | 93 to 299, and **1,630** |
| Refusals after a loss | 0 in six, and 1,184 | 0 in five, 15 and **23,593** |
| Gap after a return | 54 to 264 | 13 to 59 |
| Its worst second's stall-free p99 | 130 to 408 | 51 to 132 |
| Refusals after a return | 0 in four, and up to 147 | 0 in six, and 27 |
| **Wide, at scale 5.** The median second's stall-free p99 | 171 | 104 |
| A log server, cache, storage machine or proxy returns: gap; worst p99; refusals | 22 to 47; 162 to 717; 0 | 18 to 32; 110 to 150; 0 |
| Two losses of the leader's domain: gap; refusals | 239, 254; 1,735, 32,788 | 126, 141; 2,089, 14,305 |
| Their returns: refusals | 34,493, 0 | 0, 16,845 |
| Refusals for lack of credits at the start of the load | At least 13,389 | 11,603 |

No return deposed a leader. In the second cluster's measured periods no gateway refused a write for lack of credits, and the wide leader saw no congestion at all.

## What remains

[A later entry](waits-instead-of-refusals.md) continues with the first two.

- **A write gateway has no reserve for a lost zone.** The remaining refusals came from the intake of a few saturated gateways. In the bad inline loss, the gateways were at 55 to 60% beforehand, with a tick of 4 ms. Half as many
  clients again took six of them to 75%, at which their hosts withheld another 17 to 22%, and one turn of the event loop took up to 134 ms. The retries then tripled their requests, and 15,276 attempts timed out. The tick reached only 7 ms in 2.5 s.
  A tick that leaves the gateways a third in reserve, or that lengthens at once when a zone is lost, is the next experiment. In the last wide fault a generator that lost 63% of its time added 940,000 timeouts and their retries, so that fault says little.
- **The start of a load still refuses writes for 2 s.** The busiest role then reads 79%, and results spend 100 to 330 ms between gateway and proxy. The estimate of the capacity was not the whole cause.
- **A cache that lost power was still copying its slots 40 s later** at scale 5. When its other copy was lost then, the shards validated 250,000 requests/s.
- `slow_log_server_is_bypassed` once failed, with ten gateways more than 20 ms behind at the single instant that it samples. All subscribers had left the slow server 2.5 s earlier. With other random streams, 60 such samples had no lagging gateway. We did not find the cause.
- The loss of the leader at scale 10 has not run with the changes for it.

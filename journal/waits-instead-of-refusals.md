# Refusals without an overload

Three events on real machines refused writes although the cluster had the capacity for its load: a cache's power loss [at scale 10](scale-ten.md#the-fourth-cluster), the start of a high load, and one of seven
[losses of the leader's domain](faults-under-load.md#what-remains). No new cluster ran for this entry. It reads the stored logs, and its figures are **simulated** unless they say otherwise.

## The cache's power loss

Two runs refused 4,155 and 19,140 attempts. Only the first one's logs still exist.

*Wrong guess:* that a power loss differs from a partition, because the peers get a reset and the cache restarts empty. The logs show neither. The connections timed out after 1.6 s, as in a partition, and the cache
restarted after 4 s. The refusals came in between. What differed was the machine: the pause and the partition hit another partition's cache.

| Second after the fault | Logs and samples of the real machines |
|---|---|
| Throughout | Two of the three machines of one storage group were 83 to 95% busy, of which their hosts took 23 to 63 points. The surviving cache went from 55% to 65 to 79% busy, with 10 to 19 points stolen. |
| 1.9 to 2.4 | Slow writes spend up to 104 ms in `validation`, so the survivor misses its deadline of 52 ms and the shards validate. They also spend 140 to 290 ms in `durability`, so that storage group stalls. |
| 2.5 to 2.8 | Proposals wait 219 to 271 ms in `admission`, while the path behind it takes 40. Those beyond 250 ms are refused. |

So the credits fell *after* a stall. The run had no log of the leader's inputs, so we tried each candidate in the simulator: 100 machines, two stripes, two partitions, 6,000 writes/s and a tick of 16 ms.

| Candidate, each with a lost cache | Refusals |
|---|---|
| The survivor loses 15% of its time, or stalls for 200 ms | 0 |
| It is so slow that the shards validate most writes | 0 |
| Two machines of a storage group lose 45% of their time, and stall for 250 ms | 0 |
| Their replicas apply the log only every 320 ms, without that stall | 0 |
| They apply it every 370 ms, **and the machines stall once** | Up to 2,372, and up to 34,205 without the loss of the cache |
| They apply it every 570 ms, which is a real lag | 61,120 |

The replicas' lag lowers the credits from 300 ms on, and it was measured on the commit revision. But replicas apply only stable entries. While a storage group stalls, commits continue and the stable revision does not. When it
jumps, the whole stall counts as lag, and the credits fall just when the backlog must drain. The lag is now measured on the stable revision, so it counts from when a replica could have applied an entry.

| Four seeds: refusals; writes that waited for a credit | Applied every 320 ms | 370 ms | 420 ms |
|---|---|---|---|
| Before | 0; 2,080 to 3,679 | 0 to 2,372; 8,139 to 15,003 | 2,466 to 46,585; up to 50,646 |
| Only the longer wait, below | The same | 0 to 2,307 | 1,408 to 45,612 |
| **Only the stable revision** | 0; 16 to 124 | **0**; 69 to 1,530 | **0**; 159 to 8,440 |
| Both | The same | The same | The same |

In these runs the stall covers one of the replicas' turns, so they apply nothing for two intervals. A first version of the scenario lacked that, and passed without the change.

That this caused the real refusals fits the sequence and is the only candidate that reproduced, but it is an inference. The lost cache only adds validations to replicas that have no reserve. The leader now logs `writes wait for credits`,
with the latency, the load and the lag, once per second while writes wait for more than 100 ms. So the next such run will name its cause.

*Not changed:* a proxy asks the shards after 52 ms also when the late copy is the last one. In a stall of 200 ms that kept the p99 at 91 to 149 ms, and the simulator does not charge replicas for validations, so it cannot show a harm.

## A longer wait

A proposal waited at most 250 ms for a credit, and 125 ms in the intake of a saturated gateway. Traders' writes wait twice as long. A backlog and an overload look alike at first, and a refusal only adds a retry to a backlog.
So proposals now wait as long as traders' writes, until their queue refuses one. The short timeout then holds until the queue is empty, so a lasting overload behaves as before.

| A load with 60% proposals starts on idle machines that lose 8% of their time. Seeds of 24 with refusals; their sum | Before | After |
|---|---|---|
| The load takes 84% of the leader | 4; 14,266 | **0** |
| 90% | 7; 35,306 | 4; 36,985 |

At 90% the backlog of the start outlasts any wait. All overload scenarios pass with the change. Its part in the intake has only a unit test, because the simulated loads are too small to fill an intake.

*Rejected by arithmetic:* a still longer wait. The intake and the admission add up to 750 ms, and the workloads' clients resend after 1 s.

**It would not have saved the bad loss of a domain,** in which 15,276 attempts took more than that second. Six gateways were 75% busy, and their hosts took another 17 to 22%. The leader's log of that second shows a load of only 37 to 61%
and a tick of 4 ms. The load is a mean over the gateways, and it counts stolen time as available. Dividing by the time that the host *grants* would read those gateways as 90 to 96% busy, and lengthen the tick sooner.
That changes the tick of every real cluster, and no simulation charges for packets, so it needs a cluster first. Until then this is a limit of capacity: two zones' gateways must carry the peak load.

## A proxy stayed with a dead carrier

One seed of the zone's loss refused 72 writes, because one proxy's bodies waited for 720 ms. Its carrier was in the lost zone. The [shared rule](standing-alternatives.md) moves a sender when its standby answers a hedge, but
only the *latest* winner of the probes counted as the standby. A proxy has five, and on noisy machines the winner changed every 3 to 70 ms, while a hedge took 60 to 130 ms. So five answers were ignored, the budget of hedges ran out, and
the move came after 870 ms. Now the answer of any route counts that has taken a hedge while the current one is late. Sixteen seeds then had no refusal.

## A loss of capacity

The wide leader's [collapse at a third of its capacity](faults-under-load.md#the-leaders-loss-at-scale-10) was the simulator's. It charged the leader for the keys of each hedged body, which a real leader only looks up by name.
A queue caused hedges, and those doubled the queue.

| Wide runs that collapse or refuse writes | Hedges are charged | Only first copies |
|---|---|---|
| The capacity falls to a third | 1 of 8 | 0 of 32 |
| A load starts that takes 87% of the leader | 2 of 8 | 0 of 8 |

A fall to a **fifth** is real, on both layouts. The demands and the grants wait in the leader's own queue, so the leases admit over a second of work. That queue causes an election, and each proxy's backlog window doubles until the
successor has the same queue.

| Twelve runs at a fifth, six of each layout | Within the limits | Below a third of the capacity |
|---|---|---|
| At `8e05d1ba` | 3 | 5 |
| The window grows only by new requests while the grant has a limit | 3 | 3 |
| It does not grow then | 8 | 1 |

A leader above 70% load also sets that limit, and a fixed window once caused [an endless backlog](bugs/endless-backlog.md). So we kept the last rule only when [scale 20](scale-twenty.md) showed the same storm on real machines.
The runs that still miss the limits are a `known_issue_` scenario.

## Distant stripes

A latency above 300 ms counts as a queue. An inline cluster carries its load at a round trip of 150 ms between all machines, and a wide one at 100 ms. At 120 ms the wide one commits 950 to 1,160 of 4,000 writes/s.

*Failure:* allowing a base latency of 600 ms changed nothing. The first drain halves the throughput, the credits follow it, and they grow back by only 70 ms per latency, while each noisy pair of samples is another congestion.
This and the bulk load at 60 ms stay as `known_issue_` scenarios.

## The status after a recovery

After a recovery without one machine, the status said `refusing_writes` for about 2.5 s. Most of that is true: a shard whose log came from that machine was fenced until 3 s after the command, and writes to it failed. But the
status also judged a shard by its replicas' health reports, which could still say "catching up" after the shard had committed writes. They now decide only for a shard that has synced no write within `health_timeout_ms`.

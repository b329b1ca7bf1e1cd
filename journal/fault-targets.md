# What a dead or slow machine costs, target by target

The aim was that the death or slowness of any one machine costs less than 100 ms, at 1.5 times the base load. This page has each target with its latest measurement. Times are in ms, and a p99 is that of the worst second.

- **Local** is `382cc5bb`, built with `--release`, on 30 machines of one otherwise idle host with 32 cores. `fault-matrix.toml` and `slow-machines.toml` each ran whole twice, as `folkring bench WORKLOAD --machines 30`.
  All four runs passed, without a violation or an unverified event in 90 million requests. A quiet second had a p99 of 7.4 to 9.5.
- **Real** is 100 one-core servers, with stall-free figures. These are the earlier runs of [the first takeover](failover-on-real-machines.md) and of [the lost domains](faults-under-load.md#the-same-two-runs-again).

## The targets

| | Case | Target | Local | Real | Result |
|---|---|---|---|---|---|
| 1 | The leader dies, pauses or is cut off | Gap 100, p99 150 | Gap 47 to 51, p99 42 to 48 | `a3b60b1`: gap 77 to 104, p99 122 to 186 | Met locally, **missed** on real machines |
| 2 | Any other machine does | p99 150 | 7 to 17 | `a3b60b1`: a proxy 55 to 134, a gateway or storage machine 56 to 200 | Met locally, **missed** on real machines |
| 3 | A failure domain is lost | Gap 200, p99 300, normal after 1 s | Without the leader: gap 11 to 25, p99 10 to 26. In two of six losses, one later second had 17 or 25. | `f46c4fbc`, with the leader: gap 52 to 134, p99 93 to 299, and once 1,630 | Met locally but for those two seconds, **missed** in one of seven real losses |
| 4 | It returns | No refusal, twice the quiet p99 | No refusal. The p99 is 12 to 14 after a partition, and 35 to 46 after a pause or a power loss. | `f46c4fbc`: no refusal in six and 27 in one, p99 51 to 132 against 110 | **Missed** in both |
| 5 | The leader's packets are 60 ms late | No refusal, and the overload scenarios pass | Gap 52 to 53, p99 47 to 53, no refusal | | Met |
| 6 | A machine is slow for a long time | Twice the quiet p99 after 1 s | At most 14 after the first second, for a leader, a proxy, a gateway and a storage machine that are 60 ms late for 10 s. The clients switch gateways 52 times per run. | | Met |
| 7 | The leader stalls for 250 ms | It is replaced | Its first stall replaces it, with a gap of 49. A stall in every second ran only in the simulator. | | Met |
| 8 | No fault, at the base load | p99 40, and a move only where it helps | | `81ae9de4`: 50. `a3b60b1`: 9 to 14 map changes per minute, as before. | **Missed** |

`faults.toml` and `gray-faults.toml` ran whole on real machines with `0fbd42b`, without a violation.

[The release's own run](release-on-real-machines.md#faults) on real machines followed, with `b5c5b670`, and had no refusal:

| Row | Measured | Result |
|---|---|---|
| 1 | Gaps of 81 and 112, p99 122 and 174 | **Missed** in one of two |
| 2 | p99 46 to 87 | Met in all nine |
| 3 | Gaps of 37, 108 and 468, p99 170, 274 and 721 | **Missed** in one of three, by a second election |
| 4 | p99 79, 157 and 293, against 107 | **Missed** in two of three |
| 8 | 40.2, 40.7 and 44.3, with 2 to 6 map changes in 30 s | **Missed** |

## What stands in the way

| Row | Obstacle | Measurement |
|---|---|---|
| 1 | The timeout of about 50 ms, and then ten hops and three syncs between machines that stall. A shorter timeout would depose live leaders. | Locally, the same steps take 7 to 11 ms beyond the timeout of 40, and on real machines 27 to 54. In 45 quiet seconds, a live leader was silent toward a majority for over 30 ms twice. |
| 2 | The quiet tail leaves little room, and the slowest case was not analysed further. | A quiet second already had a p99 of 64 to 88 in those runs. |
| 3 | Two zones' write gateways have no reserve for their hosts' stolen time, and [the tick does not follow](waits-instead-of-refusals.md#a-longer-wait). | In the bad loss, six gateways were 75% busy and lost another 17 to 22%, while the leader read a load of 37 to 61%. |
| 4 | We did not isolate it. A partition's return meets the target, so we suspect the processes that resume or restart together and catch up on shared cores. | The returns from a pause or a power loss had gaps of 10 to 31 ms and one to four slow seconds. |
| 8 | Stalls of 15 to 40 ms on ordinary machines, which end before a hedge can return. | The slowest 2% of the loops spend 17 ms more than the mean in `client_network`. All hedges together gain [2 ms of 43](standing-alternatives.md#what-each-hop-gains). Without moves, the p99 was 68 to 73 instead of 64 to 73. |

One local run also had a fourth election for three faults of the leader, and the return of its paused leader cost a gap of 110 ms. The other five returns cost 10 to 11. That run's logs are gone, so we do not know the cause.

## The other parts

| Part | State |
|---|---|
| Latency without the generators' stalls, and a measure that sees a short gap | [Done](generator-stalls.md). The reports have both latencies, and each fault's [impact](../docs/benchmarking.md#the-impact-of-a-fault). |
| A cheap takeover without storms | [Done](cheap-takeover.md). A second failure within 0.9 s costs 320 ms. |
| One rule for standing alternatives | [Five of seven mechanisms](standing-alternatives.md#size) use it. The code grew, and reports have no standing second collector. |
| The machine log does not wait behind the replicas | It [does not](failover-on-real-machines.md#changes-that-did-not-pay): with real-time priority, the mean `durability` was 2.47 ms against 2.44. |
| A lost domain leaves room for a restart | Done: two silent voters of five [leave the group](silent-voters.md), which grows again when they return. |
| The layout follows the load within 20 s | [Done](wide-layouts.md#following-the-load), but timed only in the controller's test. |
| Full disks are relieved in one copy plus 90 s | [67 s](wide-layouts.md#full-disks) on a local cluster with 100,000 offers. A rebuild avoids the leader's machine. |

Two gaps have no simple remedy, and stay.

- **The new leader's long timeout.** At scale 10, new leaders were silent for 60 to 330 ms soon after their election, and a short timeout deposed [up to four in a row](faults-under-load.md#the-leaders-loss-at-scale-10). Such a
  stall and a second failure look alike for just as long as the timeout lasts. A leader that exits closes its connections, and is replaced without any timeout.
- **A second collector.** A shard needs two of three zones, so one slow collector delays nothing, and reports already follow a subscriber's second subscription. Sending each report twice would add 1,176 messages/s to the
  leader's 3,930. The loss of a log server at scale 10 cost a gap of at most 36 ms.

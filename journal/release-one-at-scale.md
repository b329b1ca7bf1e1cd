# Release 0.1.0 on 50 to 650 servers

These figures stood in `docs/scaling.md`. They come from sorted hosts and from the benchmark's former private client.

Scale 1 is 6 million offers, 85,000 requests/s and 300 feeds. On one-core machines:

- On 650 servers, **scale 3 is the highest that passed**, with a p99 of 92 ms. Scale 5 meets the p99 limits of 125 ms and
  misses only the p99.9 limit, with 151 against 150 ms. Scale 4 was not run.
- **Scale 10 fails**, because the leader's core saturates. It clears 83% of the expected loops, with a p99 of 1.8 s.
- On 50 or 100 servers, the p99 at scale 1 is 55 to 74 ms, which **misses their limit of 50 ms**.

## Method

Figures are single runs of commit `1eb6f5e`, or of the later `8c4da47` where marked ‡. No checked history had a violation.
That commit's [shorter failover](leader-failover.md) has run on 650 servers only in the [simulator](../docs/simulator.md).
The journal has runs of earlier commits, including [growth on 100 servers](hundred-machines.md).

Servers are one-core, 4 GiB AMD EPYC virtual machines in three failure domains, with TLS and the defaults of
`folkring cluster init`. Their network is tunnelled through their own core, so a packet costs about 100 us. They
differ in speed by up to 2x, and stall for 15 to 40 ms at a time above about 60% load. The host list was sorted by a
short CPU test. Up to 100 servers, ten 4-core machines generated the load. The 650 servers had 350 one-core generators,
each with its own feed. Each generator runs:

```sh
folkring bench benchmarks/workloads/folkring.toml --scale S --directory DIR --exclusive --timeline \
    --generator-count N --generator-index I --coordinator HOST:7300 --ideal-cleared-per-s $((8400 * S))
```

The one-core generators added `--send-interval-us 1400`, and overrode the p99 limits with 125 ms, and 250 ms for the
feed. `hot-herd` has an ideal rate of 2,658.

## Latency

Each run has the workload's full book and duration. Times are in ms.

| Servers | Workload | Scale | Loops/s | Cleared p50 | p99 | Rejected p99 | Cancel p99 | Feed lag p99 | Clear efficiency |
|---|---|---|---|---|---|---|---|---|---|
| 50 | `folkring` | 1 | 8,300 | 35 | **60** | 44 | **60** | 59 | 1.000 |
| 100 | `folkring` ‡ | 1 | 8,400 | 30 | **55** | 37 | **53** | 46 | 1.000 |
| 100 | `faults` ‡ | 1 | 8,000 | 33 | **65** | 42 | **64** | 53 | 1.000 |
| 100 | `hot-herd` | 1 | 2,400 | 32 | **56** | 41 | **55** | 47 | 1.000 |
| 100 | `overload` | 1 | 9,500 | 38 | **74** | **52** | **73** | 60 | 1.000 |
| 100 | `folkring` | 3 | 24,100 | 53 | **96** | **76** | **94** | 85 | 0.997 |
| 650 | `folkring` | 1 | 7,700 | 54 | 81 | 67 | 81 | 67 | 1.000 |
| 650 | `folkring` | 3 | 23,500 | 62 | 92 | 73 | 90 | 82 | 1.000 |
| 650 | `folkring` | 5 | 39,000 | 74 | 117 | 98 | 117 | 115 | 1.000 |
| 650 | `folkring` | 10 | 69,400 | 211 | **1,778** | **1,499** | **537** | **2,720** | **0.905** |

- Bold figures miss their limit. At scale 10, 0.8% of requests were refused or unanswered, and the run is invalid
  because the generators' p99 send delay was 7.4 ms. Its best seconds had a p99 of about 170 ms.
- A cleared loop on 100 servers makes 16 network hops. The p99 of single seconds alternates between about 50 and 70 ms,
  with a disturbance that this network's tunnels cause every 2 s.

## Load by role

Medians per machine over the run, from `/proc/stat` and `/proc/net/dev`: busy share of the core, packets/s and MB/s in
both directions. Memory is the largest machine's peak.

| Machine (count among 100; 650) | 100, scale 1 | 650, scale 1 | 650, scale 3 | 650, scale 5 | 650, scale 10 | MiB at scale 10 |
|---|---|---|---|---|---|---|
| Leading sequencer | 51%, 3,300, 13 | 51%, 4,100, 8 | 35%, 2,200, 21 | 49%, 2,500, 38 | 72% and 13% stolen, 3,400, 72 | 291 |
| Other sequencer (4) | 17%, 500, 3 | 22%, 1,100, 6 | 17%, 800, 17 | 23%, 1,200, 28 | 41%, 1,800, 54 | 244 |
| Relay and 4 replicas (18; 72) | 36%, 700, 1 | 31%, 900, <1 | 20%, 400, 1 | 23%, 400, 2 | 34%, 600, 4 | 756 |
| Proxy (6; 12) | 33%, 2,700, 3 | 33%, 3,200, 2 | 24%, 1,700, 5 | 29%, 1,700, 9 | 47%, 2,200, 16 | 59 |
| Zone relay (3) | With feed relays | 25%, 2,300, 8 | 19%, 1,200, 22 | 29%, 2,000, 37 | 37%, 2,900, 67 | 211 |
| Storage group relay (0; 24) | | 34%, 3,600, 2 | 19%, 1,700, 6 | 21%, 1,800, 11 | 30%, 2,600, 20 | 199 |
| Feed relay of any tier (9; 141) | 20%, 1,500, 14 | 18%, 1,300, 9 | 18%, 1,100, 17 | 22%, 1,400, 28 | 31%, 2,000, 51 | 228 |
| Gateway (59; 393) | 24%, 1,100, 7 | 19%, 700, 3 | 25%, 1,000, 6 | 32%, 1,300, 11 | 43%, 1,700, 17 | 698 |

Scale 3 needs fewer packets than scale 1 because its tick is twice as long.

### Each role alone

[`folkring-role-driver`](../docs/benchmarking.md#one-role-of-a-large-cluster) gives one unsorted machine its synthetic load in the
650-server layout, without bursts or retries.

| Machine | Scale 10 | Scale 15 | Result at scale 15 |
|---|---|---|---|
| Leading sequencer | 58%, 5,200, 55 | 75%, 6,600, 82 | **At its limit:** the full transaction rate, but a p99 of 270 ms and 6,300 failures/s |
| Other sequencer | 45%, 1,800, 62 | 64% and 17% stolen, 2,500, 88 | **At its limit:** p99 lag 240 ms |
| Relay and 4 replicas | 29%, 900, 6 | 39%, 1,100, 10 | p99 lag 20 ms |
| Proxy | 35%, 2,200, 14 | 40%, 2,700, 22 | Request p99 70 ms |
| Zone relay | 42%, 3,300, 79 | 59%, 4,500, 119 | p99 lag 51 ms; a slower machine [saturated](role-limits.md) at scale 12 |
| Storage group relay | 29%, 1,800, 20 | 35%, 1,900, 30 | p99 lag 14 ms |
| Feed relay | 30%, 2,200, 55 | 40%, 2,800, 82 | p99 lag 119 ms |
| Gateway | 49%, 3,700, 22 | 64%, 4,000, 33 | p99 lag 32 ms |

## Faults and overload

Recovery ends at the start of 5 s in which every 250 ms has a clear efficiency of 0.9.

| Servers | Event | Effect |
|---|---|---|
| 650 | All processes start, over 20 s | Every node healthy within 24 s of the first start |
| 650 | `cluster status`, without load | 0.08 s |
| 650 | The leader's machine and 32 others lose power, at the rates of scale 3 with 60 million offers | No clearing for 0.96 s. **Recovery in 1.5 s** (limit 1 s); the earlier latency after 5 s. |
| 100 ‡ | `faults.toml`: power loss and partition of the leader's machine; power loss of a failure domain | Recovery in 0.38, 0.46 and 0.51 s |
| 100 ‡ | `faults.toml`: a paused gateway, the leader's slow disk, a one-way partition, a destroyed machine | No effect on clearing |
| 100 ‡ | `faults.toml`: power loss of all machines for 3 s | Recovery 5.0 s after that (limit 30) |
| 99 ‡ | The leader's machine and 5 others lose power within 2.8 s, at scale 3 | No clearing for 0.49 s. **Recovery in 1.9 s** (limit 1 s). Later seconds had a p99 of up to 0.7 s. |
| 100 | Five times the load, or eight times that of one fleet class, for 10 s | No request finally refused; cancel p99 171 ms |
| 100 | 150 fleets download the book at once | 22 s (limit 30), with a p99 of up to 150 ms per second meanwhile |

# Scale 20 on 340 servers

## Questions that only real machines can answer

1. Does scale 20 hold a p99 of 250 ms and a feed lag of 400 ms on one-core servers, and which role limits it?
2. Do more stripes bring scale 5 with 16 wants within 150 ms on 200 servers?
3. Is the base load on the largest cluster that we can have within 1.2 times its p99 on 100 servers?
4. After the first cluster: does the leader's queue prevent the elections? What does a one-core leader carry, and do sequencers with two cores carry scale 20?

We asked for 500 servers and 170 generators, but no cluster of more than 500 machines was available. So scale 20 ran on 340 servers with 155 or 160 generators of two cores. That is the
[derived write path](scale-twenty.md) in full: 66 write gateways without a stale filter, 33 proxies, 11 stripes, 9 cache partitions and 19 storage groups. Only the feed gateways are fewer, 95 instead of 222.

## The runs

Each is a single run of `folkring.toml` with its bursts, built with `--release`. The first ran on one cluster and the others on a second. Times are in ms and stall-free. No run had a violation or an unverified event.

| Code | Sequencers' cores | Scale | Seconds | p50 | p99; of all requests | Feed lag p99 | Clear efficiency | Refused | Elections |
|---|---|---|---|---|---|---|---|---|---|
| `63c583f4` | 1 | 20 | 120 | 248 | 3,064; 3,080 | 69,206 | 0.519 | 45% | 60 |
| With the leader's queue | 1 | 15 | 48 | 67 | 371; 371 | 401 | 0.998 | 0 | 2 handovers |
| With the leader's queue | 1 | 20 | 48 | 88 | **975**; 979 | 1,212 | 0.970 | 1.8% | 2 handovers |
| With the leader's queue | **2** | 20 | 120 | 74 | **196**; 207 | 424 | 0.996 | 0.04% | 0 |

The later build is `8e05d1ba` with the change of `a2d0af1d`, except that it limited a poll to 256 KiB of keys, about 14,000 candidates, instead of 16,384 candidates.

**One-core servers miss the target, because a burst exceeds the leader's core.** Between the bursts they hold scale 20 with a p99 of 110 to 190 ms in most seconds. With a second core on the five sequencers,
the p99 and the clear efficiency meet the target, and the feed lag misses it by 24 ms. Three of that run's 155 generators had a feed lag of 6 to 30 s, where the median one had 219 ms. It also had 14 s of failed
attempts at 31 gateways, with a worst second of 897 ms. One generator was 3 s behind then, but we did not establish the cause.

## The collapse

The first run held for 15 s, and never recovered from its first burst. Every new leader was silent for more than the longest timeout of 320 ms, and some noticed their deposition only 2 s later. A second run of
24 s with a small book collapsed from the start of its load. Its profile of the sequencers showed no idle time on the leader:

| Share of a saturated leader's samples | |
|---|---|
| The certifier: deciding, loading its window, and finding inherited terms | 35 to 45% |
| The tunnel and the kernel's packets | About 30% |
| The first write to the pages of a new window, after each election | 5 to 20% |

A turn of the event loop read up to 512 KiB from each of about 70 links, and certified all of it before it sent a heartbeat. The successor then received the same requests and those of the election. The proxies'
backlog window doubled in each round trip, and their timeout of 1 s repeated batches that were still in the sockets. The leaders certified about 175 million candidates for 55 million commits.

## The change

| Part | Why |
|---|---|
| The leader queues batches, and certifies 16,384 candidates per poll. | Heartbeats, acknowledgements and entries continue under any input. The queue ends with the term, so a deposed leader certifies none of it. |
| While a batch waits for more than 30 ms, the credits see a load of 100%. | The measured load follows after about a second. Writes then wait in the gateways, before their validation, so fewer losers reach the leader. |
| A batch that has waited for a quarter of `certify_timeout_ms` is refused. | Its validations would soon leave the window, and its proxy would send it again. |
| A proxy's backlog window does not grow while the leader reports a limit, and starts again when requests return. | In the simulator, with a capacity that falls to a fifth, the first half took the near-stops from 5 of 12 seeds to 1. |
| Without stale filters, a load exceeds the plan only at 1.5 times the planned requests (`c7a13f39`). | The planned load itself had counted as an overload, which kept a short tick from growing beyond 9 ms. We found this by reading. |

**These were measured together,** with two [other changes of the credits](faults-under-load.md), on other hosts than the collapse. The simulator charges CPU time per message and none per poll, so it does not show the long turns.

| Rejected | Why |
|---|---|
| End a turn of the event loop after a time | The followers' acknowledgements would wait for their link's turn behind the keys, and the leader would still not know its queue. |
| Limit each proxy's unanswered candidates to its credits | A path that becomes longer needs more than its credits for about 2 s, which the leases exist for. |
| Limit a poll by bytes | We built this first. Large offers have many bytes and cost little, and one recovery scenario with such offers then failed. |

## Where the time goes

This is the run with two-core sequencers.

| Stage, in ms and stall-free | p50 | p99 | Mean of the slowest 2% |
|---|---|---|---|
| `generator` | 0.4 | 2 | 5 |
| Waiting for a tick of 19 ms: `client_queue`, `tick` and `ordering` | 8.7, 4.0 and 4.9 | 22, 17 and 22 | 11, 8 and 7 |
| `client_network` | 3.3 | 18 | 9 |
| `admission` | 0.6 | 5 | 38 |
| `proxy_network` | 3.6 | 13 | 12 |
| `validation` | 9.1 | 57 | 45 |
| `leader_network` | 10.9 | 45 | 33 |
| `commit` | 3.1 | 9 | 6 |
| `durability` | 18.4 | 56 | 43 |
| A cleared loop | 74 | 196 | |
| The limit: four idle round trips of 1.7, half a tick and a sync | 17 | | |
| The same with the wide path's eight round trips | 24 | | |

| Median machine, in % of its cores | Computing | System calls | Network | Stolen; the worst machine | Idle | Run queue | Packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|
| Leader, with two cores | 15 | 3 | 18 | 0 | 64 | 5 | 4,200 | 31 |
| Log server (33) | 14 | 5 | 32 | 1; 17 | 45 | 18 | 4,200 | 26 |
| Proxy (33) | 16 | 3 | 21 | 0; 2 | 60 | 9 | 2,600 | 23 |
| Cache (18) | 15 | 4 | 25 | 0; 4 | 56 | 17 | 3,100 | 19 |
| Write gateway (66) | 12 | 2 | 15 | 0; 14 | 70 | 7 | 1,800 | 10 |
| Storage (57) | 24 | 6 | 18 | 0; 10 | 51 | 48 | 1,600 | 6 |
| Feed gateway (95) | 5 | 3 | 13 | 0; 36 | 76 | 6 | 1,300 | 30 |

The median is 4.4 times the limit, and three times that of this path. No machine used more than 1.6 GiB. The slowest loops waited in `admission`, `validation` and `durability` during the bursts, and the slowest storage machines were
89% busy. With one-core sequencers they waited in `leader_network`, which includes the leader's queue: 201 ms at scale 15. At scale 20 they waited 174 ms there, and 346 in `validation`, which includes the proxies' backlog.

## What stands in the way

**The leader needs 72% of one core at scale 20, so a burst of 1.5 times needs more than the core.** Half of that is the network. Our extrapolation had said 62%, and 78% in a burst. The leader's process takes
about 370 ns per candidate there, where the certifier's benchmark takes 170. A saturated leader also looks slow beside its followers, and hands over in the middle of a burst, which adds the new leader's start to the backlog.

We did not try a tick above 25 ms, which by the cost model saves 8% of the core at 40 ms. That would not cover a burst. The remedies are a second core on five machines, or partitioned certification, which we did not build.
We also did not run scale 20 with the stale filter or with faults.

## Stripes for 16 wants

Scale 5 with 16 wants [had missed](scale-ten.md#the-fourth-cluster) its target of 150 ms with three busy stripes. Our first comparison was lost, because we returned the cluster before the slow loading of that book had ended.
These two runs of 48 s followed each other on 200 other servers, with 55 generators and the build `a2d0af1d`.

| Stripes | p50 | p99; of all requests | Feed lag p99 | Clear efficiency | Tick | Log servers busy | Largest machine |
|---|---|---|---|---|---|---|---|
| Six | 42 | 140; 143 | 148 | 0.999 | 9 | 46% | 1.6 GiB |
| Three, the default | 45 | **148**; 149 | 162 | 0.999 | 11 | 56% | 1.6 GiB |

**Our guess was wrong.** Twice the stripes gain 5%, which is within the noise of one pair, because the tick shortens until another role is as busy. That role is the write gateway, at about 60% in both runs. The default stays.
It meets the target here by 2 ms and had missed it by 35, so the hosts decide more than the layout.

## Questions for the release's cluster

5. With the final code, is the base load on 410 servers within 1.2 times its p99 on 100 of them? The other 90 of the 500 machines are generators.
6. Does scale 10 on 200 still meet its target, and do the losses of the leader, a log server and a cache still cause refusals?
7. What do 100 servers carry within 125 ms, and what does `fault-matrix.toml` cost there?

# Faults and tails on 100 one-core servers

## Questions that one machine cannot answer

1. What is the p99 at scale 1 without the generators' own stalls, and are one-core generators better than those with four cores?
2. How long do followers hear nothing from a live leader? The election timeout must exceed that.
3. How long does clearing pause for each role's fault at peak load, and why does the return of a failure domain cost more than its loss?
4. Do the machine log's priority and the controller's moves change the tail?

Stalls and packet costs exist only on these machines, and 100 servers are the smallest cluster for which the targets are stated.

For a second cluster:

5. Do the cheap takeover and the compact feed keep their gains here, and what is now the highest scale within a p99 of 125 ms and a feed lag of 250 ms?
6. Do `faults.toml` and `gray-faults.toml` run whole without a violation?

## Method

Two clusters ran one after the other, each with 100 servers in three failure domains and 80 one-core generators. The second had noisier hosts, so compare only within a cluster. Builds are
`--profile dist`, except where marked, with a few additional log lines. *Old* is the servers of af3ef0f. Every figure is one run, and no history had a violation or an unverified event.
Every run is invalid by the rule for the send delay, so a p99 is given for all requests and then [without the generators' stalls](generator-stalls.md).

## Where the time goes

| Scale 1, in ms | Cluster | Seconds | p50 | p99 | Omitted | Elections | Map changes |
|---|---|---|---|---|---|---|---|
| Old | 1 | 45 | 22.3 | 68; 52 | 6% | 1 | 8 |
| First takeover and compact feed | 1 | 60 | 25.6 | 60; 50 | 6% | 1 | 12 |
| a3b60b1, after the fault matrix | 2 | 60 | 22.0 | 81; **48** | 9% | 0 | 9 |
| Old | 2 | 60 | 27.6 | 102; 65 | 12% | 3 | 12 |
| a3b60b1 | 2 | 60 | 22.8 | 99; **52** | 11% | 1 | 14 |
| One round trip to an idle server | 2 | | 2.0 | 11.5 | | | |
| One sync | 2 | | 0.2 | 3.0 | | | |
| Limit: two round trips and a sync | 2 | | 4.2 | | | | |
| Limit with packet costs: four round trips, half a tick of 7.8 and a sync | 2 | | **12.2** | | | | |

The elections of the new builds were handovers of a slow leader. Runs of one build differ by as much as these builds do, so no gain at scale 1 is established. `docs/scaling.md` has the stages of the third run.
Each cell below is a percentage of the median machine's core in that run.

| Role (machines) | Computing | System calls | Network | Stolen | Idle | Run queue | Disk | Packets/s |
|---|---|---|---|---|---|---|---|---|
| Leader | 10 | 5 | 36 | 1 | 47 | 16 | 7 | 3,500 |
| Follower (4) | 4 | 3 | 17 | 8 | 64 | 7 | 11 | 1,800 |
| Proxy (3) | 11 | 2 | 23 | 2 | 62 | 10 | 0 | 2,600 |
| Write gateway (18) | 10 | 3 | 29 | 2 | 55 | 14 | 0 | 3,500 |
| Storage (6) | 17 | 5 | 16 | 4 | 58 | 22 | 9 | 1,000 |
| Feed gateway (53) | 5 | 2 | 18 | 11 | 63 | 6 | 0 | 2,000 |
| Generator (80) | 14 | 6 | 23 | 9 | 47 | | 0 | 2,800 |

**What stands between 48 and 40 ms:** the slowest 2% of the stall-free loops spend 17 ms more than the mean in `client_network`, 4.5 in `durability` and 3.8 in `proxy_network`. `client_network` led in every
quiet run. It holds the stalls of write gateways, and those of generators that are shorter than 5 ms or later than the window. A second, connected gateway for late writes is the remedy that remains untried.

## How long a live leader is silent

Old servers logged each gap of 15 ms or more between the leader's messages. Cells count the gaps above each length.

| Gap in ms | 20 | 30 | 40 | 50 | 60 | 80 |
|---|---|---|---|---|---|---|
| Scale 1 for 45 s: at any follower | 52 | 10 | 2 | 2 | 1 | 1 |
| At three followers, before the same entry | 5 | 2 | 0 | 0 | 0 | 0 |
| 1.5 times that for 42 s, with a domain's return and a leader that lost up to 56% of its time: at any follower | 445 | 145 | 70 | 39 | 25 | 9 |
| At three followers | 54 | 12 | 8 | 4 | 2 | 0 |
| Stalls per minute in that run: the mean of 80 generators | 16 | 4.3 | | 0.6 | | 0.2 |
| The worst of them | 124 | 54 | | 19 | | 4 |

So a timeout near 50 ms is rarely wrong if it needs a majority. a3b60b1 had one needless takeover in each of two fault runs, of 178 and 82 s, and none in 120 quiet seconds or in 20 s of overload.

## Faults at 1.5 times the load

Cells are the gap in ms and the p99 of the worst second, for all requests. The old runs are `fault-matrix.toml` and a short variant on cluster 1, and that variant between the two runs of a3b60b1 on cluster 2.

| Fault | Old | First takeover | a3b60b1 |
|---|---|---|---|
| Leader paused | 420/483, 419/467, 389/465 | 102/146 | 103/137, 100/151 |
| Leader cut off | 390/432, 363/467 | 146/214 | 104/133, 88/147 |
| Leader loses power | 400/459, 380/463, 374/461 | 169/210 | 88/189, 77/132 |
| Proxy paused | 36/328, 7/291, 22/303 | 21/162 | 7/150, 15/195 |
| Domain without the leader | 20/831, 34/664, 49/532, 17/569 | 64/494, 36/483 | 14/287, 17/311, 35/297, 49/326, 44/301, 96/324, 44/324 |
| Domain with the leader | 490/1,393, 389/1,171, 444/979 | | 81/1,036, 101/1,065, 114/389, **1,479/2,441** |

- The first takeover doubled its timeout after takeovers that were right, which explains its second and third gaps.
- **A domain that holds the leader still causes refusals:** 12,869, 13,874, 90 and 100,786, against 200 to 800 and up to 10,000 timeouts before. These come from a run that lost a domain every 11 s, which the old servers did not repeat.
  The last fault came 0.15 s after a new voter had replaced a slow one. We inferred that the remaining quorum needed that voter, and that it was still behind. [A later entry](lost-leader-domain.md) reproduces that.
- **Returns** of a3b60b1 had 0, 7, 459 and 19,608 refusals in the first two runs, and 2, 4, 41, 0, 22, 2,397 and 320 in that one. The 19,608 followed a needless takeover 0.2 s after the return.
  [Another entry](domain-return.md) has the causes that were removed.
- A follower that is catching up calls a live leader overdue for as long as it lags, in one case for 21 s.

`faults.toml` and `gray-faults.toml` ran whole with 0fbd42b. Both met every recovery deadline, and missed the latency limits, with stall-free p99s of 86 and 59 ms. After all machines had lost power, clearing paused for 14.3 s,
3 s of which were the fault.

## More load

Both builds had a planned scale of 4, and ran for 30 s per scale.

| Scale | Old: p99 | Feed lag p99 | 0fbd42b: p99 | Feed lag p99 | Its median generator's feed lag |
|---|---|---|---|---|---|
| 2 | 129; 80 | 1,057; 177 | 133; 79 | 381; 147 | 101 |
| 3 | 140; 92 | 5,177; 750 | 140; 86 | 1,679; 251 | 105 |
| 4 | 173; 120 | 13,173; 4,817 | 199; 136 | 3,490; 713 | 166 |

The same few generators were 97% busy in every run, and their backlog sets the feed lag. The omission does not cover a saturated generator. The compact feed took the median feed gateway from 22 to 12 MB/s at scale 3,
but only from 25 to 24% of its core, because the packets remained.

So a3b60b1 then ran on the same servers with 30 generators of four cores. The median one lost 11 to 17% of its time, but none was saturated.

| Scale | p50 | p99 | Feed lag p99 | Omitted |
|---|---|---|---|---|
| 1 | 38 | 108; 96 | 128; 115 | 12% |
| 3 | 46 | **102**; 91 | **127**; 118 | 9% |
| 4 | 60 | 162; **110** | 188; **130** | 16% |

Scale 4 is thus within both limits without the stalls, and scale 5 was not run. The old servers did not run with these generators. Scale 1 was as slow as scale 3 on this layout, which we have not explained.
Use one-core generators at scale 1, and larger ones from scale 2 on.

## Changes that did not pay

**The machine log's priority.** One run of 240 s changed the scheduling policies on the storage machines every 5 s.

| Policy | Mean `durability` | Its p99 | Stall-free p99 | That of the median period |
|---|---|---|---|---|
| The default: a short time slice for the machine log | 2.44 | 9.3 | 49.9 | 48.1 |
| Replicas at `SCHED_IDLE` | 2.19 | 7.1 | 47.0 | 44.8 |
| Machine log at `SCHED_FIFO` | 2.47 | 9.4 | 50.9 | 50.1 |
| Both | 2.33 | 9.1 | 51.6 | 46.7 |

Real-time priority gains nothing, so the machine log already does not wait behind the replicas. The run queue of 22% is mostly the replicas' own. Idle replicas may gain 0.2 ms, probably because the network's tunnel then
runs sooner. That is within the noise, and would starve a replica that shares its core with a gateway, so nothing changed.

**No moves away from slow machines.** Three alternating pairs of 65 s, on a build without whole-program optimization:

| Moves | Map changes | p99 | Stall-free p99 |
|---|---|---|---|
| On | 8, 13, 13 | 84, 86, 89 | 65, 73, 64 |
| Off | 0 | 91, 92, 103 | 73, 72, 68 |

The moves help a little, so they stay. In another run, the loops within 0.2 s of a map change had a p99 of 63 ms against 49, which is 3.5% of the loops. We did not separate the moves of jobs from those of relays.

## Mistakes

- A new cluster once never elected a leader, as [before](faults-on-real-machines.md#not-measured). Its first hosts had run `machine --initialize` while the previous cluster with the same bundle still ran, so by the code they were refused as founders.
  `multi_host.py` ignored that answer. It now initializes after every host has joined, and no later restart failed.
- One partition missed the leader, which had handed over in the second after its selection. Two faults of a proxy had no effect, probably because its gateways had left it and the selection used the total CPU time.

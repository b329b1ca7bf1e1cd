# A skeleton of the wide write path

## Questions that one machine cannot answer

1. Does a path on which no machine handles the whole log carry scales 10 and 20, with their bursts of 15 and 30, on one-core servers? At what latency?
2. How thin must the leader's input be?
3. What does it cost if every acknowledgement waits for all storage groups instead of the touched ones?
4. Could the same path serve scale 1?

The graph for scale 30 needs 193 servers, so the cluster has 200, and 20 client machines.

## Method

The graph is `wide` in [`topologies.py`](../experiments/wide-skeleton/topologies.py), run by `dataflow.c` on real sockets and disks. It has the byte rates and estimated CPU costs of the design, and 20 s of constant load.
It has no book, no feed tree, no flow control, and **no way to leave a slow machine**. Its CPU work is timed by the wall clock, so a stall shortens that work. Cells are p50/p99 in ms of single runs.

Scales 20 and 30 use 168 servers: 50 gateways with a proxy each, 15 caches, 8 stripes, 22 storage groups, 6 collectors, 4 sequencers and 3 feed sinks. Scales 10 and 15 use 109.

## Results

| Series | Variant | Scale 10 | 15 | 20 | 30 |
|---|---|---|---|---|---|
| 1: machines in arbitrary order, 193 servers for 20 and 30 | Wide, every log server reports to the leader | 133/422 | 154/592 | 307/1,900 | 546/2,100 |
| 2: the worst 30 left out, by the previous minutes' stolen time | The same | | | 121/530 | |
| | **Each stripe merges its reports** | 57/332 | 71/417 | 102/287 | 134/770 |
| | That, waiting for a third of the storage groups | 54/320 | | 84/221 | 102/549 |
| | Merged reports, with the leader's input of the striped experiment | | | | 182/449; leader 98% busy |
| | Stripes with whole caches and collectors (`striped`) | 64/1,700 | | | |
| | Inline log (`flat`) | 87/340; a follower 96% busy | | | |

Series 3 ran scale 20 three times per variant, in turn, with a new order of machines. One log server lost 63 to 71% of its time in most of the first two passes, and one client machine 60% in the last five runs.

| Variant | Pass 1 | Pass 2 | Pass 3, without that slow log server |
|---|---|---|---|
| Merged reports | 144/1,600 | 113/1,000 | 75/263 |
| Every lookup goes to two caches, with 15 more of them | 140/3,800 | 138/1,000 | **66/130** |
| Storage syncs each stripe's part without waiting for the others | 79/699 | 87/1,000 | 75/336 |
| That, waiting for a third of the storage groups | 85/543 | 87/358 | 63/271 |

## Answers

1. **The path carries scale 30 without collapsing, and 66/130 ms is the best seen at scale 20.** Slow machines decide everything else. One slow log server among 24 raised the median by half or more, because its zone and its stripe's
   keys waited for it. Removing the barrier across stripes took most of that back at the median, but the skeleton ignores dependencies between stripes, so those rows are optimistic.
2. With 25 bytes and 100 ns per candidate, the leader was 43 to 50% busy at scale 20 on a good machine, with 2,500 packets/s and 29 MB/s. With 33 bytes and 500 ns it saturated at scale 30.
3. Waiting for all groups cost up to 30% at the median. At scales 20 and 30 it raised the p99 by 24 to 180%.
4. No. At scale 1 the wide path had 44/202 against 20/68 for the inline one.

## How machines become slow

These figures are the stolen share of each machine's runnable time, in intervals of 16 s, for 165 busy machines in series 3.

- The median is 6%, the 90th percentile 32%, and the 99th 62%. At any time, 8.5% of the machines lose more than 35%.
- Of those, 55% are still that slow after 31 s, 29% after two minutes, and 9% after four.
- A machine below 10% is above 35% two minutes later with a probability of 5%. The leader of series 2 was the best of 220 by its record, and then lost up to 33%.

## Wrong guesses

- **That choosing good machines once is enough.** It removes the collapses of series 1, but the ranking is stale within minutes.
- **That packets equal messages.** A link that carries data in one direction also carries an acknowledgement for nearly each message. The leader had 4,800 to 6,000 packets/s until the stripes merged their reports.

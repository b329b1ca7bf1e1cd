# Downloading the book in parts

## Problem

On 100 one-core servers at scale 1, 150 simultaneous downloads took up to 44 s with one storage group and 35 s with two. The limit is 30 s, for 300.
The gateways already [shared each page](feed-and-snapshot-fan-out.md#snapshots-on-many-gateways), so we looked for the limit in those runs' counters and load samples.

| Observation, with one group | What it shows |
|---|---|
| Shards served about 2,000 pages, or 4 books | The sharing worked. The downloads began within 5 s, which is three or four revisions. |
| Gateways fetched 47,493 pages from each other, or 93 books | Each is sent and received, so the exchange moved more bytes through the gateways than the 150 downloads did. |
| A storage machine sent about 8 MB/s, of a paced minimum of 20 | The background budget was not the limit. Twice the storage machines lowered the median only from 31 to 27 s. |
| The median feed gateway was 36 to 51% busy, and the worst lost 60% of its time to the host | No role was saturated, but some machines were. |
| The p90 of the downloads was only 5% above their median | All of them waited for the same thing. |

*Wrong guess:* that the three storage machines were too few. Our reading is that downloads were bound by latency. A gateway had six pages in flight
and sent them in order. Every download needed pages from the slowest gateways, and each owner sent its page to dozens of peers at once.

## Options

The figures are derived for 300 downloads, 56 gateways, three revisions per gateway, 150 MB per book and 6 ms of CPU per MB.

| Option | Books through a gateway | Added load over 20 s | Clients of a slow gateway |
|---|---|---|---|
| More pages in flight, in any order | 11.4, and 17 on the gateway that most clients happen to choose | 51 to 77% | Stay there |
| Pages through the relay tree | 8.4 to 14, and about 20 through each relay | 38 to 63%, and it delays every feed below a relay | Stay there |
| Clients request each slot range from its own gateway (chosen) | 5.4 on each | 24% | Move one part |

The API already had slot ranges and exact revisions, so the chosen design is almost only a client. It costs a TLS handshake per part, and the memory of four
parts. A part is buffered because its chunks differ between replicas, so a second attempt could not continue the first. A broken stream
no longer restarts the whole download. The exchange between gateways stays for other clients, and now sends pages as they complete.

Three details followed on paper, and none was measured alone.

- **Pacing.** A gateway allowed each stream 20 s, so fourteen rounds of parts could have outlasted the revision. A part now gets its share of that time.
- **Shard queues.** All gateways now read at once. With six reads each, the queue of a replica would exceed the 200 ms after which it stops pacing.
  A gateway of a wide cluster therefore has only two in flight.
- **No timeout before the first part.** While the caches are cold, every part is slow, and moving one would only make the shards read it twice.

## Measurements

There were 24 local machines with 15 gateways, at scale 0.1, with 100 downloads. The host had a load average near 75, so trust the counts more than the
times. Each row is one run.

| Version | Pages from shards | Pages between gateways | Median download | Slowest |
|---|---|---|---|---|
| 8d41cbc | 1,536 | 9,216 | 8.7 s | 16.6 s |
| In parts | 1,673 | 0 | 10.4 s | 12.5 s |
| In parts, with one gateway limited to 20 Mbit/s | 1,626 | 0 | 8.6 s | 10.2 s |

The limited gateway would have needed more than a minute for an equal share of whole downloads (derived).

One run on 100 one-core servers at scale 1 had two storage groups and 24 generators. The earlier run had ten generators and other machines, and the servers'
code differs in more than this change.

| | Before | In parts |
|---|---|---|
| Downloads | 150 | 300 |
| Median; slowest | 27 s; 35 s | 16.5 s; **19.1 s** |
| Pages between gateways | About 47,000, in the run with one group | 0 |
| Load of the median feed gateway | 39 to 50% | 46 to 60% |

During the downloads, the cleared p99 of the median second was 37 ms, against about 31 ms before and after. Five of those 21 seconds exceeded 1.5 times the quiet
value, and the worst had 74 ms. We did not find their cause; the busiest generator was saturated then. The gateways were above the target of background work, so the pacing
deadline set the duration. It was 15 s in all runs of the new design above. We then raised it to 20 s, which should lower the gateways' load to about 52% and end the
last download after about 25 s (derived). A part now moves after three instead of four times the median, so that its timeout stays the same.

# Sending the book to hundreds of fleets

Each of 300 fleets receives every change, and all may download the book at once. The work per fleet must be a socket
write and nothing else.

Figures are the CPU time of one gateway process from `cargo bench -p folkring --bench gateway`, with a release server
on 8 cores at a load average near 75, on loopback without TLS.

## Shared bytes

tonic's server encodes each message into a buffer per stream. The gateway instead frames gRPC messages itself and gives
hyper the same `Bytes` for every stream. The variant with tonic's server was not built. Packed columns with id and
version differences take 22.7 bytes per single-want post; a fill or cancel omits the terms.

## Feed

Subscribers pull from one ring, so a stalled one has no queue. The first plan ended a subscriber that fell off the ring
with an error of its own. Its client would only have resumed at the same position, from the log, so the gateway now
does that itself and fails only once the log has dropped the position.

| Subscribers | CPU per change, at up to 25,000 posts/s (two runs of different builds) |
|---|---|
| 0 | 1.6, 1.2 us |
| 1 | 1.9, 1.5 us |
| 100, one frame per 10 ms | 8.1 us (half in the kernel), 4.5 us |

The cost is per frame, so the frame interval grows with the subscribers: 0.1 ms each on loopback and 1 ms each between
machines, up to 25 ms. The second value is derived from the cost of a message between machines, not tuned.

The generated JSON serializer writes `"wants": []` for a fill. A client that merges events into its offers would lose
their alternatives, so server-sent events have a serializer of their own.

## Following the log at scale 10

Every gateway receives 330,000 transactions/s on one core. `log_benchmark` (an example of `folkring-protocol`) uses
uniformly drawn offers and a filter of 256 MiB. Medians of five passes on a quiet EPYC core, in ns per transaction; the
earlier variants ran in the same process:

| Change, cumulative | Decoding alone | With the stale filter | With feed frames | Both, in cores |
|---|---|---|---|---|
| None: serde, and prost for frames | 193 | 446 | 405 | 0.28 |
| Decode in place, varints eight bytes at a time | 58 | 248 | 290 | 0.18 |
| Prefetch the filter's entries, 64 at a time | | 199 | | 0.16 |
| Write the columns as bytes, without building offers | | | 144 | 0.11 |
| Without a subscriber, keep the batch and encode it on first use | | | none | 0.07 |

The same decoder as an iterator takes 97 ns, because it moves each transaction. Prefetching gained far less than we
expected. The remaining 80 ns per entry is probably address translation, since huge pages are off; that was not tested.
One decoding for both consumers would save 0.02 core but move the frames onto the event loop, so we left it.

Receiving the log is not included. At 100 bytes per transaction and 3.2 ns per byte it is another 0.11 core (derived).
Memory is bounded by the filter (256 MiB), the ring (256 MiB, plus frames encoded later) and snapshot pages (192 MiB).
The filter has four times its default size from 300 machines on, because at scale 10 the default remembers only
about 2 s of changes (derived), which is the median age of the slower fleets' snapshots.

With 64 wants per offer, 300 feeds lagged by 6,652 ms at p99 in one run and 127 ms in another of the same code, but 30
feeds by only 13 ms. So the limit is the volume, not the encoding. After these changes and the generator's, one run gave 63 ms.

## Snapshots on one gateway

A fleet subscribes first, so its snapshot must be at least as new as its feed position. Under load no running download
is new enough, and a plain cache would never be shared. Downloads therefore wait for a shared revision, of which
there is one every 2 s. One chunk is released per scheduler round, so that the event loop does not wait behind every socket. The
gain of that pacing alone was not measured.

One million offers, three alternating runs:

| Client's HTTP/2 frame size | CPU per offer, 1 download | Per offer and download, 100 downloads | Time for all 100 |
|---|---|---|---|
| 16 KiB (default) | 0.62, 0.59, 0.66 us | 0.036, 0.037, 0.040 us | 10.7, 10.9, 11.3 s |
| 1 MiB | 0.55, 0.64, 0.50 us | 0.027, 0.017, 0.027 us | 8.2, 4.8, 7.3 s |

h2 makes one system call per frame, so the Rust client accepted 1 MiB, until that [broke slow links](bugs/slow-link-keepalive.md). With sharing, 100 downloads cost as much as
three to five separate ones. Posts through the same gateway had a p99 of 39-61 ms during 100 downloads and 45-63 ms
during one. The machine's load dominates both, so this excludes only a large disturbance.

## Snapshots on many gateways

On 100 one-core machines, 150 downloads took 103 s and doubled the clearing latency. With two or three downloads per
gateway there was little to share, so 12 storage machines scanned the book for nearly every fleet, and each gateway
decoded and encoded every offer again.

Shards now write the final encoding, and client references are a suffix that a gateway cuts off for solvers. All
gateways share the revision of the first log entry in each 2 s, so they agree without a message. That leaves the
question of who makes the copies. For 300 fleets, 65 gateways and about two revisions per gateway (derived, not built):

| Cache at | Copies of the book that the busiest machine sends | Is that machine needed by other requests? |
|---|---|---|
| 12 storage machines | 11 | By a third of all validations |
| 9 feed relays | 14 | By the feeds and filters of seven gateways |
| The gateways, each owning some pages | 2, besides 4.6 to its fleets | Only by its own clients |

A copy is about 150 MB, or 0.75 s of such a core. We had planned the relays, but this arithmetic chose the gateways. They form
groups of at most 33, which bounds their connections. Sending is paced to 25 MB/s per gateway (at first 40), but never beyond 20 s per
download: at scale 10 a fixed rate would outlast the revision. Both values are derived, not tuned.

One run with 12 local machines and 4 shards on 32 cores, scale 1, all 300 fleets starting within 5 s, and no pacing, as always on loopback:
the last download ended after 19.7 s. Shards served 1,796 pages, or 3.5 books, and peers 6,143. The cleared p99 of
single seconds stayed at 12 to 27 ms. Feed lag p99 was 1.5 s; the generator received about 2 GB/s on the threads
that also read the feeds, but we did not confirm that as the cause.

On 100 one-core machines, 300 downloads then took 32.9 s, and the cleared p99 rose from 60 to 220 ms. All gateways read the
ranges in the same order, so an owner had to send a page of about 290 KB to 32 peers at once. Each gateway now starts at
its own offset. We did not confirm this cause by a profile.

One run of that version had 24 hosts with TLS on loopback, one core each, and five fleets per gateway. The median download
took 21 s, as paced, and the cleared p99 of single seconds rose from about 19 to 27 ms. The slowest download took 41 s, and
p99 reached 213 ms late in the run. Clients lost connections in that run, and a broken download starts again from its first page.

## Rates that follow the load

The fixed rate of downloads is now a share of the gateway's core (`clearing-first.md`). The frame interval had a similar fault: 1 ms per subscriber
between machines delayed the frames of a gateway with six subscribers and an idle core, and subscribers that never read counted too. The gateway now
counts the writes that the last frame caused, and adjusts the time per write, between 0.1 and 1 ms, until its load is 55%. That is above the target
of background work, so downloads slow down first. An interval that depended on the load alone would delay a single subscriber by 25 ms on a
machine that is busy for other reasons.

In a model with 150 us per write and a quarter of the core for other work, 6 subscribers get a frame per entry, and 38 (300 on 8 gateways) get one
every 17 to 20 ms. This is a unit test, not a measurement.

# A compact feed

## Problem

Each of 300 fleets receives every change, at 13.7 bytes each. More than half of a large cluster only sent the feed, and its bytes ended the last
series on 100 servers. The targets were 7.5 bytes per change on `folkring.toml` and 9 with real prices, and 13 bytes per offer of a snapshot, or 25 for real
barter offers. Decoding was not to become slower, a frame had to be decodable without the book, and no table trained on the generator's values could be shipped.

## Method

We recorded `folkring bench folkring.toml --feed-count 1 --history FILE` at scale 1, and at scale 0.5 with `--want-count 16`. The end of each recording was cut into
frames of a fixed number of transactions; scale 1 has 34 per ms. Snapshots are the open offers of 64 slots, in chunks of 2,048 wants, as a shard cuts them.

The generator has few distinct values, so two public data sets replaced them. They are not in the repository.

- **Auction:** the large test instance of gnosis/dex-open-solver. Each post takes the goods, quantity and limits of a random order. That a partial fill takes up to
  half of the remainder, and that an edit moves a limit by up to 5%, are our assumptions.
- **Barter:** `samples/ask.txt` of chrisokasaki/TradeMaximizer, with 542 offers of 20 wants on average.

Sizes exclude the gRPC message around a frame, which has about 30 bytes in both encodings. Times are the least of nine passes on one EPYC core at a load average of 25.
Equal runs differed by up to 40%, so compare the two times of one cell only.

## Options

The plan was to drop what is implied and let Zstandard do the rest. That missed the target at the frame sizes that occur. Bytes per entry; the sizes of the
rows that were not built are computed from the values, without framing:

| Encoding | 1 ms | 5 ms | 20 ms | Auction, 5 ms | Snapshot | 16 wants, 5 ms | Barter |
|---|---|---|---|---|---|---|---|
| `OfferColumns` | 14.2 | 13.8 | 13.7 | 14.3 | 27.6 | 48.4 | 88.8 |
| That with Zstandard 1 alone | 11.2 | 9.5 | 8.9 | 10.5 | 15.5 | 9.9 | 17.3 |
| Varints without the implied fields, alone | 10.6 | 10.6 | 10.6 | 10.2 | 19.0 | 45.7 | 63.5 |
| Both | 9.6 | 8.5 | 8.0 | 9.5 | 12.5 | 8.9 | 15.0 |
| Both, but ages, slots and member ids bit-packed outside Zstandard | 8.7 | 7.6 | 7.2 | 8.8 | 11.6 | 8.1 | 16.3 |
| No Zstandard: every column bit-packed with up to eight widths | 8.2 | 7.9 | 7.9 | 8.8 | 13.0 | 28.7 | 29.4 |
| Plus a dictionary of all distinct values, where it is smaller | 7.5 | 6.7 | 6.5 | 8.4 | 10.8 | 15.1 | 28.0 |
| Plus a dictionary of the values that occur three times, instead | 7.4 | 6.6 | 6.4 | 8.4 | 9.9 | 15.4 | 28.6 |
| **Built: that with four widths, and Zstandard for lists of wants** | **7.7** | **6.7** | **6.4** | **8.6** | **10.0** | **7.6** | **17.2** |

- **Zstandard is weak on a small frame.** It has one Huffman table for the bytes of all columns, and a match costs more than the two-byte value that it replaces.
  A frame for each column was no better, because the tables cost too much.
- **Bit-packing is weak on lists.** One trader's offers repeat the same alternatives, which only a search for runs finds. So the encoder tries Zstandard on the three want
  columns once a block has 32 more wants than offers, and keeps the smaller result.
- **Huffman tables that the cluster learns** reached 6.2 bytes at 5 ms and 7.8 on the auction in an earlier prototype. That is 7 and 10% less. We did not build them, because a frame would
  depend on a table that every gateway and subscriber must have in the right version.
- **Coding against the subscriber's replica** reached 4.5 in that prototype. It excludes filtered subscribers, and gateways have no book.

Half of what remains names the offer. In a frame of 5 ms, ages take 2.3 bytes per change, slots 1.1, member ids 0.8, limits 1.0, tags 0.5, goods 0.5, filled quantities 0.4 and
quantities 0.2. Ages grow by a bit whenever the book's age or the rate doubles, so expect about 0.4 bytes more at scale 10.

## Result

Each cell has `OfferColumns` first.

| Input | Entries per block | Bytes | Encoding, ns | Decoding, ns |
|---|---|---|---|---|
| One transaction | 2 | 26.7; 20.5 | 138; 266 | 166; **197** |
| Eight transactions | 15 | 15.8; 10.2 | 61; 264 | 89; 73 |
| 1 ms | 66 | 14.2; **7.7** | 40; 161 | 64; 44 |
| 5 ms | 329 | 13.8; 6.7 | 35; 103 | 54; 33 |
| 20 ms | 1,317 | 13.7; 6.4 | 32; 89 | 52; 30 |
| Auction, 1 ms | 66 | 14.7; **9.2** | 47; 176 | 72; 41 |
| Auction, 5 ms | 329 | 14.3; 8.6 | 30; 142 | 62; 32 |
| Auction, 20 ms | 1,317 | 14.2; 8.4 | 33; 102 | 59; 29 |
| 16 generated wants, 5 ms | 331 | 48.4; 7.6 | 103; 415 | 134; 104 |
| Posts and edits with random barter offers' terms, 5 ms | 329 | 33.2; 12.0 | 69; 203 | 107; 63 |
| Snapshot | 2,044 | 27.6; 10.0 | 54; 140 | 80; 45 |
| Snapshot of the auction's terms | 2,044 | 26.4; 11.4 | 46; 132 | 94; 49 |
| Snapshot with 16 generated wants | 128 | 147.5; 12.5 | 251; 1,038 | 350; 260 |
| Barter, in the order of the posts | 542 | 88.8; 17.2 | 122; 442 | 395; 198 |
| Barter, in the order of the slots | 90 | 91.1; **27.2** | 123; 589 | 378; 203 |
| Barter, one chunk per eight slots | 2 | 109.4; **45.5** | 317; 1,665 | 595; 367 |

The bold figures miss a target.

- **Frames of 1 ms** miss by 3%. A gateway sends such frames only to about ten subscribers or fewer, where bytes do not matter.
- **The generator's 16 wants are nearly the same in every offer,** so 7.6 flatters the encoding. Expect the 12.0 of the barter terms.
- **Barter offers in slot order** lose their neighbours with the same list, because that file gives each offer a member of its own. The goods alone then take 22 bytes.
- **A small book** has few offers per chunk. The gateway therefore merges ranges of fewer than 64 offers, and sorts them by id. After an import of the barter file, one stream has 20.7
  bytes per offer with its gRPC framing, against 89. The clients download in 33 parts, which gives **32.0**.
- **Encoding is three to four times slower.** It happens once per gateway, and a byte costs each subscriber's gateway about 6 ns on a small machine. So the encoding pays from the
  second subscriber on. Its profile is flat: two fifths go to the dictionaries and minima, and a quarter each to the columns and the bits.
- A subscriber with a filter costs its gateway a decoding and an encoding per frame, now about 130 instead of 90 ns per change. One that requests `OfferColumns` shares the converted
  frames, but each such download converts every offer, at about 100 ns. Before, it shared the shards' bytes.

## What compression broke

Three places had used bytes as a measure of work, and no test of the product's behaviour noticed. A shard charged its background budget 10 ns per byte of a chunk, a page ended
at 2 MiB, and a step had no limit but a setting. They now count offers and wants. Three tests had made large frames from constant limits. One failed, and two passed without
reaching the slow transfer that they are about. They now use random limits.

## Hostile blocks

A value can take no bits, so the size of a block does not bound its content. A block is limited to 2^19 entries and wants, which keeps the decoder's buffers below about 150 MiB.
Every length is known before a Zstandard frame is opened, and the library decompresses into a slice of that length.

The first decoder panicked on a tag that announced a want count but no terms. We found that by reading; the mutation test needs more than its 400 default cases to find it, and does within 30,000.
The final decoder passed 300,000 round trips and 100 mutations of each of 300,000 blocks.

## Feeds that share a gateway with writes

A frame woke all subscribers at once. The runtime runs tasks in the order of their wakeups, so a request or a result then waited for hundreds of socket writes. The publisher now
wakes eight subscribers and yields, which lets the runtime poll the sockets.

Three local machines on 32 quiet cores ran `folkring.toml` at scale 1 with 600,000 offers for 7 s. Each cell is the range of three alternating runs, in ms.

| Feeds | Variant | Cleared p99 | p99 between client and gateway | Feed lag p99 | Gateway cores |
|---|---|---|---|---|---|
| 300 | Before | 4.5-5.4 | 1.4-1.8 | 15-16 | 5.6-5.8 |
| 300 | Both changes | 4.1-4.8 | 1.1-1.2 | 15-16 | 5.6-5.7 |
| 2,000 | Before | 15.1-17.5 | 10.2-11.9 | 43-47 | 7.9-8.3 |
| 2,000 | The compact encoding alone | 7.7-7.9 | 4.0-4.8 | 34-35 | 6.3-6.4 |
| 2,000 | Eight wakeups per round alone | 7.2-7.7 | 1.5-1.8 | 45-54 | 7.9-8.1 |
| 2,000 | **Both** | **6.2-7.1** | 1.1-1.3 | 37-40 | 6.9-7.0 |
| 2,000 | Both, with two wakeups per round | 6.9-7.9 | 1.2-1.4 | 47-50 | 7.3-7.4 |

The rounds cost 3 ms of feed lag and a tenth more CPU time. We did not reproduce the p99 of 146 ms that had been reported for 2,000 feeds.

## Where to encode

This section is the state before [frame relays](frame-relays.md), which built it for clusters with stripes.

A frame could be encoded once, at a feed relay, and gateways could forward it. We measured what that would save, and left it for the change that lets gateways stop following the log.
At scale 10, `log_benchmark` and the [cost model](capacity-model.md) give these shares of a feed gateway's core:

| Work | Now | With forwarded frames |
|---|---|---|
| Receiving 11 MB/s of the log's projection, or 4.3 MB/s of frames | 0.066 | 0.026 |
| The stale filter | 0.043 | 0 |
| Decoding the log and encoding frames | 0.059 | 0 |
| Each subscriber, which cost 0.062 with `OfferColumns` | 0.034 | 0.034 |

With a burst of 1.5 times, 300 fleets then need about 25 instead of 41 feed gateways at scale 10, and 17 instead of 25 at scale 7. But the layout of 100 servers already has 32 at scale 6, with
its whole reserve, so forwarding would free machines that no other job is waiting for. And it has these costs:

- A gateway without the log has no stale filter. Clients that do not read the list of write gateways, such as those behind a load balancer, would send five times as many proposals to the proxies.
  So the gateway must choose its stream by its traffic, and change it without a gap.
- Write gateways and feed gateways share relays and exchange jobs, so a relay needs both forms.
- The console's recent loops and the simulator's evidence of committed entries come from the projection.

The encoding is ready for it. A block depends on nothing else, its private part is a suffix, and a gateway already forwards and converts blocks that shards have encoded.

The cost model now charges a subscriber 0.5 instead of 1.1 MB/s per scale, and a gateway 0.005 cores for the encoding. The overcommit factor falls from 1.10 to 1 for 100 servers at scale 6, from 1.22 to 1.10
for 50 at scale 3, and from 1.46 to 1.40 for 25 at scale 1.

## The download as JSON

`GET /v1/snapshot` delivered 53,000 offers/s beside scale 1, so the revision of a book of 6 million expired during the download. On a busy machine, background work gets a tenth of
one core. A page took 1.05 us per offer on the gateway's response threads, mostly in the generated serializer, and therefore 10 us with its pauses.

A writer for this one message takes the response threads to 0.36 us per offer, and the whole gateway from 1.8 to 1.0. The budget of those threads now also grows with the gateway's
connection threads, as that of streams did. The two were not timed apart. These are single runs beside scale 1 with one feed, on 32 shared cores at a load average of 20 to 50:

| Offers/s | Before | After |
|---|---|---|
| Pages of 10,000, first 4 s | 53,000 | 136,000 |
| The same, parsed by Python's `json` | 27,000 | 66,000 |
| Pages of 1,000, the default, first 4 s | 29,000 | 51,000 |
| All 6 million offers in pages of 10,000, unparsed | 109,000, in 55 s | 153,000, in 39 s |

The first extrapolation was wrong: the old download did finish, because a revision that is getting old gets four times the budget. But the problem remains for the default page size, and for
a client that parses slowly. A page waits in turn for the leader, for each step of one shard, and for the encoding. Reading the next page ahead would hide the shards' part, about 4 us per offer. Only
a lease on the revision would make a download independent of its speed, and that costs every replica the old versions. That last claim was wrong: see [paged downloads](paged-downloads.md).

## Not done: fixed-size rows in the proxy's cache

`cache_benchmark 10 huge-pages` took 284 ns per change on a busy host, against a target of 90. The cache already prefetches in groups. Applying a group takes a third of the time, decoding and compaction
a seventh each, and insertion another seventh, so no local change comes near the target. It needs the new layout, with an overflow area for the 95% of barter offers that have several wants.

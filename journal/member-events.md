# A member's events

A back end that shows a member its offers had to poll, or to follow the whole feed, which a member's token may not read. The goal was 10,000 streams on one gateway within 500 MB, with events as early as on the feed.

## Finding the member of a change

A fill, cancel or expiry in the log names only the offer.

| Option | Against |
|---|---|
| Add the member to each change in the log | Bytes and CPU for every loop, also without any stream |
| Each stream filters the feed | 10,000 streams would each visit every frame |
| Each stream polls its shard | Late, and 10,000 reads per interval |
| **One dispatcher with the open offers of the subscribed members** | A stream begins with a listing of its member's offers |

The dispatcher visits each frame once, and wakes only the streams that it concerns. It runs only while there is a stream. A stream that begins in the past, or has not been read for 2 s, lists the member's open offers at its position and reads the frames
on its own until it is current. A slow reader therefore holds no queue. Those frames are shared, and each has a lazily built index of its members and offers, so that many streams which reconnect at once do not each decode it.

A feed position outlasts a restart of the shards, but their old revisions do not. The stream then derives the offers that were open at its position from the member's open and closed ones.

## Limits

A gateway had a limit of 10,000 connections, which the streams alone would have used. It is now 24,000, and less if the process may open fewer files. The Rust client spreads its streams over connections of 512.

## Measurements

`benchmarks/member_streams.py` held 10,000 streams, each on its own HTTP/1.1 connection, on one gateway of a local cluster. The host was shared and saturated. The delay is from a post's event on the feed to that on its member's stream, at the same gateway.

| | All open after | Gateway before | Gateway's peak | Cores | Delay p50 | p99 |
|---|---|---|---|---|---|---|
| Idle cluster | 1.5 s | 23 MB | 242 MB | 0.35 | 0.03 ms | 3.7 ms |
| Idle cluster, TLS | 14 s | 25 MB | 424 MB | 0.59 | 0.06 ms | 1.7 ms |
| `folkring bench` at scale 0.1 with 100,000 members, 6,700 events/s in the streams | 3.3 s | 152 MB | 416 MB | 1.02, with the load | -1.5 ms | 3.5 ms |

A stream costs 22 KB, or 40 KB with TLS. The idle CPU time is that of 10,000 progress events per second and of the probe's posts. A busy gateway with 10,000 TLS connections would thus exceed 500 MB; HTTP/2 avoids a connection for each stream, but we have not measured it.

We later measured TLS beside scale 0.1 with 100,000 members, on a host with a load average of 60. The gateway grew from 70 to **836 MB**, far above that estimate. Each TLS connection
had a pipe with two copy buffers, which only HTTP/2 needs, and each connection's task had room for every way of serving it. Without both, the peak was **417 MB**, in a run twice as long. These are single runs,
and the two changes were not measured apart. A gateway's own memory grows with the load, so at scale 1 the sum may still exceed 500 MB.

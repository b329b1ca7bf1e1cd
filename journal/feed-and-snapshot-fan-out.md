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

## Snapshots

A fleet subscribes first, so its snapshot must be at least as new as its feed position. Under load no running download
is new enough, and a plain cache would never be shared. Downloads therefore start in groups, at most every 2 s while
another runs. One chunk is released per scheduler round, so that the event loop does not wait behind every socket. The
gain of that pacing alone was not measured.

One million offers, three alternating runs:

| Client's HTTP/2 frame size | CPU per offer, 1 download | Per offer and download, 100 downloads | Time for all 100 |
|---|---|---|---|
| 16 KiB (default) | 0.62, 0.59, 0.66 us | 0.036, 0.037, 0.040 us | 10.7, 10.9, 11.3 s |
| 1 MiB | 0.55, 0.64, 0.50 us | 0.027, 0.017, 0.027 us | 8.2, 4.8, 7.3 s |

h2 makes one system call per frame, so the Rust client now accepts 1 MiB. With sharing, 100 downloads cost as much as
three to five separate ones. Posts through the same gateway had a p99 of 39-61 ms during 100 downloads and 45-63 ms
during one. The machine's load dominates both, so this excludes only a large disturbance.

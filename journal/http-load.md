# Load over HTTP

## Problem

`folkring bench --http` had a cleared p99 of 59 ms at scale 1 on 18 cores, and cleared fewer loops at twice the rates than at the base rates.

## Where the time went

At scale 0.3, a call cost the gateway's connection threads about 70 us, and the generator's link threads nearly as much. The gateway's profile is flat: 40% kernel, 14% allocator, 12% hyper,
6% the runtime, 5% each for JSON and our code, and 4% axum. A route that bypasses axum might gain a tenth, so we did not build it.

The generator queued calls behind 256 connections for up to 5 s. Once its link threads were saturated, every proposal was stale before it was sent. So the collapse was mostly **the generator's**.
It now writes to plain connections, which halved the link threads' share of the profile. A call takes an idle connection or opens one, and beyond 512 per worker and gateway it counts as refused.

## Result

These are single runs of 6 s on 32 quiet cores, with 600,000 offers and 300 feeds. That small book clears 6,600 loops/s through gRPC. The gateway was unchanged, and the old generator did not run on this host.

| Rates | Loops/s | Cleared p99 | Feed lag p99 | Refused | The gateways' connection threads |
|---|---|---|---|---|---|
| 1 | 6,528 | 10 ms | 20 ms | 0 | 8.6 cores |
| 2 | 11,137 | 33 ms | 76 ms | 0 | 11.6 |
| 4, an invalid run | 8,613 | 506 ms | 827 ms | 49% | 11.7 |

At four times the rates, the gateways and the generator are saturated, and clearing falls to 77% of its peak. Part of that is the gateway's: a frame woke eight subscribers per round of a
runtime whose rounds now took tens of milliseconds, so the solvers' books were stale. A fan-out now wakes all remaining subscribers after 25 ms. **We have not measured that change.** HTTP calls still share
the runtime with the feeds and with gRPC writes, and nothing sheds them before they are parsed.

## Feeds beside writes

The same host and book, through gRPC, at the base rates:

| | Cleared p99 | Feed lag p99 | Gateways' cores |
|---|---|---|---|
| 1 feed | 4.3 ms | 5 ms | 4.8 |
| 300 feeds | 5.4 ms | 16 ms | 5.7 |
| 2,000 feeds | 7.4 ms | 41 ms | 7.0 |
| 300 feeds, `--want-count 64` | 7.2 ms | 17 ms | 6.5 |

Neither the 146 ms with 2,000 feeds nor the lag of 14 s with 64 wants recurred. The latter was reported before the compact encoding and with the full book, which we did not repeat.

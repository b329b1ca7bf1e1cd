# Why the return of a failure domain cost more than its loss

## Problem

On 100 one-core servers at 1.5 times the base load, a third of the machines were cut off for 10 s. The loss cost no refusal, but the return cost up to 88,000, and a p99 of 1.3 s.
The refusals came evenly from all write gateways of the healthy zones. The stage `commit` rose from 8 to 119 ms, `durability` stayed below 6 ms, and then the credits fell.

**Wrong guess:** that the leader saturated itself by sending the returned follower its backlog. Its traffic did triple. But the bytes that each sequencer sent to each peer, sampled twice a second, showed that
follower paced at 11 MB/s as designed. The followers sent up to 100 MB/s, nearly all of it to *gateways*, and many of those were in the healthy zones.

## Causes

1. **A subscriber left its healthy alternate for a source that was 10 s behind.** A gateway whose feed relay was in the lost zone had moved to another relay. It dropped that subscription at the first heartbeat of the
   returned one, and then received nothing for 0.9 s, until the comparison of sources moved it again. Its feed clients meanwhile tried other gateways. A gateway that is behind a new subscriber asks a sequencer for the log,
   so each try cost a follower a read of up to 1 MB, which nothing paces.
2. **Every returning subscriber got a burst.** During the partition, each of the 25 gateways had fallen back to a sequencer. Each such subscription began with a credit of 640 KB, which is meant to bridge a failover.
   One leader sent 19 MB in half a second.

## Changes

- The preferred source replaces an alternate that is current only once it has the log that the subscriber had at its previous message. The tolerance of one message keeps a source that is merely a little slower from being
  shadowed forever. An alternate from which the subscriber is itself still catching up is dropped at once. Otherwise the returned gateways would stay on the sequencers, ahead of their own relay.
- A subscription that lags by more than `stream_window_bytes` starts without credit.

Each row is one return, on the same machines. The two changes ran only together. The quiet p99 was 49 to 74 ms, except in the first run with the smaller budget, which had 104.

| Servers | Gap (ms) | Worst second's stall-free p99 | Refusals |
|---|---|---|---|
| Commit af3ef0f | 163, 102, 90, 84 | 1,303, 729, 239, 146 | 88,370, 13,221, 0, 0 |
| That, with `catch_up_bytes_per_s` at 1 MiB instead of 8 | 94, 90 | 270, 185 | 79, 0 |
| With the cheap takeover, and credits that survive slow commits | 112, 130, 79 | 224, 336, 524 | 0, 0, 5,968 |
| **That, with both changes** | 39, 28, 60 | 111, 90, 194 | 0, 10, 0 |

The busiest follower then sent 32 MB/s instead of 100. The 194 came 6 s after the return. A smaller budget is no remedy, because the zone then needs eight times as long to catch up.

## What remains

- **Returns can still cause refusals.** Of [eleven later ones](failover-on-real-machines.md#faults-at-15-times-the-load) on noisier machines, two had none, and the worst had 19,608 after a needless takeover.
- A relay that is catching up still makes its children count as current, so feed clients return to gateways that are seconds behind. That causes about 60 reads of the sequencers' logs, and late frames until those clients move again.
- While the returned follower is behind, its zone's machine logs and relay can subscribe to the leader, which then sends 30 to 35 MB/s instead of 9.

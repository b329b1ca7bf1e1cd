# Rival commit designs, built and measured

## Problem

The commit design was chosen from estimates. `experiments/rival-designs` builds the two alternatives with real
sockets and fsync: an unsharded serial executor, and per-shard logs with two-phase commit. Both get every
advantage: a bare TCP protocol, no gateways, failover, old versions or history on disk. Two-phase commit also reads
before it locks, so that a stale proposal costs no lock and no fsync. All runs passed the history check.

## Measurements

One 32-core AMD EPYC virtual machine, single runs of 5 s. Folkring has 2 shards and two-phase commit 3.

| | Folkring | Serial | Two-phase |
|---|---|---|---|
| Highest batched rate at p99 <= 50 ms, 1 feed | 645,000 | 676,000 | 561,000 |
| CPU s per million requests there | 21.3 | 4.6 | 10.1 |
| Beyond it | 127 ms at 769,000 | 69 ms at 760,000 | clear efficiency 0.89 at 630,000, 0.33 at 709,000, 0.04 at 887,000 |
| `folkring.toml`, 85,000/s, 300 feeds: cleared p50, p99 | 5.2, 9.9 ms | 2.1, 3.2 ms | 5.1, 6.9 ms |
| Feed lag p99 there | 16 ms | 8.8 ms | 47 ms |
| `hot-herd.toml`, 83,000/s, 300 feeds: cleared p50, p99 | 5.0, 7.7 ms | 2.2, 3.4 ms | 5.0, 13.4 ms |
| Cleared loops/s there | 1,903 | 1,962 | 2,019 |

The serial executor's limit is understated. It had unexplained stalls (377 ms in one run at 600,000/s and 20 ms in
another), and in an earlier series of runs it ran 800,000/s for 3 s with p99 7 ms.

Two-phase commit at 300,000/s used 20 CPU s per million with 3 shards and 44 with 8, and its cleared p99 rose from
9 to 17 ms: every shard leader talks to every other.

## Conclusions

- **On one large machine the serial executor wins**: a third of the latency and a fifth of the CPU. Part of that is
  the prototype's missing features, and part is one fsync and few hops instead of two and many.
- It is not adopted, because the target machine has one core and 4 GiB. Its leader must decode every request, nine
  in ten proposals being rejections, and each replica must hold the whole book: 60 million offers at the
  prototype's 72 bytes are 4.3 GB before any request id. That is arithmetic; these runs used no small machines.
- Wrong guess: two-phase commit would lose badly on hot offers. At this load, with fast fsync and loopback, it
  is competitive. It loses by growing dearer with each shard, by collapsing in overload (the prototype has no
  admission control), and by making each fleet merge one feed per shard.

## Runs that gave no report

On one-core machines, serial on `hot-herd` and two-phase commit on `folkring` gave no report within 28 s
(`hundred-machines.md`). Locally, with four generators at a tenth of the rates, both end in 13 s, so neither
combination has a fault of its own. Two conditions reproduce the symptom in both. Which one occurred is not known.

| Condition | Before | Change | After |
|---|---|---|---|
| Replicas restart on the same ports, 150 ms apart | The new leader connects to an old follower, which exits with "a second leader connected". The leader exits too, and the generator retries its first posts forever. | The loss of a leader's connection ends the run; each run gets its own ports | An error after 1 s |
| Overload: leaders run for 1 ms in every 200 | Every retry joins an unbounded queue, and a run ends only when each request has a verdict. The 8 s load took more than 23 s to drain. | A link refuses writes beyond 4,096 in flight | Serial drains 14 s after the start. Two-phase commit still needs 26 s, because each of its hops waits for a leader to run. |

## On one-core machines

All four combinations then finished, at the rates of scale 1 with 300,000 offers, four feeds, no bursts and one
8-core generator. Each is one run of 6 s, and none had a violation.

| Design | Machines | `folkring`: cleared p50, p99 | `hot-herd` |
|---|---|---|---|
| Serial executor | 3 | 12 ms, 55 ms | 16 ms, 61 ms |
| Two-phase commit | 9 | 94 ms, 248 ms | 76 ms, 166 ms |

The serial executor has a third of Folkring's median and about its p99, with four
feeds instead of 300 and a book that fits one machine. Two-phase commit loses, as the message counts predicted.

# The limit of each role

The first run on 1,000 machines showed only the role that saturated first, the leader. We needed each role's limit at
up to scale 15, for the price of a few machines. `docs/benchmarking.md` describes the tool, and `release-one-at-scale.md` has
the current figures.

## How to produce one role's load

| Option | Result |
|---|---|
| A scripted peer for each role | Not built: it would repeat each protocol, and encodings and topology were changing |
| Real processes for the target's neighbours | Not built: every copy of the log would cost TLS and a tunnel on a supporting machine |
| The real 650-machine map, with all other nodes as real roles in one process | Worked, but the driver needed 1.6 cores at scale 0.2 and 3.8 at scale 5, which extrapolates to 8.5 at scale 15. The largest machine has 8. |
| That, with the allocator's huge pages | No gain: 4.0 cores at scale 5 |
| That, with nine tenths of the requests that pass no target entering as candidates | **Chosen:** 2.9 cores at scale 10 |

These are single `perf` samples of 2 s on a contended 8-core machine, with a gateway and a feed relay as targets.
The synthetic log has 59 bytes per transaction.

Mistakes in the driver, all corrected:

- Two follower targets never got a leader. They are muted until the first election, which needs four of five voters.
- The initial book goes only to the storage target's shards, and the controller changed the map during the first
  real run. With `hot_shard_writes_per_s` raised it did not, so that is now the driver's default.
- The gateway's client had one connection per write stream, and so sent more packets than `folkring bench`. The gateway
  figures in the first two columns below include those.
- Candidates that the driver discarded, because eight batches were unanswered, were not counted. A slow leader showed only a
  lower rate.

## Real one-core machines

Busy plus stolen share of the core, and MB/s in both directions; 10 s per scale. The first columns are from commit 2e3bee6. The others followed the
projection of the log for gateways and the move of the feed roots to followers.

| Role | Scale 10 | Scale 15 | Later: scale 10 | Scale 15 |
|---|---|---|---|---|
| Leader | 70+6%, 87; a repetition carried only 291,000 of 340,000 transactions/s | 75+22%, 107; **325,000 of 510,000** | **272,000 to 335,000**, 69 to 92 | |
| Follower | 33%, 62 | 45%, 93 | | |
| Storage machine | 33%, 6 | 39%, 10 | | |
| Proxy | 37%, 14 | 54%, 22 | | |
| Storage-group relay | 31%, 20 | 43%, 30 | | |
| Zone relay | 66+34%, 91; **lag 1.2 s** | **Saturated** at 104 | 56+6%, 79; lag p99 165 ms | **Saturated** from scale 12 |
| Feed relay | 54+22%, 103; **lag 272 ms** | **Saturated** at 108 | 37%, 55; lag p99 29 ms | 56+13%, 77; **lagging**, but not at scale 12 |
| Gateway | 65%, 42 | 76+7%, 63 | 63%, 22 | 67%, 33 |

A machine saturates near 100 MB/s whatever its role. Storage, proxies and followers carry scale 15. The leader is at its limit at scale
10. Our process is only about half of a busy machine: 38% of the leader's core and 35% of the gateway's. The tunnel had 20% of the leader's samples.

## Profiles at scale 10

Local runs, with the target pinned to one core of a shared machine. Process CPU varied by a third between equal runs,
so we compared shares of a profile and used the microbenchmarks.

**A prefetch is not free.** In the gateway, 64% of the samples in the stale filter's `apply_batch` were on the instruction after a
prefetch, and in the leader 52% of those in `certify_batch`. Both issued each prefetch between two decoded records. Our
explanation is that a prefetch which misses the TLB holds up retirement, so that few misses overlap; we read no hardware counters.

| Stale filter (`log_benchmark`, with 54 ns of decoding) | ns per transaction, three alternating runs |
|---|---|
| Before | 256, 290, 223 |
| Prefetches in their own loop, 64 at a time | 148, 234, 190 |
| 256 at a time | 219, 218, 247 |
| **That, and the loop ids inserted in their own loop** | **120, 137, 128** |
| The same with 1,024 | 146, 160, 115 |

In a driven gateway, the filter's share of the profile fell from 46-50% to 25-28%. Huge pages left the share of `apply_batch` at 23%
in one pair of runs at different scales, and we did not pursue them.

The same change to the certifier, with groups of 96 instead of 24, gained less than its profile promised.
Alternating runs of `certifier_benchmark` were inconclusive: 246 to 524 ns per candidate before and 276 to 412 after, and the
old code had the two fastest. With both programs at once on one core, so that each disturbs the other's caches as
the leader's other work does, the new code won six of six, by 7 to 14%. That is about 2% of the leader's core.
Forcing `apply_operation` inline gained nothing. Copies are 7% of the leader's process, and the largest two, into a frame and into
TLS records, about a fifth of that each, so we left them.

**Feed packets.** The gateway wrote 64 KiB at a time to a client, and each write ended in a short packet. With 256 KiB, a
feed on loopback needs 19 data packets per MB instead of 28, in two runs each.

**Relay: nothing to fix.** A feed relay's process used 12% of a core, half of it in the kernel. The largest items were
copies (14%) and encryption (12%). Its limit is bytes through the tunnel.

**Generator: a failed attempt.** A temporary test passed 680,000 synthetic feed entries/s, with 1.8 million hot offers, through
the code of one of 350 generators, without sockets or the history file. An entry cost 62 ns to decode, 103 to filter and
excerpt, and 69 in the replica: 16% of a core. Prefetching the Bloom filter in groups of 256, unlocked insertion and a table for
the status gave 15 to 19% against 15 to 22% in alternation, so we reverted them. The largest costs are the cache misses of the
filter and of the replica's index. The excerpts grew by 6 MB/s, which is 0.8 GB per generator in a whole run.

## With one chain of followers

`release-one-at-scale.md` has the drive of commit 1eb6f5e, on other machines. The leader then carried scale 10 with 55 MB/s, and scale 15 with
failures. The zone relay carried 119 MB/s where the earlier one had saturated at 97, with the same code on its path: machines differ that much.

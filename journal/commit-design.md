# The choice of commit design

## Problem

A loop touches 3 to 8 offers on almost as many shards, plus the shard of its id. It must commit whole, nine in
ten proposals lose, and the target machine has one core on which a network message costs 60-200 us
(measured before this project on such machines: about 4,000 message events per second is the budget).

## Options, on paper

The figures here are derived from the workload and those unit costs, not measured.

| Design | Why not, or why |
|---|---|
| Per-shard Raft with two-phase commit | About 7,000 message events/s per machine on 100 machines, even if a filter removes 80% of proposals. Losers hold locks and abort other loops. Most published atomicity bugs are in vote recovery. |
| Calvin-style epochs | Every sequencer talks to every shard in every epoch, and every stale proposal is logged. Its advantage, running the second transaction on the first one's result, is worth nothing when proposals name exact versions. |
| One replicated serial executor | Fewest hops and the least code. The book, every rejection and every read go through one core and must fit one machine: 60 million offers do not fit in 4 GiB. |
| Validate on shards, order survivors in one log, apply on shards | No locks and no in-doubt state. Rejections never reach a disk. Only winners pass the one leader. A leader election pauses all writes. |

We chose the last. `rival-designs.md` measures two of the others.

## Where the first version departs from the textbook form

Each of these removed a mechanism rather than adding one.

- **Every relay gets the whole log.** The plan was to split the log at each level. At ten times the base load the
  log is an estimated 19 MB/s, which costs a relay about 7% of a core. For that price any relay can replace any
  other, and a slot move changes only the last hop's filter.
- **No ReadIndex.** A linearizable read is an empty candidate batch, answered after a new entry commits. Under
  load that entry exists anyway. It removes a second quorum protocol, its known context-reuse bug, and a third
  place where the old-disk rule would have to be enforced. An idle read pays one log sync.
- **Offer id = post revision and slot.** A replica that lacks an offer can compare the id with its applied
  revision, so "I lag" and "it does not exist" are different answers without asking anyone.
- **One rule function.** `OfferState` includes lot size, minimum fill and expiry, so the certifier can apply any
  operation to the newest state. Shards report facts and apply results; they hold no rules.
- **Varint headers rather than fixed-width ones.** With about 56 bytes per key, 800,000 keys/s would be 45 MB/s
  into the leader, at 3.2 ns per byte of network cost. Varint decoding is cheaper than the bytes it saves. Bodies
  stay opaque.
- **The stale filter is lossy.** The rule "reject only if you saw every write since the named version and none
  carried this id" suggests a per-offer write list. A set of all recent loop ids plus one direct-mapped entry per
  offer is enough, and eviction is always safe.
- **Strict priority was rejected for trader writes.** At five times the sustainable load, trader writes alone
  exceed capacity, so strict priority would clear no loop at all. Only cancels have strict priority.

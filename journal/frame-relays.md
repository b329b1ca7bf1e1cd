# Frame relays: the feed is encoded once

## Problem

Every feed gateway received the log's projection, kept a stale filter that it hardly used, and encoded the same frames as all the others. On 200 one-core servers at scale 10
(`e0fbd5f0`), each of 52 feed gateways computed for 17% of its core, and its profile was the filter and the encoder. A relay could supply only four gateways, and two at scale 20.

## What it could save

The model counts 100 us per packet and 6 ms per MB, a burst of 1.5 times the load, and a budget of 0.6 cores. `log_benchmark` gives the work per transaction: 131 ns for the filter,
248 ns for the encoding, and 30.9 bytes as a projection against 15.5 as blocks.

| Cores in the burst | Scale 10 | Scale 20 |
|---|---|---|
| One stream of the projection | 0.107 | 0.206 |
| One stream of blocks, or one subscriber | 0.053 | 0.098 |
| A feed gateway before its first subscriber: before; now | 0.33; 0.053 | 0.66; 0.098 |
| Children of a relay: before; now | 4; 10 | 2; 5 |
| Feed gateways that 300 feeds need: before; now | 53; 30 | 98, each above its budget; 59 |

## Options

| Where to encode | Verdict |
|---|---|
| At the top relay of each zone | It would receive 0.21, merge 15 stripes for 0.11 and encode for 0.25 cores at scale 20, which leaves nothing for a child. At scale 30 it is saturated. |
| **At each log server, for its own part** | The work divides by the stripes, and is 1.6% of a core at scale 10. Its cost is one more subscriber for each log server, and one block per body instead of one per entry. |
| At the proxies | They do not know the revisions or the outcomes in time. |

A body has about 1,000 changes at scale 10, so its block is within 3% of a whole entry's size per change ([sizes](compact-feed.md#result)).

| How blocks travel | Verdict |
|---|---|
| A stream of its own | It needs its own failover, hedging, flow control, stable revisions, maps and catch-up. |
| **In place of an entry's `transactions`, behind a marker** | It is one more `Projection`. A publisher derives it from any greater one, and a gateway accepts either form in each entry. So a fetch from the sequencers, a fallback to a follower and a change of the job need no code. |

| Who receives them | Verdict |
|---|---|
| One tree with both forms, chosen by demand | A relay's demand would have to travel up, and each change would lose the relay's buffer. |
| Feed relays carry blocks, and write gateways move below the zone relays | It is less code, but takes the filter from every cluster of 50 machines, also behind a load balancer. |
| **A second tree, only with stripes** | The inline layouts are unchanged. Where write gateways follow no log, the first tree disappears. |

The first version allowed two roots per zone. Real log servers then turned out to be limited by packets, so there is one.

## Result

These are the model's layouts before and after this change alone. Machines without another job run feed gateways, so that column includes the spares.

| Machines, scale | Feed gateways | Of those, needed | Feed relays | Frame relays | Overcommit |
|---|---|---|---|---|---|
| 100, 7 | 25; 20 | 25; 20 | 9; 6 | 0; 3 | 1.18; 1.09 |
| 200, 10 | 52; 59 | 52; 30 | 39; 15 | 0; 12 | 1.02; 1 |
| 500, 20 | 116; 197 | 98; 59 | 129; 0 | 0; 54 | 1; 1 |
| 1,000, 30 | 291; 396 | | 303; 0 | 0; 204 | 1; 1 |

A run of `folkring.toml` at scale 0.03 on 60 local machines with two stripes had no violation.

## What it costs

- A feed gateway has no stale filter, so clients behind a load balancer send the proxies more stale proposals.
- A spare that takes over a write gateway's job starts with an empty filter. It lets through the proposals that were made stale before that, for as long as the solvers' snapshots are old.
- A subscriber receives one message per body instead of one per frame. They share one write.
- The console's recent loops come from the fleets' statistics there, because blocks have no receipts.

## Guards

| Without | This fails |
|---|---|
| Dropping the filter at an entry of blocks | `filter_does_not_outlast_a_loop_that_arrives_as_a_frame` |
| Ending a block at a gap in the revisions; merging a part that arrived as transactions | `feed_blocks_of_parts_merge_to_the_changes_of_their_entry` |
| Cutting the references from a forwarded block | `forwarded_blocks_become_consecutive_messages_without_references_for_solvers` |

## Not done

- Spares receive the feed like any other feed gateway, which gives a large cluster one more level of relays than its feeds need.
- Write gateways still need 15 feed relays at scale 10. A projection for the filter alone, without posts and terms, would have about half the bytes, but they could then serve no feed.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A cluster with stripes and enough machines for relays has a second tree, in which nobody decodes the log:

```text
log servers -> one frame relay per zone -> further frame relays -> feed gateways
```

Each log server encodes its part of an entry once, as blocks of the [compact encoding](../docs/compact-encoding.md). The top frame relay puts the blocks of all stripes
in revision order. A feed gateway holds them back until they are stable, and sends each block as one message. It decodes only for a subscriber that needs a filter, JSON,
`OfferColumns` or a member's events. Failover and catch-up are those of the log, because the blocks travel in place of an entry's transactions.

Such a gateway has no stale filter, so it passes every proposal to a proxy. A spare that becomes a write gateway starts an empty filter.

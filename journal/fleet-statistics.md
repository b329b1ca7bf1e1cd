# Fleet statistics for the whole cluster

## Problem

Each gateway counted its own proposals in memory. The console showed "None." for a fleet that used another gateway, a
restart reset the counts, and `folkring fleets` connected to every gateway. Nine in ten proposals are rejected without
reaching the log, so the log cannot supply the numbers. There are 300 fleets, and 659 gateways on 1,000 machines.

## Options

Only the last was built; the other figures are estimates at about 80 bytes per fleet.

| Option | Cost | Survives a restart |
|---|---|---|
| Ask every gateway for each request | 659 TLS connections per client or gateway | No |
| Add the counts to the health reports | Up to 16 MB/s into the leader | No |
| Commit the counts periodically | Log entries that every gateway receives | Yes |
| Gossip one row per gateway process and fleet | Up to 16 MB of state, growing with each restart | Yes |
| One gateway polls the others for increases | 26 KB of state for 300 fleets; nothing at the leader | Yes |

## Why increases are safe

Adding increases usually counts twice or not at all when a message is repeated or lost. Here the sums are stored
together with the sample of each gateway up to which they count. A poll names that sample, the reply starts from it, and
the collector ignores a reply that starts elsewhere. Every copy of the ledger is thus consistent, so there is no
election: any gateway may continue from any copy, and the copy with more events wins.

One trap remains. A collector with an empty disk can add up the living processes and overtake the copy that also
counts dead ones, before that copy arrives. It therefore compares a copy with what it had when its round began.

## Measurements

`cargo test -p folkring-gateway --lib statistics -- --nocapture` runs 659 gateways in virtual time, with each of 300
fleets using four random gateways per second. In 30 s the collector handled 4,424 messages and 2.0 MB, or 147 messages
and 68 KB per second. The next busiest gateway handled 11 messages. The pace is fixed at 100 polls per second, so a
larger cluster gets older numbers rather than a busier collector. A rejected proposal costs one atomic addition, as
before, and a cleared one three more atomic operations.

A first version saved the ledger whenever it changed. The saving task shared it, so each report copied all of it, which
would be 100 times per second in a large cluster. It is now saved once per round.

## Limits

A gateway that stops loses what it counted since the last round: 2 s in a small cluster and about 9 s on 1,000 machines.
Exact counts would need a write per result.

`GET /v1/fleets` still describes one gateway unless `whole_cluster` is set. Clients of 0.1.0 add up the answers of all
gateways, and would otherwise multiply every count.

The time of the last backup travels in the same ledger. In the cluster map it would cost a new map, sent to every node,
for each interval of `backup --follow`.

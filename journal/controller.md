# Changing the cluster without lowering the number of copies

## Problem

Dead machines must be replaced within two minutes, but a zone that reboots must not start dozens of copies. A drain
must not leave acknowledged data on fewer disks. The leader can fail at any step.

## Choice

Exchanging a replica in one map change is simplest, but a drain would then leave two copies until the new one has
caught up. Instead every move has one shape: a successor joins as an extra node, and replaces its predecessor once it
has caught up. Failures, drains, growth and the return of a zone differ only in why a node must leave. A wrong
suspicion costs a copy and never data, so the delay can be short (25 s; 75 s when a quarter of the machines are silent).

The pairs are in the map, and the controller keeps only timers. The timers count controller runs rather than time,
and restart with each leader, so neither a paused leader nor a cold start makes a node look dead.

## Revised on the way

- A drained machine was to have no node. It would then never receive the map that returns it to service, so it keeps
  a gateway.
- A storage machine's relay was to move like any other node, and could have been separated from its shards. It now
  follows from them.
- Allowing two proxies on one machine, which removal needs, made a three-machine cluster rewrite its map whenever a
  machine was down. A test that expected no change caught it. Only a retired machine's nodes may now double up.

## Weaknesses

Heat is measured in committed writes, which the leader counts anyway, and not in validations. A slot move takes at
least `revision_retention_ms`, because the destination must be able to serve old revisions before it owns the slot.

## The rules in detail

This is the behaviour at commit `63c583f4`.

Once per health interval the leader derives the next cluster map on a background thread, and commits it unless
the map has changed meanwhile. Progress is recorded in the map, so a new leader continues any change.

| Condition | Change |
|---|---|
| A node is silent for `health_timeout_ms` and then `replacement_delay_ms` (25 s), or its machine is drained | A successor starts on the least occupied machine, in the same zone if possible. The old node leaves only after the successor has caught up, and a replica that is not dead stays while it may alone have retained revisions or a recovery [needs its log](../docs/sequencer.md#stable-revisions). A replica is replaced only while one of its shard is healthy, and its successor is removed if the replica recovers first. |
| More than a quarter of the machines are silent | The delay triples |
| More than half are silent | Nothing is replaced |
| A zone returns | Nodes that left it move back. The jobs of gateways and proxies return within 30 s, and only to nodes that have been healthy and not slow for 10 s. |
| There are three or more failure domains, but one spans several zones or a zone has no machine | The machines get the zones of a new cluster, and nodes move until each zone has its share |
| Machines were added or the planned load was raised, and 90% of all machines are healthy | Each role grows to its count in a new cluster with those machines and that load |
| The load is 15% above the planned load for a quarter of `rebalance_interval_ms` | Every role but storage grows for that surge, as far as the spares allow |
| The load needs more stripes | Their log servers join. Before the first stripe opens, the consumers switch to them one zone at a time. |
| It needs fewer | The leader orders no more bodies of a stripe. It is removed when every replica has synced its last order and `revision_retention_ms` has passed. |
| It needs other cache partitions | A second set copies the book, and then replaces the first in one map |
| The load is 15% above the planned load for three `rebalance_interval_ms` | The planned load rises, as far as the machines can carry it |
| A storage machine is low on disk space, and machines were added | Three machines become a new storage group |
| A machine is [slow](../docs/architecture.md#slow-machines) | Its job moves to a spare. Its relay or proxy moves too, unless the leader is saturated. |
| Five machines are in service, and 90% of all are healthy | The group grows to five voters, unless three of them would be in one of three failure domains. With fewer machines in service, it returns to three. |
| A shard owns no slot | It receives an equal share |
| A shard exceeds both `hot_shard_writes_per_s` (10,000) and 1.5 times the mean for `rebalance_interval_ms` (60 s), or has a full disk | Up to a quarter of its slots move, rounded up. A shard that refuses writes gives up as many as fit half of the destinations' free space. |

At most an eighth of the machines, or three, receive replacement nodes at a time, and only one live log server of a stripe is replaced at a time. The leader's machine receives a replica only if its zone
has no other, and the leader then hands over. A learner replaces a voter that answers only when it has every entry that is older than the election timeout. A successor replaces a replica only when it, or two of the resulting three, have
every acknowledged write. A slot changes owner when all
three destination replicas hold it. Removing machines can lower the number of sequencers, proxies and relays,
but never that of the storage groups.

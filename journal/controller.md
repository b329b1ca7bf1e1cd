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

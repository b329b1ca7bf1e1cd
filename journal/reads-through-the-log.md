# Reads and rejections wait for a log entry, not for ReadIndex

## Problem

A linearizable read, a rejection and a cancel-all each need proof that the leader still led after the request
arrived. Raft's usual proof is ReadIndex, a round of heartbeats without a sync.

## Options

| Option | Cost | Risk |
|---|---|---|
| Leader lease | Nothing | Safety depends on clocks |
| ReadIndex | Two messages per follower and round in addition to the appends; raft-rs does not count append responses | A reused context confirms a read on a deposed leader. The old-disk rule would need a third guard, inside the library. |
| An entry for every round, even an empty one | No message under load, since an entry leaves every interval anyway; one sync when idle | None beyond those of a write |

Only the last was built. It leaves one rule for releasing any answer: its entry has committed.

## Measurement

Messages that a leader of five voters sends in one virtual second, with a batch every 4 ms (252 entries). Each
option was switched on alone, in the test `busy_leader_sends_one_message_per_entry_and_follower`.

| Configuration | Messages |
|---|---|
| Chosen: the commit index travels with the next append, and a current follower gets no heartbeat | 1,008 |
| Heartbeats to every follower | 1,104 |
| The library's separate commit broadcast | 2,016 |

By arithmetic, one ReadIndex round per interval would add as much as the commit broadcast. At 60 to 200 us per
message on a one-core leader, the 1,008 requests and their responses are 12 to 40% of the core.

## Cost

An idle cluster's read waits for a sync. Reads stop whenever the sequencers' disks do.

## The rules in detail

This is the behaviour at commit `63c583f4`.

The leader answers a batch of candidates only after an entry that it proposed after the batch's arrival has committed. A read obtains the
commit revision in the same way, with an empty batch. The leader then holds the verdicts until the touched shards are durable, but for at most
one tick, or three in a cluster with storage relays. If a shard takes longer, only the results that depend on it keep waiting, at the proxy.

The leader counts a durable report or a validation only if its index, revision and hash are those of an entry in its own log. For a report, that
is an uncommitted entry or one of the last 65,536 committed ones. For a validation, it must be one of the committed ones.

A read that names a revision asks the leader too, but only to learn whether the gateway has every token revocation. Each query reserves the largest size of its reply, and waits
while a shard already owes the gateway about 24 MiB. Queries that read the archive get only a third of that, so a slow archive blocks no other read.

The change feed is the stable part of the log. A gateway holds its recent part in memory, and reads older parts from a sequencer's disk.

Reads and catch-up use other connections than writes.

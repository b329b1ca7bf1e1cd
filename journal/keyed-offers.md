# Keyed offers

## The problem

An offer had no name that its owner chose. `folkring import` therefore inferred on the client which offer a row meant, in 1,270 lines, and 20 of
its 25 bugs concerned that identity. A marketplace's back end had the same problem whenever it was unsure whether a listing had been posted.

The goal was a put by (member, key) such that concurrent puts create one offer, across failovers, slot moves, restores, lost logs and retention.
Plain posts had to stay as fast, a put of a new key had to cost about as much as a post, and the leader was to learn as little as possible.

## What a key is

| Option | Why not, or why |
|---|---|
| A permanent request id that is derived from the key. The first post wins, and a later put reads the offer that the stored result names. | An `UNCHANGED` or `CLOSED` answer commits nothing under the caller's id, so its delayed duplicate runs again: it reverts a later put, or reopens a cancelled offer. A stored result cannot change, so a key could never be reopened. Every update would read a disk. |
| A map of all keys in each replica's memory | Closed keys must be remembered forever. At scale 1, 12,500 posts per second are a billion keys per day. |
| One mutable record per key in the history | The history holds immutable facts. Its hash is a sum over all entries, and the archive is searched by exact key, so a replaced entry breaks both. |
| **Open keys in memory, derived from the offers, and one immutable index entry whenever a keyed offer closes** | Chosen. Creations and updates, the frequent cases, read no disk and write no further entry. |

The first three were rejected by reasoning, and not built.

**The key is inside the offer's identity,** in the byte string that held the client reference, after a marker byte that UTF-8 never has. The log,
the cache, checkpoints, copies and backups all treat that string as opaque, so they carry keys without a change, and old data needs no migration.
An offer without a key has the same bytes as before. A key that equals the reference, as in an import, costs one byte.

**Closed keys are entries of the id index.** That index already has what they need: Bloom filters, no archiving, no deletion, and a place in every copy and
backup of a slot. An entry has 112 bits of the key's hash, and its `low` is the complement of the post's revision, so a scan meets the latest offer first.
The `high` has the same 48 bits as an id's, which keeps the keys of the index uniform. Replicas do not compare hashes of the index; its checksums are scrubbed.
Superseded entries of a reopened key are not deleted.

So a shard proves that a key is absent with one search of a tree in memory and the index's filters. The proxy's cache could not: it would need every closed key.
Puts always go to a shard, in the rounds that already batch the cache's misses.

## Certification

A put's candidate is one offer, its opaque terms, and **4 bytes of the key's hash**. The key's record changes in two ways, and the leader already had a window for each:

- A put creates or adopts an offer. The fingerprint then enters the window of request ids, and any put that was validated earlier is validated again.
- The offer closes. The window of offers shows that, with the same consequence.

Fills and edits do not send a put back. The leader applies it to the newest state, which makes `quantity_is_remaining` atomic. After a concurrent edit it compares
the put's terms, as bytes, with those that it keeps for merging edits. Revalidating instead would commit one of n concurrent puts of a key per round trip, and so
cost n squared validations. A leader that sees no bodies needs a hash of the terms for this. For the same reason the order of `wants` is part of the terms: comparing
them as a set would make the leader decode them, and `want_index` depends on that order anyway.

**Every result commits under the request id.** A put that changes an offer is logged as a post or an edit. Any other is a transaction without changes, which contains
the resulting offer, because a replica may no longer have a closed one when it applies the log. `put_result` follows from the revision and the offer, so nothing stores it.

## What needed a second look

- **A reopening must wait until the closing is stable.** A loop carries copies of the unstable transactions that created its versions to other shards, and a recovery of
  the log keeps those. The put that reopened a key is such a transaction, but the cancel before it is not. Without the wait, the scenario
  `loss_of_the_log_cannot_keep_a_reopening_without_the_cancel_before_it` ends with two open offers for one key. The proxy waits, so the leader needs nothing more.
  The first version of that scenario passed without the guard, because it cut the power before the other shards had synced the loop.
- **An edit of the reference replaces the whole identity,** so one that was validated before an adoption would remove the key. The first fix compared the keys in the
  leader, which had never decoded a body. Now the leader only remembers the revision of the last adoption.
- **An offer past its `expires_at` can still be `OPEN`** for a minute during a mass expiry. Reopening its key would give the key two open offers, so the put first expires it.
- **A remainder that overflows the total** was first clamped, which answered `UNCHANGED` with less than was asked for. It is now rejected.
- **The `backup` of format 4** decodes each open offer for its digest, and would panic on a key. Gateways now refuse it with a message.

Eleven guards were removed one at a time. Nine removals failed a test at once. The other two, the waits of a reopening and of a lookup for stable writes,
fail the corrected scenario.

With puts in the random workload, 724 simulated seeds from 1,000 on passed. So did 2,304 of 2,305 from 7,700,000 on, at `e8a2570`. In seed 7,701,717 a rebuild with blocks of a few entries
and disks of up to 20 ms was still advancing when the 60 s for recovery ended. Whether it would have finished in time without puts is unknown.
The black-box check passed 200 s of faults with 2,491 committed puts, including four slot moves and four losses of the sequencers' logs.

## Measurements

All ran on one otherwise idle machine with 32 cores, alternately, with a local cluster of three machines and eight shards.

**The main job** was `folkring bench benchmarks/workloads/folkring.toml --duration-s 25 --warmup-s 8`, which has no puts. Every run passed.

| Commit | Server cores | Cleared p50, ms | Cleared p99, ms | Loops/s |
|---|---|---|---|---|
| `af3ef0f`, the release | 9.73, 9.71, 9.73 | 2.9, 3.0, 3.9 | 5.4, 5.4, 11.1 | 8,345, 8,362, 8,338 |
| `db13f62`, the parent of keys | 9.72, 9.78, 9.95 | 4.2, 3.5, 3.6 | 8.8, 7.4, 7.0 | 8,319, 8,345, 8,320 |
| `af378e2`, with keys | 10.00, 9.70, 10.04 | 3.6, 3.7, 3.6 | 7.0, 7.6, 6.9 | 8,313, 8,328, 8,322 |

The median CPU time is 2.8% above the release's and 2.2% above the parent's, and the ranges overlap. The gateways account for nearly all of that, and vary by
4% between runs of one commit. Latency equals the parent's. It cannot be compared with the release's, whose first two runs had a quiet host: their virtual CPUs
waited 4 s and 1 s for it, against 30 s in its third run, and 32 to 68 s in each round of the other two commits.

**Puts** were measured with `put_benchmark ENDPOINT TOKEN_FILE 1000000 MEMBER_COUNT` of `folkring-client`, at `af378e2`. The first two runs had 300,000 members, and the third
had one. Three clients keep 4,096 writes in flight each.

| Write | Thousands per second | Median of 200 sequential writes, ms |
|---|---|---|
| Plain post | 236, 212, 218 | 1.6, 2.1, 1.8 |
| `CREATED` | 227, 208, 221 | 1.7, 2.1, 1.8 |
| `UNCHANGED` | 230, 204, 217 | 1.9, 1.9, 2.0 |
| `UPDATED` | 228, 201, 223 | 2.0, 1.9, 1.9 |
| `UPDATED`, all on one key | 227, 216, 233 | 1.8, 2.0, 1.8 |
| `CLOSED` | 216, 198, 215 | 4.6, 5.5, 4.2 |
| Reopened | 210, 190, 236 | 5.7, 6.8, 6.0 |

The rates are nearly equal, so they show the limit of this load generator or of a part that all writes share, and not that of puts. At most 15 of 10 to 13 million validations
were repeated at the leader's request. A million closed keys took 20 to 22 bytes each in a replica's index.

A closed key is about three times as slow alone, because its put is validated again after the disk read, and a reopening may also wait for the proxy to learn
the stable revision. That could be hidden as it is for ids, by holding the replica's reply during the read.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A **put** always asks a shard for its key's latest offer, because the cache holds no closed keys. The leader's window also holds a fingerprint of each
key that has just received an offer, so of two concurrent puts only one creates it, and the other is validated again. So is a put that overlaps a cancel of its key's closed offer. A put that changes nothing is still logged,
to store its result.

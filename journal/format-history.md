# What each storage format added

[Formats](../docs/formats.md) describes the current files. This entry has their fields in more detail, as of commit `63c583f4`, with the format in which each appeared. Format 2 is that of
release 0.1.0, formats 3 and 4 are those of release 0.2.0, and format 5 is that of cluster version 1. Stored structs are positional, so each format appended records or variants, and changed none.

## Small files

Log segments are preallocated unless the log is synced in large groups. Files that end in `.tmp` hold no data.

The file `failed-read` holds the file name, offset and length of a read that the disk has failed. The node's next process repeats that read.

A gateway's only file, `statistics-2`, is not a record file; without it, the gateway reads `statistics-1`, which lacks the traders. It holds the statistics as one checksummed frame, is not
synced, and is replaced by another gateway's copy if it is missing or damaged.

A replica converts the `history-NUMBER.run` files of release 0.1.0 when it starts, and keeps its progress in
`upgrade-progress` until its next checkpoint.

## Transactions

In format 4, an entry's control can hold [copies of earlier transactions](log-recovery.md#the-rules-in-detail). Without a slot count, one slot serves both the request and the change. From format 5 on, a byte 1 follows a cancel
with `allow_reopen` that closed its offer, or the offer id of a late cancel. A put that changed no offer states whether it adopted one, and that `StoredOffer`.

A put that changes an offer is logged as a post or an edit. From format 5 on, the byte string that holds an offer's client reference
[can also hold its key](../crates/folkring-book/src/offer_key.rs), in the log and in every file.
From format 5 on, an offer's wants are [bit-packed in three columns](../crates/folkring-book/src/wants.rs) if that is smaller than a list of varints.
Every file keeps the form that the log had, because the state hash covers it. A body hash always covers the list.

## Shard replicas

| File | Contents |
|---|---|
| `active-generation` | `N`. Absent for file set 0. |
| `original-disk` | An empty marker from the first start of a new cluster. With it, a replica without data has not lost any. Older clusters lack it. |
| `log-generation` | The highest log generation that `accept-surviving-disks` has reserved, and the id of that attempt. |
| `cluster-map` | The last cluster map that the replica has logged, from format 4 on. A recovery of the sequencers' log takes the newest one. |
| `recovered-GENERATION-PAGE` | From format 4 on, the consecutive slices that lead the shard to the start of a log generation. They are deleted when the replica has passed it. |
| `hints-NUMBER` | [Hints](../docs/sequencer.md#stable-revisions) for other shards: a list of shard ids, each with consecutive slices |
| `gN.checkpoint` | Records of byte 0 and `StoredOffer`s in slot and id order; one of byte 2 and the `DeletedIdTimes` and one of byte 3 and the history's `Ledger`, both of which format 2 lacks; from format 4 on, after a copy of archived slots, one of byte 5 and the `SlotEvictions`; during a copy of slots, one of byte 4 and the revisions whose history has been copied; from format 4 on, one of byte 6 and the first index and number of each term; from format 5 on, one of byte 7 and the cluster version; then one of byte 1 and a `CheckpointSummary`: log position, slots, horizons and history runs |
| `gN.slices-NUMBER.log` | One `CommittedBatch` per record. Most empty slices are omitted, so `previous` is the position of the preceding record. From format 4 on, the first slice of a term has the control `TermStart`. From format 5 on, an optional position and log time follow the slice: a restart applies the slices up to the newest such position, and a record without that field counts as applied. The first slice of a log generation replaces the unapplied ones after its `previous`. |
| `gN.entries-NUMBER.run` | The entries below |
| `gN.recent-history` | A log index, the ledger's hashes at that index, and the runs since the checkpoint, each with the revisions that it covers. It only shortens a restart, and may be absent. |
| `gN.quarantine` | Why the file set must not answer. The replica copies a peer. If all three replicas are quarantined, restore a backup, or delete this file from the replica to keep and restart it. |

| `table`, `slot` | `high`, `low` | Entry |
|---|---|---|
| 0, 4 × slot + 1 | 126 bits of the request id's hash, or 96 for a UUIDv7 | A result. That of a loop or a cancel only refers to the receipt or the closed offer. |
| 0, 4 × slot + 2 | Revision of the post, 0 | A closed offer |
| 0, 4 × slot + 3 | Member id, revision | A fill. From format 5 on, that of a loop ends with its two neighbours, which the hash that replicas compare omits. |
| 1, slot / 32 | Revision, slot of the proposal id | A receipt |
| 2, slot / 32 | Revision, slot | An owner's fill |
| 255, slot | 48 bits of the request id's hash, revision / 16,384 | An entry of the id index, without fields |
| 255, slot | 48 bits of an offer key's hash, the complement of the revision of the post | From format 5 on, a [closed offer of that key](../crates/folkring-history/src/closed_keys.rs). Open keys are derived from the open offers. |
| 255, slot | 48 bits of a hash of an offer id, the complement of the cancel's revision | From format 5 on, a late cancel of that offer, with the kind and the fields of a closed key |

A cancel-all of several transactions stores two ordinary results. The first reserves the id and has the complement
of the body hash. The last has the body hash, under the complement of the id's hash.

## Archives

| Object | Contents |
|---|---|
| `history-1/segments/ID/NUMBER` | One MiB of a history run that has all entries of some slots in a range of revisions |
| `history-1/open-offers/ID/NUMBER` | Likewise, a run with the key of each offer that was posted in the revisions of one upload and had not closed at their end. Uploads of storage format 3 have none. |
| `history-1/probe` | Marks the location of a local cluster's archive |
| `history-1/checks/NODE` | On several hosts, shows before the first upload that a replica can write and that its peers share the location |
| `history-1/catalogs/HASH` | A postcard list of segments and older catalogs, with their slots, revisions and id times. From format 4 on, a version byte and a like list of the runs of open offers follow, which release 0.2.0 ignores. `HASH` is its XXH3-128. |

Revisions in names have 20 digits. A binary object is an 8-byte checksum of the rest, a 4-byte uncompressed
length and one LZ4 block of postcard data. In `end.json` and in a manifest, `checksum` is the XXH3 hash of the other fields, as compact
JSON with sorted keys. Releases 0.1.0 and 0.2.0 omit and ignore that field, and also the `TimeRewind`s and `TimeFloors` of a log object.

| Object | Contents |
|---|---|
| `archive.json` | `format_version` and `cluster_id`. The version is 4 more than the cluster version. Versions from 2 on are read, and a backup raises an earlier one when it continues the archive. |
| `end.json` | The `revision` of the newest manifest or log object. It is replaced after each of those. |
| `manifests/REVISION.json` | Completes a snapshot: `revision`, `offer_count`, `state_hash`, `byte_count`, and `parts` in order. With `has_end_record`, the archive must have `end.json`. |
| `manifests/START-REVISION.json` | The same for a snapshot that began at an earlier revision. `earlier_segments` lists the `revision`, `slots` and `parts` of what was copied before `REVISION`, and `log_ranges` the snapshot's log. |
| `snapshots/START/AFTER-LAST` | The log of such a snapshot, encoded as in `log/` |
| `controls/REVISION-VERSION.json` | The [controls](../crates/folkring-wire/src/map/controls.rs) of that map version, as read at that revision |
| `settings/REVISION-INDEX.json` | The overrides of the settings and the public keys of tokens, as a gateway had them at that revision |
| `revocations/VERSION.json` | The [revoked tokens and subjects](../crates/folkring-wire/src/map/revocation/record.rs) up to that map version. Only the highest version is read, and a backup deletes the others. |
| `restores/NUMBER.json` | Reserves an [epoch number](../crates/folkring-book/src/epoch.rs), and states the restored `revision` |
| `snapshots/START/SLOT-HASH` | A list of slots, each with a chunk of `SlotRecord`s. If the `backup` of release 0.1.0 read a newer cluster, its records are wrapped in those of format 2. |
| `log/AFTER-LAST` | A list of `CommittedBatch`es with every transaction after revision `AFTER`, up to `LAST`. Their only control is the fill horizon. The cluster's `TimeRewind`s and `TimeFloors` follow. |

## Machine logs, log servers and sequencers

| Record | Contents |
|---|---|
| Slice | A `CommittedBatch`, its term unless it was known to be committed, the map version by which it was cut, and the replicas for which it counts. It replaces an earlier slice with its index. |
| Progress | Ends each group: where the last eight terms start, the last committed position, and the first index that these files received. Zeros may extend the record to the end of a 4 KiB block. |

| Field | Contents |
|---|---|
| Name | The postcard `BodyName`: a log index that had committed before the body was sent, the body's length, and its XXH3-128 |
| Version | One byte, 1. It changes with the encoding of the next two fields, and a release that changes it must still decode the stored bodies. |
| Header | The postcard `BodyHeader`: the batch's name, term, tick, map version, validation positions and demand for credits |
| Candidates | The rest of the record, in the [encoding of candidates](../crates/folkring-wire/src/certification/encoding.rs) |

`sequencer-NUMBER.log` is a write-ahead log of postcard records: a vote, an entry with the commit index, or a
snapshot. An entry replaces earlier ones at or after its index, and a snapshot replaces all of them. From format 4 on, the slices of a
log generation's first snapshot precede it in records of their own.
`sequencer.checkpoint` holds the vote, the state at the start of the retained log with that record's position, and
the slices of fenced shards.

From format 5 on, an entry's transactions can be a zero byte and an [`Order`](../crates/folkring-wire/src/order.rs). It names bodies, each with its
[outcomes](../crates/folkring-keys/src/outcomes.rs), and holds the entry's inline transactions.

## Frames and maps

The first frame in each direction is a hello with the wire version, the cluster id, the restore epoch, the sender's node id and
incarnation, the receiver's node id and the channel, and then the sender's release, the range of cluster versions that it supports, and the version of its map. Later releases may append
fields, and keep the wire version 6. Both sides must support the higher of their maps' versions, also when it rises later. A mismatch, or any frame or message that does not decode, closes the connection ([source](../crates/folkring-host/src/transport/frame.rs)).

The file `map-5`, in a bundle or a machine's data directory, holds one frame with the cluster version, any version that the machine has promised to a finalization, and the cluster map.
A build that lacks either version refuses the directory. Storage formats 3 and 4 have it in `map-3`, which an upgrade leaves unchanged. Storage format 2 has it in the file `map`, which an
upgrade [replaces by an empty map](../crates/folkring-host/src/bundle/saved_map.rs), so that release 0.1.0 refuses the converted directory.

From format 5 on, a map can hold an unconfirmed [time jump](../crates/folkring-wire/src/map/time_jump.rs). It also states whether the entries of earlier formats are stable,
the [cut](../docs/sequencer.md#recovering-a-lost-log) of each recovery, and whether the log is [sealed](../docs/sequencer.md#a-lost-body).
It has the cluster version, and any attempt to raise it. Format 5 also adds the [stripes and cache partitions](../crates/folkring-wire/src/map/wide.rs) with their two roles, and the load of a surge.
From format 4 on, a map can end with [time floors](../crates/folkring-wire/src/map/time_floors.rs). Checkpoints and backups
[append them to their horizons](../crates/folkring-shard-state/src/state/stored_horizons.rs), followed by the fill horizon of each restored backup.
Those values have flags with which release 0.2.0 disregards them.

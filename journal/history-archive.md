# Dense history, its scrub and its archive

All figures are single runs of `folkring bench benchmarks/workloads/folkring.toml --feed-count 8` against 8 shards on a 32-core
machine whose load average was 40 to 100 from other work. Byte counts are reliable; times are only rough.

[Write volume](write-volume.md) and [the id index](text-id-index.md) were improved afterwards.

## Problem

At scale 1, release 0.1.0 stored 733 bytes per transaction over three replicas, which fills small disks within hours. Nothing read
old runs, the state hash omitted them, and the filters of text ids grew until a quota refused all such ids.

## Dense entries

| Option | Verdict |
|---|---|
| Compress the old blocks with LZ4 or zstd | Not measured. The values are ids, goods and prices that are nearly random within their ranges. |
| Keep the log, with indexes into it | A loop is in the log of about four shards, so the slices alone take 520 bytes per transaction. |
| Store a fill as a pointer to its receipt | Would save about 75 bytes, but the receipt is on another shard, so a page of fills becomes a join with random reads of the archive. |
| Chosen: rows of integers in bit-packed columns | See below. A loop's result now refers to its receipt, and a cancel's to the closed offer. |

| Step | Bytes per transaction |
|---|---|
| Columns with a minimum and two widths; time predicted from the revision | 254 |
| A column's common divisor, measured on the same entries | 249 |
| No body hash for cancels and owners' fills | 4 fewer, by calculation; 255 in a run of 400 s |
| 96 instead of 126 bits of a UUIDv7's hash | 237 in the first 120 s, where the previous step gave 251 |

Our estimate had been 216. It assumed 5,500 cleared loops per second, and there are 8,300. Of the first 254 bytes, fills took 90
(37 for their proposal ids), receipts 46, the results of traders 77, those of loops 15, and closed offers 23. An exact table of log
times would save at most 11. The goal of 180 is reached only after the results of UUIDv7 ids have expired.

| Bytes written per transaction, 400 s with a tick of 10 ms | 0.1.0 | Now, before the shorter keys |
|---|---|---|
| History runs and checkpoints | 1,694 | 673, of which 447 are runs |
| Logs of replicas and storage machines | 856 | 738 |

Checkpoints are now half as frequent. That made two retention tests fail, because they had relied on a checkpoint to flush the last
entries, which showed that an idle replica never deleted what was in its memtable. It now flushes that when it expires.

Each replica merges its own number of runs, 21 to 42, into at most 128 MiB. In 400 s the files of 0.1.0 fell by 3.0 GB within 30 s;
now they never fell by more than 0.2 GB.

**Columns cost CPU time.** In `shard_benchmark`, run side by side, a mixed transaction took 1.8 us on the role's thread and 1.3 us in the
background, and takes 2.1 and 2.3 us. The first version needed 3.2 us in the background; encoding into columns directly, AVX2 and
prefetching gave the rest. What remains is mostly cache misses. In the cluster, the background threads went from 4.8 to 9.9 us per
transaction, and all threads of the shards from 30.6 to 31.1 us, because the machine log saved as much. With an archive and a small
`local_history_bytes` few runs are merged. A flush still sorts its memtable in one step, as before.

## Ids without a usable time

Text ids, and UUIDv7 ids more than 30 s from the log time, get an entry of about 8 bytes in an index with runs of its own. Those are
merged four at a time without a size limit, and only the newest have filters in memory. The index stays local, because otherwise every
new text id would depend on the archive. A run keeps four ranges of id times instead of one, since one range would contain every new id
for a year after a clock jump.

| Text ids | Cleared p99 with all filters in memory | With memory for a tenth of them |
|---|---|---|
| Scale 1, one after the other | 144 ms | 545 ms; 365 and 2,097 ms in two runs that the load made invalid |
| Scale 0.25, side by side, both invalid for their send delay | 680 ms | 586 ms |

Without filters, reads took 71 us of CPU time per transaction, half of it to decode index pages. Pages of fixed-width items brought that
to 46 us. The files were in the page cache, so a real disk will be slower.

## Hash and scrub

A running hash of what a replica applies would not show that its files hold the same. So the hash is a sum over the stored entries,
which a scrub, an upload and the conversion of old runs can each recompute. Replicas delete at different times, so it has one sum per
slot and six-day period, and a comparison skips the periods that the fill horizon has reached. Resetting one sum at that horizon was
rejected: upgraded replicas start from different checkpoints, and would not agree on the last reset.

A failed scrub waits until both peers confirm the state hash. Otherwise decay in an old run would stop a shard that has one replica down.
The repair is a whole rebuild; fetching only the damaged block was not built.

## Archive

Replicas flush at different times, so their runs differ and cannot be shared. A segment is instead defined by slots and revisions, and
overlaps with local runs are harmless. Putting the list of segments into checkpoints and copies was rejected, because it grows with the
cluster's age, and a backup's pages come from different replicas. Each slot therefore names one immutable catalog in the archive.

In 12 minutes at scale 1 with MinIO and `local_history_bytes` of 1 GiB, a machine's history files stayed between 0.88 and 1.00 GB once
they had reached that, 1.9 GB were uploaded in 56 uploads, and the history check passed.

**Wrong guess.** We expected one window per query to be enough for a scan of all fills. In the simulator, 14 of 54 seeds then timed out,
with a round trip for each segment of each of 4,096 slots. A query now skips slots with nothing archived, and reads up to 16 windows.

Not built: merging segments, so the search for a closed offer reads every segment since its post; deleting or scrubbing archived
objects; and removing the objects of an upload that was abandoned.

## On one-core servers with 8 GiB disks

Commit b4e957c ran scale 1 for 720 s on 30 servers, with two shards, MinIO and `local_history_bytes` of 256 MiB.

| Measure | Result |
|---|---|
| Archived per storage machine after 9 minutes | 1.44 GiB, or 5.6 times its limit; about 222 MiB stayed local |
| Disk use and memory of a storage machine, from the third minute | 1.36 to 1.40 GB; 1.37 to 1.39 GB |
| Median p99 of a second, in each minute | 67, 51, 49, 43, 38, 35, 38, 39, 37, 45, 46 and 43 ms |
| A storage machine destroyed after 550 s | Rebuilt in 160 to 170 s |
| Bytes per transaction over three replicas | 1,082 written; 255 to 258 stored, which later commits reduced to about 240 locally |
| History check | 69.9 million requests, no violation |

The run counts as invalid, because two generators raised the p99 send delay to 2.4 ms.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A machine keeps the directory of a removed node for an hour, or until it receives a new replica or sequencer. After a recovery of the
sequencers' log, it may keep the directory for the whole hour.

The storage nodes [write several times as many bytes](write-volume.md) as they keep. A replica
keeps its newest history in memory until it has about 50 MB for one file, and after a restart recovers it from its log.

With less than four times `disk_reserve_bytes` free, a replica stops merging its history files. With less than the
reserve itself, it reports a full disk, and its shard accepts only cancels and expiries unless its other two replicas are current and have space.

One replica of each shard uploads its history, up to 128 MiB at a time. It checks the entries against the hash that all
three replicas agree on, and reads every object back. A replica removes its oldest files only after that, and only when
they approach its share of `local_history_bytes`. That limit holds if it is enough for at least seven minutes of history.

An unmounted file system counts as an outage. A replica never creates the archive's directory, and writes only where it finds
its previous upload, or in a local cluster the object `history-1/probe` that `--archive` created. On several hosts, a shard's first
upload counts once another machine has read it. Before that, the replicas write and read small test objects, so `folkring cluster status` reports
a location that is missing, read-only or not shared within seconds.

Every 10 s the replicas of a shard compare a hash of their open and closed offers, fills, receipts, and results of ids
that are not UUIDv7. With `fill_retention_ms`, it omits what is within about six days of deletion.

Each replica also rereads its history files at about 50 GB per day, and pauses for ten minutes between passes. It verifies
the checksums, and that the entries add up to that hash. A replica that finds damage logs it, waits until both peers are
working, and then rebuilds itself from one of them. It keeps the damaged files until the copy is complete, unless less than four times
`disk_reserve_bytes` is free.

`shard_history_buffered_bytes` is the part of the history that is still in memory. After a copy or a restart, `shard_first_complete_revision` is the revision before which a replica lacks retained versions.

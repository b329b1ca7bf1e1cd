# Bytes written per transaction

## Problem

Storage nodes may write at most 1,200 bytes per transaction over three replicas. Real servers with two shards wrote 1,082, but
the default local cluster has eight, and a loop is in the log of about four of them. It wrote 1,562.

All figures are single runs of `folkring bench benchmarks/workloads/folkring.toml --feed-count 8` against the default cluster, on 32
cores with a load average of 50 to 130 from other work. They are the growth of `write_bytes` in `/proc/PID/io` of all shards and machine
logs, divided by that of the revision. The first three minutes are omitted, because merges and checkpoints have not reached their rate.

| Bytes per transaction | Before, over 166 s | After, over 437 s |
|---|---|---|
| Replicas' logs | 526 | 535 |
| Machine logs | 254 | 206 |
| History runs and checkpoints | 782 | 339, of which 244 are runs |
| Total | 1,562 | 1,080 |

The earlier binary also had 4% longer history entries, and its machine logs synced more often, so the table overstates the gain a
little. In the later run, the history grew by about 240 bytes per transaction after the book was loaded.

## Options

| Option | Gain by itself | Verdict |
|---|---|---|
| Keep flushed runs in memory until they are merged | 240, by calculation | Chosen |
| Checkpoint half as often | The rest of that row, about 180 | Chosen for small shards |
| End a machine log's group at a disk block | 40 at about 260 syncs/s, measured in the first minutes of both runs | Chosen |
| Compress the replicas' logs | Not measured | The encoding is already compact and mostly hashes, ids and prices, and it would add CPU time. |
| Log only a loop's own legs | At most 250, by estimate | The recovery of a lost sequencer log needs whole loops. |
| Write logs in blocks of 512 bytes | 90, by calculation | A disk with larger physical blocks would read them before every sync. |

**Buffered runs.** A flush wrote a run of 1.6 MB, and a merge rewrote it. But a restart discards every run that no checkpoint lists, so
the first write made nothing durable. A flush now encodes its run into memory, and a *spill* merges 21 to 42 of those into one file.
A checkpoint seals the runs of its manifest, and commits once their spill has replaced them there. A spill drops no entry, since it may
run under later horizons than that checkpoint's. This cost a replica up to 82 MB of memory. With little free space or a small
`local_history_bytes`, where nothing would be merged, a flush still writes a file.

**Checkpoints.** Doubling the interval for every shard would double the replay of the largest ones, which already met the limit. So only
the first 32 MiB of a checkpoint count four times instead of twice. That adds at most 96 MiB of log to a restart.

**Padding.** Direct I/O writes whole blocks, so a group of 2 KB that crossed a block boundary wrote 8 KiB. The machine log now fills
the block with zeros if another such group would not fit.

## Limits

Each sync still writes at least 4 KiB. At scale 1 that is 0.36 bytes per transaction for each sync per second of a machine. The run
averaged about 125 syncs per second, and its machine logs wrote 273 bytes at 500. Above about 900, which an idle fast machine might
reach, the total would exceed 1,200 again. With text ids, runs of 140 s wrote 1,120 bytes, and 1,290 to 1,360 with
[a tiny filter budget](text-id-index.md).

**Background CPU time did not improve,** because a spill is still a merge. It was 12.7 us per transaction in this run, and 8 to 10 in
the earlier, shorter one. We did not separate the effects of the load and of the scrub, whose passes lengthen with the history. A
profile has no cheap gain: 23% is the merge loop, spread over cache misses, 17% packs columns, 10% copies memory, 8% unpacks columns
and 8% maintains the heap.

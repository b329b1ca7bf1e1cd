# Packed wants

## Problem

With `--want-count 16`, the base load needed 4,322 MiB on each of three machines, against a limit of 3,000. A replica grew by about 430 bytes per offer, twice its record, and
[nobody knew why](cache-rows.md). Real barter offers have about 20 wants.

## Why twice

The factor is not in the offer store. We had divided a replica's whole memory by its 750,000 offers, and half of it does not depend on the book. These parts are calculated from the code, except where a gauge is named.

| Part of one replica, before | MB |
|---|---|
| Records of 72 bytes, with a box of 160 for 129 bytes of wants | 180 |
| The versions and closed offers of the last 65 s, with the same boxes | 35 |
| [Buffered history runs](write-volume.md). Each post, edit and closed offer repeats its wants there, and a spill waited for 21 to 42 runs whatever their size. | Up to 134 |
| Two memtables, a spill's buffers, and the process itself | 35 |

A buffered run was also one growing vector. mimalloc does not move an allocation that shrinks by less than half, so up to twice the run's size stayed allocated.

## Options

| Option | Judgement |
|---|---|
| More storage groups | Not possible on three machines, and the caches and the log stay as large |
| Compress only in a replica's memory | Each replica and cache would pack every post again, and the log would not shrink |
| One flag for "all limits are equal" | Gains nothing if only `limit_receive` varies, which is how a priced offer lists its alternatives |
| Differences between consecutive goods | The generator's goods are consecutive, so it would flatter the benchmark. A leg would still decode all earlier wants. |
| **Three bit-packed columns, each with its minimum, in the log and everywhere after it** | |

| Bytes of an offer's wants, calculated from the format | List of varints | Packed |
|---|---|---|
| A real barter event: 542 offers with 20 wants on average | 76 | **34** |
| A real batch auction, with one want | 7.6 | 7.6 |
| 16 of 10,000 goods at 1:1 | 65 | 38 |
| 16 such goods, each with two random limits below 100,000 | 124 | 109 |
| The generator's 16 wants | 129 | 31 to 43 |
| Its 64 | 513 | 79 to 127 |

**The generator gains more than real data,** because its equal limits had three bytes each. But its packed size is close to that of real barter offers, so its memory is now representative. A book in which every want has
its own price gains a tenth, and exceeds the planner's 5 bytes per want by about a third. The planner keeps half of a machine's memory in reserve, and a full cache only evicts.

## Result

`folkring.toml` ran on three local machines. Sizes are peak resident MiB.

| 16 wants | A replica | A proxy | A machine |
|---|---|---|---|
| Before, from the earlier entry | 371 | 1,015 | 4,322 |
| Packing alone; 28 s, 3 feeds | 216 | 457 | 2,640 |
| Also spills by size, and runs in exact allocations; 75 s, 300 feeds | 253 | 467 | **2,747** |

The two rows differ in their length, and only the longer one includes spills and the collection of old versions, so the second change has no figure of its own. That run had 14 cores beside another cluster, and its
cleared p99 of 69 ms missed the limit of 50. We did not run the full 120 s.

**64 wants are unproven at full size.** With 1 million offers and 10 feeds, a machine had 1,413 MiB and the feed lag's p99 was 59 ms. The run with 6 million offers and 300 feeds on 18 cores had not finished after our timeout
of 170 s, and left no output. By the sizes above it needs about 3.7 GiB per machine, so it needs more than three machines of 4 GiB. The records' boxes and the cache's rows alone are 1.7 GiB.

## What the change could have broken

- **State hashes cover encoded bytes,** and replicas change their release at different revisions. So nothing encodes stored wants again: an offer keeps the form of its log record, in checkpoints, history and backups. Two
  paths did encode them again, a backup's digest and the conversion of the history of release 0.1.0. The generator of the shard tests now logs both forms, and three restore tests fail without the first fix.
- **Body hashes** are stored, so a request keeps the list. Otherwise a retry across the upgrade would be an `ID_CONFLICT`.
- **Limits in bytes assumed three bytes per want.** A shard counted the wants only of answers above 512 bytes, and now counts them always. A packed want takes at least one byte, so that 1,024 equal wants cannot be 12 bytes.
- **Tests used wide offers as large payloads.** They now include one want that defeats the packing. One of them then sent 0.6% fewer bytes, and [found a bug](bugs/recovery-after-a-silence.md).

A cluster of the previous release with that barter event was upgraded by hand. Its export was unchanged, retries of old posts and cancels returned their results, and its old backup and a new one both restored.

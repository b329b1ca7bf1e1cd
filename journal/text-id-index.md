# Text ids beyond their filter memory

## Problem

With ten times as many text ids as `id_filter_bytes` holds, the [first index](history-archive.md) had a cleared p99 of 365 to 2,097 ms,
against 144 ms within the budget. Most HTTP users send such ids, and exceed the budget within hours. We found four causes.

1. A new id read a page and a block of every run without a filter: 7.3 reads, and more as the index aged.
2. The replica answered `Loading`, so the proxy waited and validated again.
3. Only one merge of the index ran at a time, so new runs accumulated during a large one.
4. A merge could use only a sixteenth of the free space, so an old index stopped merging.

## Options

With bounded memory, something must grow with the index. A *unit* is the number of ids whose filters take half the budget, and the index
has `n` units. The figures in this table are calculated.

| Runs without filters | Runs read per new id | Writes of each id |
|---|---|---|
| Merged four at a time, as before | Up to 3 log4(n) | log4(n) |
| One run | 1 | n / 2, or 330 after a month at scale 1 |
| A hash table on the disk | 1 | A random 4 KiB page, the size of 500 entries |
| Levels with a ratio of 16 | log16(n) | 8 per level |
| Chosen: one run up to 24 units, and then two | At most 2 | About sqrt(2n), or 36 after that month |

A write waits for the reads, but not for the merges, so we bounded the reads. Small runs now merge while a large merge proceeds, and
the large one is paced to end before the other half of the budget is full.

**One read per run.** Keeping the index pages in memory would take 0.24 bytes per id without a bound. The keys are hashes, so a probe
instead interpolates its offset between the footer's keys and reads 5 KiB. A page that spans several slots needs the ordinary two
reads. That is nearly every page of a small index, and by calculation 3% at ten times the default budget with eight shards.

**One validation.** The replica builds its reply as if the ids were new, and holds it until a disk lane of its own has confirmed that.
Our first version counted probes against the limit of other loads, and a test showed that closed offers then never loaded.

**Local disk.** The index is not archived. Once it had filled `local_history_bytes`, every flushed run would have been uploaded and
evicted at once. It now displaces at most half of the runs, and its further growth exceeds the limit.

## Measurements

```sh
nice -n -15 folkring cluster start --directory DIR --set id_filter_bytes=150000
nice -n -15 folkring bench benchmarks/workloads/folkring.toml --directory DIR --feed-count 8 --text-ids --ideal-cleared-per-s 8300
```

A replica has 10 times the budget at the start and about 17 times at the end, so it passes from one run to two.

| Run, in order | Load average on 32 cores | Cleared p99 in ms | Remark |
|---|---|---|---|
| Before | 190-250 | 1,884 | Invalid: send delay of 2.2 ms |
| After | 170-200 | 938 | Refused writes for about 20 s |
| After, with the default budget | 120-170 | 55 | |
| After | 160-170 | 2,114 | Invalid: the generator's own send delay was 504 ms |
| After | 130-150 | 109 | |

Other work loaded the machine, and `nice` did not isolate the cluster: in the last run, the shards' threads waited for a core about six
times as long as they ran. We suspect that load in the two slow runs, but have not shown it, so the p99 needs a quiet machine. The counts
are reliable. A new id took 2.0 read calls with one run and 4.0 with two, instead of 7.3, and their CPU time fell from 56 to 23 us per
transaction. This index was too small for interpolation, which only a test measures, and it was mostly in the page cache.

Not built: concurrent probes, so a replica's rate of new ids is bounded by its disk's latency; and merging a large run in parts, which
would need less free space.

On 24 cores of the same machine, with a load average of about 20, commit 0b20124 passed that workload with a cleared p50 of 6.5 ms and a p99 of 15.4 ms.

## The rules in detail

This is the behaviour at commit `63c583f4`.

With `id_filter_bytes=150000`, which holds less than a tenth of its ids, `folkring bench --text-ids --feed-count 8` at scale 1 has a cleared
p99 of 6.4 ms on [one large machine](../docs/performance.md), in one run of 20 s at commit `821e3bb`. That index fits the page cache.

- A merge rewrites the index, which doubles its size until the next checkpoint. Keep twice a machine's
  `shard_id_index_bytes` free. With less, the index stays in more files, and a new id costs a read in each.
- Merges write more as the index grows. By calculation, each id has been written about 20 times when a shard has
  400 million, and about 40 times at 10 billion.

A replica finds an open [keyed offer](../docs/concepts.md#keyed-offers) in memory. When the offer closes, an entry of about 22 bytes in the same
index records its key. Such entries count toward `id_filter_bytes` and `shard_id_index_bytes`, and are never archived or deleted. The filters show
that a key is new without a disk read. A put that finds a closed key reads the index, and unless it reopens the key, also the closed offer. Only that
last read can need the archive. Each [late cancel](../docs/concepts.md#keyed-offers) of a keyed offer adds one more entry, for which a put with
`reopen_unless_cancelled` searches before it reopens the key.

# The offer store and the cost of applying a transaction

A replica must hold a single-want offer in 128 bytes, read any revision of the last minute, and never pause
for long. The goal for CPU was 1 µs per applied transaction. **The memory goal is met for offers with a short
reference. The CPU goal is missed, and turned out not to be what limits a cluster.**

Figures are from `cargo run --release -p folkring-protocol --example shard_benchmark -- OFFERS REFERENCE_BYTES`:
one replica with all 4,096 slots, batches of 200, uniformly random offers, real files, thread CPU time. The
mixed phase is 40% posts, 20% loops and 40% other writes. Unless stated, each figure is one run on a shared
8-core virtual machine at load 15 to 70, where equal code varied by up to 40%.

## First layout

- Offer ids ascend within a slot, so appending keeps a slot sorted. Segments of 1,023 records have their own
  2-byte hash index, so no rehash or compaction is larger than that.
- The newest version is updated in place. A fill or cancel appends 24 bytes to an undo log, an edit 96.
  Collection drops the front of that log.
- A member's offers are found by scanning one tag byte per offer of the slot. A linked list would have cost at
  least 8 bytes per offer; it was not built.
- A result is stored as the logged bytes. Only a retry decodes them.

## Attempts

**One vector per segment** looked free: 96 bytes and at most 25% slack. It measured 170 bytes per offer. All
slots grow at the same rate, so each frees a size that no other slot needs any more; `memmove` and
`_int_malloc` were 16% of the profile. The fix was **blocks of 32 records**. The same change made the prefetch
walk all four dependent loads of a lookup in lockstep, so the CPU gain is of both together.

| 3 million offers, glibc allocator | Vectors | Blocks |
|---|---|---|
| Resident bytes per offer after the posts | 170 | 115 |
| After the mixed phase, with 500,000 transactions of old versions | 199 | 142 |
| Role thread per post | 2.2 µs | 1.4 µs |
| Role thread per mixed transaction | 3.1 µs | 2.5 µs |

mimalloc, which the binary uses, gives 113 and 140 bytes.

**References.** Up to 15 encoded bytes of optional terms are inline: 112 bytes per offer with an 8-byte
reference. Longer ones were first a decoded struct in a box, which gave 195 bytes with a 24-byte reference.
They are now encoded in boxes of 32, 48 or 80 bytes: 146 bytes. The box is not prefetched, so such offers
cost about 1.5 times as much to apply and 3.5 times as much to scan.

**Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, 1 million offers) cut a check from 0.49 to 0.30 µs and
a mixed transaction from 3.1 to 2.6 µs, but raised the longest poll from 2 to 10 ms. Not adopted.

## Where the time is

Two runs on a quiet 8-core virtual machine, 3 million offers:

| Per item | Role thread | Log lane | Background lane |
|---|---|---|---|
| Post | 1.4 µs | 0.6 µs | 2.5-2.8 µs |
| Mixed transaction | 2.2-2.3 µs | 0.55 µs | 6.1-6.3 µs |
| Check | 0.28-0.41 µs | | |
| Scanned offer | 0.11 µs | | |

The role thread's largest symbol is the prefetch, that is, memory latency. The background lane writes 154
bytes of history per transaction and rewrites them in up to two merges; it cost half as much on the shared
machine, which is unexplained. The 99.9th percentile of a poll was 0.7-1.0 ms and the longest took 3.5-4.9 ms
on the shared machine; the cause of those was not isolated.

The wrong guess was that any of this dominates. At scale 1 on a 32-core machine, 24 replicas used 8 cores for
34,000 transactions/s. In a profile of the shards under `folkring bench` at scale 0.05, 66% of the time was in
the kernel, 44% on the log thread, and no apply function reached 1%. The cost is per batch: wakeups and one
sync. A 1 KB write and `fdatasync` took 125-230 µs of CPU; `O_DIRECT` with `fdatasync` took 146-184 µs, and with
`O_DSYNC` 128-155 µs (three rounds of 1,000), too close to justify a second write path. What helps is fewer
batches per second and fewer replicas per disk.
`background-work.md` has the later change to `O_DIRECT`, and
explains the difference between the two machines.

## Encoded terms

The record took 96 bytes because every number had its full width, and serde was about 12% of the role
thread's profile. The log, checkpoints and validation answers all use the same encoding of an offer's terms, so the
record now keeps that encoding: 38 bytes inline, more in a box, and fixed fields only for what a fill changes.

| 3 million offers, both builds at once on a quiet machine | 96-byte record | 72-byte record |
|---|---|---|
| Resident bytes per offer after the posts; with old versions | 116; 140 | 109; 131 |
| Role thread per post; per mixed transaction | 1,071; 1,985 ns | 961; 1,727 ns |
| Per check | 190 ns | 240 ns |
| Per scanned offer | 57 ns | 89 ns |

The second build also has memtables of twice the size and the direct transaction decoder, so the columns do not isolate
the record. **Checks and scans became slower**, against our expectation: decoding a varint waits for the length of
the previous one. We kept the change, because three replicas apply a transaction and only one validates it.

With a 20-byte undo entry and smaller merge buffers, a later run gave 118 and 127 bytes, and 97 and 111 bytes with
6 million offers. The difference between the two sizes is about 100 MB of buffers and of memory that the allocator has
not yet returned; it varies by 30 MB between runs.

## Size classes and a discarded filter

With 3 million offers a replica had grown to 136 bytes per offer, and we looked for a fixed part of 125 MB. One of the two causes grows with the book instead.

- A block of 32 records took 2,304 bytes, which mimalloc rounds up to 2,560. With the earlier 96-byte record it had been exactly a size class. A block
  now has 28 records in 2,048 bytes.
- A merge collected an 8-byte hash for each request id, to build a Bloom filter that the 2 MiB filter cache evicted at once. It now
  builds none if an input's filter has been evicted.

| Resident bytes per offer, three runs | After the posts | With old versions | Role thread per mixed transaction |
|---|---|---|---|
| Before | 111, 111, 106 | 124, 124, 134 | 2,002, 2,003, 1,354 ns |
| Blocks of 28 | 98, 98, 102 | 121, 120, 128 | 1,988, 2,021, 1,337 |
| That, and no discarded filter | 97, 97, 95 | 115, 115, 125 | 2,012, 2,001, 1,367 |

The builds ran at the same time on 32 cores. The third run was faster and had 10 bytes more in every build, probably because mimalloc
returns freed memory after a fixed time. So the margin to 128 is small on a fast machine.

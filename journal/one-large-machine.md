# Clearing on one large machine

All runs in this part: one 32-core AMD EPYC virtual machine with one virtual disk, three local machines, 300 feed
streams, the generator on the same cores, single runs.

## The first run found a wrong answer

The first scale-1 run cleared 8,321 loops/s and reported 837 violations. A cancel or owner fill that raced with an
edit returned the wants from its validation with the version from its commit; the retry returned the right ones. The
book was correct. The certifier inherited newer wants only for edits. Reading the certifier and the first checked
benchmark found it independently.

That run was also invalid: one generator worker needed 8.8 us per request, and its p99 send delay was 15 ms.

## Baseline: commit 44807c0, tag `baseline`

`folkring bench benchmarks/workloads/WORKLOAD.toml --duration-s 30 --worker-count 4`, warmup 5 s and 10 s, 8 shards:

| Workload | Loops/s | Cleared p50 | p99 | Clear efficiency | Stale stopped at a gateway | Violations |
|---|---|---|---|---|---|---|
| `folkring` | 8,294 | 7.7 ms | 19.2 ms | 1.0000 | 96.3% | 0 in 9.0 million requests |
| `hot-herd` | 2,757 | 7.9 ms | 20.4 ms | 0.9999 | 92.2% | 0 in 9.4 million requests |

The p99 send delay was 3.6 and 6.0 ms, above the 2 ms that a valid latency figure needs; it is included in the
latencies. The largest replica held 750,000 offers in 126 MiB, which is 176 bytes per offer with everything else in
the process. At scale 0.3, SIGKILL with loss of unsynced writes of the leader's machine, of another machine and of all
machines lost nothing; recovery took 250, 0 and 1,500 ms.

## Where the time goes

The servers used 14.9 cores for 86,000 requests/s, and only 15.3 cores at five times that rate. So the cost is per
batch, not per request. The profile agrees: 360,000 context switches/s, kernel wakeup paths on top, and no function of
ours above 0.4%. The commit stage was 5.6 of 6.9 ms.

Each change alone, with a 600,000-offer book, 8 s:

| Change | Cleared p50 | p99 | Commit stage | Server cores |
|---|---|---|---|---|
| None: 8 shards, a log entry per 0.5 ms | 8.1 ms | 20.7 ms | 5.9 ms | 13.9 |
| An entry per 2 ms | 6.6 | 13.2 | 4.8 | 11.8 |
| That, and a gateway batch per 1 ms instead of 0.25 | 6.8 | 14.1 | 4.6 | 11.3 |
| 2 shards, an entry per 1 ms, a gateway batch per 0.5 ms | 4.3 | 8.1 | 2.8 | 8.8 |

Waiting longer made it faster. One overwrite and sync takes 0.15 ms on this disk, and each entry is synced by 3
sequencers and up to 24 replicas: 4 ms if the disk serves them one after another, which is about what we saw. The
local default is now 0.2 ms per shard, and at least 1 ms. The real fix for many shards on one disk is one shared log per machine,
which is not built.

**A wrong guess.** The disk wrote 430 MB/s, far more than the log, and the profile showed ext4 walking buffer lists.
We suspected that zero-filling segments with large writes made large page-cache folios that each sync rewrote whole.
Filling with 4 KiB to 1 MiB writes gave the same 6 KB and 0.14-0.20 ms per sync, so that was not it.

**mimalloc**, measured together with a longer generator send interval, so not alone: gateways went from 3.5 to 2.9
cores at scale 1, and server CPU did not change at scale 5. Its huge pages doubled a replica's resident memory with the small
book (35 to 70 MiB), so they are off.

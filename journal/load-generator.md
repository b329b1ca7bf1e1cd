# The load generator

All figures come from one 8-core machine that was compiling other code at the same time (load average 13 to 105).
Counts from virtual time are exact; CPU times are inflated by that contention.

## Building loops that contain the prescribed offers

**Problem.** A workload prescribes up to three hot legs, drawn from a Zipf distribution, and one leg posted within
1.5 s. With the given and requested good drawn independently from 10,000 goods there are 10^8 pairs for 6 million
offers. A 4-leg loop with two hot legs and a recent one has one free leg for three gaps, so it almost never exists.

| Option | Result |
|---|---|
| Independent goods, search an index of pairs | Rejected on paper: it can meet the goods distribution or the contention parameters, not both |
| Closed markets of adjacent goods | Rejected on paper: exact marginals, but hot offers of different markets never conflict, and at scale 0.01 most markets have no recent post |
| Two hub goods, one on a side of every offer | Chosen. Constant time. The price is that only one side follows `goods_zipf_exponent`. The servers never index by good, so this changes no server work. |

Against the serial reference in virtual time (`--reference`), `folkring.toml` at scale 1 gives 60.0% hot and 79.9%
recent proposals (specified: 60% and 80%), 8,400 cleared loops/s and 66,500 feed records/s. The initial estimate
was about 6,000 loops/s, so this load writes more than was planned for. At scale 0.001 the shares are still 58% and
75%. After 1,700 s at scale 0.01 they are 62% and 79% with 84 loops/s, so the book does not run out of loops. At scale
0.0001 (600 offers) it does, and the run is reported as invalid.

*Failure.* The first version drew a whole loop again when two legs had the same member. With
`owner_zipf_exponent = 1.5` it gave up on 10.5% of the proposals. It now draws only the offending leg again.

## Threads and machines

**Problem.** Scale 10 needs several threads or hundreds of machines, which must contend for the same hot offers and
agree on which offer holds a rank while ranks change thousands of times per second.

A replica behind a lock would not extend to machines, and messages about ranks would grow with the square of their
number. Instead a hot offer states its rank in its price limit, and the latest claim in the feed wins. All workers
read the same ordered feed, so they agree without a message, also after a snapshot of an earlier run's book. Non-hot
offers are divided by a hash of their id. Threads and machines then use one mechanism, and no lock is on the path.

## Clear efficiency

A rejection's own claim that a version is stale is not evidence, so each valid proposal that did not clear is
compared with the feed. The submit time of the superseding operation comes from a ring shared by the threads of one
generator. Across machines it is unknown. Exchanging it would cost memory in proportion to the run, so such proposals
count as missed and are reported as undetermined: 1 of 2,489 in a run of three generators with a p99 of 85 ms.

## Cost

The goal was 1 to 2 us per request. It was missed. A scale-1 reference run (6 million posts, then 5.2 million
requests) took 45.7 s of CPU, of which the reference book took a quarter: about 3 us per request for the generator,
without network I/O. The profile is flat and follows cache misses: applying the feed, reading the legs' entries, and
the table of superseded versions.

| Change, each alone | CPU of that run |
|---|---|
| Transparent huge pages for `malloc` | 45.7 s to 39.5 s, one run each |
| An alias table for goods, and reading a loop's entries in one pass so that misses overlap | 43.0 s to 45.7 s side by side: no gain above the noise |

*Wrong guess.* One worker per 100,000 requests/s. On a 32-core virtual machine at scale 1 that worker needed 8.8 us
per request including encoding, recording and wake-ups, and its p99 send delay was 15 ms. The default became one
worker per 25,000 requests/s, and later 45,000 (`hundreds-of-generators.md`). At scale 0.1 the 300 feed streams took 57% of the generator's CPU and the worker 24%.

## What the first runs found

- A cancel or owner fill returned the offer's old `wants` when an edit committed between its validation and its
  certification: 6 violations in the first 8 s run at scale 0.02.
- 150 fleets that downloaded a snapshot and only then resumed the feed needed up to 62 s at scale 0.1. The generator
  could add to that, because it left a server after 300 ms of silence even while catching up. A fleet now follows the
  feed during its download, as the client library does, and allows 5 s of silence while it catches up.
- `faults.toml` and `overload.toml` at scale 0.1, run at once at load average 50, had no violation in 7 million
  requests, but their times are invalid (p99 send delay 418 and 75 ms). Feed lag reached a p99 of 79 s with about
  12,000 reconnects each, and resynchronization still took 72 s, of which the download was at most 22 s. A starved
  generator is the likely cause; slow catch-up from the gateway's log is not excluded. The silence timeout now doubles
  until a stream has caught up. The effect of that is not measured.
- A scale search on the same machine failed every run on send delay, until a scale without any request passed. Such a
  run is now invalid.

## Bulk expiry and late duplicates

The offers of a `bulk_expiry` event are posted before the warmup but name a time after it, so the schedule must be fixed
before the posting time is known. Posting them without an expiry and editing them later has the same problem with twice the
writes. The generator reserves the time that the posts need at half the measured loading rate, or at the workload's trader
rate if that is higher, and a wrong estimate shortens the warmup, which the report shows.

An hour of duplicates at scale 1 is three million waiting requests. Keeping only a sample would weaken the workload, and they
cannot be generated again from a seed, because a loop depends on the replica of its moment. They are now encoded, grouped by
the second in which they are due, and written to a temporary file in chained blocks of 2 KiB. A worker holds at most 7 MiB for the
distant seconds, and a duplicate that is due within 15 s never touches the file.

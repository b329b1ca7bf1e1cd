# The history checker

## Problem

A scale-1 run has 18 million requests, loading included, and a scale-10 run is recorded on hundreds of one-core
machines with 4 GiB and clocks tens of milliseconds apart. No machine can hold the book or all requests. The feed
has no request ids.

## Design

- **Test the claimed order instead of searching for one.** A general linearizability search was not tried: it is
  exponential in concurrency, and loops join all offers, so it cannot be split by key. The feed already states an
  order, and checking it is linear.
- **Partition by offer, and add what a machine's own requests name.** A feed entry is an offer's new state, so an
  offer can be followed without its loop's other legs. Threads use the same scheme as machines.
- **Account for every transaction.** Checking only acknowledged writes would miss an unknown attempt that commits
  and a retry that commits again, or a refusal with an effect. So each remaining transaction must be the exact
  effect of a distinct unresolved request. A greedy assignment gives false alarms when identical requests have
  different send times, so it is a bipartite matching, done when summaries are merged.
- **Missing evidence fails.** A write beyond the recorded feed is unverified, and the check does not pass.
  Otherwise a lost tail of the log would look like a short recording.

## Measurements

`cargo run --release -p folkring-checker --example throughput -- SCALE`, single runs on 8 cores shared with other
work (load average about 5). Scale 1 is 18.0 million attempts, 10.4 million transactions and a final book of
6 million offers, in a file of 2,065 MB.

| Variant | Check, scale 0.2 | Check, scale 1 |
|---|---|---|
| Each of 8 threads decodes the feed itself (kept) | 4.0 s | 20.6 s |
| Decode once in parallel, and share batches between threads | 4.6 s | 26.8 s |

Wrong guess: decoding was about a quarter of the profile, so decoding once should have won. It did not. The likely
reasons are that a decoded transaction is several times larger than its encoding and is read from another core's
cache, and that each batch ends in a barrier.

Recording those 28.4 million events took 10.1 s on one thread, file writes included: 0.56 us per request, or
about half a core at 850,000 requests/s. Encoding through `Extend` instead of `io::Write` made no measurable
difference (1.58 s to 1.26 s at scale 0.2, but 10.1 s to 11.3 s at scale 1).

## False atomicity violations on a reused book

A run on 100 machines with 8 generators, a reused book, a zone partition and a power loss reported 13 atomicity
violations and 2,031,147 unverified checks. The feed had exactly 13 more transactions than acknowledged commits,
and 140 requests were unresolved. So no unacknowledged commit at all had been matched to a request.

Each generator recorded only its own partition of the initial snapshot, but its requests name offers of every
partition. Without an offer's initial state the checker cannot compute a request's effect. It reported an
acknowledged write as unverified, but treated an unresolved one as "no match", which left its transaction without
a cause. A fresh book hides this, because the feed contains every post. The tests missed it because they gave
every machine the whole snapshot, unlike the real recorder.

Local reproduction: 3 generator processes, scale 0.01, a second run on one cluster, a 3 s partition and a 9 s power
loss. The workload's retry policy gave 1,874 unverified checks but no unacknowledged commit, because an in-doubt
request is retried until it has a result. A duplicate is sent only once, so the runs below use `duplicate_share`
and `changed_payload_share` 0.5, `timeout_ms` 100 and `max_attempts` 2.

| Initial snapshot | Unacknowledged commits | Violations | Unverified |
|---|---|---|---|
| Own partition | 21 | 26, with the same atomicity message | 2,286 |
| Same histories and checker, other partitions' pages added | 21 | 6, none of atomicity | 0 |
| Whole, in a new run with the fix | 32 | 0 | 0 |

The first two rows used an older server binary. Its 6 remaining violations are `WrongResult`; it predates the fix
for a cancel or fill that returned the wants from before a concurrent edit.

The eight original histories confirm the diagnosis. Each was checked again by the unchanged checker, with the
initial snapshot pages of the other seven added: 19,170,823 requests, 0 violations, 0 unverified.

The fix has two parts:

- Every generator records the whole initial snapshot. The checker still retains only its share and the offers that
  its requests name. The final snapshot stays partitioned. (Later it recorded only the offers that it may name; see
  `hundreds-of-generators.md`.)
- An unexplained transaction that changes exactly the offers of an unresolved request, one of them without an
  initial state, is unverified instead of a violation. The check still fails.

`crates/folkring-bench/src/run/tests/generators.rs` runs the real recorder on three generators, and fails without the
first part.

## Known limits

- Memory is 56 bytes per attempt recorded on that machine, plus its share of the book with closed offers.
- Feeds of two machines are compared in chunks of 16,384 revisions. Partial chunks with different ends are not comparable and
  count as unverified, so the generators stop their feeds, agree on the highest revision, and continue to exactly that.
- Without all writers in the history, a foreign loop is checked for quantities and closure but not for price,
  because the feed does not say who gave to whom.
- A cancel-all may take several transactions, so it explains any cancel of its member's offers from when it was
  sent, except of offers posted after its commit.

## A new log generation

After `accept-surviving-disks`, the benchmark's subscribers stayed at their expired position, so every later write was unverified. Resuming at any
snapshot would not do: the replayed book would be out of date, and the writes before that snapshot would be unchecked. So each generator resumes at
exactly the generation's start revision, which all derive without a message.

That snapshot must have each acknowledged write, and then replaces the book. A transaction that the recovery dropped has still appeared in the old feed, and its
retry may commit again or be rejected. Exempting the last seconds of the old feed would also hide a half-applied loop. Instead, a request that was
undecided when the old feed ended may explain one transaction in each generation.

Three limits remain. A write that was acknowledged after the last frame can be checked only for its survival, so it stays unverified; one local run had 1 among 19,384.
With several generators, a missing post is only unverified, because another generator may have closed it in that interval. And a rejection whose cause was dropped
is reported as a violation if a duplicate later commits, although the manual permits that.

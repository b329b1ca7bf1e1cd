# Concurrent reads of the archive

## Problem

In the second [promise check](promise-check.md), sixteen readers of archived history got almost no answer for 120 s. In seed 22,901,016,
retries of archived writes got no result within 30 s on a healthy cluster. That seed still failed at `8d41cbc`. Its trace ends with thousands of
retries of text ids on four shards, which are validated again and again. The code showed five causes.

1. A search read four segments and then waited for its sender to ask again. A proxy waits for half of the request's age each time.
2. Only 32 reads could wait. Each further one had already searched the local files, was dropped, and did that again at its next attempt.
3. The progress of a search was one of 64 entries in a cache, under a key that included the catalog. Other searches evicted it, and so did
   every upload. A search that took longer than the time between two uploads could never end.
4. One thread served the reads in arrival order, whether or not anyone still waited. After 400 ms the gateway repeats a query on the next
   replica, so all three ran every slow query.
5. The reader of a run relies on the page cache. It reads an index page for each key, which in the archive is a request each time.

## Options

| Option | Judgement |
|---|---|
| Raise the two limits | It leaves causes 1, 4 and 5, and a longer queue makes every query miss its deadline. Not built. |
| Run each read to its end in one job | The search for an invented offer id reads the whole archive, and would block a thread for minutes. Not built. |
| Round robin between steps | Under overload, equal reads all end late together. Not built. |
| Two lanes for the oldest read, and two for the newest of those with the fewest steps | Chosen. The first pair ends every read, and the second answers short reads in time. |
| Infer from silence that a gateway has left | It repeats a query on one replica only every 1.2 s or less often. Chosen instead: it sends `CancelQuery`, and a deadline covers a lost message. |
| Record progress as a revision | Valid only for one catalog, because two replicas can upload different segments. Chosen instead: the set of segments that were read. |

A read now stays queued, with its own progress, until it ends or nobody waits for it. A cache of 16 MiB holds pages and blocks. The four
threads have a niceness of 9, so together they weigh as much as the one with 3 did.

## Measurements

Seed 22,901,016 passes with this change alone. For throughput, one local cluster with two shards and a directory as its archive was restarted
alternately with each binary, three times. Sixteen clients read for 6 s. The host's load average was 60 to 85.

| Read | Items/s before | Items/s after | Slowest request before | After |
|---|---|---|---|---|
| 100 offers by id | 739 to 1,145 | 10,627 to 19,308 | 5.2 s | 0.6 s |
| 100 receipts | 2,057 to 2,517 | 18,941 to 29,930 | 1.8 s | 0.3 s |
| 100 fills | 2,076 to 4,535 | 20,996 to 24,455 | 3.7 s | 0.3 s |

The gains of the lanes, the cancellation and the cache were not measured separately, and neither was a bucket. A gateway still continues a
read until `request_timeout_ms` if its client has disconnected.

The tests are `hundreds_of_archived_lookups_finish_without_being_repeated`, `search_keeps_its_progress_beside_many_others_and_across_uploads`
and `archive_serves_the_oldest_and_newest_queries_first_and_none_that_was_cancelled_or_timed_out`. The shard tests' helper had hidden the
problem, because it sent archived checks 32 at a time with 30 attempts each. It now sends all at once, with ten attempts, and lets the archive's jobs end in between.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A replica reads the archive on four threads of low priority, and caches 16 MiB of it. Short reads pass long searches, and the next attempt
of a read that has timed out continues its search. Beyond 128 waiting reads or 1,024 waiting retries at one replica, the others wait for room.

# Pages that never arrived over a slow link

**Found by** the clients tester (a model). At 1 Mbit/s, `receipts --follow` downloaded 12 MB in 100 s and printed nothing.

**Cause.** Every attempt requested 10,000 receipts, and had at most 10 s for the whole transfer.

**Fix.** Each retry of any paged read requests a quarter of the previous page, down to 100 entries. A longer timeout would only move the limit, and delay the failover.

**Cost.** A page can be short after a failover. On a slow link each page still wastes its first attempt.

**Test:** `read_that_timed_out_is_repeated_with_a_smaller_page`.

# Pages that never arrived over a slow link

**Found by** the clients tester (a model). At 1 Mbit/s, `receipts --follow` downloaded 12 MB in 100 s and printed nothing.

**Cause.** Every attempt requested 10,000 receipts, and had at most 10 s for the whole transfer.

**Fix.** Each retry of any paged read requests a quarter of the previous page, down to 100 entries. A longer timeout would only move the limit, and delay the failover.

Each page still wasted its first attempts, and the command printed only 6,875 of 12,000 receipts in 100 s. So an attempt's timeout now starts again if its connection
has received 16 KiB during it. That also covers reads without pages.

**Cost.** A page can be short after a failover. While other reads succeed on the same connection, a stalled read waits for the gateway's own timeout.

**Tests:** `read_that_timed_out_is_repeated_with_a_smaller_page` and `read_returns_a_response_whose_transfer_outlasts_the_request_timeout`.

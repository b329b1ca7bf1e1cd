# A stale book answered without notice

**Found by** a tester (a model). After its feed position had expired, Python's `Book` served the old book for 17 s during the new download. A feed position from before a
restore got the message "the oldest revision is N". A mirror that continued from there kept the fills that the restore had undone.

**Cause.** An [earlier fix](frozen-book.md) reported an expiry only after the request timeout, to spare programs whose books recover within a second. More generally, a book
failed only if its feed reported an error. Reading the code for that kind found these cases:

| Case | Silent for |
|---|---|
| The position has expired, or precedes a restore | The request timeout, 30 s |
| The process was paused, or the machine suspended | Until the backlog had arrived |
| The link is slower than the feed | Until the position expired, 60 s or more |
| All disks were rolled back, so that the position is in the future | The request timeout; the book was never rebuilt |
| A loop finder or `solve` in any of these, or in an outage | Without a limit, because they ignored transient errors |

**Fix.** One rule replaces the cases: a replica answers only while it is known to have been complete within the request timeout, and never between an expiry and the next
snapshot. `BookFreshness` holds that rule for books, finders and the solver, and the query itself checks it, because no task runs during a pause.

| Source of the time | Decision |
|---|---|
| The arrival of a frame | Rejected: buffered heartbeats look fresh after a pause, and so do late frames on a slow link. |
| A read of the revision every 100 ms | Rejected: 3,000 reads/s for 300 fleets. |
| The commit time of a frame, and a read only when that is older than a second | Chosen. A busy book reads nothing, and an idle one once a second. |

Sending the expiry as a transient error would have ended `solve --until-idle`, and failed the next call of a finder that was unused for a minute. So it is an update of its own,
`BookUpdate::Invalidated`, for which those callers wait.

The shards know the restored revision, and a gateway knew only its epoch. A gateway now asks a shard, and the error names that revision for feeds, snapshots, receipts and the
fill stream. No feed error names the oldest revision any more, because continuing from it omits changes.

**Cost.** A query during a new download fails at once. The lag of a busy book relies on the client's estimate of the cluster's time, which is a few milliseconds off. A position
from before a restore gets `UNAVAILABLE` while the shard of slot 0 is down.

**Tests:** `crates/folkring/tests/api/books/freshness.rs`, whose four tests each failed with their guard removed; `test_book_reports_its_lag_and_raises_beyond_the_request_timeout`;
and the restore in `crates/folkring/tests/cluster/backup.rs`.

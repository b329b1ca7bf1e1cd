# A book that froze without an error

**Found by** the clients tester (a model). On a slow link, a book showed a cancelled offer for minutes, and `solve --until-idle` downloaded the book again and again.

**Cause.** The follower took every `REVISION_EXPIRED` as a reason to download again, and reported neither that nor the wait, also when the downloads themselves expired.

**Fix.** It reports an outage when a replacement of the book takes longer than the request timeout, and when a second download in a row expires. It keeps downloading.
Reporting every expiry at once would fail the queries of programs whose books recover within a second.

**Cost.** Queries fail during a long replacement. A link that cannot carry the book within `revision_retention_ms` got no book until a [later fix](slow-link-book.md).

**Tests:** `follower_reports_a_new_download_that_exceeds_the_request_timeout` and `expired_revision_is_reported_as_an_outage_from_the_second_download_on`.

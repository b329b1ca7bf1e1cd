# A book that was too large for its link

**Found by** the clients tester (a model). A download that took longer than `revision_retention_ms` started again forever. An [earlier fix](frozen-book.md) only reported that.

**Cause.** All parts had one revision, and its expiry discarded those that had arrived.

**Fix.** A part whose revision has expired is read at a later one. The follower already buffers the feed. A change states an offer's new values, so applying every change from the
oldest part's revision to the newest part's gives the exact book, which the caller gets only then.

**Cost.** After the expiry, each part takes a second request. The four concurrent parts, an eighth of the book, must still arrive within the retention, and the link must also carry the feed.
`export` and the comparison of `import` follow no feed, and still fail with `REVISION_EXPIRED`.

**Not confirmed.** In the tester's case, 29 MB at 1 Mbit/s, `solve --until-idle` received 30 MB in 400 s, which fits a single download, but had not ended. It needs a whole sweep between two
of that case's posts, and ran on a saturated host.

**Test:** `book_is_exact_although_its_download_outlasts_the_retention_of_revisions`.

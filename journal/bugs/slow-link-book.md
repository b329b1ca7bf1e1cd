# A book that was too large for its link

**Found by** the clients tester (a model). A download that took longer than `revision_retention_ms` started again forever. An [earlier fix](frozen-book.md) only reported that.

**Cause.** All parts had one revision, and its expiry discarded those that had arrived.

**Fix.** A part whose revision has expired is read at a later one. The follower already buffers the feed. A change states an offer's new values, so applying every change from the
oldest part's revision to the newest part's gives the exact book, which the caller gets only then.

**Cost.** After the expiry, each part takes a second request. The four concurrent parts, an eighth of the book, must still arrive within the retention, and the link must also carry the feed.
`export` writes one revision, so the documented retention limits its duration. The comparison of `import` reads each member or range of slots at a revision of its own.

**The tester's case** has 29 MB at 1 Mbit/s, and a post every 3 s. `solve --until-idle` now downloads the book once. As documented, it ends only after a sweep without a change, which
takes longer than 3 s here. It ended with `is_complete` 13 s after the posts stopped.

**Test:** `book_is_exact_although_its_download_outlasts_the_retention_of_revisions`.

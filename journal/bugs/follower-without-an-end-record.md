# The first resumption of an old archive left a gap

**Found by** a developer (a model), by reading. The storage developer (a model) reproduced it with an archive of release 0.2.0 and a listing that outlasted
the cluster's log: 1,079 revisions could not be restored.

**Cause.** A follower [copies the log during the listing](follower-resume.md) from the revision in `end.json`. Release 0.2.0 writes no such record, and leaves
an existing one stale.

**Fix.** The record, or else the newest snapshot, is only a lower bound. A binary search finds the first revision from there on whose log the cluster still has,
and the copy starts at that. If the archive's real end can be continued at all, this covers it.

**Cost.** Such a resumption can archive one retention period of the log twice, which a restore accepts. The search reads up to about 50 pages.

**Test.** `follower_copies_the_log_while_it_lists_an_archive_whose_end_record_is_missing_or_stale`.

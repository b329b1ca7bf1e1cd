# Listing the archive could outlast the cluster's log

**Found by** reading. `backup --follow` lists the whole archive whenever it resumes, and the log has 43,200 objects per day. The cluster
keeps its log for 65 s.

**Cause.** Nothing was copied until the listing had given the archive's end. A slow listing therefore left a gap, and caused a new snapshot.

**Fix.** The log after the revision in `end.json` is copied during the listing. The listing stays, because it shows whether a snapshot
connects to that revision.

**Cost.** None for a listing shorter than the interval. An archive of an earlier release gets the record at its [first resumption](follower-without-an-end-record.md).

**Test.** `follower_copies_the_log_while_it_lists_the_archive`.

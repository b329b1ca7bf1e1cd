# A follower skipped the log before a plain backup

**Found by** the operator tester (a model), as a lead. If a plain `backup` ran while the follower was stopped, the revisions between the
follower's last one and that snapshot could never be restored, although the cluster still had their log.

**Cause.** The follower resumed only at the end of the newest restorable range.

**Fix.** While it copies the new log, it also fills the gaps between the ranges, from the newest back to the first that the cluster cannot serve.

**Cost.** An archive with an old gap causes one refused request whenever the follower resumes.

**Test.** `follower_copies_the_log_before_a_snapshot_that_was_written_while_it_was_stopped`.

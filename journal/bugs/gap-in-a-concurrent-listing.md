# `restore` reported a gap in an intact archive

**Found by** the operator tester (a model). While `backup --follow` wrote to a directory with a day's objects, 8 of 36 runs of `restore` and `backup --list` reported missing
revisions, and `restore` advised an earlier `--revision`.

**Cause.** A listing is not atomic. Of two objects that are written during it, it can omit the first and have the second. Manifests are listed before the log, so a new snapshot could be omitted in the same way.

**Fix.** If a gap lies beyond the end record, which is read first, the archive is listed again. The second listing has everything that was written before the first one ended.
Only objects up to the first one's newest revision are taken from it, so no third one is needed. Ignoring all objects beyond the end record would have been simpler, but release 0.2.0 continues an archive without updating that record.

The tester of this fix (a model) found the same race for the end record itself. `restore` called it missing if the first follower of this release created it during the listing of an archive of 0.2.0.
A missing record is now read again after the listing.

**Cost.** One more listing in those cases.

**Tests.** `objects_that_are_written_during_a_listing_cause_no_gap` and `end_record_that_is_created_during_a_listing_is_not_missing`.

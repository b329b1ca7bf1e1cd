# A restore did not notice the loss of the last objects

**Found** in [long-backups](../long-backups.md), and documented as impossible to detect. With the newest log objects or manifest deleted, `restore`
succeeded at an earlier revision.

**Cause.** Only the names of the objects stated what the archive held.

**Fix.** `end.json` records the newest revision after each manifest and log object, and revisions up to it that no object has are a gap.
The earlier argument was that such a record can be lost too. That loss is detectable, because each manifest states that the record
exists. In both cases a restore of the newest revision fails and names a `--revision`. Earlier releases ignore both additions, so the format
keeps its version.

What remains is an archive that is replaced as a whole by an older copy. It has the same bytes as an archive whose backup stopped at that time,
so no reader can tell them apart. An object whose writer ended before the record is covered only from the next backup on.

**Cost.** One more read and one more write for each log object. This is the one object that a backup overwrites regularly.

**Tests.** `restore_notices_the_loss_of_the_last_snapshot_or_of_the_end_record` and
`restore_notices_the_loss_of_the_last_log_object_and_a_follower_replaces_it`.

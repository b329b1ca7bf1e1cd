# A backup's log written beneath a mount point

**Found by** the tester of disk faults (a model). After a short unmount, `backup --follow` reported a fresh backup whose log had a gap.

**Cause.** The storage library created the missing directories, so the writes during the outage succeeded, and the mount then covered them.

**Fix.** Every write of a backup, and every report of completion, requires the `archive.json` that was opened, with its modification time. The
follower treats its absence as an outage, and afterwards resumes at the end of whichever archive of its cluster is at the location. That covers a follower that
started before the mount. A random id in `archive.json` would not have protected existing archives.

**Cost.** Two small reads for each object, and one for each interval. A command that starts in an empty location still begins an archive there.

**Tests.** `follower_writes_no_log_while_its_file_system_is_unmounted` and `writes_nothing_while_its_directory_is_missing_empty_or_another_archive`.

The rule for resuming was too lax; see [covered-backup-archive](covered-backup-archive.md).

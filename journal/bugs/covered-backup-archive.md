# A follower returned to the archive beneath a mount point

**Found by** the tester of the [previous fix](unmounted-backup.md) (a model). A command that ran once before the mount left an archive beneath the
mount point. In every later unmount, `backup --follow` wrote there and reported a backup age of 0.1 s.

**Cause.** After an outage, the follower accepted any archive of its cluster at the location.

**Fix.** It moves only to an archive with more mount points on its path than the one that it has. Any other is an outage. A bucket has no mounts,
so there it still accepts a replaced archive.

| Rejected | Reason |
|---|---|
| Leave only an archive that this process created | The follower of the reproduction had created the real archive. One that starts early for the second time has created neither. |
| Never move to an archive that ends earlier | The real archive ends earlier than the one that an early follower has just written. |
| Never move | A follower that starts before the mount at a boot would archive nothing until someone restarts it. |
| Exit | A service manager would restart the command during the unmount, in the covered archive. |

**Cost.** A follower must be restarted if its directory is replaced by another archive without a mount. A command that starts before the mount still
writes beneath the mount point until then, because nothing tells it that a mount is expected.

**Tests.** `follower_does_not_switch_to_the_archive_that_an_unmount_uncovers` and `switches_only_to_an_archive_on_a_deeper_mount`. The tests cannot
mount, so a script with bind mounts checked both directions once, with and without an earlier covered archive.

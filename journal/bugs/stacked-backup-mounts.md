# A follower ignored an archive that was mounted over a mount point

**Symptom.** `backup --follow` wrote to a directory on a mounted file system, and another archive was mounted over it. The command reported an outage for good.

**Cause.** It moves only to an archive with more mounts on its path, and counted the visible ones. A mount over another mount, or over its parent, leaves that count the same or lowers it.
A relative location had a second fault: the mounts were counted from the working directory, which stays beneath a later mount.

**Fix.** The count comes from the mount table, which lists covered mounts too. The location is made absolute when the archive is opened.

A run with real mounts then showed a third fault, which the unit test could not: after a switch, the command listed the covered archive when it was stopped, and exited with an error.

**Tests.** `mount_over_a_mount_point_or_its_parent_increases_the_count`, and `follower_moves_to_an_archive_that_is_mounted_over_its_working_directory`, which needs a user namespace.

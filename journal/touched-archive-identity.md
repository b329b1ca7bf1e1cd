# `touch archive.json` stopped a follower

**Found by** a tester (a model), and reproduced by the storage developer (a model). `backup --follow` reported an unmounted file system until it was restarted.

**Cause.** The modification time of `archive.json` [tells two archives of one cluster apart](unmounted-backup.md), and a follower
[moves only to a deeper mount](covered-backup-archive.md).

**Fix.** It also resumes if the file has the same device and inode, which a covered archive cannot have. Those alone would not do, because a file system
that is mounted again can get another device number. A new archive can reuse the inode, so the follower lists the archive again before it continues.

**Cost.** One `stat` for each resumption. A snapshot that is being written at that moment is repeated, and a plain `backup` fails with an error.

**Test.** `resumes_after_the_modification_time_of_its_identity_has_changed`.

# `touch archive.json` stopped a follower

**Found by** a tester (a model), and reproduced by the storage developer (a model). `backup --follow` reported an unmounted file system until it was restarted.

**Cause.** The modification time of `archive.json` [tells two archives of one cluster apart](unmounted-backup.md), and a follower
[moves only to a deeper mount](covered-backup-archive.md).

**Fix.** It also resumes if the file has the same device and inode, which a covered archive cannot have. Those alone would not do, because a file system
that is mounted again can get another device number. A new archive can reuse the inode, so the follower lists the archive again before it continues.

The tester of that fix (a model) touched the file during a long listing, which stopped the copying and left a gap. So a file that also has the same creation time now causes no interruption at all.
That version ignored the contents, so the next tester's `cp` of another cluster's archive over this one went unnoticed and mixed two logs. The contents must now be equal too.

**Cost.** One `stat` for each write after a touch. On a file system without creation times, a touch still interrupts a snapshot or a listing.

**Tests.** `resumes_after_the_modification_time_of_its_identity_has_changed` and `write_succeeds_after_a_touch_of_the_identity_but_not_after_its_replacement`.

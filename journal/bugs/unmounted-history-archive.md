# History uploaded beneath a mount point

**Found by** two testers (models), of disk faults and of the history. With a directory archive that was mounted late or briefly absent, acknowledged
receipts and fills became unreadable while status said `healthy`. The same run showed objects of mode 644.

**Cause.** Any directory counted as the archive, and the storage library creates a missing one. Each object was read back from where it had
just been written, and the uploader then relied on its own upload. Only `backup` set the umask.

**Fix.** A write counts only if an anchor is readable before and after it. The anchor is the replica's newest catalog, or the probe that
`--archive` has always left in a local cluster's archive. `cluster start --archive` no longer writes that probe for a cluster that has an archive.
On several hosts a shard's first upload has no anchor, so the uploader records it only after a peer has read it. Each replica reads its anchor every
30 ticks, so status reports an outage even when no upload is due. Opening a directory store sets the umask.

| Rejected | Reason |
|---|---|
| A marker that the operator creates on several hosts | Existing clusters that have not uploaded yet would stop archiving. |
| A marker that the nodes create | They would create it beneath the mount point. |
| Listing an upload's segments before it is recorded | It needs a permission that nodes did not need, and says nothing about which directory it lists. |

The confirmation exposed two ways in which one host without the archive starved the others: each of its messages abandoned their upload, and
each failed read of its catalog postponed their next step. Both are gone.

**Cost.** Two reads of one byte for each uploaded MiB, and one per replica every 3 s. Several "hosts" that share one mount point on one computer can
still confirm a first upload beneath it, because nothing distinguishes that directory from an empty archive.

**Tests.** `nothing_is_written_beneath_the_mount_point_of_an_unmounted_archive`, `first_upload_beneath_the_mount_point_of_each_host_is_not_relied_on`,
`archive_that_is_replaced_by_an_empty_directory_is_reported_and_receives_nothing` and, for the mode, `history_in_a_directory_gives_the_same_answers`.
The cluster tests used to repeat each request until it succeeded. They now wait for the status, and then make one attempt. That showed
a retry getting `UNKNOWN` instead of `UNAVAILABLE` from a hung archive, because each replica waited 3 s again. After a timeout, requests now fail at once until
any response arrives. Letting them wait 1 s still failed one of two runs of the test.

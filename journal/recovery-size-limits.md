# Recoveries that were refused above 24 MiB

A design review (a model) found three refusals of `accept-surviving-disks` that had one cause. An excerpt had to fit in one message and began again after 24 MiB,
which gave "no log still lists the loops" or "the machine logs are too far ahead of its replicas". The new generation's snapshot had the same limit.

Replicas now send their logs and hints in pages. The leader sends a generation's first snapshot without its slices, and each follower reads them in pages before
Raft sees the message. The snapshot is still one record on disk, so a limit of 1 GiB remains. A machine log's suffix is still one message, of at most about 32 MiB.

`machine_logs_that_are_25_mib_ahead_of_their_replicas_are_recovered` and `excerpt_and_first_snapshot_of_25_mib_are_sent_in_pages` got the two refusals without the fix.

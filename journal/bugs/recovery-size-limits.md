# Recoveries that were refused above 24 MiB

A design review (a model) found three refusals of `accept-surviving-disks` that had one cause. An excerpt had to fit in one message and began again after 24 MiB,
which gave "no log still lists the loops" or "the machine logs are too far ahead of its replicas". The new generation's snapshot had the same limit.

Replicas now send their logs and hints in pages. The leader sends a generation's first snapshot without its slices, and each follower reads them in pages before
Raft sees the message. A machine log's suffix is still one message, of at most about 32 MiB.

At first the snapshot remained one record on disk, so the command still refused for good above 1 GiB. Its slices are now stored in pages before that record, and count only with it.
Two timers could refuse a large recovery too. The 120 s now count from the last page, and a replica's silence is counted in requests, so that a long merge is not taken for one.
The sequencers still need the slices in memory. `first_snapshot_of_a_generation_is_stored_in_pages_and_counts_only_when_complete` checks the records.

`machine_logs_that_are_25_mib_ahead_of_their_replicas_are_recovered` and `excerpt_and_first_snapshot_of_25_mib_are_sent_in_pages` got the two refusals without the fix.

# A recovery dropped a hinted write

The core tester (a model) paused two machine logs of one storage group and stalled another group. A cancel became stable through [hints](hinted-handoff.md), and the
feed showed it. After a power loss and the loss of the sequencers' logs, `accept-surviving-disks` succeeded and the offer was open again.

A recovery ignores hints beyond the furthest shard, so the leader sent a replica only hints up to the index that it had reported as durable. But a replica without
its machine log reports empty slices as durable at once, and logs its position only once per second. After the power loss it was before its own hints.

A replica now logs its position before it stores a hint beyond that position. Bounding the hints by the logged index at the leader would have been shorter, but
would have paused the feed for up to another second. The cost is one more sync for each write of hints.

The test is `hint_is_kept_although_its_witness_had_no_data_to_log`.

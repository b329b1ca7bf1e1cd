# A loop that was rejected as expired committed after a recovery

The core tester (a model) let a leader send a loop to its machine log and to no follower. The other sequencers elected a leader while their storage nodes were
paused. An offer of the loop expired, and the retry was `REJECTED`. After the loss of the sequencers' logs, `accept-surviving-disks` committed the first attempt.

A recovery keeps the unconfirmed entries of the last term that a shard knows, because they may have been acknowledged. A rejection waits until the transactions that
caused it are stable, which also puts their term on a shard. An expiry is caused by the time and by no transaction, so it waited for nothing.

A proxy now leaves an offer that is due but still open to the leader. The leader refuses such a write until a majority of one shard has synced an entry of its term.
Logging the rejection was not possible, because a candidate can omit the hashes that a logged result needs. The cost is that those proposals reach the leader until the
expiry is logged, and that they are refused in the first milliseconds of a term.

The test is `loop_is_not_rejected_as_expired_before_a_shard_knows_the_term_that_replaced_it`. It ends before the recovery, because the simulator's reference log cannot
follow a recovery that revives a replaced entry.

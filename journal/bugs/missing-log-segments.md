# A replica that had lost its log segments ignored its new ones

**Found by** the tester of the operator's tools (a model). A replica without its `slices` files caught up and was healthy, but each restart took it
back to its checkpoint. After that had happened to all three in turn, a restart lost acknowledged writes.

**Cause.** The new segments were numbered from 1, and the replay began at the checkpoint's higher segment number. That also postponed the next checkpoint.

**Fix.** The replay starts at the log's beginning if the log has later slices than the checkpoint, but those from the checkpoint's position do not
continue it. The position is also limited to the log's end. Treating the loss as corruption was rejected, because it discards good checkpoints if all
replicas are affected. Numbering new segments higher would not recover the disks that already have this fault.

**Cost.** None without the fault.

**Test.** `replica_that_lost_its_log_segments_keeps_what_it_syncs_afterwards`.

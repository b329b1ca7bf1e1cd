# An unreadable sector caused endless restarts

**Found by** the tester of the operator's tools (a model). With `EIO` on one file, a replica, a machine log and a sequencer each exited at every start.

**Cause.** Only a wrong checksum or a short file counted as corruption. Every other failed read was expected to pass with a restart.

**Failed attempt.** `EIO` on a read was treated as corruption, so each role recovered from its peers. The tester of that fix (a model) then returned `EIO` for 3 s on
all nodes, as a shared storage network can. Every sequencer erased its log and every replica gave up its files, although no byte was damaged. That is worse than the
restarts, so the change was undone.

**Fix.** One rule serves all three roles. A node records a failed read in a file, and its next process repeats that read before it opens the role. This also covers a
sector that only a merge or a query reads. While the read fails, the process stays silent for two `health_timeout_ms`, so that two such nodes cannot count on each
other, and then asks the leader for the cluster's status. It gives up the file only if a majority of the sequencers is healthy, and so are the other replicas and machine
logs of its shards. A replica even then keeps its files until it has caught up. Otherwise the process exits with everything intact.

**Cost.** The recovery starts about 5 s later than from a wrong checksum. Two copies of one shard that both cannot start wait for the operator.

**Tests.** `corruption/read_errors.rs` in the simulator's scenarios has the permanent error at a start and in a merge, and the transient error on all holders of the data.

**Regression.** This rule also erased an intact log when [every read of one machine failed](failing-disk-erased-a-log.md), which is fixed.

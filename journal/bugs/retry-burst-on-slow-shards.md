# A burst of retries on slow shards got no result in time

**Found by** random seeds of the simulator. Seeds 90032918, 90051515, 90060834, 90072494, 90091619 and 90093865 of commit `4081e11` ended with a write that timed out after
the last fault. All six have memtables of 500 bytes, two items per step and disks of up to 20 ms. Bulk expiries leave 2,435 to 5,693 writes
unresolved, and the simulator repeats them all at once, each with a timeout of 30 s.

**Cause.** The size of a flush's step follows the inserts since its previous step. When the memtables are full, the replica stops applying the log, so there are no inserts, and
the flush for which everything waits takes the smallest steps. Each is a disk job that alternates with those of merges and checkpoints. Seed 90091619 therefore committed
only 22 to 50 writes per second throughout the burst.

**Wrong guesses.** That rate was first taken for the limit of the simulated disks. A fall in the rate at the end of the burst suggested work for clients that had given up.
Repeating the writes in groups of 100 made the seeds pass, but only by changing the workload, and was not kept.

**Fix.** While more than three memtables wait, a flush takes the largest steps that it otherwise takes under load.

**Cost.** Such a step occupies the background lane for up to 64 times as long.

**Test.** `burst_of_retried_writes_on_a_slow_shard_gets_results_in_time`.

Seed 7100061 had [another cause](copies-from-one-source.md).

# A rebuild took longer than the simulator waits

**Found by** the simulator's seed 12173 at 138bf648: a replica was still copying 60 s after the faults had ended. The copy was slow, but not stuck.

**Evidence.** With a timeout of 300 s, for the diagnosis only, the same run passes every check. The replica's last unhealthy report is 64 s after the faults ended, about 1.3 s after the original run gave up.
It sent 961 copy requests in that time, and repeated none.

**Cause.** The seed combines `shard_step_count = 2`, which asks for 256 bytes of blocks per reply, with disk operations of up to 20 ms, 28 s of load, and slot moves. A copy has one request in flight,
and a request took 67 ms on average. Four replicas of the machine had lost their disks, and this one copied from two shards in turn.

**Not changed.** The timeout is still 60 s, so such a seed can fail again, as one of 2,500 did. A timeout that restarts whenever bytes are copied would accept a rebuild that starts again
for ever. To tell the two apart, count the replica's repeated `CopyRequest`s in the replay.

**The same message can be a real bug.** Seed 10246 of that run is still stuck after 300 s, following a lost log. It passes at 138bf648 with only the rule of ec49a3dc added, which retains the recovered slices for
replicas of an earlier generation.

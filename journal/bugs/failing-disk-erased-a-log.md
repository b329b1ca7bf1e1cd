# A disk that failed all reads made a sequencer erase its log

**Found by** the tester of [the fix for unreadable sectors](unreadable-sectors.md) (a model). Every read of one machine failed for 30 s, and a second machine restarted
meanwhile. No byte was damaged, but the cluster stayed without a leader until an operator ran `accept-surviving-disks`.

**Cause.** A read that failed for 5 s beside healthy peers counted as a bad sector. The sequencer replaced its log, and could not read the new one either, so it had no
vote for the rest of the error. The machine log and the replicas shared that rule.

**Fix.** Before each repetition of the read, the node writes a small file, syncs it and reads it without the page cache. If that fails even once, this process gives up
nothing. One successful probe would not suffice, because a disk that fails most reads would pass it by chance.

**Limit.** An error that affects only existing files for over 5 s cannot be told from a bad sector. The node can then store and read its peers' data, so it is
without a log only while it catches up.

**Cost.** A node with an unreadable file syncs one small file per `health_interval_ms`.

**Test.** `machine_whose_reads_all_fail_for_30_seconds_keeps_its_files_although_its_peers_are_healthy`, in the simulator.

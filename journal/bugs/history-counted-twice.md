# A replica with a damaged log counted history twice

**Found by** the simulator's seeds 200002608 and 201010870. Both corrupt one byte of a replica's log and restart it. In the first, the replica's state hash differed from its peers' until the next comparison
quarantined it. In the second, the third replica was cut off, so the two others disputed their hashes and the shard refused writes.

**Cause.** The file `recent-history` lists the runs and the hashes of the history at one log index, so that a replay can skip that work. Since [replicas apply only stable entries](../stable-prefix.md), a replay ends at the log's last stable mark.
The writer of the file waited for a durable mark, but the reader still compared the file's index with the log's last *record*.

```text
log            ... 122 [mark 122]  123 ... 142 [mark 122]  143 [mark 143]   <- damaged, and read as a torn write
recent-history                             142
```

The replay ended at 122 with the hashes and runs of 142, and the replica then added the history of 123 to 142 again. A power loss alone cannot do this, because it keeps every synced mark.
We did not examine whether a query could return a fill twice meanwhile. No client of the two runs saw that.

**Fix.** The reader removes the file if its index is beyond the end of the replay. The last record normally has the mark. After a torn group, the log since the checkpoint is read once more to find it.

| Rejected | Reason |
|---|---|
| Treat the files as corrupt when the replay ends too early | It discards a replica that only lacks a hint. |
| Remove the file whenever the last record has no mark | An ordinary power loss would then make the restart slow. |

**Test.** `restart_does_not_count_history_twice_after_the_log_has_lost_its_last_stable_mark`. Two earlier versions passed without the fix: the first never held back the stable revision, and the second ran too briefly after releasing it.

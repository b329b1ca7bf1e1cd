# Long backups, gaps and times

**Problem.** A snapshot read every slot at one revision, and replicas keep a revision for at most `max_pin_ms`, one hour.
History only grows, so every cluster would eventually have had no backup. Found by reading; a test that delays a
snapshot beyond a pin of 4 s got `REVISION_EXPIRED`.

| Option | Result |
|---|---|
| Keep a pin as long as it is renewed | Two lines, but replicas keep every superseded version and closed offer in memory meanwhile. At scale 1, about 55,000 changes a second at 20 bytes or more are at least 4 GB an hour for each zone (an estimate). A slow bucket could exhaust the memory of the clearing path. |
| Copy every range at its own revision | Needs no long pin, but no backup could print a state hash. |
| Stay at one revision until it expires, then continue at a newer one (chosen) | Short backups are unchanged, in format too. Memory stays bounded. Only one slot, 1/4,096 of the data, must fit in `max_pin_ms`. |

The log is read during every snapshot, because it has expired by the time that one knows it is needed. It is written only
when 32 MiB have accumulated or it is needed. A restore applies it to the slots of the oldest revision, and adds the other
slots as it reaches their revisions; shards already apply transactions to a subset of their slots during a slot move.
This also covers the loss of the one replica that held the pin, which used to end a backup.

Such a snapshot's directory has an older revision than the one that it restores, so the manual's rule for deleting old
directories would have deleted it. Its manifest is therefore named by both revisions.

**Gaps.** "The newest revision" meant the newest restorable one, so a lost log object shortened a restore silently. It
now means the newest of any object. The loss of the very last objects cannot be detected from the archive alone; an index
object would be lost the same way.

**Times.** Times in object names would have made `--list` free, but existing archives have none. Batches and exported
slots already state their log time, so a binary search reads about log2(n) objects, 16 for a day of log, and works on old
archives. A time inside a gap or after the archive's end is an error: the nearest earlier revision would be the silent
stop again.

The binary search first assumed that log time never decreases, but it is set back after clocks were ahead. Such an error
cannot have lasted longer than from the transaction found to the requested time, so the search reads that much further.

**Check under load.** A backup of 150,000 offers of 300 members was suspended repeatedly while edits and 13,000 loops
committed, with a pin of 1 s. It spanned four revisions. Its restore into 3 shards had the same state hash as a replay of
the whole log to that revision.

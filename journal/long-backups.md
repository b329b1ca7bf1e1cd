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

## The rules in detail

This is the behaviour at commit `63c583f4`.

A snapshot may take any length of time. Replicas keep its revision for an hour (`max_pin_ms`). After that, `backup` copies
the rest at a newer revision, together with the log in between, and the snapshot then restores that newer revision.

`--follow` writes the new **log** every 2 seconds (`--interval-ms`), so the loss of the whole cluster loses
about that much. It resumes where the archive ends, fills earlier gaps if the cluster still has their log,
and retries during outages of the cluster or the storage;
it exits if the storage refuses its credentials. A directory that has lost its `archive.json`, as on an unmounted file system,
counts as an outage. If the cluster no longer has the log from the archive's end, it takes a
new snapshot; the revisions in between cannot be restored. A plain `folkring backup` to the same location, daily
for example, keeps restores short.

A command that starts in an empty location begins a new archive there, so mount its file system first. `--follow` moves to an archive
that is mounted over its own. Any other archive in the directory counts as an outage, so restart the command after you replace one.

The bucket must exist. `AWS_SESSION_TOKEN` is honoured, and `AWS_ALLOW_HTTP=true` permits a plain HTTP
endpoint. Credentials come only from these variables, not from an instance role. An object has at most about 35 MB, and is
written with one request. A download of a snapshot or the log, or an upload above 1 MiB, may take 15 minutes; other requests 30 s
(`AWS_TIMEOUT`). The tests use MinIO; Amazon S3 itself has not been tested.

that time occurred twice. The command then fails and names a `--revision` for each occurrence that the archive has.
A log that release 0.2.0 or earlier served or archived does not state how far the time was set back. Until this release has continued that log, the command
therefore fails for every time after a rewind, and it knows of one only if a later snapshot or the times of the transactions show it.

It never restores less than was asked for. If a log object is missing or damaged, or the archived log does not cover
`--time`, it fails and names the `--revision` that it can restore. If a snapshot is damaged, it uses an older one and
the log, and says so. The archive records its newest revision in `end.json`, so the loss of its last objects, or of that file, is
an error too. An older copy of the whole archive looks like a backup that stopped early, so compare the last time in
`backup --list` with the time of the failure.

The log covers a time only if it has a later transaction, because several revisions can share a millisecond. `--time` therefore accepts the
times that `backup --list` shows for a range except the last one, and none for a snapshot without the log after it.

Both commands print a `state_hash` of the open offers and the number of unarchived ids that are not UUIDv7. It does not
depend on the cluster's size, so a backup of the restored cluster prints the same value until something is
written or an offer expires. A snapshot that spans several revisions prints none.

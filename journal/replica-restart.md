# The restart of a large replica

## Problem

After a [power loss on 30 real machines](promise-check.md), replicas needed 33 s to open. Two shared one core, and each replayed minutes of its log. They
sent nothing meanwhile, so the controller began to replace all six, and the copies then loaded the machines that had just returned.

## Opening faster

A replay updated the offers, and also produced, sorted, encoded and synced all history again, after it had deleted the runs that held exactly that history.

| Option | Judgement |
|---|---|
| A checkpoint every 65 s | It would cut the longest replay from about 320 to 130 s of log. It adds about 210 bytes per transaction, and 1,080 of the [allowed 1,200](write-volume.md) are used. Not built. |
| A second, frequent checkpoint of the history's manifest | Merges, evictions and file removal would have to respect two manifests. Not built. |
| Serve before the history is replayed | Proxies have empty caches after a power loss, so every write needs the ids. Not built. |
| **List the runs written since the checkpoint, as a hint** | Chosen. If a run is gone, its entries are replayed as before. |

The list has each run's range of revisions, and the ledger's hashes. A first version produced the entries in order to hash them, which was about 18% of its profile. The list is written
only when the log is durable up to it, and is removed if the log has lost its end. A replay also buffers its flushes in memory, and checkpoints decode offers without serde.

In the runs of [replica-copies](replica-copies.md#measurements), two replicas on one core opened in 8.3, 7.1 and 7.1 s before, and in 4.7, 5.0 and 4.7 s after. Those changes were measured
only together.

**The time is bounded, but not short.** A replica replays at most three times its checkpoint's size, or 192 MiB if that is more, plus the log that arrives while a checkpoint is written. The history of its buffered runs,
usually up to 60 memtables, is still produced again. At the same ratio, the 33 s would become 22 s. Two storage groups had opened in 7 to 9 s before this change.

## Not replacing a replica that works

| Rule | Why |
|---|---|
| An opening replica reports as unhealthy, as long as its thread uses CPU time | A longer `replacement_delay_ms` would fail at the next size. Trusting the machine's other nodes would never replace a replica that crashes at each start. |
| No replica with slots is replaced while none of its shard is healthy | Its successor would have nothing to copy. |
| A successor is removed if its predecessor becomes healthy first | Its copy would only load the sources. A drain, or a return to an empty zone, still continues. |

# A recovery was refused for a gap that had no transaction

**Found by** the developer (a model) of [the earlier fix](hints-and-copied-replicas.md), as its limit. While one shard was down, all replicas of another were replaced, and the
sequencers lost their logs before a witness had stored the next hint. `accept-surviving-disks` then refused with "no log still lists the loops between them".

**Cause.** The recovery required the hints and the replaced shard's logs to include every log index. But a running predecessor stays while only it has retained revisions. The last
one is therefore removed early only if nothing was written for a whole retention period before the first copy. The gap then has only the leader's periodic entries, and no loop.
If the replaced shard was the witness, its hints were also deleted with the predecessors before the leader wrote them to the successors.

**Fix.** A gap that starts and ends at the same revision counts as covered. Maps take no revision, so the log of any shard, a sequencer or the hints must still include every index.
That alone failed the test of a replaced witness, so the leader now also writes hints to the witness's joining nodes.

**Rejected.** A predecessor could stay until the hints reach its successor's log. That needs a timeout or an exception for each state without a witness, and does not help if the witness
itself is drained, because its hints are deleted with it.

**Limit.** The command still refused if the gap had a write or a map. A [later fix](replacement-before-hints.md) made the predecessor stay after all, and let a shard skip maps.

**Cost.** Each page of an excerpt carries two more revisions, and a witness's successors get their hints earlier. No stored format changes.

**Tests.** The two scenarios `logs_are_recovered_if_all_replicas_of_*_were_replaced_after_the_last_hint` show the fix.

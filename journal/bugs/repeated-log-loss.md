# A second loss of the logs during a recovery

## How it showed

A developer (a model) found it by reading, and a scenario confirmed it. If the sequencers lost their logs again while one shard had entered the new log generation
and another had not, `accept-surviving-disks` refused for good with "no replica of shard 0 has its data". A shard that had received only some of its missing loops
counted as part of the new generation, so nothing looked for the others.

## Cause

The slices that lead a shard to the start of a generation existed only in the sequencers' snapshot. The merge works within one generation, and the other shards have the
same loops under the indexes of the earlier one.

## Fix

A generation now starts only after every surveyed replica has stored its shard's slices in files. When a later survey finds a replica in that generation, it starts again,
and the other replicas apply their files first. The merge is unchanged. A replica that has not reached its generation's first map no longer counts.

The files are sent only after all replicas have reserved the generation's number. Otherwise a replica could keep the files of a failed attempt whose number
a later one uses.

| Option | Why it was not chosen |
|---|---|
| Merge across generations by revision | The other shards may have truncated the earlier generation's log, and nothing records which of its transactions the first recovery dropped. |
| Use the leader's [hints](hinted-handoff.md), which have the same slices | They are written only 250 ms after the generation starts. |
| Let the replicas apply the slices at once | The generation may never get a leader, and the old log may then continue. |

## Cost

A recovery takes one more round trip and one more synced file per replica and MiB of missing log.

## Tests

The scenarios in `recovery/lost_logs/repeated.rs`. The simulator's reference log now follows a chain of generations, so they end with the usual checks.

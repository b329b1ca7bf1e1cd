# A second loss of the logs after a recovery by release 0.2.0

**Found by** the developer (a model) of [the fix for a repeated loss](repeated-log-loss.md), as its limit. `accept-surviving-disks` still refused with "no replica of shard 0
has its data" if that shard had missed a generation whose slices it had not stored. Release 0.2.0 stored none, and neither does a replica with a full disk.

**Fix.** Such a shard gets its missing transactions and maps from the logs of the other shards and from its hints, merged by revision. This code runs only where the command
used to refuse. The earlier fix had rejected this merge, because nothing records what the first recovery dropped. So the disks must prove that it is safe:

| Condition | What could happen without it |
|---|---|
| All three replicas of the shard answer with their data | An absent one may have followed the generation and served reads. |
| Each other shard's log reaches back to the shard's end, and the reverse | A loop could be missing on one of them. |
| The other shards have each of its loops | One replica may hold a part of a loop that the first recovery dropped. |
| A replica has the hash of its last unconfirmed write, or of a later entry | A later term may have replaced that write. |

Otherwise the command still refuses, and names the reason.

**Cost.** In this case the sequencer reads all of the shard's transactions that any replica's log has. No format changes.

**Tests.** The four scenarios about stored slices in `recovery/lost_logs/repeated.rs` delete those files after the first recovery. No test runs release 0.2.0 itself.

**The remaining refusals** are the three scenarios `known_issue_recovery_is_refused_if_a_shard_without_stored_slices_*`.

| Case | Why it stays |
|---|---|
| The shard is behind the other shards' logs | No disk has the missing loops, as in a [recovery without hints](recovery-without-hints.md). |
| One replica has lost its disk | It may have entered the generation and shown a write that touches only this shard. The other disks are the same whether or not it did. |
| One replica holds a dropped loop | A fix is possible if that replica is rebuilt from its peers, but was not attempted. |

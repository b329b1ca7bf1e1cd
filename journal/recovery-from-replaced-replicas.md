# A recovery continued from two replaced replicas

**Found by** the tester of the core (a model), on 20 machines. Two storage machines went down, and the controller replaced their replicas. Later all machines lost power, and the sequencers' machines
lost their disks. The operator started those and the two old storage machines. `accept-surviving-disks` succeeded, and dropped every write since the replacement.

**Cause.** The survey took two intact replicas of the newest known map as a majority. But the controller replaces two replicas while only the third runs, so the two old ones never learn the next map,
and intersect no later majority.

**Fix.** The command asks the machines for their maps, and continues only in one of these cases. Otherwise it names the machines to start.

| Case | Why no data is elsewhere |
|---|---|
| Every replica, joining ones included, answers with its data | The source of any copy has a map that lists its destination. |
| More than half of the machines answer, without those whose sequencer and replicas have all lost their data | A silent node is replaced only while half of the machines run. |
| All absent machines are in one zone | This is no proof, but a zone can be lost for good. A newer map stays hidden only if every machine of the other zones missed it or lost its disk. |

**Rejected.** Requiring all three replicas would refuse whenever a storage machine is gone, and a replica that answers with an empty directory proves nothing. A majority that includes the emptied
sequencers' machines would still lose the writes of a cluster of nine. Never replacing two replicas would leave the shard unavailable.

**Limit.** If every running machine has missed the replacement or lost its directory, and enough of them run, the command still continues from the old replicas. Those machines are then in the same state
as if no replacement had happened and the absent ones were lost for good, and the command must continue in that case. A node also cannot tell that a machine without data was emptied. Drains and slot moves need no
majority of the machines either, so machines that were all down during one can form a majority that does not know of it.
The test is `known_issue_replaced_replicas_are_accepted_if_every_other_running_machine_has_lost_its_map`.

**Cost.** The sequencers and two replicas of each shard no longer suffice in a large cluster. The inspection has one more request and reply, and no stored format changes.

**Test.** `recovery_from_two_replaced_replicas_is_refused_until_the_other_machines_run`. Three scenarios beside it cover the cases above.

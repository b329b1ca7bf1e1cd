# A replacement deleted the log and the hints that a recovery needed

**Found by** the developer and the tester (both models) of [an earlier fix](log-gaps-without-transactions.md), as its limits. While one shard was down, replicas of another were drained, and then
the sequencers lost their logs. `accept-surviving-disks` refused with "no log still lists the loops between them".

**Cause.** A replaced replica deletes its log and its [hints](hinted-handoff.md), and a copy has neither. Only a timer made it likely that hints covered the gap by then. The successors of a drained
witness could also take over without any hint, although a read had shown a write that only the hints had.

| Fix | Reason |
|---|---|
| A predecessor that is not dead stays until each other shard is synced or hinted up to the successor's copy and the stable revision. | A recovery then needs nothing that is deleted. |
| A successor that has waited a second receives the hints itself. | Two earlier fixes had rejected the wait, because it would never end without a witness. |
| From the moment that a replacement is planned, a hint counts only on a majority of both the old and the new replicas. | A transaction could otherwise become stable between the check and the map. |
| A recovery skips maps that no log has, except the first one and those with a time floor. | The wait compares revisions, so an idle drain needs no hint. A slot changes its owner only when all three new replicas hold it, so a missed map gives the shard no new duty. |
| A witness also times out if it stores no periodic extension. | The leader had kept such a witness until a transaction waited. |

**Rejected.** A copy could include its source's log. That would also cover a rebuild, but would add up to 65 s of log to every copy, also while no shard lags.

**Failed attempts.** The first version counted only the reports to the current leader, so a drain that also moved the leader waited for hints that existed. The second required the hints on each
successor of a witness, where a majority suffices. Two existing scenarios timed out with those versions.

**Limit.** A rebuild in place cannot wait, because its old log is already gone. The command still refuses if all three replicas of a shard lose their logs between two hints
(`known_issue_recovery_is_refused_if_all_replicas_of_a_shard_are_rebuilt_between_two_hints`).

**Cost.** While another shard lags, a drain takes up to one more health interval, or about two seconds more without a witness. In that case the leader reads the log of the outage once
for each successor. The drain waits for as long as neither a witness nor the successor can store hints. No format changes.

**Tests** in `recovery/lost_logs/witnesses.rs`: `logs_are_recovered_if_the_last_old_log_of_a_shard_is_lost_before_the_next_hint` and those after it.
`witness_replica_with_a_new_disk_receives_its_hints_again` passed without a change: such a replica reports that it has no map, which makes the leader extend the hints at once.

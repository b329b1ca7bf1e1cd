# A restore by time omitted acknowledged loops

**Found by** the operator tester (a model). Under load, `restore --time` with the time that `backup --list` printed for a snapshot
succeeded, and lacked loops whose `committed_at` was earlier than that time.

**Cause.** A snapshot is dated by the log time at which a replica exported it, which is later than its revision. The search accepted a
time equal to that date without the log after the revision. The end of the log had the same fault: the next transaction can have the
same millisecond, and the log time can stand still for a minute.

**Fix.** A time needs the archived transaction after its revision, which alone shows that nothing more belongs to it. Otherwise the
command fails and names the `--revision`.

| Rejected option | Why |
|---|---|
| Date a snapshot by its last transaction | The next one can have the same time, so the answer would still be wrong, only less often. |
| List the last time minus 1 ms | A script that restores the listed time would silently lose the last transactions. |
| Archive a later log time without transactions as proof | It proves nothing under load, and adds a record that only saves typing `--revision`. |

**Cost.** The last listed time of a range no longer restores. It was the only time that an archive of snapshots accepted.
Two tests expected the old answer: `restores_the_state_at_a_time`, and time 100 in
`finds_the_last_revision_of_a_time_unless_it_recurs_or_lies_in_a_gap`. They now require the refusal, and restore another time instead.

**Tests.** `time_of_a_snapshot_without_the_log_after_it_is_refused` and `time_of_the_last_revision_before_a_gap_or_the_end_is_refused`.

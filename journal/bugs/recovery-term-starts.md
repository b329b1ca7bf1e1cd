# A machine log's write that no disk could classify

Seed 90026363 of a long simulator run refused `accept-surviving-disks` with every storage disk intact: "no disk shows whether it was committed".

A machine log had an unconfirmed entry, and a replica of another shard was far beyond it. The entry was either acknowledged or replaced by a later term.
Only sequencers and machine logs knew terms, and the replica's last 1,024 positions no longer included that index.

The first entry of each term now reaches every replica with `Control::TermStart`. A replica keeps them in its log, its checkpoint and its copies, so
the furthest one decides every entry up to its position. A sequencer removes the control from what it sends to feeds and backups. We rejected dropping an entry that
only one machine log has, because a replaced entry can be on all three.

At first a replica kept only the last 4,096, and `unconfirmed_write_is_kept_after_its_machine_logs_have_missed_4100_elections` got the refusal. It now keeps all, which takes 16 bytes
of memory per election. Pruning them safely would need the progress of every other shard.

It costs one synced record per replica and election, and a checkpoint record of storage format 4. The scenarios
`unconfirmed_write_is_kept_when_only_the_terms_of_other_shards_show_its_commit` and `..._is_dropped_..._show_its_replacement` got the refusal without the fix.
A scenario that required the refusal now requires that the acknowledged cancel is kept.

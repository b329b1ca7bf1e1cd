# An unreadable sector causes endless restarts

This is not fixed.

**Found by** the tester of the operator's tools (a model). With `EIO` on one file, a replica, a machine log and a sequencer each exit at every start.

**Cause.** Only a wrong checksum or a short file counts as corruption. Every other failed read is expected to pass with a restart.

**Failed attempt.** `EIO` on a read was treated as corruption, so each role recovered from its peers. The tester of that fix (a model) then returned `EIO` for 3 s on
all nodes, as a shared storage network can. Every sequencer erased its log and every replica gave up its files, although no byte was damaged. That is worse than the
restarts, so the change was undone. A fix must discard nothing until a peer has offered the state.

**Test.** `known_issue_replica_with_an_unreadable_sector_catches_up_from_an_empty_state` is expected to fail.

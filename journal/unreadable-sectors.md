# An unreadable sector caused endless restarts

**Found by** the tester of the operator's tools (a model). With `EIO` on one file, a replica, a machine log and a sequencer each exited at every start.

**Cause.** Only a wrong checksum or a short file counted as corruption. Every other failed read was expected to pass with a restart.

**Fix.** `EIO` on a read of a record file is corruption, so each role recovers from its peers as it does after a wrong checksum. Failed writes and syncs still stop the node.

**Cost.** A read error that would have passed now causes a rebuild.

**Test.** `replica_with_an_unreadable_sector_catches_up_from_an_empty_state`.

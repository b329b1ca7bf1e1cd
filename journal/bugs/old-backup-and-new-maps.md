# The backup of release 0.1.0 exited at a map change

**Found by** the operator tester (a model). After an upgrade of the servers, `backup --follow` of release 0.1.0 exited when a token was
revoked, and again at each restart.

**Cause.** The log that it read included the entries with cluster maps. It discards those, but must first decode them, and their layout
had changed.

**Fix.** A read of the log after a revision returns no map. Neither of its users, the backup and the feed, needs one.

**Cost.** None.

**Test.** `log_for_a_backup_of_release_0_1_0_has_no_map`.

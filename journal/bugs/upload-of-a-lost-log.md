# The history archive brought back a dropped fill

**Found by** the core tester (a model). Only one replica applied a fill, and archived it during an outage of the other two machines. `accept-surviving-disks` ran without that replica and dropped the fill.
After the replica had returned, an offer of quantity 100 listed fills of 60 and 100 on every gateway, and each further upload quarantined a replica.

**Cause.** A replica adopted a peer's upload as soon as its own log index and revision had passed the peer's. A new log generation passes both without having the peer's last transactions.

**Fix.** A replica ignores an upload that its peer states from an earlier generation, and discards its own unconfirmed one. A peer whose history survived states the upload again once it has followed the
recovery. Queries and copies of slots already had such a check. Uploading only stable revisions would also work, but a replica does not know the stable revision.

**Cost.** An upload just before a recovery may be repeated.

**Test.** `upload_of_a_replica_that_missed_the_recovery_brings_back_no_dropped_fill`. Its first version passed without the fix, because the peers had already archived further.

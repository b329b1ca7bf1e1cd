# Three drains expired a revision after 9 s

**Found by** the core tester (a model), who drained the three machines of a shard in turn. The next page of a snapshot got `REVISION_EXPIRED`.

**Cause.** A successor that copies a peer has no version from before its copy, and replaced its predecessor as soon as it was healthy.

**Fix.** Each replica reports the revision from which it has every retained version. A live predecessor stays for as long as it serves older ones than every other healthy node of its shard.
A wait in every replacement would have been simpler, but would add a minute to each drain, and leave a shard with two replicas for that long after a failure.
At first the predecessor had to be healthy too, and the tester of the fix (a model) ended the wait with a pause of 2.5 s. Another one did so with 6 s, so a silent predecessor now stays until it counts as dead.

**Cost.** The last of three such drains ends `revision_retention_ms` after the first copy, or when a backup that pins a revision from before that copy's end has finished.
The drain of a machine that is down waits only if all healthy peers were copied within that period, and at most until the replica counts as dead, which takes 29 s by default.

**Tests.** `revision_stays_readable_while_all_replicas_are_replaced` and `last_replica_with_old_revisions_stays_although_it_lags`.

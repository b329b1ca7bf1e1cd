# A replica with a failed scrub refused every copy

**Found by** a tester of the storage fixes (a model). One replica was paused, and another had found damage in an archived run. The third could not rebuild, although a copy
does not read archived runs.

**Cause.** A copy that reads damage quarantines its source, which would leave one working replica. So a replica with a failed scrub refused all copies.

**Fix.** It serves them. If a read for the copy fails, it answers `Unavailable` and keeps clearing, and the peer tries another source.

**Cost.** A copy can be started in vain.

**Test.** `replica_with_a_failed_scrub_serves_a_copy_unless_that_reads_the_damage`.

# A refused restore marked a mount point as an archive

**Found by** reading, by the tester of the storage fixes (a model). `restore --archive` with an unmounted file system was refused, but left
`history-1/probe` beneath the mount point. A local cluster takes a directory with that object for its archive.

**Cause.** The command prepared the location while it parsed its options.

**Fix.** It does so after it has read the backup's history at that location.

**Cost.** A location that cannot be written is reported at the end of a restore instead of at its start.

**Test.** `history_in_a_directory_gives_the_same_answers`.

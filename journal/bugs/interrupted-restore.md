# A killed restore left a directory that could not be used

**Found by** the storage tester (a model). After `restore` was killed while it moved the replicas into place, `cluster start` waited for
good, and another `restore` refused the directory.

**Cause.** The cluster existed from the write of its configuration on, and the replicas were moved afterwards.

**Fix.** The file `restore.incomplete` covers all those steps. While it exists, other commands refuse the directory, and the next restore
removes the machines' directories that it lists. The staging directory could not serve as the marker: earlier releases can have left one
beside a cluster that has run since, which a restore would then have deleted. One rename of the whole directory would fail for a mount point.

**Cost.** Three more syncs.

**Test.** `killed_restore_leaves_no_cluster_and_can_be_repeated` kills the command before each `rename` call in turn.

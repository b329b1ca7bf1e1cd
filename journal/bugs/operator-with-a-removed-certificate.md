# A healthy cluster's status was unavailable

The operator's tester (a model) removed a machine through `--endpoint`, so the operator's bundle did not learn of it. Then 3 of 20 first `cluster status` commands said
that no machine reports.

The command authenticates with a random machine certificate from the bundle, and tried no other when the nodes refused that of the removed machine.

A request for the map now tries further certificates while every connection fails and its timeout has not passed. The new map then excludes the removed machine. The cost is
that a command can take that timeout to learn that a large cluster is stopped.

The test is part of `clears_over_tls_and_replaces_a_disk_and_a_host`.

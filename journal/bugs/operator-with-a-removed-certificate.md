# A healthy cluster's status was unavailable

The operator's tester (a model) removed a machine through `--endpoint`, so the operator's bundle did not learn of it. Then 3 of 20 first `cluster status` commands said
that no machine reports.

The command authenticates with a random machine certificate from the bundle, and tried no other when the nodes refused that of the removed machine.

A request for the map now tries further certificates while every connection fails and its timeout has not passed. The new map then excludes the removed machine. The cost is
that a command can take that timeout to learn that a large cluster is stopped.

The test is part of `clears_over_tls_and_replaces_a_disk_and_a_host`.

## One reply hid the refusals

That test later failed in CI, with a status in which only the removed machine reported. Its nodes still ran, and had missed the map of their removal, so they accepted their own
machine's certificate and answered. The rule above took any reply as proof of a valid certificate.

A node refuses a certificate after the handshake, so a connection without a reply differs from a stopped node. Requests for the map and for the sequencers' views now try further
certificates while there is such a connection. A stopped cluster no longer costs the timeout.
`status_ignores_the_nodes_that_accept_a_removed_certificate_because_they_missed_the_removal` removes a stopped machine and starts it again, and failed at once without this.

The new test then failed once on a saturated host. The further attempts shared the timeout of one, so a single silent node left no time for them. They now have three times as long.

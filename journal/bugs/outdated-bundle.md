# A host with an outdated bundle was reported as healthy

**Found by** the operator tester (a model).

**Symptom.** The bundle of `rotate-keys finish` did not reach one host. After `cluster restart` the status was `healthy`, although that host's gateway accepted the old admin token.
A host that missed `settings --archive` went unreported too.

**Cause.** Nodes reported only their `Settings`. Each step of a rotation checks the previous one, but none follows `finish`. The comparison also used one node of each machine,
although a node that restarts by itself loads a newer bundle or binary than the gateway beside it.

**Fix.** Each node reports what it loaded at its start: the archive, `loopback_tls`, `fault_injection`, and checksums of the token keys, the trusted authorities and its certificate's issuer.
The status compares all nodes. `list_shared_values` destructures `ClusterConfig`, so a new field cannot be forgotten.

We did not use one checksum of the files. It would not name the difference, and a repeated `finish` writes another `ca.pem` for the same key.

**Cost.** A node's health report grows by about 100 bytes and the archive's location. The status is `degraded` during the restarts of a rotation, as it is for any setting.

**Limit.** Hosts are compared with each other, because gateways cannot read the operator's directory. A bundle that reaches no host is not reported.

**Tests.** `status_names_each_part_of_the_bundle_that_a_host_has_not_loaded`, `reports_a_difference_in_any_single_node_of_a_machine`

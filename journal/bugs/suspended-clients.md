# A client that missed the replacement of every gateway

**Found by** the developer of [an earlier fix](gateway-discovery.md) (a model). A command that was suspended while all its gateways closed never reached the cluster again,
although a new command did.

**Cause.** Commands read the endpoints from the cluster's directory only at their start.

**Fix.** While no known gateway answers, a client asks its `endpoint_source` every second. For a command, that reads the directory again. It has no other cost.

**What remains.** A client with only explicit endpoints, all of whose machines are gone, has nobody to ask, and a new client with the same options fails too. It keeps trying
them, so a DNS name that follows the gateways avoids this. Keeping a gateway open on each such machine would not help: the operator may switch a removed machine off, and a
suspension outlasts any delay. The cluster cannot call a client either. So this is a limit.

**Tests:** `suspended_command_finds_the_new_gateways_in_the_cluster_directory`, and `suspended_command_with_only_explicit_endpoints_reports_that_they_are_unavailable`.

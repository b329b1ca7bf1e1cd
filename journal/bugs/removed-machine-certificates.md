# Clients trusted a removed machine

**Found by** a model that read the code. A client keeps its configured endpoints, and sent its token to one whose machine had been removed and still had its certificate.

**Cause.** Only the nodes knew which machines were [removed](../revocation.md#a-removed-machine).

**Fix.** `/v1/gateways` lists `removed_machine_ids`, and the client refuses their certificates in the handshake, before it sends a token. It also drops its
cached connections, because a resumed TLS session is not verified again. Dropping every unlisted endpoint instead would cut off clients behind a load
balancer, and would not tell a removed machine from its successor on the same host.

**Cost.** After a removal, each client opens its connections for reads again.

**What remains.** A client that has not reached the cluster since the removal has the same CA file, and receives the same certificate, as before it. Nothing that it
sees differs, so it cannot refuse. Only short-lived certificates would bound that time, and they need the signing key on a running machine. Other programs, such as curl, do not
read the list. A key rotation ends both.

**Tests:** `client_that_has_listed_the_gateways_refuses_the_certificate_of_a_removed_machine`, and
`known_issue_client_that_has_not_reached_the_cluster_accepts_the_certificate_of_a_removed_machine`, which is expected to fail.

# A gateway that was cut off showed statistics to a revoked token

**Found by** the developer (a model) of the [fix for the book's routes](revocation-on-a-cut-off-gateway.md), who left the monitoring routes open.

**Symptom.** After its revocation was acknowledged, a token still read a partitioned gateway's status, metrics and fleet statistics. Those include each fleet's
name, results and latencies.

**Cause.** These routes trusted the gateway's own map, so that they would work without a leader.

## No rule withholds everything

Take two runs. In the first, two of three machines crash and the token stays valid. In the second, the third machine is cut off and the other two acknowledge the token's
revocation. The third machine's gateway receives the same messages in both, so it gives the same answers. Whatever it tells an operator during the outage, it therefore
also tells the revoked token. Only a revocation that waits for every gateway escapes this, and one dead gateway would block it for ever. A lease bounds that wait, but then the
status ends with the lease in the first run too. What remains is to choose what the gateway tells both.

| Without a leader's confirmation | Verdict |
|---|---|
| Answer nothing | The console and Prometheus could no longer name the machines of an outage. |
| Check the token against the newest map of any reachable node | Nodes already exchange maps with random peers, and a minority has no newer one. |
| Give the health, and nothing about the clients or their load | Chosen. |

**Fix.** Every monitoring route first confirms its token through the leader. If none answers within 3 s, `/v1/fleets` fails, `/metrics` has only `ready`, which `/healthz` shows to
anyone, and the status and `/metrics/cluster` have no counters and no fleets. They keep the state, the problems and the condition of each machine and node.

The lists of gateways and `/v1/identity` stay unconfirmed, because clients need them to leave such a gateway. They come from the token itself and from a map in which that token is valid, so
they hold nothing that its owner could not read before the revocation.

## A command that skipped the confirmation

Reading these routes showed that `POST /v1/cluster/commands` passed `accept_surviving_disks` on without any confirmation, since that command matters only without a leader. A revoked admin token could thus send it in the first 10 s of a partition.
With a leader, the sequencer replied with its status, and that unexpected reply made the gateway panic, which we reproduced with curl. The command line never sent this command
through a gateway, so the route now refuses it.

**Cost.** Each scrape takes a round to the leader. The counters have a gap in Prometheus while a gateway reaches no leader, and the first requests of an outage take up to 3 s.

**Tests.** `gateway_that_missed_a_revocation_serves_health_but_no_statistics` and `refuses_to_accept_surviving_disks_for_a_token`.
`known_issue_gateway_that_missed_a_revocation_serves_health_to_the_revoked_token` is expected to fail.

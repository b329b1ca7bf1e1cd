# Revoking tokens and machines

Revocations are part of the cluster map. A review found two ways around them, both under default settings.

## A gateway with an old map

A gateway that lost the log but could reach a proxy accepted a revoked token indefinitely. One that restarted from an
empty or old disk accepted it until its first health report was answered. Two scenarios in `old_maps.rs` reproduce this.

| Option | Verdict |
|---|---|
| Check tokens at the leader | Puts a token id in every candidate, and misses reads at a named revision |
| Acknowledge a revocation only when every gateway has it | One dead gateway would block it |
| Refuse requests whenever the gateway is not ready | Readiness ends after 1 s, so a slow election or a brief lag would refuse cancels |
| Refuse them until it is first ready, and after 10 s without | Chosen. It costs one comparison per request. |

Being ready must imply a current map. A stream that starts at the end of the log skips earlier maps, so it now starts
only when the subscriber has its source's map version. Later maps arrive in the stream.

Status and metrics are exempt, because operators need them most when there is no leader. A gateway that resumes from a
pause can take its queued heartbeats for new ones; if it is also cut off, its 10 s start then.

## A removed machine

Any certificate of the cluster's authority opened a link. A certificate revocation list would have to be signed and
copied to every host, and no machine has the signing key. The map already keeps removed machine ids, so the transport
compares the id in the peer's certificate with them, at each handshake and each new map. Clients
[learn those ids from the gateways](bugs/removed-machine-certificates.md).

## A subject's tokens, without clocks

A subject's revocation stored the gateway's time, and covered the tokens with an earlier issue time. A token from an issuer
whose clock was five minutes fast therefore stayed valid for its whole lifetime. Tokens are signed outside the cluster, so
something other than time must order them against a revocation.

| Option | Verdict |
|---|---|
| Refuse a token until its issue time | The token becomes valid five minutes later, and is still newer than the revocation |
| Add a margin to the revocation's time | Some clock exceeds any margin, and replacement tokens fail during it |
| Register every token in the cluster | Members can number in the millions, and no token could be created while the cluster is down |
| A token names the last revocation that its issuer knew | Chosen. An issuer that lags errs on the safe side: its token for a revoked subject is invalid. |

The gateway reads the current revocation version through the log, and the command names it. If the leader chose the version, a
command that the gateway repeated late would also revoke the replacement token. A token of release 0.1 has version 0, so
every new revocation of its subject covers it. That includes one that the old command line creates afterward, which cannot
be told from one by a fast clock.

## Requests after the acknowledgement

The 10 s limit above left a window: a partitioned gateway answered a linearizable read that was sent 2.6 s after the revocation
had been acknowledged.

| Option | Verdict |
|---|---|
| Delay the acknowledgement by the 10 s | Makes safety depend on clocks and pauses |
| Refuse every request that was accepted under an older map | Each revocation would fail the requests in flight of all other clients, cancels included |
| Send the token's claims with each write | About 30 bytes per write, and three lookups at the proxy |
| Send the gateway's revocation version and a 32-bit fingerprint of the token id | Chosen. It is about 6 bytes, as far as the proxy, and one comparison. |

The map lists the fingerprints of the last 1,024 revocations, so a proxy refuses only the writes that a missed revocation may
name. A proxy can lag too. Its batches already named its map version, and the leader now returns a batch that lacks a
revocation, with one comparison per batch. A revocation thus costs each proxy about one repeated round, and the log nothing per write.

A read needs no such field, because it has no effect. Its revision comes with the revocation version, the gateway waits for that
map, and the front end checks the token again. Operator commands and proposal lookups make such a read first.

The first version overlooked the retry of a committed write. Its stored result needed no leader, so an isolated machine with a
gateway, a proxy and a replica returned it. Such a retry now takes a round through the log, as a first attempt does. A rejection
still needs none, since the write fails either way.

## Ten thousand revocations

The command line knows only a token's id, so its revocations had no expiry, and the table of 10,000 filled for good.

An id now contains the token's expiry, and the table holds 50,000, so that a stored table that is full has room again. It remains
bounded because every map entry repeats it, at about 40 bytes per token. An unbounded table would need log entries that carry
differences. Subjects have the same bound and do not expire.

Dropping entries by time has its own fault: a clock that is briefly a year ahead would make every revoked token valid again. The
map therefore keeps the highest expiry that it has dropped, and earlier tokens that expire no later stay invalid. A revocation
during such a clock step can thus invalidate other tokens early, which can be repaired by issuing new ones.

## The rules in detail

This is the behaviour at commit `63c583f4`.

The [halt, the suspended members and the quotas](../docs/controls.md) are part of the cluster map, like revoked tokens. A proxy decides each write under its own map, and
names that map's version in its batch. From the moment at which the leader proposes a change, it returns every batch of an older map, so no forbidden write follows the
change in the log. Under a quota of open offers, a shard counts the member's offers, and the leader returns a post if another batch has created an offer of that member since.

Each gateway limits a subject's rate with a token bucket. Four times per second it reports its use to one gateway in each zone, which replies with its
share of the rate. No write waits for that exchange.

A gateway or a proxy rejects a stale write without asking the leader only within a second of a request whose reply proved that it knew every revocation.
A revocation is acknowledged after that second.

Revoking a subject revokes every token that was created for it so far. To issue a new token for that subject, run `token create` on a host
that reaches the sequencers. The command asks them for the latest revocation and records it in the token, which proves without a clock that
the token is the newer of the two. It prints a warning if their leader does not answer.

A gateway that reaches no leader cannot tell whether a token was revoked meanwhile. It shows no statistics, but still shows the cluster's [health](../docs/monitoring.md#without-a-leader),
the list of gateways and `/v1/identity` to every token that it does not know to be revoked.

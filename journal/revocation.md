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
compares the id in the peer's certificate with them, at each handshake and each new map. Clients have no map: they trust
that certificate for its own host name until the next key rotation.

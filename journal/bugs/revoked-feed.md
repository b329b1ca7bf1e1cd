# A revoked token's feed read the log

**Found by** the clients tester (a model). While a gateway's log source was paused, a feed of a revoked token delivered an offer that was posted after the revocation.

**Cause.** A feed that catches up reads the log from any sequencer, also beyond its gateway's position, and the token was checked against that gateway's map.

**Fix.** If such a read passes the gateway's position, the gateway confirms the token with the leader before it sends the frames. Looking for revocations in the entries
would miss one that precedes `after_revision`.

**Cost.** The last read of a catch-up can take one more round trip, and needs a leader.

**Test:** `feed_that_reads_the_log_delivers_no_change_that_follows_its_revocation`. It opens a new feed, which [is confirmed anyway](revocation-on-a-cut-off-gateway.md).
No test covers a feed that was open and catching up before the revocation.

# A put was refused for a time jump that had ended

**Found by** the simulator's seed 20021 at be743595. The clocks were corrected at 1.961 s, and the map without the jump was committed by 1.968 s. At 1.990 s an idle proxy still refused a put with
`EXPIRY_UNCONFIRMED`. The first report blamed a lost log and a bulk expiry, but the run has neither. The product was wrong, although no data was: nothing commits on a refusal.

**Cause.** The certifier decides this refusal for most writes, but the proxy decides it for a put, from its own map. A proxy that does not follow the log learns a map only from a message of the leader or a log server.
Clients do not retry this refusal, so a put could fail after the clocks had been corrected, or after `confirm-time` had returned.

**Fix.** The proxy refuses only after a round trip to the leader, which brings the newest map. Dry runs and the refusals of controls already had that rule.

**Cost.** A put that is refused during a jump takes one more round trip.

**Test.** `put_is_not_refused_by_a_proxy_whose_map_has_an_ended_jump`.

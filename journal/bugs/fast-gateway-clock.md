# One gateway's fast clock failed its clients with `UNAUTHENTICATED`

**Cause.** A gateway whose clock was ahead by more than a token's remaining lifetime denied that token, and clients rightly treat a denial as final.

| Option | Judgement |
|---|---|
| Clients ask the other gateways before they believe a denial | Reads, downloads, feeds and writes each need it, every real denial costs more requests, and `curl` gains nothing. |
| Tokens expire by the cluster's time alone | Slow sequencers would extend every token. |
| **The gateway answers `UNAVAILABLE` if the cluster's time is more than 5 s before the expiry** | It still serves no such token, and every client already fails over on that error. |

**Cost.** An expired token gets 503 instead of 401 from a gateway that has not received a log entry yet.

**Test.** `clients_avoid_a_gateway_whose_fast_clock_has_passed_the_expiry_of_their_token`

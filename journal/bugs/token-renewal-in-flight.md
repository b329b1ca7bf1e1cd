# A revocation just after a renewal stopped running commands

**Found by** the clients tester (a model). An operator replaced a token file and revoked the old token at once. `receipts --follow` and `fills --follow` ended with `UNAUTHENTICATED`.

**Cause.** A call in flight still had the old token. Only open streams took its denial as transient.

**Fix.** So do reads, and the starts of feeds, downloads and write streams, if the token has changed since the call began.

**Cost.** Each such call reads the token file once more.

**Test:** `calls_in_flight_with_a_revoked_token_are_repeated_with_its_replacement`.

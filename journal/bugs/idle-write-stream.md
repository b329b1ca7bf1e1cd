# An idle write stream outlived its token

**Found by** the clients' tester (a model).

**Symptom.** A `StreamWrites` call that sent nothing stayed open after its token was revoked or had expired. It could not write.

**Cause.** The token was checked only when a message arrived. A feed has heartbeats, at which it checks.

**Fix.** The stream also checks once per second, and ends after its pending results.

**Cost.** One timer per stream.

**Test.** `ends_idle_write_stream_of_revoked_token`

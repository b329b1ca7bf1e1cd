# Writes kept a replaced token

**Found by** the clients tester (a model). After the token file was replaced while the old token stayed valid, reads used the new token, but writes
were denied or committed with the rights of the old one.

**Cause.** A write stream sends its token once, and stayed open until the gateway ended it.

**Fix.** Each batch compares the file with the stream's token. After a change the client ends its side of the call, waits for the remaining results,
and sends further batches on a new call. Closing the stream at once would have sent its pending writes again, and a token of another subject would
have committed them twice.

**Cost.** A client with a token file reads it for each batch, and its writes pause for a round trip and a new connection after a change.

**Test:** `test_writes_use_a_replaced_token_while_the_old_one_is_valid`.

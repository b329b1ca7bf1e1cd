# A retry under another subject

**Found by** a model that read the code, and reproduced by a developer (a model). The token file got a token of another subject while a post was
unacknowledged, and the post committed twice.

**Cause.** A [write stream](write-stream-token.md) finished its writes with its own token, but a retry or a move to another gateway used the current one.
Request ids are scoped to the subject.

**Fix.** A write remembers the subject of its first transmission, which the client reads from the token, and is never sent under another. It ends as
`UNKNOWN`, or as `REFUSED` if no attempt can have had an effect, with a message that names both subjects. A stream sends exactly the token that was checked.
Retrying with the first token would fail after an ordinary renewal that revokes it.

**Cost.** Writes that need a retry just when the subject changes get no verdict.

**Test:** `unacknowledged_write_is_retried_with_a_new_token_only_of_the_same_subject`.

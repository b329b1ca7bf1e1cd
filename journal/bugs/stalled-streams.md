# A stalled stream outlived its token

**Found by** a tester (a model), as a lead from reading the code.

**Symptom.** A client opened a feed and stopped reading. After its token was revoked, the stream kept its memory and still counted toward the subject's 1,024 streams and the
gateway's 4,096. A leaked token could thus lock out its own replacement.

**Cause.** A stream checked its token only when the connection asked for its next message.

**Fix.** A task looks at each feed, snapshot and write stream every 2 s. If the connection has not asked since the last look and the token is invalid, the task drops
the stream and leaves only the error. Closing the connection was rejected, because other tokens may share it. The connection keeps the bytes that it has already buffered.

**Cost.** One timer for each stream, and one uncontended lock for each message. A stalled write stream loses its unread results, which a retry returns.

**Test.** `releases_the_unread_feed_of_a_revoked_token`

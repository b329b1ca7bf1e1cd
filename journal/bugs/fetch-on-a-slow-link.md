# A fetch over a slow link never completed

**Found by** a developer (a model), while fixing a [similar fault of subscriptions](resubscription-livelock.md).

**Symptom.** A node whose link needed more than a second for 1 MiB of old log never caught up.

**Cause.** Each attempt had a new tag and a timeout of one second, and only the reply to the newest attempt counted.

**Fix.** The subscriber accepts the reply to any attempt from its current position. That alone would fill the link with duplicates, more of them after each step. So the timeout
is twice the latency of the previous step, and doubles after each unanswered rotation through the sequencers, up to 32 s.

Queries, validations, copies and the pages of a snapshot download already accept the reply to any attempt. A gateway's reads of the log and of the status do not yet, so on
such a link they give `UNAVAILABLE`.

**Cost.** After a slow reply, or several rotations without one, a lost request is repeated later than before.

**Test.** `replica_catches_up_over_a_link_that_needs_four_seconds_for_each_fetch`

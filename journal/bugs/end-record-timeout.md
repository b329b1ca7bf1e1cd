# One unanswered request stopped a follower for 15 minutes

**Found by** the operator tester (a model), with a proxy that dropped one read of `end.json`. `backup --follow` printed nothing and archived nothing,
for longer than the cluster keeps its log.

**Cause.** Every download had the timeout for objects of 35 MB. The follower's loop had no download before the [end record](lost-final-objects.md).

**Fix.** The JSON objects, which are all that a follower reads, have the ordinary timeout of 30 s.

**Cost.** A manifest must arrive within that time. It has about 4 KB for each GB of a snapshot.

**Test.** `read_of_the_end_record_has_the_timeout_of_small_objects`.

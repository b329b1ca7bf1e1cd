# Two recoveries with one first revision

Reading showed that a generation's first revision depended only on the last surviving one. If the logs were lost again before any shard had followed, the next
generation issued the same revisions and offer ids. `generation_that_reached_no_shard_keeps_its_revisions` got 8,589,934,592 three times.

A generation now also skips 2^33 revisions for each number between it and the surviving one. An epoch has room for about 1,800 such steps, so a refused
attempt must not use one: replicas now reserve the number only when the snapshot is complete, which costs one more round trip.

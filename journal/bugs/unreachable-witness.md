# A witness that the leader could not reach

The tester of the core (a model) stopped a storage group with a write pending, and broke the leader's links to a majority of the shard that it had chosen for
[hints](hinted-handoff.md). Reads and feeds of the whole cluster stopped, although a third shard was intact.

The leader chose the first shard that neither lagged nor was silent. Both facts also arrive through followers, but hints need a direct link. A witness whose majority stores
no hint for four `stream_timeout_ms` now gives way to the shard that failed longest ago, or never. That also covers a witness with full disks, which replies but stores nothing.

A first attempt timed each replica's unanswered writes. It passed a scenario with two broken links, but not the tester's script, because nothing is sent to a
replica that is down. The timer now follows the majority's progress. The leader also forgot a witness when it turned to the next. Another tester (a model) suspected, and the simulator
confirmed, that replies which take over a second then stopped all reads. Late replies now count, which `reads_continue_when_every_witness_is_slow` checks.

Reads wait one second for each storage group whose witness fails. The test is `reads_continue_when_the_leader_cannot_reach_the_first_witness`.

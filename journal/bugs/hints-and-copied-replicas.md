# A recovery was refused after replicas had copied their peers

**Found by** the tester of the core (a model). While one shard was down, the machines of another were drained, and then the sequencers lost their logs.
`accept-surviving-disks` refused for good, although every storage disk was intact.

**Cause.** A recovery must know every loop that the down shard lacks. The leader extended its [hints](hinted-handoff.md) every 16 s, and relied on the other shards' logs for
the rest. But a replica that has copied a peer has no log before the end of its copy.

**Fix.** While a node joins, a slot moves or a replica rebuilds, and for one `health_timeout_ms` afterwards, the leader extends the hints every `stream_timeout_ms`. That is half of the
interval at which the controller can remove a predecessor.

**Rejected.** The map that removes a replica could wait for the hints. That would block every repair while no shard can be a witness, and would not cover a rebuild.

**Limit.** The command still refuses if the logs are lost within 250 ms of the copy that leaves a shard without its older log, or if no witness stores hints then.
A [later fix](replacement-before-hints.md) closed that window for drains.

**Cost.** During a copy in an outage, each replica of the witness syncs up to four small files per second.

**Test.** `logs_are_recovered_after_all_replicas_of_a_shard_were_rebuilt_during_the_outage_of_another`, in the simulator.

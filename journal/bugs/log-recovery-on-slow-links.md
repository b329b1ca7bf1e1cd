# A recovery of the log saturated a slow link

**Found by** a tester (a model), by reading. In the simulator, `accept-surviving-disks` then failed on links of 1 Mbit/s, and on links of 6 Mbit/s if the machine logs were 1 MB ahead.

**Cause.** The sequencer renews each replica's pause every 100 ms, and each renewal returned the replica's whole state: 1,024 positions and up to 32 MiB of its machine log.
Pages were also requested or sent again after at most one second, however long they took to arrive, and so were those of the followers' first snapshot. The command
failed as soon as this backlog delayed the other sequencers' messages by 640 ms.

**Fix.** A renewal returns a summary, on the connection for small messages, and the state is read only when that summary changes. The survey waits for the state of a replica
that confirms its pause. A request is repeated only after a probe that followed it on the same connection has been answered first. A sequencer
that falls silent counts as absent only one `health_timeout_ms` after the last page.

**Rejected.** An exponential backoff still sends a few copies, and two copies of a large state exceed a link's queue, which closes the link.

**Cost.** The command takes one more round trip. `InspectionRequest` and `InspectionReply` have two more variants each, and `ReadSlices` one more field.

**Tests.** `recovery/lost_logs/slow_links.rs` in the simulator's scenarios.

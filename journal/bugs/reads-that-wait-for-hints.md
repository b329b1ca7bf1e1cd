# Reads waited longer for hints than necessary

**Found by** a tester (a model), by reading, and then shown in the simulator. While a shard is down, the reads of the whole cluster wait for its [hints](hinted-handoff.md).

| Cause | Fix |
|---|---|
| A new leader did not know which hints the witness held. It read the log of the whole outage again, for each of three replicas. | Followers keep the replicas' periodic reports, and the first write starts at their end. Missing health reports change the witness only after `health_timeout_ms`. Only a report to the current leader makes a revision stable, as before. |
| Up to 4 MiB of hints were read and sent again every 250 ms until their reply arrived. | The leader sends a probe instead, and repeats the hints if its reply lacks them. |
| After a witness had timed out, the next one was usually another shard of the same storage group. Reads waited a second for each. | Shards whose machines had a timeout longest ago, or never, come first. |

**Rejected.** A new leader could ask the witness before its first write. That would add a round trip to the start of every outage, which matters if the witness is slow.

**Cost.** A lost write of hints is repeated one round trip later. `HintMessage` has one more variant. A new witness still needs the log of the whole outage.

**Tests.** `recovery/lost_logs/witnesses.rs` in the simulator's scenarios. The simulator charges no time per byte of a disk read, so the first two tests count bytes.

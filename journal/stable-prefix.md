# Replicas apply only stable entries

## Problem

The leader copied unstable transactions into later entries, and cut the slices for hints. A [thin leader](wide-path-design.md) has no transactions. [The model](wide-path-model.md) chose the replacement:
an acknowledgement waits until its dependency is stable, replicas apply only stable entries, and a recovery drops what depends on a revision after its cut. This page records how that was built, where the
code departs from sections 1 and 2 of the design, and what it costs.

## Departures from the design

| The design | The code | Reason |
|---|---|---|
| A replica without a machine log keeps the unstable suffix in a second log. | Every replica writes each committed slice to its one log, and delays only the application. Each group ends with a mark of the last stable position, up to which a restart replays. | Nothing is written twice, and the machine log, its limit of one second and the reports stay as they were. |
| An entry with a map has no transactions, and a replica syncs a map when it applies it. | A replica logs and reports past unapplied maps, with the slots that they will give it. | Otherwise a map that replaces a lost replica cannot become stable while the stable revision waits for that replica. An old log also has maps with transactions. |
| A moving slot's transactions touch both shards, and `coverage.rs` goes. | The check of coverage stays, and a destination is not counted as touched. | That check is the only evidence that hints or logs were lost beyond the fault assumptions. Without it the recovery would silently keep half a loop. It also covers the moving slot, as before. |
| After an upgrade, a recovery refuses until a replica has applied the flag. | It never refuses for that. The leader certifies nothing until the old log is stable and a map says so. Without that map, a recovery keeps everything and uses the old copies. | No log then mixes the two rules. The pause is one round of durability, or the 250 ms until hints if a shard is down. |
| A lagging replica fetches from the witness, and checkpoints retain no slices. | The sequencers of a striped cluster copy the hints, and retain and serve them like slices that they have cut. | A new witness, a successor and a lagging shard all keep their one source. Hints need no copy from witness to witness. |
| A witness fetches all of the outage. | After the shard's last transaction it fetches only the controls, without a log server. One fetch serves all lagging shards. | Three replicas would otherwise make log servers join the whole log for as long as a shard is down. |
| The leader starts a recovery when a part is unavailable. | It first makes a dry run, and then commits a map that seals the log. | Without the seal, the body can return and another leader can acknowledge writes that the first one's survey has missed. The seal cannot be removed for the same reason, hence the dry run. |

## What the design had missed

- **A replica must learn where a new generation leaves its log.** It may have logged dropped transactions. It subscribes again after its last stable slice, skips the slices that it has, and replaces
  the rest when the generation's first slice arrives. It deletes nothing earlier, because the generation may never get a leader.
- **A copy of a peer ends at the stable revision.** So the sequencers truncate no unstable entry, and a rebuild accepts a source that is behind the old log's end.
- **A shard that missed a recovery must know its cut.** It holds transactions that the other shards have dropped, which made two scenarios refuse or diverge. The map now keeps each cut.
- **A replica that fetches has no subscription,** and so no stable revision. `TooOld` carries it.
- **A replica of an earlier generation reports an index that may be dropped.** A checkpoint then deleted the kept slices before that index, and the shard had no source. One of 2,500 random seeds found this, and only after the
  fault `lost-log` had begun to cut off a whole shard. Before that, none of 300 seeds made a replica replace a slice.
- **Unapplied slices need a bound.** A replica cannot simply stop receiving, because it would then stop learning the stable revision. The leader refuses writes beyond 262,144 unstable ones per shard.

## Measurements

The old side is the parent of `293deba7`, without its messages about the stable revision to subscribers of slices. The new side is `293deba7`, or the finished change in the simulator.

**Bytes under `SAME_TERMS`.** One run each of `folkring bench folkring.toml --scale 0.2 --duration-s 10 --same-terms`, on three machines with eight shards. The host was loaded, so the runs have 1,612 and 1,443
entries, and a part of the difference is the overhead per entry.

| | Old | New |
|---|---|---|
| Entries with copies | 66% | None |
| Machine logs to replicas and the leader, MB | 77.2 | 67.7 |
| Sent by the leader, MB | 49.7 | 46.6 |

The copies went to every replica, so the gain grows with the number of shards. That was not measured.

**Scale 1** on 32 cores, `benchmarks/single_machine.py scale-1`, three alternating runs. Times are in ms.

| | Old | New |
|---|---|---|
| Cleared loop, p50 | 2.73, 3.04, 2.81 | 2.91, 3.09, 3.15 |
| Cleared loop, p99 | 4.58, 5.28, 4.80 | 5.18, 5.70, 6.21 |
| Feed lag, p99 | 15.7, 16.4, 16.1 | 16.0, 16.5, 17.0 |
| Cores of the shards | 1.43, 1.42, 1.39 | 1.43, 1.50, 1.51 |
| Seconds that the virtual CPUs waited for the host | 0.6, 2.8, 1.1 | 1.4, 3.4, 3.2 |

**The new runs are slower, by 0.9 ms at the median p99.** They also lost three times as much time to the host, and each side's p99 rises with that loss. At equal losses about 0.4 ms remain. We found no cause: with one storage group the
stable revision equals the durable one, and in the simulator both sides have the same number of entries and messages within 1%, and the same latency. The runs were not repeated.

**While a shard is dead.** The simulator has three storage groups, of which one loses power under 4,000 writes/s. The table has p50/max in ms for writes to a running shard, of the worst of three seeds.

| Write | Old, at any time | New, first 0.5 s | Until the fence at 2 s | Afterwards |
|---|---|---|---|---|
| A post, or a fill of an offer with a stable version | 5/8 | 5/10 | 5/7 | 5/7 |
| A fill of an offer that changes every 4 ms | 5/7 | 62/256 | 43/71 | 5/7 |

So writes to hot offers now wait for the hints, as reads always did. Validations that miss the cache can wait too. Hints through log servers were not timed on real machines: at scale 20, one witness replica
fetches about 2 MB of bodies at a time, and may need seconds for the 2 s before the fence.

**A lost body on real processes.** On three local machines with one stripe, we stopped the storage nodes, ordered six posts, deleted every body and killed the log servers, proxies and storage nodes.
The next write committed after 30 s without an operator, and after 12 s with the command, which began at 6 s. The three earlier acknowledged posts were kept. Each case ran once.

## What failed

- The first version sent every subscriber of slices a message for each advance of the stable revision. That saturated replicas which take 0.8 ms per message. A machine log now waits 4 ms for the next entry,
  unless a read or a validation waits. That timer also fires without a newer stable revision, which raised the machine log's wake-ups per entry from 14 to 17 at a tick of 7 ms. Arming it only for a newer
  one made `only_the_children_of_a_slow_relay_leave_it` and `roles_stay_when_all_machines_are_slow` fail. We did not find out why, and left the timer as it was.
- A sequencer chose its truncation point by time alone, which was ahead of its copies of the hints. 21 of 26 checkpoints then failed.
- Removing each guard in turn showed eight on which no test depended. Six have a test now.

## Guards

Each of these was removed once, and a test failed.

| Guard | Test |
|---|---|
| `ApplyStablePrefix`, `AwaitStablePrefix`, `KeepIndependents`, `DropDependents` | `recovery_drops_the_writes_that_depend_on_a_lost_one_and_keeps_the_acknowledged_ones` |
| `UnchangedDependsOnAll`, in the proxy and in the recovery | `cancel_that_finds_its_offer_closed_by_a_dropped_loop_is_dropped_too`, `put_that_creates_an_offer_waits_for_all_earlier_writes` |
| `ShowStablePrefix` | `write_is_not_rejected_because_of_a_loop_that_a_recovery_drops` |
| `CutFromSlices` | `chain_of_acknowledged_writes_that_no_replica_has_applied_is_kept` |
| The upgrade | `upgraded_leader_certifies_nothing_until_the_earlier_log_is_stable` |
| Earlier cuts | `shard_without_stored_slices_drops_what_depends_on_a_revision_after_the_previous_cut` |
| `RetainUntilStable` | `slices_of_a_fenced_shard_survive_truncation_restart_and_snapshot` |
| `CatchUpFromHints` | `lagging_shard_catches_up_from_its_hints_after_every_copy_of_a_body_is_lost` |
| The slots of hints | `hints_include_the_slots_that_move_to_the_lagging_shard` |
| The seal | `sealed_log_acknowledges_nothing_and_is_recovered_by_the_next_leader` |
| A checkpoint's replay position | `truncation_after_a_checkpoint_keeps_the_slices_that_it_had_not_applied` |
| Ignoring the stable revision while slices are repeated | `replica_that_repeats_its_slices_applies_none_because_of_a_later_stable_revision` |
| The delay of a subscription after an abandoned slice | `replica_that_receives_abandoned_slices_subscribes_at_most_once_per_heartbeat` |

Two earlier tests of the replay position passed without that guard. A start that finds a gap after the checkpoint's position reads the whole log instead, so the guard matters only once
the log is truncated, and that needs a later slice to be applied. The start of a new shard's fence timer and the replicas' lag from the stable revision have no test of their own.

**The seal rests on one timing assumption.** A deposed leader that has not noticed its successor for the whole stall, and to which machine logs still report, could count a returning body as stable. Raft's check of the
quorum ends such a leadership within an election timeout, and the stall lasts at least `health_timeout_ms`.

## The rules in detail

This is the behaviour at commit `63c583f4`.

| Write | Dependency |
|---|---|
| A post without a key | None |
| A loop, an edit, a fill, or a cancel or put that changes an existing offer | The highest version that it replaces |
| Any other, such as a cancel-all, a cancel of a closed offer, or a put that creates an offer | Its own revision |

An `EXACT` proposal names versions from the feed, which are stable. So only a write to an offer that has changed within the last few milliseconds waits for other shards.

A replica syncs and reports every committed slice, but [applies](../crates/folkring-shard/src/unapplied.rs) only the stable ones, so a recovery never has to undo anything.
A proxy's cache applies every committed entry. The sequencers truncate no unstable entry.

When a shard's majority lags by `stream_timeout_ms` (250), the leader makes the replicas of another shard, the **witness**, fetch that shard's slices from a follower and store them as
[**hints**](../crates/folkring-wire/src/hints.rs). A hint on two replicas makes its transactions stable, so the feed, the reads and the other shards
continue. It does not acknowledge them. The hints are extended four times per `revision_retention_ms`, so a recovery can
complete a shard that has been down for any time. While replicas copy data, they are extended every `stream_timeout_ms`, because a copy has no earlier log.
A replica deletes them when the lagging shard has caught up. If a shard stores no hint for a second, the leader turns to another, preferably in another storage group.
While no transaction waits, that timeout is a quarter of `revision_retention_ms`. The sequencers of a striped cluster have no transactions, so they copy the hints from the witness,
and the lagging shard catches up from those copies.

A replaced replica deletes its log and its hints. Unless it is dead, it therefore stays until every other shard has synced, or has hints of, its transactions up to the successor's
copy and the stable revision. A successor that has waited a second for that receives the hints itself.

If two log servers and the proxy lose an ordered body, a replica that lacks its entry copies a peer or [reads its machine log](../crates/folkring-shard/src/machine_log_suffix.rs).
If neither has the entry, the shard cannot follow the log. The leader then
[runs the same recovery](../crates/folkring-sequencer/src/stalled_log.rs), which reads no body.

1. When neither the stable revision nor any shard behind it has advanced for `replacement_delay_ms`, and at least five times `health_timeout_ms`, it makes a dry run. It does not while more than a quarter of the machines are silent.
   `accept-surviving-disks` starts this step after only `health_timeout_ms`, and regardless of silent machines.
2. If the dry run succeeds and the log still stalls, a map *seals* the log. No leader of a sealed log counts further reports, so no write becomes durable or stable after the survey.
3. The leader, or any successor, repeats the recovery until the new generation starts.

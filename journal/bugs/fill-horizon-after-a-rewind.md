# With fill retention, the log time stayed ahead of corrected clocks

**Found by** the model that fixed the [steps of clocks](../clock-steps.md), which documented it as an exception.

**How it showed.** With `fill_retention_ms`, the clocks were a year ahead for longer than the retention, and were then corrected. Every new offer with an expiry expired
at once, until a backup was restored.

**Cause.** The fill horizon had followed the wrong time and cannot decrease. The leader refused to set the log time back, because the horizon would have deleted every new fill.

| Option | Judgement |
|---|---|
| Lower the horizon | Replicas differ in what they have deleted before it. And if the clocks are in fact behind, the fills of that period are deleted once they are corrected. |
| Add the size of each rewind to later times | Ages stay exact after fast clocks. But after slow clocks, their correction would count as elapsed time and delete every fill. |
| Reset only the leader's horizon, with floors in the replicas | The certifier would forget which closed offers may be deleted, and could accept a delayed cancel of one. |
| **Keep every horizon, with floors in the map** | Nothing is deleted early, whichever of the two times was wrong. |

**Fix.** The map that sets the log time back also states a floor: later revisions count as no older than the time before the rewind. Replicas and the certifier compare the
horizon with that time. Snapshots and log objects carry the floors. Request ids are not
affected, since a replica knows which of them it has deleted.

**A failed version.** At first a restore inferred the floors from the log's times and the new cluster's retention. The tester of the fix (a model) restored across a period of slow clocks, and
the fills of that period were missing. `restore_keeps_the_fills_that_committed_while_the_clocks_were_behind` repeats that. The test also showed that
[the listing in revision order](listing-with-fill-retention.md) ignored the floors, so a shard now tells the gateway from which revision on they apply.

That tester also found that [a restore dropped a horizon that was in the future](restored-horizon-after-fast-clocks.md).

**Cost.** Deletion pauses until the clocks reach the floor, as it did while the log time stood still. History from before the horizon's time is not in the replicas' hashes,
so during the pause only checksums protect new history. A restore ends the pause.

**Tests.** `log_time_is_set_back_below_the_fill_horizon_and_no_new_fill_expires_early` and `fills_after_a_time_floor_survive_compactions_a_restart_and_a_restore`.

# Audit of the fixes for wrong answers

A language model that had written none of the code audited the fixes for recovery, restores, clocks, revocation, forks, imports
and status. It read the code and the manual, and used local clusters through the command line, HTTP and Python. No person has
reviewed the result. Each experiment ran once, on a small cluster without concurrent load, so it says little about races.

The scripts that had reproduced the earlier faults all pass: lost sequencer disks, forked workers, a clock step, two restores, a
gap in an archive and a revoked token. Full disks are reported as problems.

## Faults that were found and fixed

Four of the five lie between two features, each of which was right by itself.

| Fault | Evidence | Fix |
|---|---|---|
| A member's fills by time were incomplete after the log time had been set back. | On a real cluster, one `start_time` gave no fill oldest first, and three newest first. The binary search assumed ascending times. | Replicas record the revisions at which the time decreased, and a page does not cross one. |
| `export` followed by `import --update` subtracted the fills twice. | An offer of 100 with 60 filled was edited to a total of 40, which closed it. | The import refuses a file with a row whose quantity is its open offer's remainder. |
| After `accept-surviving-disks`, revoking a subject could leave its token valid. | By reading, then in the simulator. The token names a revocation that only the lost log had, so it looked newer than the revocation. | A new log generation advances the revocation version. |
| `restore --time` could silently restore too little. | By reading. If the clocks were ahead and were corrected during a gap of the archived log, the search stopped at the gap. | The search continues across gaps and into later snapshots. |
| A snapshot of release 0.1.0 had no time. | `backup --list` and `restore --time` said that it "has no complete slot". | Its older record is read too. |

### Fills by time

| Option | Judgement |
|---|---|
| Scan and filter | Every query for one day would read the member's whole history, the archived part included. |
| Use the rewinds in the cluster map | The map drops a rewind that a later one exceeds, and a restored cluster has a new map. |
| **Each replica records a decrease when it applies it** | It costs one comparison per batch. The record lies with the epoch boundaries, so checkpoints, slot moves, rebuilds and backups carry it without a new layout. |

The start of a restored cluster counts as a decrease too, because it has clocks of its own. The first version of the fix limited
only newest-first pages; the comparison with the model in the shard tests showed that.

### Exported remainders

A column `filled_quantity` in the export would also reveal a remainder that later fills have made outdated. But it would change
the format that programs already read, and its meaning would depend on whether the importing cluster has those fills. The refusal
needs no new format, and one matching row stops the whole file. It misses a file in which every partly filled offer has been
filled again or has had its quantity changed. A real correction to exactly the remainder needs `offer edit`.

## What was tried without finding a fault

- **Recovery.** `accept-surviving-disks` with a leader, twice in a row, for three generations, during a slot move, under
  `backup --follow`, in restored clusters, and with two of three machines emptied. Retries, revocations, and saved receipt and
  fill positions stayed valid. Feed positions expired, as the manual says.
- **Other commands.** Drains and removals that leave too few machines, a resumed removal, invalid slot ranges, key rotation
  steps repeated and out of order, and `--initialize` on a running machine and on two emptied ones.
- **Restores.** A chain of two with different shard counts, with retries and old tokens, and `--time` after a rewind.
- **History archive.** One location shared by a cluster, its restore and an unrelated cluster.
- **Clocks.** A restart 30 days ahead, then a correction. Earlier and future-dated ids returned their original results, a
  revoked token stayed revoked, another token stayed valid, and a new offer expired on time after the rewind.
- **Python.** Eight threads on one client recorded exactly 400 fills. Children that were forked meanwhile got an error.
- **Status.** `cluster status --check` failed for paused nodes of each role.

## Second audit

The first audit left five wrong answers as known limits. Another language model, which had written none of the code either,
fixed them and examined the rest. Nobody else has reviewed its fixes. They replace the choices above for exported remainders
and for the search by time.

| Wrong answer | Fix | What remains |
|---|---|---|
| A restore of a restored cluster and a second restore of the original both took epoch 2. | Each [generation of restores](restore-epochs.md#generations) has its own numbers. | Archives of one generation cannot see each other, so the random start still has to separate some of their restores. |
| After clocks were behind, `restore --time` included later transactions. | A time that the log passes twice is refused, with a `--revision` for each passage. | The operator must know which clocks were right. |
| An import posted a filled offer again if another subject had posted it. | The import compares its unmatched rows with the closed offers. | An offer that `fill_retention_ms` has deleted is known only by its request id. |
| An outdated exported remainder became the offer's total. | The export has a column `filled_quantity`, but only if an offer is partly filled. Release 0.1.0 ignores it. | A file that 0.1.0 exported has only the earlier check. |
| For a minute after fast clocks were corrected, a new offer was due at once. | Such a post or edit makes the leader set the log time back first. | The leader needs a heartbeat and a check, about 0.1 s, to learn of the correction. A log time that `fill_retention_ms` keeps ahead still has this effect. |

**Times.** I looked for a rule that tells corrected fast clocks from clocks that have become slow. There is none: the times 20, 75,
95, 60, 70 are a forward error and its correction, or an idle period and a backward error. The earlier search always assumed the
first, and its tests expected that guess; they now expect the refusal. The newest snapshot lists all earlier decreases, so only the
log after it is read.

**Closed offers.** My first version listed `status=all` for each member. Each such listing scans the member's whole slot, so a file
of 2 million members had posted nothing after 230 s. One listing for each slot takes a million rows from 6.7 s, in a new cluster
that needs none, to 10.8 s (one run each, development build, overloaded host).

**The rewind.** Without any delay, a backward step of 3 s would give wrong commit times and make `--time` ambiguous. Refusing the
post would disable expiring offers for a minute. So the delay stays until a write needs its end. The first version failed its own
test: the estimate of a peer's clock ignores late samples, and took the step for a delay.

### What the first audit had not examined

Each experiment ran once, on a small local cluster.

| Experiment | Result |
|---|---|
| One flipped bit in an old history run | The replica had replaced the run 20 s after its start, and all 903 fills were exported. |
| A backup paused for 8 s during writes, with `max_pin_ms=2000` | It completed. |
| Six machines: one sequencer's machine killed, and the leader's process 5 s later | Five voters, and the next post committed. |
| Removing one of four machines, which leaves two in one failure domain | The headline says `degraded (a majority in one failure domain)`. |
| 15 reads and 15 writes with a revoked token at a partitioned gateway | None succeeded, also after the partition healed. |
| All gateways, all proxies or all shards a year ahead, and a year behind | Writes and loops committed, a due offer expired, and another stayed open. |
| Tokens at such a gateway | It refused a valid token or accepted an expired one, as documented, but **the status was healthy**. It now names a machine whose clock is more than 60 s from the median. Checking tokens by the log time instead would lock clients out while that time is ahead. |
| Memory of future-dated ids | Not measured. Only the two tests in row 10 below cover it. |

### The original faults on commit 40315b4

No commit message says that a new test was run on 40315b4, and most use interfaces that it lacks. So each fault was reproduced
with that commit's binary or wheel, through the same steps as its test. Only the test of the HTML report was ported.

| | Fault | Test | Seen on 40315b4 |
|---|---|---|---|
| 1 | Surviving disks | `keeps_acknowledged_writes_that_no_sequencer_has` | The reproduction fails 6 comparisons. |
| 2 | Forked workers | `test_fork` | 301 of 400 fills |
| 3 | Clock step | `step_of_all_clocks_is_reported_and_expires_no_offer_and_no_id` | The reproduction fails 6 comparisons. |
| 4 | Two restores | `no_restore_accepts_the_receipt_positions_or_offer_ids_of_another` | The reproduction fails 4 comparisons. |
| 5 | Gap in an archive | `restore_names_a_gap_or_damage_and_falls_back_to_an_older_snapshot` | The reproduction fails 4 comparisons. |
| 6 | Issuer with a fast clock | `revokes_a_subject_whose_issuer_had_a_fast_clock` | The reproduction fails 1 comparison. |
| 6 | Partition | `write_and_linearizable_read_fail_on_a_gateway_that_lacks_an_acknowledged_revocation` | 11 of 15 reads and 11 of 15 writes got HTTP 200. |
| 7 | Corrected row | `corrected_row_is_refused_or_edits_its_open_offer` | Offers of 100 and of 80 were both open. |
| 8 | Unfinished search | `solve_reports_a_complete_search_only_after_its_final_sweep` | `truncated_search_count` was 0 before the book had loaded. |
| 9 | Full disks | `names_full_disks_and_different_settings` | "healthy" while posts were refused |
| 9 | Failure domain | `names_the_machines_that_share_a_failure_domain_after_a_replacement` | "healthy" |
| 9 | Console | `shows_failed_machines_at_the_top_and_no_health_without_its_gateway`, `shows_no_result_of_an_earlier_look_up`, `never_denies_that_another_solver_has_cleared_a_proposal` | In Chromium: "18 of 18 nodes healthy" 17 s after its gateway hung, member 1's offers under id 99, and "nothing has committed" |
| 9 | HTML report | `html_report_shows_an_outage_in_its_plot_and_its_table` | One line joins the seconds around the outage, and the assertion on the table's maximum fails. |
| 10 | Scrub | `corrupt_run_that_nothing_reads_is_repaired_from_a_peer` | The damaged run was unnoticed after 100 s. |
| 10 | Long backup | `snapshot_outlasts_max_pin_and_restores_every_offer_and_receipt` | `REVISION_EXPIRED` |
| 10 | Future-dated ids | `text_and_future_dated_ids_far_beyond_their_memory_limit_are_all_remembered`, `index_finds_every_key_in_few_runs_while_its_filters_stay_within_their_limit` | With a quota of 20, it accepted 20 text ids and all 200 future-dated ones. |
| 11 | Six machines | `six_machines_commit_after_one_dies_and_the_leader_loses_power` | Three voters, and the post was refused. |
| 11 | Disk copy from before a rebuild | `cluster_restarts_with_one_disk_copy_from_before_a_rebuild` | Not run. |

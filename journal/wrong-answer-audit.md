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

## Known limits

- For a minute after clocks that were ahead are corrected, the log time is still ahead. A post in that minute whose `expires_at`
  is before the log time commits, and is due at once. The status reports the clocks meanwhile.
- An import that finds a row's offer already open writes nothing, so it leaves no record. If no import of that subject posted the
  offer, another import posts it again after it has closed. A record would need an edit, which would invalidate proposals
  for an unchanged offer. The manual promised more, and was corrected.
- By reading, after clocks were *behind* for over a minute, later transactions have earlier times and `restore --time` can
  include them. The manual now says to use `--revision` there.
- By reading, a restore of a restored cluster and a second restore of the original archive can both take epoch 2. Only their
  random starts separate them, as for copies of an archive.

The audit did not examine the console, the benchmark's report, scrubbing, backups beyond `max_pin_ms`, five voters, shared failure
domains, the memory of future-dated ids, or a wrong clock on only a gateway or a shard.

# A restore kept every version in memory

**Found by** the operator tester (a model). With 8 open offers, `restore` took 119 MiB after 6,000 edits and 317 MiB after 24,000.

**Cause.** It applied the log to the multi-version store, and never collected garbage. The store's oldest revision was already that of the new epoch,
so it would also have ignored every mark.

**Fix.** Each batch is followed by a mark and a full collection. The oldest revision is set before the checkpoints are written.

**Cost.** The removal of each closed offer, as in a running replica. It was not measured.

**Test.** `restore_frees_closed_offers_while_it_applies_the_log`.

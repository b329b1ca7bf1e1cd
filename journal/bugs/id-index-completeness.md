# Does a scrub need to verify that the id index is complete?

**Found by** a tester (a model), by reading. A replica that lacks an index entry takes that id for new, so a retry would execute twice. The history's hash omits the index,
and a scrub verifies only its checksums.

**Result.** No fault of the model removes an entry unnoticed. A scrub could not protect the answers anyway, because a pass takes days. Each lookup protects its own:

| How an entry could be lost | Why it is not |
|---|---|
| A changed, zeroed, misplaced or unreadable sector | The footer, the filter, the index pages and the blocks have checksums that are seeded with the file's name and the offset. Only valid records exclude a key, and an invalid one quarantines the replica. |
| A missing, truncated or exchanged file | The checkpoint lists each run with the offset of its footer, which a start reads. |
| A crash, or an older copy of the disk | A checkpoint lists the index and the results of one revision. The replay inserts every later index entry, also where it keeps the results' run. |
| A failed flush or merge | Its input stays until all of its output is complete. |
| Retention | It deletes an index entry only if the same rule deletes the result, and records the id's time, so that the id is refused. |
| A rebuild, a slot move or a backup | The source reads the index through the same checksums. A slot is held only after its last page, and messages and objects have checksums. |

What remains is a defect in this code, or a disk that returns, in place of a synced record, a valid one of a deleted file with the same name and offset. The latter would
also mislead a lookup of the results. The simulator's checker looks for the former, because it requires that no id executes twice.

| Rejected | Reason |
|---|---|
| Look up each scrubbed result in the index | It costs a random read for each id, and cannot cover archived results. |
| Add the index to the hash | Two ids can share an entry, and a copy can include entries after its revision, so the sums of correct replicas differ. |

**Test.** `damaged_index_never_excludes_a_key_that_it_had` applies each disk fault of the first two rows at every offset.

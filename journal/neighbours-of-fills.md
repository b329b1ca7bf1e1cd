# The neighbours of a fill

A member could read its fills, but not to whom it must deliver. Only the receipt had that, and a member's token may not read receipts.

| Option | A page of a member's fills | Storage | Old fills |
|---|---|---|---|
| Join with the receipts at each read | A receipt is in the slot of its proposal id and solver. A fill lacks the solver, so every shard searches 128 groups of slots, in the archive too. | None | Work |
| Store the receipt's slot, and join | One lookup per fill, mostly on another shard | 12 bits | Need the search anyway |
| Rewrite old history | One scan | Two ids | Archived files are immutable, and shared with backups |
| **Store the two ids in new fills, and join only old ones** | One scan | Two ids | Need the search |

Always joining would have been less code, but would have made the most frequent read of a back end depend on every shard.

Replicas compare a hash of their history entries, and they change their release at different revisions. One replica can thus store a fill with neighbours and another without. We expected to need a flag in the log
that switches all replicas at one revision. Instead the hash omits the two fields. They are functions of the receipt, which is hashed, and each block has its own checksum. A read joins whichever fills lack them, so it does not matter
which replica answers.

## Measurements

A local cluster of 3 machines and 8 shards had 227,000 fills of 5,000 members, written once by `af3ef0f` and once by this release. The host was shared and saturated. Each time is the median of 30 members, after a restart.

| Read | Old fills, joined | New fills |
|---|---|---|
| A member's newest 20 fills | 35 ms | 13 ms |
| All of a member's 500 fills | 27 ms | 20 ms |
| `export --fills` | 4.0 s | 4.1 s |

The join has not been timed on a long history, or on one in an archive, where it reads blocks of 128 groups for each range of 131,072 revisions. We have not measured the storage of the two ids.

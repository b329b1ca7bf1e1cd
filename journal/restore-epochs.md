# Epochs of restores

**Problem.** A restore took the epoch after that of the restored revision. Two restores of one archive therefore issued
the same revisions and offer ids. In a reproduction, the second cluster accepted the first one's receipt position and
skipped cleared loops, and a cancel with the first one's offer id closed a different offer. The same holds for a copy of
the archive, and for a second archive of the same cluster.

A revision has 52 bits, of which 8 are the epoch number, and stored offer ids fix that layout. A new epoch must be above
every restored revision.

| Option | Result |
|---|---|
| A random number | Two restores collide with probability 1/255 at best, and each restore uses half of the remaining numbers on average, so a history ends after about six. |
| A number from the clock | 255 numbers cannot separate restores minutes apart and also last for years. |
| Record each number in the archive | Exact for one archive. Blind to copies. |
| A random start of the 44-bit counter | Needs no coordination, but is only probable: clusters with n transactions each overlap with probability about 2n / 2^41. |

**Choice.** The last two together. One archive never gives a
number twice, also to concurrent restores, because the record is a conditional create. Restores of copies, which nothing
can coordinate, overlap with probability 10^-6 after a million transactions each, and 10^-3 after a billion (nine hours
at scale 1). The start costs at most an eighth of the counter. It lies in the 24 unused bits of the map's `epoch`, so no
stored layout changed.

**What I first missed.**

- Shards took a receipt position for abandoned only if its epoch had a recorded end. Once numbers can be skipped, a
  position of epoch 1 passed in a cluster that went from 0 to 3. They now record each start too.
- With `--revision` in an old epoch, "the next number" may already be in the archive. The number follows the archive's
  newest revision instead.
- A nightly rehearsal would have used all numbers in four months, and the real restore would have got number 255 and
  could never have been restored or recovered again. Automatic numbers stay in the lower half of those that remain, and a
  failed restore returns its number.
- I first reserved even numbers for `accept-surviving-disks`, which knows no archive. That separated recoveries from
  restores but not from each other: a cluster in epoch 0 and its restore in epoch 1 would both have continued in 2. A
  recovery now skips revisions within its own epoch, so only restores take numbers.

## Generations

A restored cluster has a new archive, so its first restore took the next number, as did the second restore of the original archive.

| Option | Result |
|---|---|
| Record every descendant in the first archive | Exact, but a restore would depend on an old location that may be gone. |
| Give each number a private set of successors | Exact, but 255 numbers are too few for a tree: with 15 restores of the original and 4 of each of those, three more generations get one each. |
| **Give each generation its own numbers** | A restore never has the number of a restore of an ancestor, and needs no other archive. |

Each generation gets an eighth of the remaining numbers. That permits 32 restores of the original and a chain of 31. A half
permitted 128, but would end a history after 8. Clusters of one generation share the next one's numbers and start far apart in
them, so the restores of epochs 1 and 2 differ until one has had more than ten. Beyond that the random start separates them.

## The rules in detail

This is the behaviour at commit `63c583f4`.

- Two archives of one cluster do not see each other's records, so `restore` also records each number on its own host, under
  `~/.local/state/folkring/restores` (or `$XDG_STATE_HOME`), and reuses one only after all others. That record also covers
  the clusters that were restored on the host. Once one of their archives was restored, a restore of an earlier archive takes
  a number of that later level too, so that its revisions are higher.
- Restores by different users, on different hosts or without a writable home directory share no record. They can get the same
  number, or a later one a lower number, unless you pass an `--epoch` above all earlier ones.
  Each restore also starts at a random revision within its epoch. Two such clusters share a revision with a
  probability of one in a million after a million transactions each, and one in a thousand after a billion.

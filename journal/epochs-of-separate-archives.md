# Restores from two archives can share revisions

**Found** in [restore-epochs](restore-epochs.md). Restores of two archives of one cluster, or of two copies of one archive, get the same
epoch number. Only their random starts separate their revisions and offer ids. This is not fixed.

**Copies.** No fix is possible. Two restores of identical copies on unconnected hosts have the same input, so each can make any choice
that the other can. Revisions have 52 bits, which stored offer ids fix, so some choice has a probability above zero, and both can make it.
Only an input that differs, which is `--epoch`, excludes that.

| Option | Why not |
|---|---|
| Start at the clock's microsecond | Restores a minute apart collide after 60 million transactions, which is far sooner than with random starts. |
| Take a random free number | It is at most 32 times less probable, and ends the separation of the restores of related clusters. |
| The cluster gives each new archive numbers of its own | It separates archives but not copies. It divides 32 numbers among an unknown count of archives, so a backup to a new location could fail, and it changes the stored map. |

**Test.** `known_issue_restores_of_two_copies_of_an_archive_get_different_epochs` is expected to fail.

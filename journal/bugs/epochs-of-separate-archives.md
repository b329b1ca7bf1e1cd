# Restores from two archives can share revisions

**Found** in [restore-epochs](../restore-epochs.md). Restores of two archives of one cluster, or of two copies of one archive, got the same
epoch number. Only their random starts separated their revisions and offer ids, and the later restore had the lower revisions in half of the cases.

**Cause.** The only record of used numbers was in the archive.

**Fix, for one host.** `restore` also records the number in the user's state directory, under the cluster's id and a file lock. Among the numbers that
the archive has free, it takes the least recently used one. So 32 consecutive restores of any archives and copies of an original cluster get different numbers,
also if those archives were written by earlier releases. The record only orders the candidates, so neither nightly rehearsals nor a read-only home
directory can make a restore fail.

**Cost.** One small file for each restored cluster, outside the cluster's directory.

**Test.** `concurrent_restores_of_separate_and_copied_archives_on_one_host_get_different_epochs`.

## What remains

**Unconnected hosts.** Two restores of identical copies have the same input, so each can make any choice that the other can. Separate archives differ, but that does
not help. Stored offer ids fix revisions at 52 bits, which give 255 epochs that each last a cluster's life. A daily backup to a dated location makes more archives than that
in a year, and nobody knows in advance which of them will be restored. Only `--epoch` excludes a collision.

| Option | Why not |
|---|---|
| The clock selects the number and the start | Over 50 years, the 2^49 possible starts advance by 360,000 revisions per second. That separates and orders restores if the earlier cluster has stopped. If it runs on at 34,000 transactions per second, it certainly reaches the revisions of a restore that came an hour later, after 11 hours. One wrong clock would also use up all epochs. |
| A random free number | It makes a collision 32 times less probable, but gives half of all second restores of one archive lower revisions than the first. |
| The cluster gives each new archive its own numbers | They run out after 32 archives, or sooner with several restores of each. It helps neither copies nor existing archives. |

The test `restores_of_two_copies_of_an_archive_on_two_hosts_start_at_different_revisions` shows what separates such restores.

## An earlier cluster's archive

After a cluster in epoch 33, a restore of the original archive got epoch 2, so its revisions were lower than some that clients had seen. That archive cannot know the later epochs, but the host can.

A restore now links the host's record under the new cluster's id, so one record covers all descendants. The record also holds the highest epoch whose archive was restored, and every restore takes the numbers
that follow from that epoch. The example gets 34.

| Option | Result |
|---|---|
| Keep the ranges of numbers apart, as before | They hold on any host. But a consumer that skips revisions up to its last one then skips every new fill, with certainty. |
| One above the highest number of the host | Always ordered, but nightly rehearsals, or one with `--epoch 255`, would leave the real restore no number to continue from. |
| Write each descendant's number into its ancestors' archives | It works across hosts, but every backup would have to carry old locations and their credentials. |
| **The numbers that follow the latest restored archive** | Ordered on one host until the 28 numbers of that range wrap around. Rehearsals stay in their range. Number 34 may also be taken on another host, which the random start covers as for any unconnected restores. |

On an unconnected host the restore still gets epoch 2, because its input is the same as if the later clusters had never existed. `--epoch` supplies what it cannot know.

The record's directories and its name were not synced, so a power loss could have removed the whole record. They are now; no test covers that.

**Test.** `restore_of_an_earlier_generation_exceeds_the_revisions_of_a_later_one`.

# `restore --time` missed rewinds in logs of release 0.2.0

**Found by** the developer (a model) of the [previous fix](restore-time-after-a-rewind.md). The storage developer (a model) reproduced it: after a rewind before the archive's first
snapshot, the restored state had a loop whose `committed_at` was a day after `--time`.

**Cause.** A log object without a list of rewinds counted as one with an empty list.

**Fix.** For such an object, the restore collects the rewinds from the newest snapshot, from decreases in the log, and from the list in the newest log object. Only that list
states the time from which the log was set back. Without it, every later time may have occurred twice, so the restore refuses and names the `--revision`.

**What cannot be fixed.** Release 0.2.0 archives no entry without transactions. A rewind between two writes with ascending times, after the last snapshot of an archive that no later release
has continued, therefore leaves the same objects as a period without writes. The restore then gives exactly the transactions whose `committed_at` is no later than `--time`.
In a restored cluster, a rewind at a revision that is a multiple of 131,072 is taken for the cluster's start.

**Cost.** After any rewind, `--time` is refused for the old part of a log until the new release has continued that log.

**Tests.** `rewind_that_a_log_of_format_3_omits_is_taken_from_a_later_log_object_or_snapshot`, `time_after_a_decrease_in_a_log_of_format_3_is_refused` and
`start_of_a_restored_cluster_is_no_rewind_in_its_log_of_format_3`.

# A damaged object stopped every restore by time

**Found by** reading, and reproduced by the operator tester (a model). With one damaged log object, `restore --time` failed with a checksum
error and named no revision, even for a time long before the damage.

**Cause.** The search reads all log after the newest snapshot to find where the time was set back, and returned the first error. Its binary
searches did the same.

**Fix.** A damaged object counts as missing, which the search already handled. It is removed from the catalog and the search repeats. A
refusal names the damage and the revision. An outage of the storage is still an error, because a retry can give a better answer.

**Cost.** One more binary search for each damaged object that a search meets.

**Test.** `damaged_log_object_hides_no_earlier_time_and_names_a_revision_for_its_own`.

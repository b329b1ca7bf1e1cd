# A continued archive could lose its end unnoticed

**Found by** the operator's tester (a model), by reading. The storage developer (a model) reproduced it: after this release had continued the log of an archive of 0.2.0,
`restore` accepted the loss of `end.json` together with the last log objects.

**Cause.** Only a manifest stated that the archive must have an [end record](lost-final-objects.md), and a follower that resumes writes none.

**Fix.** The record is also required if the newest log object has a list of rewinds, which only this release writes. A follower creates the record before its first object. An archive that has lost
every such object is an older copy of itself, which nothing can detect.

**Cost.** One read of a log object when an archive without the record is listed.

**Test.** `old_archive_needs_its_end_record_once_this_release_has_continued_the_log`.

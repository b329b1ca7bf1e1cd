# A wrong archive location went unreported until the first upload

**Found by** a tester (a model), and reproduced by the storage developer (a model). A cluster on several hosts whose `--archive` did not exist was `healthy`.
Its first upload can be days away.

**Cause.** A replica checked the archive by reading its [anchor](unmounted-history-archive.md), and on several hosts it has none before an upload.

**Fix.** Until then it writes a small object of its own, and announces that to its peers. It reports a failure if it cannot write that object,
or can read none of those that its peers have announced. A read alone would miss a read-only or unshared directory, and S3 answers 403 for an absent object unless the node may list the bucket.

**Cost.** One object of 5 bytes for each replica, up to three small reads every 3 s until the first upload, and one byte in each announcement.

**Test.** `unreachable_or_unshared_location_is_reported_before_the_first_upload`.

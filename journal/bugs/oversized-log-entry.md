# One batch of edits made a log entry too large to replicate

## How it showed

The core tester (a model) sent one batch in which an edit gave an offer 1,024 wants, and 3,900 further edits changed its quantity. The leader wrote an entry
of 70 MB, which exceeds a message. With one of three sequencers down, no write ever committed again. Entries of 23 to 37 MB stopped all writes for up to 20 s.

## Cause

Every size limit applied to candidates. The later edits had been validated against the small offer, and the certifier merged the 23 KB of newer terms into each
of their transactions and verdicts. The leader checked the entry's size only between batches. During a handover it also collected up to 64 MiB for one entry.

## Fix

After 256 KiB of merged terms in one batch, the certifier returns such candidates for another validation. They then contain the terms, so the proxy's limit
applies. The leader refuses writes while its next entry exceeds 2 MiB, which can happen only during a handover.

## Cost

Such writes take one more round trip.

## Tests

`inherited_terms_do_not_multiply_the_size_of_a_batch`.

# An invented offer id read the whole archive

**Found by** a developer (a model) while scheduling [archive reads](../archive-reads.md). A lookup of an id that never was an offer read every segment
after the revision in that id, so its cost grew with the cluster's age.

**Cause.** A closed offer is in the segment of the revision at which it closed, and the id gives only that of the post.

**Fix.** Each upload also lists the offers that were posted in its revisions and had not closed at their end. A lookup reads the segments of that
upload, then the list, and later segments only for a listed offer.

| Rejected | Reason |
|---|---|
| Look for the post's result in its segment | The result of a UUIDv7 can expire before the upload, which would hide a real offer. |
| Index late closings locally, like text ids | The local disks would grow without bound. |
| The range of post revisions of each segment in the catalog | One long-lived offer makes the range useless. |

**Cost.** One more object for each upload, a scan of its open offers in steps, and one more read for an offer that outlived its upload. An id from an
upload of storage format 3 has no list, and is searched as before. Lists for those would need a migration that reads the whole archive.

**Test.** `id_that_never_was_an_offer_is_refuted_without_reading_later_uploads`. For the old uploads,
`known_issue_id_that_never_was_an_offer_is_refuted_in_one_step_in_uploads_of_format_3` is expected to fail.

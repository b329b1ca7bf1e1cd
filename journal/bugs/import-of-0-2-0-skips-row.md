# The import of release 0.2.0 skips a row after this release corrected an offer back

**Found by** the tester of the fix for [equal offers](import-equal-offers.md) (a model). This release corrects an offer to terms that an import gave it before. A file then gets a second row with that member,
reference and terms. The command of release 0.2.0 posts nothing and exits with status 0. The current command posts the row. This bug is open.

**Cause.** The repeated correction takes the second id of the terms. Release 0.2.0 takes `ID_CONFLICT` under that id as proof that the second row was imported.

| Design, none of them built | Problem |
|---|---|
| Give the repeated correction an id with the offer's version, as 0.2.0 does | No search finds it, so the current command loses the last imported terms, on which [another fix](import-owner-edit.md) depends. |
| Number all edits after the first in a sequence that 0.2.0 does not know | 0.2.0 would post the second of two equally corrected offers again, after an owner's edit and a cancel. |
| Use that sequence only for an offer that had the terms | A reserved id does not name the offer of its post, so an edit would have to read all posts of the reference. Each of four earlier changes to the numbering caused a new bug in the current command. |

**Test:** `known_issue_release_0_2_0_skips_an_equal_row_after_an_offer_was_corrected_back`.

# Imports of two releases posted a row twice

**Found by** a tester (a model) of the fix for [concurrent imports](concurrent-imports.md). A row was imported, its offer was edited and cancelled, and an import of
release 0.2.0 posted the row again. The developer (a model) then found the opposite direction for identical rows.

**Cause.** Release 0.2.0 knows an imported row only by the id of its terms, which posts no longer used. It also numbers identical rows whether it posts them or not, whereas
the new import stopped looking after one unused number for each absent row.

**Fix.** An import checks as many numbers as the file has identical rows. After its posts it [reserves](import-blocks.md) the ids of their terms, so the old
import gets `ID_CONFLICT`, which it takes for an imported row. Reserving first would save a request, but after an interruption the old import would skip rows that were never
posted. An edit whose id is reserved takes the next number.

**Cost.** Each posted row takes a second log entry and a second stored result. On a saturated host, an import of 50,000 rows took 25 to 46 s instead of 19 to 30 s in four pairs of runs, with a less optimized build of the new command.

**What remains.** The reservation is not atomic with the post. The old import can repeat a row if the new one was interrupted between the two, and the offer was then edited and closed.
Closing that gap needs a post with two ids in the log and the history. As in release 0.2.0, these ids count only for the same subject.
`known_issue_release_0_2_0_posts_a_row_of_an_interrupted_import_again_after_an_edit_and_a_cancel` shows the gap.

The other order was tried with the released binary, by reserving the id of a row's terms as an import would before its post. The old import then reported the row as imported, and the book had no offer.
That loss needs only the interruption, so it is worse. A reservation cannot make the old import fail instead: only a stored rejection of its own post would, and no valid post is rejected. Posting under the id of the terms,
with the shared id as a claim, lets two subjects both complete an interrupted claim, because that id is scoped to the subject.

**Tests:** `release_0_2_0_does_not_post_an_imported_row_again_after_an_edit_and_a_cancel` and `second_of_two_identical_rows_that_release_0_2_0_imported_is_not_posted_again`.

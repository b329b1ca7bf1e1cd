# Concurrent imports

**Found by** a model that read the code. Two imports that both compared their files with the cluster before either wrote both posted. With two
subjects, or with other terms for one reference, the offer then existed twice.

**Cause.** The only write that excludes another is one with the same request id. A post's id came from its terms, and ids are scoped to the subject.

**Fix.** No client alone can exclude another subject, so the server has one new rule. A post whose id begins with `folkring-shared:` is scoped to the
member alone, and a later post with that id returns the first one's result, whatever its terms are. No message or stored format changes.

Imports number their posts for one member and reference 1, 2, 3 and so on, and try the numbers in turn. A used number returns its offer as it was posted:

| That offer | The import |
|---|---|
| Belongs to another row of the file | Tries the next number |
| Has the terms of an absent row | Counts that row as imported |
| Has other terms, and is older than the comparison | Tries the next number |
| Has other terms, and is newer | Fails, and names the row and the offer |

Edits, and the posts of earlier releases, have ids from their terms. The import checks those first, with a fill of an offer that cannot exist. That is
rejected with `ID_CONFLICT` or `OFFER_NOT_FOUND`, and stores nothing.

| Rejected design | Problem |
|---|---|
| Compare again after posting, and cancel the later offer | A solver can fill both first, and a killed import leaves both. |
| Post offers that cannot be filled, compare, and then edit them | It doubles the writes and shows false terms in the feed. |
| A lock file, or a write that claims the reference | A killed import keeps the claim, and a pause outlasts any lease. |
| A post with a second key | It changes the API, the log and the history format. |
| Send all posts of one reference at once | If two files differ, the same row can commit under two numbers. |

**Cost.** Unless the cluster is new, each absent row takes one more request. It also takes one for each earlier post of an import under its member and
reference. Offers that share both were posted one commit after another, until they got [blocks](import-blocks.md). A concurrent import of release 0.2.0 is not excluded, and the new one needs new servers.

**Tests:** `concurrent_imports_post_an_offer_once_whatever_their_subjects_are`, `one_of_concurrent_imports_with_different_terms_posts_and_the_others_fail`,
`concurrent_imports_post_each_offer_of_a_shared_reference_once` and `row_that_release_0_2_0_imported_is_not_posted_again_after_an_edit_and_a_cancel`.

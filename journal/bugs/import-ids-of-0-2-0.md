# The import missed two kinds of write by release 0.2.0

**Found by** the tester of the fix for [equal offers](import-equal-offers.md) (a model). Release 0.2.0 imported a row that shares its reference, and the owner edited and cancelled the offer.
After the upgrade, the import posted the row again. The tester first suspected the second case for posts, and the developer (a model) reproduced it with an edit.

| Cause | Fix | Cost |
|---|---|---|
| If a sibling had used the id of the terms, 0.2.0 edited under that id with the suffix `-vVERSION`, which no search read. | For a row that names a closed offer, the import reads the first id of the terms with the version of the offer's post. | One rejected request for such a row. |
| An edit of 0.2.0 left a number unused for each identical row whose offer had the terms already. The search passed only as many as the current file has. | It passes one for each known offer of the reference, up to 16. | Up to 15 more rejected requests for an absent row whose reference has several offers. |

**What remains.** Both fixes are partial.

- An edit with a version in its id is not found if a fill or another edit preceded it, if the row does not name the offer, or if it was not the first of identical rows. `VERSION` can be any revision of the offer's lifetime, and the API cannot list ids,
  so a complete search takes a request for each revision. Skipping every row whose id a sibling has used, as 0.2.0 did, [loses new rows](import-corrected-sibling.md).
- An edit is not found beyond 16 or more unused numbers, unless the file still has those rows. Without the limit, 1,000 new rows of a reference with 1,000 offers would take a million requests.

**Tests:** `fallback_edit_of_release_0_2_0_is_found` and `write_of_release_0_2_0_is_found_beyond_the_numbers_of_former_siblings`.
`known_issue_fallback_edit_of_release_0_2_0_is_not_found_if_a_fill_preceded_it` and `known_issue_write_of_release_0_2_0_is_not_found_beyond_the_numbers_of_16_former_siblings` show what remains.

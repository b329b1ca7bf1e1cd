# The id of a closed offer counted as another cluster's

**Found by** the tester of the fix for [equal offers](import-equal-offers.md) (a model). One row corrected an open offer, and another named a closed sibling with the old terms.
The correction was skipped, or posted as an additional offer. Release 0.2.0 does the same.

**Cause.** The import did not see the closed offer, so [terms took precedence over ids](import-named-offer.md). Either every row had the terms of some open offer, and no closed offers were
downloaded, or the offer had closed more than `fill_retention_ms` ago.

**Fix.** The import also downloads closed offers if a row has an `offer_id` of at least 4,096 that is not its offer's.
If terms still override an id, it reads the [ids of the reference's posts](concurrent-imports.md), which never expire, and trusts each `offer_id` that they name.

**Cost.** Repeating the import of another cluster's export with ids now lists the closed offers too. A reference whose terms override an id takes up to two rejected requests for each
earlier post, also in a dry run, which then needs a token that may write.

**What remains.** An offer that no import posted has no such id. Beyond the retention, the file and the listed offers are exactly those of an interrupted import from another cluster, where trusting the id would edit the wrong offer.
Remove the rows of such offers from the file.

**Tests:** `row_corrects_its_offer_although_each_row_has_the_terms_of_some_open_offer`, `row_corrects_its_offer_although_imported_siblings_are_no_longer_listed`
and `known_issue_correction_is_posted_if_a_sibling_with_the_old_terms_is_beyond_the_retention`.

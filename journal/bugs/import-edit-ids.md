# The ids of an import's edits

**Found by** a tester (a model) of the fix for [imports of two releases](import-across-releases.md). One file corrected an offer and added a sibling with the same terms. After the
owner had edited and cancelled the first offer, that file posted it again.

**Cause.** The post had reserved both ids that the edit tried, so the edit used an id with its version, which no import checks.

A second tester (a model) reached the same result with ids that earlier imports had reserved, in 31 of 400 random histories.

**Fix.** The edit's second id follows all that the file's posts reserve, and it tries further numbers until one is unused or is its own. Edits to equal terms try disjoint numbers.
The first fix only moved the second id, which did not cover earlier files.

**Cost.** One rejected request for each number that is in use.

**Tests:** `edit_to_the_terms_of_a_new_sibling_is_not_posted_after_its_offer_has_closed` and `edit_to_the_terms_of_omitted_rows_is_not_posted_after_its_offer_has_closed`.

This fix was replaced when [`ID_CONFLICT` began to name its offer](import-equal-offers.md). Its tests remain.

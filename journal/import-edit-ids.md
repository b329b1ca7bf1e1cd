# The ids of an import's edits

**Found by** a tester (a model) of the fix for [imports of two releases](import-across-releases.md). One file corrected an offer and added a sibling with the same terms. After the
owner had edited and cancelled the first offer, that file posted it again.

**Cause.** The post had reserved both ids that the edit tried, so the edit used an id with its version, which no import checks.

**Fix.** The edit's second id follows all that the file's posts reserve. It costs nothing.

**What remains.** An edit still has only two such ids. Earlier imports can have taken both, if the file no longer has their identical rows.

**Test:** `edit_to_the_terms_of_a_new_sibling_is_not_posted_after_its_offer_has_closed`.

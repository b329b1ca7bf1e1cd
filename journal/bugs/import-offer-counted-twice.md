# One offer counted for two rows

**Found by** a tester (a model). Imports posted an offer, corrected it and corrected it back. After it had closed with other terms, a second row with its first terms was silently skipped.

**Cause.** The import counted the offer once for its post and once for the id of its edit, whose `ID_CONFLICT` names no offer.

**Fix.** Before it counts an earlier post, it repeats that offer's edit under each id that it has counted. Only the original edit returns a result.

**Cost.** One request for each such pair, and only while identical rows still lack an offer.

**Test:** `offer_that_was_corrected_back_to_its_first_terms_counts_for_one_row`.

This fix was replaced when [`ID_CONFLICT` began to name its offer](import-equal-offers.md). Its tests remain.

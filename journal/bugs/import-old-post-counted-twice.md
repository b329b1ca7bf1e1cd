# An offer of release 0.2.0 counted for two rows

**Found by** the developer (a model), while fixing [the ids of edits](import-edit-ids.md). Release 0.2.0 imported an offer, and a later import corrected it back to its first terms.
After the owner had edited and cancelled it, a second row with those terms was skipped.

**Cause.** The old post had the first id of the terms, so the edit took the second. Each used id counts as one offer.

**Fix.** After `ID_CONFLICT`, the edit repeats the post under that id, which executes nothing. If that returns its own offer, the edit takes an id with its version, which does not count.
Its number then stays unused, which hid a sibling's higher one in 1 of 400 random histories. So the search for used ids now passes as many unused ones as the file has identical rows.

**Cost.** One more rejected request for each id that an edit finds in use.

**Tests:** `offer_of_release_0_2_0_that_was_corrected_back_to_its_first_terms_counts_for_one_row` and `edit_is_not_posted_again_although_the_edit_of_a_sibling_left_a_lower_id_unused`.

This fix was replaced when [`ID_CONFLICT` began to name its offer](import-equal-offers.md). Its tests remain.

# A new row with the earlier terms of a sibling

**Found by** a model that read the code. After an offer had been corrected, an additional row with its reference and its old terms was counted as
imported, and was never posted.

**Cause.** The request id of those terms was taken. The import skipped such an id only for an offer that still had the terms.

**Fix.** No write to an offer that belongs to another row stands for an absent row. A [post's id](concurrent-imports.md) returns its offer. `ID_CONFLICT` names none,
so for an edit's id the import repeats the edit for each changed sibling. The id is taken, so nothing is executed, and only the original edit returns its result.

**Cost.** A row whose terms an edit has written takes one request for each changed offer with its member and reference.

**Test:** `new_row_with_earlier_terms_of_a_corrected_sibling_is_posted_once`.

This fix was replaced when [`ID_CONFLICT` began to name its offer](import-equal-offers.md). Its tests remain.

# A corrected remainder was posted again

**Found by** the clients tester (a model): export a partly filled offer, correct its price with `import --update`, edit and cancel the offer, and
repeat the import. The remainder was on the book again.

**Cause.** An edit takes the request id of its row's post, so that the row is never posted later. But it derived that id from the offer's total,
and the post from the row's remainder.

**Fix.** Both derive it from the row. It has no cost.

**Test:** `corrected_remainder_is_not_posted_after_its_offer_has_closed_with_other_terms`.

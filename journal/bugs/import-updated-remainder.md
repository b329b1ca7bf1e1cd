# A corrected remainder was posted again

**Found by** the clients tester (a model): export a partly filled offer, correct its price with `import --update`, edit and cancel the offer, and
repeat the import. The remainder was on the book again.

**Cause.** An edit takes the request id of its row's post, so that the row is never posted later. But it derived that id from the offer's total,
and the post from the row's remainder.

**Failed attempt.** Deriving both from the row only moved the bug. The tester of that fix (a model) got a second post from a file with the total, and no post for a
new offer whose quantity equalled the remainder. An edit to a sibling's terms also took that sibling's id.

**Fix.** The edit keeps the id of the total, and skips the ids of paired offers. A row with fills is not posted if a closed offer has its reference, its total and at least those fills. It has no cost.

**Tests:** `corrected_remainder_is_not_posted_after_its_offer_has_closed_with_other_terms` and `correction_of_a_remainder_uses_the_request_id_of_the_total`.

# The remainder of an offer that closed with another total

**Found by** the clients tester (a model). After an export, an edit of the total and a cancel, importing the export posted the remainder again.

**Cause.** A remainder was paired with a closed offer only by its total.

**Fix.** A remainder whose `offer_id` names a closed offer with at least its fills belongs to it. Without an `offer_id` the row may as well come from another cluster, so it is an error
that says how to decide. The cost is that error.

**Test:** `exported_remainder_is_not_posted_after_its_offer_has_closed_with_another_total`.

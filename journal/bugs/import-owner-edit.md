# An unchanged file posted a row again after an owner's edit

**Found by** the tester of the fix for [equal offers](import-equal-offers.md) (a model). Two rows share a reference. The first offer closes, and the owner gives the second offer the terms of the first.
The same file then posted the second row again. Release 0.2.0 did that only for an exported remainder.

**Cause.** The first row took the second offer by its terms. Such a pair was final if the offer was open or the row had fills, whatever the request ids showed.
Closed offers were also paired by terms before remainders were paired by `offer_id`.

**Fix.** Every pair that rests on equal terms alone enters the matching of rows and offers. An offer whose pair used to be final can stand for its current terms, or for the last of the unresolved rows' terms that an import gave it.
A remainder takes the closed offer that it names first, unless the ids [may be another cluster's](import-named-offer.md).

Letting an open offer stand for all its earlier terms is simpler, but would skip a new row with terms that an import has corrected.
`new_row_is_posted_after_an_import_corrected_its_terms_to_those_of_a_closed_sibling` guards that case.

**Cost.** If a reference has an absent row, each sibling that does not name its offer takes about three more rejected requests.

**Tests:** `row_is_not_posted_again_after_the_owner_gave_its_offer_the_terms_of_a_closed_sibling` and `remainder_is_not_posted_after_its_offer_has_closed_with_the_terms_of_a_sibling`.
The model in `random_histories.rs` had the same mistake as the code, and now has the new rule.

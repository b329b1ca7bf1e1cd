# Imports of offers that share a reference

**Found by** the clients tester (a model), with the command line on a local cluster. If one member had two offers with one reference, an
import posted cancelled offers again, duplicated an open offer, or edited the wrong one under `--update`.

**Cause.** Only open offers were paired with rows. Three shortcuts stood in for the rest:

| Shortcut | Effect |
|---|---|
| Closed offers were counted for each group of equal rows, with the first row's `filled_quantity`. | Remainders of 70 from totals of 70 and 100 found one closed offer, so both rows were posted. |
| If one of several identical rows had no offer, all were posted, and their request ids were to suppress the duplicates. | An offer that the API or another subject had posted has no such id. |
| A row without an open offer of its terms took the only unpaired open one before closed offers were considered. | The row of a cancelled offer edited its sibling. |

**Fix.** One assignment now covers open and closed offers: by id and terms, by id, by terms, and only then by the reference alone. Only
rows without an offer are posted. They use the numbered request ids in ascending order, and skip an id whose result names an offer that another row has.
Dropping the second shortcut without that step loses an offer, because an interrupted import may have posted under any of the ids.

Reading the code gave three more cases of the kind. A row corrected to the terms of a sibling that the file omits was taken for that sibling. The
corrected row of a closed offer edited an older sibling. An offer that closed between the two downloads could be paired twice.

**Cost.** An import with changed rows now also lists the closed offers of those rows' slots. A row whose `offer_id` is not of this cluster, and that
fits both a closed offer and an open one with other terms, is now an error instead of an edit.

**Tests** in `crates/folkring/tests/cluster/import.rs`: `export_of_cancelled_offers_with_one_reference_and_equal_remainders_posts_nothing`,
`identical_rows_get_one_offer_each_whoever_posted_the_earlier_ones` and `row_edits_no_other_offer_than_the_one_that_its_offer_id_names`.
The unit test of the pairing had expected the second shortcut for two identical rows and one offer, and now expects one of them to be paired.

The tester of this fix (a model) raised the prices 1, 2 and 3 of three such offers by one. Two rows then had a sibling's terms, and the third edited the offer that was
left over. Ids now decide if every row of a reference names an offer, and a row whose offer another row has taken is an error. The test is
`row_corrects_the_offer_that_it_names_although_it_has_the_terms_of_a_sibling`.

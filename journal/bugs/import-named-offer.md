# A new row took the offer that another row named

**Found by** the developer (a model), while checking the manual's rule that a row's terms take precedence over another row's `offer_id`. A file corrected an offer by its id, and added a row with the old terms.
The import left that offer unchanged, with its fills, and posted the correction as a new offer, even without `--update`.

**Cause.** An export of another cluster can have this cluster's ids by coincidence, so terms decided whenever some row of the reference named no offer. Every new row is such a row.

**Fix.** A number below 4,096 has revision 0, so it is no cluster's offer id. Rows with such numbers no longer make the ids of their siblings doubtful. It has no cost.

**What remains.** Terms still decide if a row has a larger number that names no offer. That file and the cluster's state can be exactly those of an interrupted import from another cluster. Trusting the id would then
edit the wrong offer, and an error would keep the import from resuming. In this case too, a row that names an offer edits no other.

**Test:** `row_corrects_the_offer_that_it_names_although_a_new_row_has_its_old_terms`. The unit tests of the pairing used ids from 1 to 9 for real offers, and now use ids with those revisions.

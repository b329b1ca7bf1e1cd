# `ID_CONFLICT` claimed a commit for a rejected id

**Found by** the core tester (a model). A fill was rejected with `QUANTITY_EXCEEDED`. The same id with a smaller quantity then got a message that the id "was committed", so a client could drop that fill as recorded.

**Cause.** The cluster also stores the rejections whose cause can disappear. The message and the manual described only stored commits.

**Fix.** The message says "committed or rejected". A committed write to one offer has [`conflicting_offer_id`](import-equal-offers.md), and a rejection has none. It has no cost.

**Test:** `id_conflict_with_a_stored_rejection_claims_no_commit`.

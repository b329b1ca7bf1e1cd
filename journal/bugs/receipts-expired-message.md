# The wrong revision in a 410 for receipts

**Found by** a tester (a model). After receipts were deleted, the error said that the current revision was no longer retained.

**Cause.** The gateway named the revision at which it had read, which for receipts is the end of the range.

**Fix.** It names `after_revision`. That has no cost.

**Test:** `deleted_receipt_is_skipped_by_the_listing_of_fills_and_reported_with_the_requested_revision`.

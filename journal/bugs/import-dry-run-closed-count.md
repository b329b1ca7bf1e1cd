# A dry run counted a closed offer as absent

**Found by** the tester of the fix for [equal offers](import-equal-offers.md) (a model). Two closed offers had a row's terms, and another row named one of them. `--dry-run` counted both rows as absent,
although the import posted only one. No release has this bug.

**Cause.** The row took the named offer, and a contested offer makes a row absent until the request ids are read.

**Fix.** Among closed offers with equal terms, a row takes one that no row names first. It costs one sort of each batch's offers.

**Test:** `dry_run_pairs_a_row_with_the_closed_offer_that_no_other_row_names`.

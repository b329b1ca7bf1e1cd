# An update that cleared terms without a column

**Found by** the clients tester (a model). A price correction from a file with only the required columns removed the offer's expiry, lot size and minimum fill.

**Cause.** An absent column was read as an empty cell.

**Fix.** Such a row is an error that asks for the column. Keeping the term instead would give the offer other terms than its row, so a later import would post the row again
after the offer has closed. The cost is that a file needs the column to clear a term.

**Test:** `update_does_not_clear_a_term_for_which_the_file_has_no_column`.

# Offers above the header

**Found by** the clients tester (a model). After a file was sorted with its header, the import posted one of four offers and reported success.

**Cause.** Every row above the header counted as a title.

**Fix.** Such a row is an error if all its required numeric cells begin with a digit. Requiring a valid offer would still drop one with a typing error. The cost is that a
title row of numbers must be removed.

**Test:** `errors_name_the_row_the_column_and_the_cause`.

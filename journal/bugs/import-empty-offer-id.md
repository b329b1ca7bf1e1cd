# An alternative without its `offer_id`

**Found by** the clients tester (a model). It added an alternative to an export and left the new row's `offer_id` empty. The import posted a second offer with
the whole quantity.

**Cause.** An empty cell counted as an id of its own.

**Fix.** It is an error if another row of the member and reference has an id. Merging the rows would be a guess, because the user may mean a second offer.
Such a file now needs a number in that cell.

**Test:** a case of `errors_name_the_row_the_column_and_the_cause`.

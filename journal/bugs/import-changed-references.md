# References that a spreadsheet changes

**Found by** the clients tester (a model), which rewrote an export's cells as a spreadsheet does. `4006381333931` became `4.00638E+12`, `00417`
became `417`, and `box` became `Box` in a file with an `offer_id` column. Each import succeeded and offered the quantity twice.

**Cause.** Any text was a valid reference, the comparison of spellings kept leading zeros, and it skipped every row with an `offer_id`. It also
considered only open offers, so a respelled row posted a cancelled offer again.

**Fix.** A reference in scientific notation is an error unless an apostrophe precedes it, which the export adds. Leading zeros of a number count as a
spelling. A row is also compared with the offer that its `offer_id` names, and with closed offers of the same terms. Request ids are unchanged.

A spreadsheet can still change a reference beyond recognition, such as `1-2` into a date. That is a changed `offer_ref`, and so a new offer.

**Cost.** A file with `7` and `007` for equal offers of one member needs an `offer_id` column, and a real reference such as `1E+5` an apostrophe.

**Tests:** `reference_that_a_spreadsheet_has_changed_is_an_error_for_an_open_and_a_closed_offer`, and a case of
`errors_name_the_row_the_column_and_the_cause`.

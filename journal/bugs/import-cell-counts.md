# Rows with too many or too few cells

**Found by** the clients tester (a model). An unquoted `1,500` before an empty last column was posted as 1 for good 500. A file that was cut off in its last row was posted
with the limit 3:4 instead of 3:400.

**Cause.** Surplus empty cells were ignored, and missing cells counted as empty.

**Fix.** A surplus empty cell is accepted only if the header's last column is required, because a shift would then fill it. A last row without a line ending is an error if it
is the first row with fewer cells than the header. Refusing every short row would refuse the files of programs that omit empty cells. A cut within the last column cannot be detected.

**Cost.** A file whose rows end with more delimiters than its header, after an optional column, is now refused.

**Tests:** `errors_name_the_row_the_column_and_the_cause` and `spreadsheet_variants_give_the_clean_result`.

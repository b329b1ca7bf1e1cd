# CR CR LF line endings

**Found by** the clients tester (a model). Python's `csv` module writes these endings on Windows. Depending on the file's length, the import stored
quoted references with their quotation marks, and so duplicated 4,000 of 4,000 open offers.

**Cause.** CR was the terminator if the first 64 KiB had more than twice as many CRs as LFs, which holds if that prefix ends in a CR. Each
record then began with LF, and the parser takes a quotation mark after it as text.

**Fix.** Only a CR that precedes other text counts, and all CRs at the end of a row are removed. Mixed endings can leave the same byte before a
quotation mark, which is now an error. The parser's own mode for any ending was not used, because its line count would no longer give row numbers.

**Test:** `quoted_references_are_read_alike_with_any_line_ending_or_refused`. The fix has no cost.

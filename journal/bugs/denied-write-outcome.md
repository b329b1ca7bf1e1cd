# A denied write was called rejected

The reader of the manual's promises (a model) found a contradiction. `REJECTED` means that an id with its body has not committed and never will, but a write
with the wrong role or member had that outcome too. Another token of the same subject can have committed the same request, or can commit it later.

A 403 now has the outcome `REFUSED`, which the Rust and Python clients already reported. Leaving the outcome unspecified, as for a 401, was rejected because the
released clients would repeat such a write for 30 s and then report `UNKNOWN`. The cost is an upgrade step for programs that repeat every refused write without a limit.

The test is `answers_each_write_of_batch_and_rejections_first`.

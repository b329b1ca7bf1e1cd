# Downloads and receipts waited behind other reads

**Found by** the [promise check](../promise-check.md), whose generators could not download the book during an audit of history, and by
[a benchmark](../clearing-first.md#with-benchmarksheavy_workpy) in which a reader of receipts fell behind. A developer (a model) reproduced the second on one host: at scale 0.05,
50 readers of one gateway got 17,000 receipts per second in all, and the slowest fell from 21,000 to 36,000 revisions behind in 30 s.

| Cause | Fix |
|---|---|
| A replica started no query while four were reading its disk, and refused it after a second. A download reads only memory. | A query waits for the disk only once its plan has needed it. Bulk reads leave room for one other read. |
| Each step of a page of receipts waited for the replica's budget and for its background thread, which also merges and writes checkpoints. | Those steps are ordinary reads. The gateway paces the reader. |
| A busy gateway gave all large responses together a tenth of a core, however fast the log grew. | The pauses of a page of receipts, or of the fill stream, take at most half of the log time that it covers. The feed has the same bound. |

In one run with the fixes, those readers got 23,000 to 30,000 receipts per second, and the slowest came from 25,000 to 16,000 revisions behind. Other work overloaded the host in both runs.

**Cost.** Each reader that is behind can take the CPU time for twice the rate of the log. A step of up to 1,024 receipts shares the replica's read thread with validation.
The effect on the latency of writes was not measured, and the run on 100 one-core servers was not repeated. The fill stream's lookups of references are still bulk queries.

**Tests.** `download_does_not_wait_for_reads_of_history`, `step_of_a_page_of_receipts_does_not_wait_for_the_background_disk_thread` and
`pauses_of_a_page_of_the_log_end_although_the_budget_is_exhausted`.

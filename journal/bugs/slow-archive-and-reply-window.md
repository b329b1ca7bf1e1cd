# A slow archive blocked reads of the open book

**Found by** the tester of the gateway's fixes (a model). The [bound on replies in flight](large-read-replies.md) caused it, and no release had it.

**Symptom.** Each request to the archive took a second, and one subject read 24 pages of old fills per second. Other subjects' downloads, lookups of 20 open offers and
reads of the newest receipts gave 503.

**Cause.** A query keeps its reservation while it waits for the archive, so 91 pages of fills filled the shard's window. The smallest waiting query always went first,
so each released reservation went to the next page of fills.

| Option | Verdict |
|---|---|
| A window for each kind of query | Old receipts would block new ones, and lookups of closed offers those of open ones. |
| Release the reservation of a slow query | The replies could all arrive at once. |
| Let the shard say which queries need the archive | Chosen. |

**Fix.** A shard has a window of 8 MiB whose queries may read the archive, and one of 16 MiB whose queries may not. A query takes the first if it has room and no
waiting query, and otherwise the second. If it then needs the archive, the shard answers `NeedsArchive`, and the query waits for the first window.
The oldest waiting query of each window is sent without room, one at a time, so smaller ones cannot starve it.

**Cost.** While the first window is full, a query of the archive takes one more round trip and repeats its local reads. One gateway has about 32 pages of archived fills in flight at
one shard. Each window can be exceeded by one reply, which has at most 3.2 MiB with the default settings. The wire format gains a flag and a reply.

**Tests.** `slow_reads_of_the_archive_block_no_read_of_the_open_book`, `reads_of_the_archive_that_exceed_its_reply_window_all_succeed` and
`one_large_query_exceeds_a_reply_window_that_smaller_queries_fill`

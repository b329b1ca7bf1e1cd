# Bulk writes that collapsed on a slow link

**Found by** the clients tester (a model). An import of 4.2 MB over 2 Mbit/s sent 22 MB in 97 s, and failed with `TIMEOUT`. The Python client shares the code.

**Cause.** An attempt timed out after 2 s although it had not left the client, and its copy joined the same queue. Three more things made a busy stream look silent, and each
silence sent all pending writes again. A message of up to 1 MiB took seconds. Rejections and the results of copies did not count as progress. And any commit reset the
timeout to 250 ms, although a retransmitted write gives no latency sample that could raise it.

**Fix.** Both timeouts of a write restart whenever its stream delivers a verdict or more bytes of an incomplete message, until a later write gets its verdict. So a gateway
that answers only some writes is left as early as before. Messages end after 32 KiB. A doubled timeout stays until a first attempt commits, as in TCP. The import, which has since
gained a reservation for each row, sends 8.2 MB and succeeds in 45 s.

At 0.5 Mbit/s it still failed, because three streams needed about 2 s for each message. So repeated writes, and all writes while results take over a second, go into messages of 4 KiB,
and each message gets an HTTP/2 frame of its own. Imports now succeed at 0.2 Mbit/s, the lowest rate tested.

A first attempt only suspended the attempt timeout during commits, and the import still failed. A limit on the bytes in flight was rejected, because the writes to one failed shard would block all others.

**Cost.** A write that waits behind others can outlast the request timeout. Bulk writes take about three times as many messages, and more on a slow link or cluster.

A long queued write then [got no retry](slow-link-retries.md).

**Tests:** `batch_commits_although_its_transfer_outlasts_the_request_timeout`, and `tests/slow_link.rs` of `folkring-client-core`.

# Bulk writes that collapsed on a slow link

**Found by** the clients tester (a model). An import of 4.2 MB over 2 Mbit/s sent 22 MB in 97 s, and failed with `TIMEOUT`.

**Cause.** An attempt timed out after 2 s although it had not left the client, and its copy joined the same queue.

**This bug is open.** One attempt suspended a write's timeout while its stream still delivered commits of earlier batches. It passed the unit test, but the
import still failed, after 11 MB, so it was dropped. The retransmissions after a gateway's silence probably fill the link too. A limit on the bytes in flight that follows the
measured throughput has not been tried. A Rust program can lower `max_pending_write_count`.

**Test:** `known_issue_queued_write_times_out_while_the_earlier_ones_still_commit`, which is expected to fail.

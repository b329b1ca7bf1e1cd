# The keepalive closed a busy connection

**Found by** a tester (a model) of the fix for [slow links](slow-link-writes.md). An export of 10,000 offers failed at 128 kbit/s. Each connection closed 10 s after the client's ping.

**Cause.** hyper sends a ping after 5 s without a whole HTTP/2 frame, and the client accepted frames of 1 MiB. The acknowledgement then waited behind the data.

**Fix.** The client accepts frames of 16 KiB, so a connection that receives 27 kbit/s or more sends no ping. A longer timeout would only move the limit, and detect a hung gateway later.

**Cost.** A gateway makes more system calls for large responses. In an [earlier measurement](../feed-and-snapshot-fan-out.md), 100 concurrent downloads took 11 s with such frames, and 5 to 8 s with large ones.

**Test:** `keepalive_does_not_close_a_connection_that_receives_a_response`.

## Small frames were not enough

**Cause.** Once hyper has sent a ping, only its acknowledgement ends the timeout, however much data arrives. So one period of 5 s without a whole frame can still close a busy connection.

**Fix.** hyper only sends the pings, now also on idle connections. The client's socket fails after 15 s without a byte, which is as soon as before.

**Cost.** An idle connection carries a ping every 5 s.

The gateway's own ping had the same fault, and [is gone](vanished-clients.md). **Not examined:** a download allows 60 s for each chunk.

**Test:** `keepalive_closes_a_dead_connection_but_no_slow_or_idle_one`.

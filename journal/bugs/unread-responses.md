# Unread responses exhausted a gateway's memory

**Found by** the tester of limits (a model).

**Symptom.** One member's token listed its offers on many connections and read only the status lines. Each response held 8 MiB, also after the
token was revoked.

**Cause.** Requests and the results of write streams had limits, but unary responses had neither a limit nor a timeout.

**Fix.** A response reserves its size whenever it may wait: between the steps of a lookup, for a thread that converts or encodes it, and for the socket. A
reservation fails if the other responses exceed 128 MiB for the subject or 512 MiB for the gateway. Only the others count, so the largest valid response still succeeds.
Members have a token each, so the second limit is needed. It spares subjects that hold under 128 KiB, or four tokens could stop all reads. A write is checked
before it executes, because its result cannot be refused.

Two properties of hyper matter. It drops a body once the last frame is queued, so the frames own the reservation. And it copies whole frames if a socket
has no vectored writes, so they are cut to 256 KiB. A socket timeout would miss an HTTP/2 client that reads the socket but opens no window. So each connection
looks every 120 s for a response from before the previous look, and closes if it finds one.

**Cost.** Each unary call has a few more allocations and atomic operations; this was not measured. A client that needs minutes for one response must use smaller pages.
Feed and snapshot streams are still bounded only by their number.

**Tests.** `refuses_reads_and_writes_of_a_token_whose_responses_stay_unread`, `counts_the_steps_of_concurrent_lookups_toward_the_limit_of_their_subject`, and the unit tests in `response_limit.rs`

# Event streams of a vanished host stayed open for 942 s

**Symptom.** A host with 600 event streams lost its network, and its replacement got 429 for 942 s. The opposite also happened: the gateway closed a slow HTTP/2
connection whose acknowledgement of a ping had waited behind data for 60 s.

**Cause.** Only HTTP/2 pings detected a dead client. An HTTP/1.1 stream waited for Linux's 15 retransmissions.

| Option | Judgement |
|---|---|
| Keep the ping, and restart its timeout with each received byte | A client that only downloads sends few bytes, and HTTP/1.1 has no ping. |
| Poll `TCP_INFO` for each connection | It spares a live client that has stopped reading. But it needs a timer per connection, and misses for minutes a client that dies in that state, because window probes back off to 120 s. |
| **`TCP_USER_TIMEOUT` of 45 s, with TCP keepalive** | Any acknowledged segment counts as progress, for both protocols. |

**Cost.** A client whose socket accepts no byte for 45 s is closed too. It can resume with `Last-Event-ID`. A frozen process whose kernel still acknowledges keeps its streams until its buffer is full.

**Test.** `gateway_drops_a_vanished_client_within_a_minute_and_sends_no_ping`

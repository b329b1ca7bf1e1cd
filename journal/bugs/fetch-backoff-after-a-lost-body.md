# Gateways waited for an old fetch after the log's recovery

**Found by** `leader_recovers_the_log_while_the_machines_of_two_log_servers_stay_down`, after unrelated changes had shifted its timing. Two seconds after the new
generation had started, every gateway that followed the stripes was still waiting for the log. They recovered about 2 s after the first write had committed.

**Cause.** While a body is lost, a consumer's fetches go unanswered, and their timeout doubles up to 128 `stream_timeout`s. Its stripes then showed the new generation, but it
waited for the pending fetch. The scenario had passed only because that timeout happened to end in time.

**Fix.** A gap that shows a newer generation discards the pending fetch and its backoff.

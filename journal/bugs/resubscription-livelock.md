# A slow log entry was resent forever

**Found by** the core tester (a model). One batch of 400 KB on links of 20 Mbit/s stopped all writes, also after the load had ended.

**Cause.** After 250 ms of silence a subscriber subscribed under a new id. The publisher queued the entry again, and the subscriber discarded each copy for its old id.

**Fix.** A link that timed out keeps its id, and a publisher treats a repeated subscription as an acknowledgement. Each source thus queues an entry once.
If messages were lost, the subscriber now learns that from the next heartbeat, which costs that wait and one round trip. A fetch still retries under a new tag.

**Tests:** `publisher_queues_an_entry_once_for_a_subscriber_with_a_slow_link` and `writes_resume_after_a_burst_on_slow_links`.

# A large batch took one request timeout for each 8,192 writes

**Symptom.** In an outage, Python's `write_batch` of 40,000 writes with a timeout of 5 s returned after 25 s.

**Cause.** A write's timeout starts when it becomes one of the 8,192 pending writes.

| Option | Judgement |
|---|---|
| One deadline for the batch | A large batch on a healthy cluster or a slow link would fail. |
| Stop when no verdict has arrived for a timeout | The first writes give up one backoff before that, so a second group would start. |
| **Stop when a write has timed out and no write had a verdict during its attempts** | One unavailable shard does not stop the writes to the others. |

**Fix.** `Client::write_batch`, which Python now calls, refuses the writes that it has not queued by then.

**Tests.** `batch_sends_no_further_write_after_a_request_timeout_without_a_verdict`, and `clients/python/tests/test_outage.py` on a real cluster.

# Small writes to large offers overflowed a link

**Found by** the tester of the clients (a model).

**Symptom.** One batch of 4,096 fills of an offer with 1,024 wants gave about a thousand `UNKNOWN` results on a cluster without a fault.

**Cause.** Admission weighed a write by its own wants. But the result of an edit, a fill or a cancel repeats the whole offer, and so do a shard's answers for the offer and for a stored result.
The answers for a cancel-all, which has up to 256 offers, and for an expiry had the same fault.

| Option | Verdict |
|---|---|
| Reserve the largest size for every such write | Only 1,000 could be in flight, so one slow shard would block all cancels. |
| Let the proxy hold results until the gateway acknowledges earlier ones | It would hold up to 780 MB for each gateway, and the shards' links would still overflow. |
| Learn the offers' sizes from the log | A gateway knows only the offers that changed since its start. |
| Return the write with the size, and admit it again | Chosen. The existing queues, priorities and timeouts then apply. |

**Fix.** A write allows its replies 32 wants for each unit of its weight. A shard answers a larger offer with its want count only. The proxy then returns the write before it
is certified, and the gateway queues it again with the matching weight. If an earlier attempt may have committed, a later refusal becomes `UNKNOWN`.
The limit on cancels in flight now counts weights, and a cancel-all weighs 16. An expiry reads only the state of each offer.

**Cost.** An edit, a fill or a cancel of an offer with more than 32 wants takes one more round to the proxy, and a burst of them can be refused as `OVERLOADED`. A write has one more byte as far as the proxy.

**Tests.** `results_of_fills_of_a_large_offer_fit_in_a_link`, `writes_to_a_large_offer_and_their_retries_commit_or_are_refused_by_admission`,
`answers_for_a_batch_of_cancel_alls_fit_in_a_link` and `expiry_of_a_large_offer_reads_none_of_its_wants_from_a_shard`

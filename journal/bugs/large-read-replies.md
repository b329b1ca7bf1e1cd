# Replies to reads overflowed a link

**Found by** the tester of limits (a model).

**Symptom.** One member posted and filled 3,000 offers with 1,024 wants. Pages of 10,000 fills then gave 503, and `export --fills` failed for everyone.

**Cause.** A page takes each `client_reference` from the whole offer, with four concurrent reads of 1,000 offers. Each reply had 23 MB, and a link fails beyond 32 MiB. Nothing bounded
the size of a reply or the sum of the replies in flight, so concurrent lookups could do the same.

| Option | Verdict |
|---|---|
| A larger queue, or none while the peer reads | Memory then has no bound: a gateway has up to 8,192 reads in progress. |
| Stop reading from a link whose output is full | Two nodes can block each other, and a shard has already accepted thousands of queries. |
| Let the gateway reserve the largest size of each reply | Chosen. |

**Fix.** A gateway keeps [two windows](slow-archive-and-reply-window.md) of 24 MiB in all for each shard, and a query waits until its reply fits. A query needs a multiple of its size to be free, so slow
large queries do not block small ones. A reply to a lookup holds at most 32,768 wants; beyond that the shard says so, and the gateway repeats the lookup in parts of 32
offers. A page of fills reads its offers without their wants.

**Cost.** A lookup of large offers can read them twice. One gateway has about 1,000 reads of one offer, or about 17 of 1,000 offers, in flight at one shard. The wire format gains a query and a reply.

**Tests.** `lists_the_fills_of_more_large_offers_than_a_link_can_queue`, `replies_to_concurrent_lookups_of_large_offers_fit_in_a_link` and
`lookup_that_exceeds_the_reply_window_returns_every_offer_in_order`

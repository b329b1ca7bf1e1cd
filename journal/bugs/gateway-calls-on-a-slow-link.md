# A gateway discarded the sequencers' late replies

**Found by** the developer (a model) of [the same fix for a node's catch-up](fetch-on-a-slow-link.md), by reading.

**Symptom.** In the simulator, with a link that carries one reply per second, 20 of 20 reads of old log failed. Status requests and operator commands failed too, although the commands had committed.

**Cause.** After 400 ms, a gateway repeated a call to the sequencers under a new tag, and no longer recognized the reply to the old one. Only queries to shards kept their tags.

**Fix.** It has three parts.

- Every repeated call keeps its tag.
- That alone only helps the first reads. Each repetition also gets a reply of up to 1 MiB, which delays the next read, which is then repeated more often. So an attempt now waits at least twice the latency of the sequencers' last reply.
  The tester of the fix (a model) found that this latency never aged, so a pause of that length now resets it. Counting that pause only from the last reply failed 19 of 20 reads.
- A late failure, such as a sequencer's reply that its log is too short, no longer ends the attempt that has begun at another node. It could otherwise give `REVISION_EXPIRED` while the
  data was on its way. Queries to shards had that mistake already.

## The other retries

| Retry | A late reply |
|---|---|
| A gateway's tasks, a proxy's validations, a replica's copy requests, the inspections of a log recovery, statistics queries | Counts, because the id stays the same |
| A node's fetches of old log, statistics reports | Counts under its old id |
| A snapshot page from another gateway | Is discarded once. The page then comes from the shard, under one tag. |
| Route probes | Is discarded on purpose, since lateness is what they measure |

**Cost.** Just after a slow reply, a call leaves a silent sequencer later, and at worst fails after `request_timeout_ms`. One prompt reply restores the 400 ms. When a link first becomes slow, the repetitions of one
read can still fail the next few. A reply that takes longer than `request_timeout_ms` is always too late.

**Tests.** The scenarios in `slow_links.rs`, of which the first is `late_reply_of_a_sequencer_completes_a_read`

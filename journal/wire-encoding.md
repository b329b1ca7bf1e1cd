# Fewer bytes in the log, candidates and verdicts

## Problem

On 1,000 one-core machines the leader saturated at scale 4.4 while it received 28 MB/s and sent 65
(`thousand-machines.md`). A byte in or out costs about 4 ns there, so the 95 bytes of one transaction, sent once, cost as much
as certifying it. The encodings had been chosen for decoding speed alone.

## What the log held

We archived the log of `folkring.toml` at scale 0.1 and parsed its last 50,000 transactions: 37% posts, 19% edits, 8%
owner fills, 11% cancels and 25% loops of 4.9 legs. They had 88.8 bytes each. The table computes both encodings of that
sample with revisions and member ids multiplied by 100, as at scale 10. Each row is one change, and the rows are independent.

| Field | Bytes per transaction before | After | Change |
|---|---|---|---|
| Body hash | 8.0 | 1.5 | Omitted where the transaction states the whole request |
| Time of the id | 6.0 | 0.0 | A flag if it equals the entry's second, as 98% do |
| Previous versions | 6.8 | 1.2 | A flag if it is the post; otherwise a distance from the revision |
| Revision | 4.0 | 0.0 | Implied by the order. A slice pays 2 or 3 bytes per gap. |
| Status and constraints | 3.7 | 0.0 | Flags |
| Key of the id | 16.0 | 13.0 | A loop keeps 4 bytes; its solver and proposal id give the rest |
| Tags, lengths, the id's slot | 6.6 | 3.6 | One tag; a trader's id shares its offer's slot |
| Quantities | 8.0 | 5.4 | This fill, earlier fills and the remainder, of which one or two are usually 0 |
| Offer ids | 12.4 | 10.0 | Slot and age; a post has no age, and a cancel no second copy |
| Members and goods | 10.8 | 10.8 | |
| Wants | 5.0 | 5.0 | |
| Proposal id and solver | 7.9 | 7.9 | |
| **Total** | **95.2** | **58.4** | A post 71 to 39, an edit 74 to 44, a loop 175 to 115 |

**Wrong guess:** we expected that the proposal id could be dropped because the key repeats it. The key is a BLAKE3
hash of the subject and the id, so only the reverse works.

No hash became shorter. The shard that stores a loop's result computes its 128-bit key again, and a retry computes the
64-bit body hash from the stored transaction. That applies to posts, edits of only the wants, and `EXACT` loops whose
legs use their first want. A logged rejection states no request, so hashes are omitted only from requests that can fail only for permanent
causes. `SAME_TERMS` loops are not among them and keep 20 more bytes. The certifier's window now compares 44 bits of a
key instead of 64; a collision there only repeats a validation.

## Speed of the log

`log_benchmark`, in ns of CPU time per transaction: the median and range of five alternating runs on a shared host.

| Stage | Before, 97 bytes | After, 59 bytes |
|---|---|---|
| Decoding | 75 (63-89) | 65 (48-67) |
| Decoding and stale filter | 311 (267-385) | 265 (228-367) |
| Decoding and feed frames | 153 (127-229) | 137 (111-168) |
| Slice index | 93 (77-103) | 15 (11-18) |
| Slice index and 24 slices | 231 (210-297) | 155 (99-174) |

Only the last two differences exceed the noise. A record begins with its length and slots, so the index decodes nothing
else. The length is free, because the last byte string no longer needs one.

In three runs of `shard_benchmark 300000`, a mixed transaction took 1,650 to 1,734 ns before and 1,549 to 1,938 after.
Its generator logs whole keys, so the hash per loop at one shard is not included. Thresholds in bytes now hold more
transactions: it wrote two checkpoints instead of three, and recovered in 1.9 to 2.0 s instead of 1.5 to 1.6.

## Candidates and verdicts

| Bytes per candidate in `certifier_benchmark`, whose loops are longer than the workload's | Before | After |
|---|---|---|
| Candidate | 133 | 66 |
| Transaction | 107 | 64 |
| Verdict | 19 | 1 |

The earlier figures are of the last batch. Beyond the changes above, a candidate lost its 8-byte length headers (26 bytes
at 2.3 offers), and has one `validated_at`, as a difference from the previous candidate's, instead of one per offer and id
(13 bytes). One per batch would save at most a byte or two more, but a single lagging replica would then send the whole batch back
to validation. The target was 40% of the former size. We reached 50%: a candidate must hold its transaction, and now holds little else.

A verdict carried the resulting state of a trader's offer. Unless the certifier met a newer state, the proxy can
apply the operation itself, so the usual verdict is one byte.

Varints had been rejected for candidates as too slow. Decoded a word at a time, and with most fields absent, they cost
no more than the length-prefixed words (`certifier.md`).

## In a running cluster

One local run each of `folkring.toml` at scale 0.1 for 18 s, with a tick of 28 ms. Both had 68,000 candidates and no
violation. Other changes to the stream lie between the two builds, so only the log's bytes isolate the encoding.

| Counter, in MB | Before | After |
|---|---|---|
| The leader's log | 5.49 | 3.43 |
| Sent by the leader | 29.1 | 17.7 |
| Sent by relays | 40.9 | 25.9 |
| Sent by proxies | 15.3 | 11.2 |

Afterwards a candidate had 60.6 bytes and a verdict 2.9, rejections included. The proxies' difference implies 121 bytes per
candidate before.

## Not built

- **Short candidates for probable losers.** The sample run had 1.10 candidates per transaction, because gateways stop 91% of
  the stale proposals. We estimate that losers are about 10 bytes per transaction. A verdict usually reaches its proxy only after the shards have
  applied the write, so validation already rejects what a verdict could. And a proposal that is held back behind an
  uncertified rival loses its position if that rival fails, so a loser would make it lose.
- **A dictionary of solver names** would save 3 bytes, but a slice could no longer be cut by copying records.
- **General compression.** A third of what remains is hashes and UUIDs, and each relay that cuts would have to compress again.
- **Smaller checks and answers.** `proxy_benchmark` gives 1.8 us per request, or 0.06 core on each of 12 proxies at scale
  10. Per request it counts 98 bytes of submission, 38 of checks, 54 of answers, 60 of candidate and 71 of response. Flags
  would remove an estimated 24 bytes from validation, which is 0.3% of a proxy's core.

# Offers with one reference were imported one at a time

**Found by** a tester (a model) of the fix for [concurrent imports](concurrent-imports.md). 1,000 offers of one member with one reference took 35 s.

**Cause.** Each post took the next number of the reference's sequence, and needed the result of the previous one.

**Fix.** An entry of the sequence can be a block. An import with several rows reserves the entry's id for a random owner, and then posts under the block's ids in rounds of
2, 4, 8 and so on. Another import that reaches the entry reserves those ids round by round, and reads the posts that came first. Both stop after a round with a reserved
id. So the block is final once it has been read, and a killed or paused owner blocks nobody. The 1,000 offers take 1.2 s.

A reservation is a fill of an offer id that no post has reached, whose rejection the cluster stores. The server's only change is that a fill with the prefix
`folkring-shared:` has the scope of such a post.

| Rejected design | Problem |
|---|---|
| Ids from the terms, for all rows or after the first | Concurrent files that differ in one row post both versions of it. |
| One sequence for each value of `offer_id` | Concurrent files that number the same rows differently post them twice. |
| Blocks of a fixed size | The time still grows with one commit per block, and a small group wastes most ids. |

**Cost.** A block stores one rejection. The first later import that posts under the reference stores up to as many as the block has offers, plus two.

**Tests:** `offers_of_one_reference_share_their_round_trips`. `import_of_one_reference_that_resumes_after_another_has_finished_posts_no_offer_twice` checks the exclusion.

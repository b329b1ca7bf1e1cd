# CSV import

[Keyed offers](import-on-keys.md) have since replaced the request ids and the pairing that this entry describes.

An invalid file must import nothing, the rows of one offer may be far apart, memory is bounded, and repeating an
import must add nothing.

**Grouping.** A map of all references grows with the file, and requiring adjacent rows would break a file that someone
sorted in a spreadsheet. Rows are hashed into 512 partitions in one temporary file; neither alternative was built.
600,000 offers needed 58 MiB to import and 28 MiB to export (`benchmarks/commands.py`).

**Ids.** Three choices were considered:

| Request id | Problem |
|---|---|
| Hash of the file and the row number | Saving the file again, or appending a row, duplicates everything. |
| Hash of `offer_ref` | A second file that reuses a reference fails with `ID_CONFLICT` halfway, and no API call checks trader ids in advance. |
| Hash of `offer_ref` and terms (chosen) | A changed row has a new id, so the import must compare it with the open offers; see below. |

**Cost.** I expected parsing to dominate. Of the client's 9 us per offer, 39% was in libc, mostly `malloc` and `free`
across threads, and 5% was the writer's deadline scan, which now runs only when a deadline is due (not timed again by
itself). No CSV function reached 2%.

**Silent misreads.** The `csv` crate accepts an unclosed quote and absorbs the rest of the file, so the reader appends an
end marker. `1.000` and `01/02/2030` have two readings and are errors. Of 68 generated variants of a sample, 44 gave
the clean result and 17 an error with its cause; 6 differed because the text or the rows did; one, `3E+00`, was refused
needlessly and is now accepted.

**Two faults found by reading.** Two offers that differ only in `offer_id`, as an export can contain, had the same
request id: the second was reported as imported but never posted. Adding `offer_id` to the hash would have made the
import of an export duplicate every offer, so the second and later copies get a counter instead. And an expiry of
`1970-01-01` passed the file's validation but not the gateway's, so that file was imported in part.

## Corrected rows

The first release posted a changed row as a new offer and only reported the count. A member who corrected 100 to 80 then
offered 180. That was a wrong default, whatever the manual said.

| Way to find the open offer | Problem |
|---|---|
| A request id from `offer_ref` alone | The conflict appears after earlier rows have been posted, names no offer, and every file of the first release would be posted again. |
| Unique references, enforced by the shards | Would also cover concurrent imports, but needs an index on every post, and breaks API clients that repeat a reference. |
| List each member's offers | One linearizable read for each of up to 3 million members. Chosen for up to 256 members, since a member's own token cannot read the book. |
| Download the book | Its time depends on the book, not the file. Chosen above 256 members. |

Downloaded offers pass an 8 MiB Bloom filter of the file's keys and go into the same 512 partitions as the rows, so the join
holds one partition of each.

**An update must use its row's request id.** With a fresh id, the corrected terms' id stays unused, and the same file
posts the offer again once it has been filled. The edit therefore takes the id that the post would have had. Correcting a
row back finds that id taken, either as `ID_CONFLICT` or, worse, as the earlier edit's `COMMITTED`; a result no newer than
the offer's version reveals the second case, and the edit is repeated under an id that includes that version.

**Two spellings of one reference.** I had counted variants that change a reference's text as correct differences. They
were not: `VEGETABLES` in one row and `vegetables` in the next became two offers with the whole quantity each, and a file
saved again in decomposed Unicode duplicated its open offers. Merging them would have changed the request ids of earlier
imports and joined ids that differ only in case, so they are errors. Of 78 variants of a sample, 40 now give the clean
offers, 23 an error with its cause, and 15 differ because the text or the rows do.

**Cost.** `folkring import` of the file of `benchmarks/commands.py` into a new local cluster of the first release, old and
new client alternately. The 32 cores had a load average of 70 to 105 from other work, so these times are noisy.

| Offers | First release | With the comparison |
|---|---|---|
| 600,000 | 2.8, 2.7, 3.0 s; 77-87 MiB | 4.2, 3.6, 5.2 s; 94-97 MiB |
| 6 million | 29.3, 26.0, 24.4 s; 122-125 MiB | 37.0, 28.4, 29.9 s; 111-119 MiB |
| 6 million, repeated (one run) | 18.6 s | 16.7 s, without any write |

So a first import of 6 million costs about a fifth more. The first version used 55% more CPU time at 600,000 offers:
lowercasing was 15% of a dry run and the filter's cache misses 7%. An ASCII path, a separate loop for the filter and a
cheaper hash, measured only together, left 28%. With that first version, `--update` of every row took 7.8 s and 122 MiB
for 600,000 offers, and 69 s and 161 MiB for 6 million.

# The import on keyed offers

**Problem.** The [first design](csv-import.md) inferred each offer's identity on the client, from its terms and from request ids that it reserved with fills of offers that do not
exist. That took about 1,270 lines and caused 20 bugs, and five expected-failure tests remained. A spreadsheet that saved `4` as `4.0` doubled every offer with exit status 0.
Six million offers took 61 s, because each cost two writes with text ids.

**Decision.** `offer_ref` is the offer's key, and each row is one put with a UUIDv7. The server's key alone prevents a second offer. The client still compares the file with the
cluster first, so that a file that cannot be imported writes nothing, and to find the offers to adopt or cancel. A dry run of every row would have served only the first purpose.

Rows are partitioned by member instead of by reference, because a sync and the check of spellings need all offers of a member together. Memory therefore grows with the largest
member: 300,000 offers of one member took 147 MiB to import, and 392 MiB to replace by 300,000 others. Joining by reference first and the leftovers by member would bound that,
but needs a second matcher, and was not built.

## Files of earlier releases

| State of the row's offer | How it is found |
|---|---|
| Open or closed, with the reference | The listing; the put adopts it |
| Posted without a reference, and exported under its id | The same, because that id is its `offer_ref` |
| One of several with that reference | Its `offer_id`, its terms, or being the only open one. A new export writes `box (offer 8193)`, so that it can be imported anywhere. |
| The owner has edited the reference, or `fill_retention_ms` has removed the offer | The old request ids, which the cluster keeps forever |

I first planned to delete all knowledge of the old ids, but the last case would then post a closed offer again. Testing them for every new row would triple the writes. So they are
tested only if the cluster has a fill horizon, or if the file omits a changed offer of the row's member and good. The client could not learn the former, so a listing now reports it.

`tools/check_import_upgrade.py` passed with the binaries of 0.1.0, 0.2.0 and commit `af3ef0f`, for 10 and 1,000 members, with and without retention. Its first run found a bug: a closed offer
shows no key after its adoption, so the second dry run counted its row as absent. Dry runs of the puts now decide every row for which a listing is not enough.

A tester (a model) then found a doubling. If the owner had edited the reference, the imported file and a later export name one offer in two ways, and I had tested the old ids only
while the offer had no key. So the second file posted it again. A keyed offer now also answers to its old ids and its `client_reference`, but such a row never edits it.
The same tester doubled offers by rounding a 19-digit `member_id`, and a fraction to 10 digits. Both are errors now. One 16-digit id that ends in 0 proves nothing, so that check needs four such zeros in a file without any exact long id.

**Closed offers stay closed.** Before, a row with other terms was posted again. That returned a cancelled offer when its price changed, and it cannot be told from an old file whose offer
was edited before it closed. `--sync` is the way to restock. It accepts a quantity of 0, because a member without rows is not in the file, and could never lose its last offer.

## References that a spreadsheet changes

| Option | Result |
|---|---|
| Normalize the key | Merges `1.1` and `1.10`, which are often two articles, and the key would differ from the one that an API user sends. |
| Refuse any new row while the member has an omitted offer of that good | Needs no knowledge of formats, but refuses every second file of a series. |
| Treat a similar reference as the same offer | Gives the clean result for `4.0`, but guesses for `1.1`. |
| Report a new or changed row that is similar to an omitted offer (chosen) | Nothing is written. `--exact-references` overrides it. |

Each reference has *exact* readings, such as its number or the unordered parts of its date, and *lossy* ones, such as its first 15 digits. Two references are similar if an exact reading
of one is any reading of the other. Comparing two lossy readings would join all 19-digit ids of a series. Dates with one format and permuted numbers are distinct, or `1-2` and `2-1` would collide.
A small `offer_id` was the earlier override. It had to go, because a file that numbers all rows would never be checked.

Of 163 generated variants of three samples, with text, numbers and dates as references, 84 gave the clean result and 3 more only listed an extra column. 56 gave an error with its cause,
and 20 differed because the text or the rows did. Reading those 20 showed two further kinds of doubling, which are now errors: a NUL after a reference, and `nan` for `NA`.
Terminal colour codes and markup in a reference are still taken for new references. No spreadsheet adds them.

### Values that no reading computes

The tester's `1 1/2`, `12:30` and `+1-555-100` still doubled their offers. More readings would have needed a spreadsheet's evaluator, and left the next spelling open.

| Option | Result |
|---|---|
| Refuse a new row that has the terms of an omitted offer | Refuses a second copy of an article in the next file, and misses the row whose price was the reason to open the spreadsheet. |
| Refuse any number beside any omitted reference without letters | Refuses a catalogue that drops `1-2` and adds `9`. |
| Compare kinds of values instead of values (chosen) | An omitted formula can have become anything, arithmetic any number, and any other numeric text or time a number with a fraction or a sign. |

A rounded `member_id` with fewer than four zeros is decided by the cluster: the import lists the up to 1,500 members for which it can stand, and looks for the row's offer.
The first import of a file that is already rounded cannot be told from a right one.

The exported row of an unkeyed offer that the retention has removed equals a row of another cluster's export. An id of the cluster in each row would tell them apart, but earlier
exports have none. So that row is an error, once the cluster has removed offers and only if its id is possible there. Most exports have no `offer_id`,
which I noticed only when the test failed. Such a row is identical to a new one, and the cluster was configured to forget the offer, so the manual states that as a limit.

## Speed

`folkring import` of the 6 million offers of `benchmarks/commands.py` into a new local cluster, on 32 otherwise idle cores, with release builds. The versions ran alternately.

| Version | Seconds | Client's CPU seconds | Client's MiB |
|---|---|---|---|
| Commit `af3ef0f` | 63.2, 60.9, 60.6 | 106-109 | 165-167 |
| Puts, one client | 28.2, 26.8, 27.2 | 53-55 | 176-193 |
| Puts, three clients (`161a32f`) | 18.8, 18.2, 18.8 | 53-55 | 270-298 |
| Only reading and validating the file | 5.5, 5.2, 5.0 | 9-10 | 147-152 |

In one run each, the repeated import took 15.5 s instead of 22.1, the export 7.1 s as before, and a sync that changed every row 31.1 s.

I expected the extra lookup of a put to be the limit. A profile of 1.5 million offers on a busy machine showed single threads instead: the client's writer, the loop that feeds it, one gateway
and one proxy each needed 4 to 6 us per offer. Three clients use all three gateways of a local cluster, and that change alone gains a third. What remains is 5 s of validation, most of it one
thread's parsing, and 13 s of writes at 450,000 per second. More clients were not tried.

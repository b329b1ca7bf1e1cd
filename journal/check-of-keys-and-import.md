# A check of keys, the import and the compact feed

A model that wrote none of this code made the check, with a build of `9f70ad1` and the release `af3ef0f`. It worked from the manual, and read the import's source to choose its files.
Every cluster had three machines and two shards on one busy host, and three shards after a restore. The scripts were written for this check and are not in the repository.

## Promises and results

| Promise | Method | Result |
|---|---|---|
| A key names at most one open offer, and each put has the result in the manual's table | The replay below | Held |
| A delayed duplicate returns its first result and has no effect | 19,967 duplicates in the replay; 1,000 more after their UUIDv7 ids had expired | Held; all 1,000 got `ID_EXPIRED` |
| Keys survive slot moves, rebuilds, lost logs, retention, backup and restore | The replay | Held |
| A reopening does not race with an expiry | 5,353 puts that expire within 100 ms, and 540 listings | Held |
| A sync never undoes an owner's cancel | 237 syncs beside a solver, owners' fills and cancels | Held for the 41 cancels that closed an offer. Find 5 |
| A sync sets the remainder atomically | The same runs, with 7,302 loops | All 25,137 posts and edits in the feed had the file's remainder |
| Interrupted and concurrent imports post each offer once | 24,000 rows, 6,000 of them imported by the release; three imports at once while the leader's machine is killed; three runs | Held |
| A file of the release posts nothing twice | Edited, filled, cancelled and removed offers; 29 unusual references | Finds 1 and 4 |
| A spreadsheet's changes do not double offers | 33 pairs of spellings, and long member ids | Finds 2 and 3 |
| The release's client commands work | `import`, `export`, `offer list`, `offer fills`, `fills`, `watch` and `solve` | Held. Its `backup --follow` exits with a clear message. |
| A book from the compact encoding equals the JSON snapshot | 16 Python books, with and without `goods`; up to 1,024 wants, extreme values and a killed machine | All 36 comparisons were equal |
| A solver sees no key or reference | Its books, feed, export, `watch` of both releases and 11 routes | Held |

Of the 142 syncs in the run that often started two at once, 60 stopped with exit status 1. The three messages that were read named a conflict with the other sync, and the files did disagree on `give_good`.
All 95 syncs that ran alone succeeded.

## The replay

Eight HTTP clients sent puts with every option but `dry_run`, lookups, posts, edits, fills, cancels and cancel-alls for a few hot keys. Each attempt went to a random gateway, with a timeout as short as 20 ms,
and each write was retried until its outcome was final. A small checker replayed the committed writes in revision order, and compared every result, every lookup and the final listings with its own state.
It did not judge whether a rejection was justified. Each run had a `backup --follow`, and continued on a cluster that was restored from it.

| Run | Writes | Lookups | Faults and slot moves |
|---|---|---|---|
| A new cluster | 16,401 | 2,012 | 37 |
| `fill_retention_ms=7000` | 13,842 | 1,744 | 28 |
| A cluster and a backup that the release began | 14,308 | 1,809 | 25 |
| The same with a history archive | 11,491 | 1,382 | 24 |
| Short retention, and waiting for each slot move | 25,940 | 3,375 | 19 |

The faults were kills and pauses of leaders and machines, kills of all machines, 26 emptied machines and 5 losses of all sequencers' logs. Only the last run confirmed that slot moves finished, three times.

The checker's first version reported violations that were its own errors. It expected a cancel-all to close an offer that was posted concurrently, which the manual does not promise.
It also expected `allow_reopen` to count for an offer that gets its key later. It does not, which is the safe choice, and the manual now says so.

## Finds

| | Fault | State |
|---|---|---|
| 1 | The release imported a file, the owner edited the reference, and the release exported. After the upgrade, the export and then the first file gave two offers. | Fixed |
| 2 | A spreadsheet rounded a member id of 19 digits, and the import posted the offers again for another member. | Fixed, except for a file with too few rounded digits to tell |
| 3 | `1.123456789012`, saved as `1.123456789`, was a new offer. | Fixed |
| 4 | An export that names keyed offers by their ids, as with a solver's token or the release's binary, doubled all of them. | Fixed; it is an error |
| 5 | A cancel that arrives just after the last fill is acknowledged, but the next sync reopens the key. It happened twice in the races above. | [Fixed](late-cancels.md), except for a cancel-all |
| 6 | The fix of find 1 took a filled offer with another key for the row that has its `client_reference`, so that no sync posted that row. | Fixed for `--sync`. A plain import lists the row as closed. |

The reproductions of the fixed finds passed with those fixes. A fourth run of the import's races, at `381ac39`, had no double offer and no wrong remainder, and showed find 5 three more times.

To fix find 5, a cancel of a closed keyed offer must write a further entry of the index, and the leader must certify a reopening against it. A cancel-all would need a record per member.

Seven of the 33 pairs still give a second offer, such as `1 1/2` and `1.5`, `5-` and `-5`, and `12:30` and `0.520833333`. They were written from memory of what spreadsheets do. No spreadsheet program was run.

## Changed tests

No assertion became weaker without a reason. The feed's tests got incompressible offers, and kept their limits. The deleted tests of the import concern several offers of a member with one reference, or the
request ids of the replaced design. Two kinds of coverage went with them. The import's random histories have no replacement. The upgrade of a cluster with a history archive is in
`tools/check_upgrade.py` again, with the new binary's backup, and passed from `af3ef0f`. Random histories of imports, exports, edits and puts might have shown finds 1, 4 and 6.

Not tested: network partitions, power loss, several hosts, TLS, S3, releases before `af3ef0f`, files above 24,000 rows, and the Rust `LiveBook` other than through Python and `solve`.

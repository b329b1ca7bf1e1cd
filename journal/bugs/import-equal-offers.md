# Imports miscounted equal offers after corrections

**Found by** the tester of the import fixes (a model), whose random histories skipped a new row for 10 of 150 members. The developer (a model) found the last two cases while designing the fix.
Each case needs several rows with one member and reference.

| Case | Effect | Cause |
|---|---|---|
| Siblings that had the terms get others. | A cancelled offer was posted again. | The edit's id lay beyond more unused numbers than the later file searched. |
| An offer is corrected twice to the same terms. | A new row was skipped. | The second edit took another id, and the search counted ids instead of offers. |
| The file lists the wants in another order. | A new row was skipped. | The repeated edit gave `ID_CONFLICT`, which looked like another offer's edit. |
| Many equal offers were corrected away and back. | 40 of them took 7.6 s. | Each offer's edit was repeated under each id. |
| Imports gave a closed offer the terms of two rows. | A new row was skipped. | Each set of terms was counted alone. |
| An offer closes with the terms of a sibling. | The same file posted a cancelled offer again. | The sibling's row took it, although that row had an offer of its own. |

**The common cause.** An import could learn which offer had used an id only by guessing the request's exact body, so it counted ids. Three rounds of changes to the numbering
([one](import-edit-ids.md), [two](import-offer-counted-twice.md), [three](import-old-post-counted-twice.md)) each moved the error to another case.

**Fix.**

1. `ID_CONFLICT` carries `conflicting_revision` and `conflicting_offer_id`. The rejection between nodes had both fields already, so no format changes. An id is scoped to its member, and whoever may write
   that member's offers may read them, so the fields reveal nothing new. `offer` and `revision` stay empty, because a client may take them for success.
2. The import collects the offers that had each row's terms, and computes a maximum matching of rows and offers. A row first gets the offer that it names. If offers are scarce, they stand for their final terms, and then for
   the last terms that an import wrote. The rows that remain are posted.
3. Edits take the next unused numbers of their terms, in rounds that reach at most `2n + 1` from a used number `n`. The search goes equally far, so it finds every id, whichever edits failed and whatever the later file contains.

| Rejected design | Problem |
|---|---|
| Count distinct offers for each set of terms | It leaves the last two cases. |
| Send all edits at once under consecutive numbers | An interruption leaves a gap of any length. |
| Send them one at a time | Each takes a commit, which cost 35 s for [1,000 posts](import-blocks.md). |
| Give a repeated correction an id with the offer's version, as before | No search finds that id, so the offer's last imported terms are unknown. |

The first version failed 4 of 1,000 random histories. One row named a closed offer and another had its final terms, so no row was absent and no id was read. The second row now counts as absent, and all 1,000 pass.

**Cost.** Edits to equal terms take one commit for each doubling of their number. An edit to terms with `n` used ids first [reads all of them](import-repeated-edit.md). A search takes about two for each used id,
and now also covers the closed siblings of an absent row. A row with a new reference takes the same three requests as before. The command stops with an error if an older gateway omits the new fields.
In three pairs of runs on a loaded host, 20,000 posts took 3.6 to 4.2 s instead of 2.3 to 4.6 s, and 20,000 edits 2.8 to 3.5 s instead of 1.9 to 2.6 s, with a less optimized build of the new command.

**Tests:** `crates/folkring/tests/cluster/import/equal_offers.rs` has one for each case, and `random_histories.rs` compares imports with a model of the manual. All fail without the fix.

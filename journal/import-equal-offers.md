# Imports miscount equal offers after corrections

**Found by** the tester of the import fixes (a model). Each case needs `--update`, an offer that was closed or changed later, and several rows with one member, reference and terms. None is fixed.

| Case | Effect | Cause |
|---|---|---|
| Siblings that had the terms get others. | A cancelled offer is posted again. | The edit's id lies beyond more unused numbers than the later file searches. |
| An offer is corrected twice to the same terms. | A new row is skipped. | The second edit takes another id, and the search counts ids instead of offers. |
| The file lists the wants in another order. | A new row is skipped. | The repeated edit gives `ID_CONFLICT`, which looks like another offer's edit. |
| Many equal offers were corrected away and back. | 40 of them take 7.6 s. | Each offer's edit is repeated under each id. |

The first two are regressions of [the fixes for edit ids](import-edit-ids.md) and [imports across releases](import-across-releases.md). Those stay, because their bugs posted cancelled offers again far more often. The tester's random histories had no such post,
but skipped a new row for 10 of 150 members, some with only two offers.

**The common cause.** An import can learn which offer used an id only by guessing the request's exact body. Three rounds of changes to the numbering each moved the error to another case. If `ID_CONFLICT`
named the offer of the stored result, an import could count offers, and number its edits without gaps. That changes the API, and was not tried.

**Tests**, expected to fail: the three in `crates/folkring/tests/cluster/import/equal_offers.rs`. The last case has none.

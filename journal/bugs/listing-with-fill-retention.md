# An export of fills that never ended

**Found by** the tester of [an earlier fix](expired-fills-in-listings.md) (a model). With `fill_retention_ms=30000` and 3,200 fills per second, six of six runs of
`export --fills` failed with `REVISION_EXPIRED`.

**Cause.** `/v1/fills` lists by member, so the legs of a loop are on different pages. To show all or none, it refused to continue after a step of the fill
horizon, and there are 64 steps in a retention period.

**Fix.** A cluster that has a fill horizon lists in revision order instead, from the receipts, with each loop on one page. A loop that expires meanwhile
is omitted whole. The gateway does this, so HTTP clients gain too. Other clusters still list by member, which lets the checker compare the members' shards
with the receipts. Starting some steps ahead of the horizon would omit retained fills, and still limit the time.

A related lead was no bug: the page token holds the listing's revision, and fills can be read at any revision.

**Cost.** With `fill_retention_ms`, the listing is as slow as reading receipts, needs a majority of every shard for recent fills, and exceeds a `page_size` below 8 for a longer loop. Without
it, the first page takes one more read. A listing that began before the cluster's first horizon still gives `REVISION_EXPIRED` once.

**Tests:** `listing_of_fills_continues_after_steps_of_the_fill_horizon` and `no_listing_has_a_part_of_an_expired_loop_or_a_fill_without_its_reference`.

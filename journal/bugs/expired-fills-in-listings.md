# Listings showed parts of expired loops

**Found by** the history tester (a model). With `fill_retention_ms`, `/v1/fills` listed only some legs of old loops, and their fills had no
`client_reference`.

**Cause.** Reads hid closed offers by the logged fill horizon, but listed every fill that a replica still stored. Each replica deletes at
its own time.

**Fix.** Hiding by each replica's horizon is not enough, because the horizon can advance between two shards or two pages. A listing of all
fills therefore has one horizon, which its first page learns from a shard and its page token keeps. A replica whose horizon is later
refuses the scan. The first page then starts again, and a later page gives `REVISION_EXPIRED`.

A member's fills and the fill stream had the missing references too. The former now omits expired fills. The latter gives
`REVISION_EXPIRED` for a page with a fill whose offer has expired, as it does once the fill is deleted.

**Cost.** With `fill_retention_ms`, a listing of all fills must start again when the horizon advances, which it does 64 times per retention
period, and its first page takes one more exchange with a shard. Page tokens of `/v1/fills` from before the upgrade are refused. Letting a
listing continue until something is really deleted would need that time from compactions, copies and the sweep of closed offers, and a
lookup of hidden offers.

**Tests.** `no_listing_has_a_part_of_an_expired_loop_or_a_fill_without_its_reference` and
`scans_omit_expired_fills_that_are_still_stored_and_refuse_an_earlier_horizon`.

**Replaced in part.** The tester of this fix (a model) showed that `export --fills` then never ends on a busy cluster. Such a listing is now [in revision order](listing-with-fill-retention.md).

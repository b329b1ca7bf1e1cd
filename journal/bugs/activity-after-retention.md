# `/v1/activity` failed after the fill retention

**Found by** a model that read the code, and reproduced by the core tester (a model). With `fill_retention_ms`, the route gave 410 on a restarted
gateway until another loop cleared.

**Cause.** A gateway without recent loops reads the receipts whose revisions the fleet statistics name, and passed on the error for a deleted one.

**Fix.** The search ends at the first deleted receipt. It has no cost.

**Test:** `activity_omits_a_loop_that_the_fill_retention_has_deleted`. It restarts only the gateway, because a restarted replica can have the receipt again.

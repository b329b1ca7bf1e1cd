# A failed load outlived the archive's outage

**Found by** a developer (a model), while removing the repetitions from the archive's cluster tests. A replica kept the failure of a load until a check
asked for it. If the proxy had been answered by another replica, a retry long after the outage was refused with `UNAVAILABLE`.

**Fix.** A replica discards its failed loads when its check of the archive succeeds again. It costs one pass over the loader's cache for each outage.

**Test.** `failed_load_that_no_check_collected_ends_with_the_outage`.

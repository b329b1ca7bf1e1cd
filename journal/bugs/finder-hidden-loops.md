# A reserved loop hid other loops

**Found by** a tester (a model), as a lead. With six offers that form loops in several ways, three reserved and three released, the solver was idle although the released ones formed a loop.
`LoopFinder` then returned nothing until its caller had released the others.

**Cause.** The exhaustive pass includes reserved offers, so that its failures still hold after their release. When it found a loop with such an offer, it did not search that seed again.

**Fix.** It repeats that search without the reserved offers.

**Cost.** A second search for each such seed.

**Test:** `reserved_loop_hides_no_loop_of_the_other_offers`.

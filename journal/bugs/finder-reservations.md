# Reservations lost with a new snapshot

**Found by** the clients tester (a model). A program held a loop and did not call `find_loops` for longer than the revision retention. The next
call returned the same offers again.

**Cause.** The feed position had expired, and the new snapshot got a new solver, whose reservations were empty.

**Fix.** The reservations move to the new replica by offer id, because an offer's index differs between replicas. `folkring solve` shares the
code. It costs one pass over the old replica for each new snapshot.

**Test:** `offers_stay_reserved_across_a_new_snapshot_until_their_release`.

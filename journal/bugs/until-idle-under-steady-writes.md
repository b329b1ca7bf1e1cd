# A search with `until_idle` never ended under steady writes

**Reproduction.** Four clients keep posting, editing and cancelling offers that form no loop, on a local cluster with 100 to 200 offers whose exhaustive sweep is slow.
Neither `find_loops` nor `run_solver` with `StopCondition::Idle` returned within 90 s, and a finder with a truncated search never reported it.
A first book with a single slow seed did not reproduce the first two: its sweep fitted between two writes.

**Causes.** Any post or edit made the sweep outdated. A round with a new post never reported idle. The finder repeated a truncated sweep for each new revision of the replica.

**Rule.** A sweep must cover the changes up to a *required revision*: the one that the call read, or that of the solver's last cleared loop if it is later. A later post or edit enters the graph,
but is no seed and outdates nothing. The sweep remembers its first such change, so a later call that requires it gets a new sweep. A truncated sweep is repeated once for each call's revision.
The solver's own loops count, because a fill can leave a remainder that is exempt from the minimum fill. So the result on a book without other writers is as strong as before.

**The report** cannot promise that no loop exists at one revision, because an offer may be cancelled before the sweep reaches it. `revision` is now the one before the sweep's first uncovered
change, and `is_complete` applies to the open offers that have not changed after it.

**New values during a sweep.** The exhaustive search finds a loop only from an offer whose prefix sums of margins are non-negative, and which offer that is depends on the estimated values.
After a rebuild, it may be one whose search has already failed. That was harmless while every rebuild followed posts that outdated the sweep; with the new rule it hid a loop. The rebuild now waits
while an exhaustive pass counts as a proof. A solver that never stops requires every revision, and rebuilds as before.

**Rejected without measurement.** A search on a frozen copy doubles the memory and proposes offers that have closed. Pausing the feed lets its position expire during a long sweep.

**Cost.** A finder's call now reads the revision whenever its first batch has no loop, and not only when it is idle. With `until_idle`, a post after the required revision gets no immediate search
and waits for the next sweep. `solve --until-idle` no longer waits for a concurrent import, but still continues as long as it clears loops.

**Failed attempts at the rebuild test.** It passed without the guard while the ring's goods had equal values, and also while one had a higher value: three or two offers then find the loop. With one lower value, only one does.

**Tests.** `becomes_idle_although_a_post_precedes_every_round`, `edits_that_change_the_estimated_values_hide_no_loop_from_the_exhaustive_pass`, and the API tests in `books/steady_writes.rs`.

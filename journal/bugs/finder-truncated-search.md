# An idle finder hid a loop behind a truncated search

**Found by** a model that read the code. A developer (a model) reproduced it with 204 offers: the best paths had seven legs but only six members, and a valid loop had slightly worse rates.
`find_loops(until_idle=True)` returned an empty list, which means that no loop remains. `solve --until-idle` correctly reported an unfinished search.

**Cause.** `LoopFinder` did not read `truncated_search_count`.

**Fix.** Such a call fails with `REQUEST_TOO_LARGE`, which is not transient. It first repeats the sweep, once for each revision, because a fill or a cancel can let the search finish but starts no sweep.

**Rejected.** Without a step limit, the time of a search grows with the number of paths. A new reason would have changed the API's schema for an error that no server sends.

**Cost.** One more sweep on such a book. A caller that took the empty result for the end of its work now receives an exception there.

**Failed attempt.** The first test book made many offers the seed of a long search, and took over a minute. Offers that equalize the estimated values leave one such seed.

**Test.** `finder_is_not_idle_if_a_truncated_search_hides_a_loop`.

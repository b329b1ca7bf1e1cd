# The solver's search

Two jobs pull apart. On the live book (6 million offers, 19,000 posts and edits per second) a search may cost
about 40 us. On a quiet book, `--until-idle` must prove that no loop of up to 8 legs remains, with distinct
members and integer quantities. One algorithm with a width parameter does both.

All times are CPU time on a shared, heavily loaded machine, from single runs; identical runs differed by up to 2x.

## Not built

Hop-bounded Bellman-Ford per good needs 7 x 6 million x 10,000 relaxations. Exact potentials do not exist, because
unusable negative cycles (two legs, one member, tiny remainders) stay in the book. Approximate values with the
rotation lemma are correct for any estimate, and fast for a good one.

## Following the feed

`cargo run --release -p folkring-solver --example feed_benchmark 1000000`: 5 s of feed, 95,000 searches.

| Variant | CPU | Loops |
|---|---|---|
| Median values, beam 32, no pruning | 4.07 s | 29,135 |
| The same without values (edges sorted by raw rate) | 4.13 s | 76 |
| Beam 16 | 2.36 s | 21,425 |
| Beam 64 | 7.05 s | 17,151 |
| Beam 32, only rotations that start at the seed | 1.78 s | 12,530 |
| Rotations that start within one leg of the seed | 4.78 s | 27,013 |
| The same with clearing-price values (chosen) | 2.77 s | 18,681 |

Values are essential. Beyond that, the loop count is a poor measure, which I noticed only when a wider beam found
fewer: the benchmark removes just the seed of a loop, so a generous offer that a search misses can serve many later
seeds. Recall was not measured.

With 6 million offers the chosen variant took 1.88 s (0.38 core, of which applying the feed is 0.18), the graph
2.0 s to build, and replica and graph 930 MiB.

## Proving that nothing remains

A real batch auction (5,166 offers, 61 goods, up to 632 offers per pair), three start positions, opt-level 1. A real
math trade (542 offers, 10,883 alternatives) took 0.17 s from the first version.

| Backward search | Time | Searches cut off at 2 million steps |
|---|---|---|
| Margin and quantity bounds | stopped at 20 s | 202, 159, 95 by then |
| Plus skipping offers that a failed one can replace | 6 s; stopped twice | 11, 87, 97 |
| Plus rounding loss instead | 3.6, 4.4, 3.6 s | 0 |
| Both (chosen) | 2.7, 4.0, 2.6 s | 0 |

My first guess, too many parallel offers, was mostly wrong. Printing the paths at the step limit showed the cause:
an offer of 101 for 100 with 91 left has a 1% margin that no integers realize, so millions of paths passed the bound
and failed at the end. Bounding each leg by its best integer ratio (a continued fraction) removed them. Skipping
stays because identical offers would otherwise multiply the paths.

## Large quiet books

600,000 offers were not idle after 60 s: every loop restarted the sweep, and medians left many offers with a positive
margin. Release build, with a cleared loop's seed searched again first, as on a cluster:

| Variant | Batch auction (cut off) | 100,000 offers | 300,000 offers |
|---|---|---|---|
| Failed searches remembered per offer | 16 to 23 s (52 to 105) | 16.2 s | stopped at 30 s |
| Plus clearing prices of the best offers, estimated again before each wider pass | 0.3 to 1.5 s (0 or 1) | 2.0 s | 25.1 s |

Remembering failures was not timed by itself against the previous version. The final proof still grows about
quadratically, and a search can still be cut off, so the result reports the count.

## Threads

`RAYON_NUM_THREADS=8 cargo run --release -p folkring-solver --example idle_benchmark 200000`: wall time until idle on
8 shared cores, with little other load. Identical runs on one thread took 8.9 to 13.0 s, so small differences mean
nothing.

| Variant | 200,000 offers | 400,000 offers |
|---|---|---|
| Before, one thread | 8.9 to 13.0 s | 68 s |
| 8 threads on different seeds; a round ends at the first loop | 8.6 s | |
| Plus parallel layers, whose edges one thread lists | 4.7 to 5.9 s | 28.5 s |
| Parallel layers, divided by state (chosen), 8 threads | 3.6, 4.9, 5.0 s | 24.5 s |
| The same, 4 threads | 5.5 s | |
| The same, 2 threads | 9.8 s | |
| The same, 1 thread | 11.6, 15.5 s | 79.6 s |

Threads on different seeds gained nothing by themselves. The exhaustive pass takes about 80% of the time, half of it
in 208 searches that succeed. Those last loops share a few offers, so they are found one after another. Rounds of
250 to 1,000 ms found about 4,000 conflicting loops and took 44 to 48 s of CPU time, or 60 s with a second search
after each conflict. So one search has to use several threads.

The first and the last row differ in more than threads: the benchmark used to clear each loop at once, and now
clears after a round of at least 500 us, as `folkring solve` does. On one thread, `feed_benchmark 1000000` took 1.89
to 2.10 s before and 1.73 to 1.90 s after. Not measured: 6 million offers, more than 8 cores, and a real cluster.

## Quantities

Iteration from the remainders finds the greatest solution, but can need one round per unit when the rate product is
1. That case is solved with greatest common divisors. The greatest solution gives one member the whole surplus, so a
second iteration finds the least solution above the equal-share target. 10,000 random triples agree with brute force.

**A false proof.** `truncated_search_count` was set only when the solver became idle, so a run that `--duration-s` stopped
reported the default, 0, which the manual calls proof that no loop remains. Every published report now has the count and
`is_complete`. `null` for an unfinished search was rejected: `if not result["truncated_search_count"]` would still take
it for a proof. An unfinished search counts all open offers, and at least 1, so existing scripts get the right answer.

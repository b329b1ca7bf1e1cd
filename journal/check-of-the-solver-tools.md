# Check of the solver tools

A model that wrote none of the code did this check, on a local cluster of three machines and a busy host. It wrote its Python solver from
[python.md](../docs/python.md) and [solver.md](../docs/solver.md) before it read any source or example. All timings are single runs.
The first runs used a build from before the last change of the live solver. The concurrent writes and the second brute force used the fixes below.

## A solver from the manual

The solver passes `to_arrays()` to two worker processes, which search for cycles of three goods. It ran at the first attempt, live with `spawn` and on a recording with `fork`.
On a batch auction of 5,166 offers, all 53 of its proposals cleared. The replay of a simultaneous `watch --record` ended at the live book's revision and offer count.

The manual had two gaps, which are now closed. The order of a cycle for `build_legs` had to be inferred from an example, and its result `None` was not mentioned.
A cut recording replays a prefix without an error, by design, but the manual said only that a damaged file raises.

## `solve --maximize`

| Case | Result |
|---|---|
| Barter event of 542 items, `trades`, three threads | 174 offers in 3.4 s, with 174 exported fills and a bound of 197. The target is 170 in 30 s. |
| Batch auction, `surplus`, dry run | 99.7% of the bound |
| The same book during cancels and posts, about 200 per second | 925 of 1,369 loops cleared, with 32% of the planned surplus. `result` equals the surplus recomputed from the fills. It does not plan again. |
| Unknown objective, `--dry-run` alone, `--thread-count 0` | A clear error |
| `--maximize` with `--until-idle` | Accepted; `--until-idle` has no effect |
| Empty book | **Bug, fixed:** "the upper bound is -0", because Rust's sum of no floats is -0 |
| Halted market | **Bug, fixed:** "Cleared 0 of 28 proposed loops; 368 offers are open" with 542 open. The count assumed that the plan had cleared. The exit status is 0, as the manual now says. |

## Brute force

400 seeded books had 5 or 6 offers of 3 to 5 goods, with quantities up to 4, lots and minimum fills. The objectives alternated, and each book was cleared on the cluster.
The brute force tried every sequence of loops with any integer quantities, at the reported `values`. It skipped 16 books with more than 250 candidate loops.

In all other 384, the bound was at least the optimum, and `result` equalled the receipts' fills and did not exceed the optimum.
Of the 324 books with a positive optimum, the plan reached it in 214, and 94% of it on average. Five plans, all for `surplus`, were below 60%, and the worst had 35%.
The cause was not examined. The brute force may divide a loop's surplus unequally, which the optimizer does not, and rounding matters at such quantities.

The first brute force was wrong: it left out loops that repeat a good and remainders below the minimum fill, and the solver beat it.

## Recordings and conduct

Each of 160 single-bit flips raised `FolkringError`, as did an empty file, a CSV file, two concatenated recordings and a cut within the snapshot. Four later cuts replayed a prefix.
`fleets --conduct` counted and measured exactly the cleared loops (28, 81 and 925), and rejected `--revision-count 0`. Its evenness was not recomputed.

## Mutations

| Mutation | Failing tests |
|---|---|
| The bound is 3% lower | Four in the solver's `tests/optimizer.rs` |
| All loops are in one batch | `plans_respect_lots_and_minimum_fills_in_any_order_within_a_batch` |
| Conduct uses an offer's terms from after an edit | `current_terms_apply_only_to_the_fills_after_the_last_other_change` |
| Workers get a copy of the arrays | `test_workers_share_the_columns_and_build_legs_from_them` |

The check did not repeat the measurements with 100,000 or 6 million offers, or the live solver's recall, and it injected no faults.

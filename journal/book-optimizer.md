# Optimizing a quiet book

## Problem

The greedy solver traded 78 to 96 offers of a real barter event (`samples/ask.txt` of TradeMaximizer), where an integer program finds 176. On a real batch
auction (the large test instance of gnosis/dex-open-solver) and on 100,000 Zipf offers it reached 58 to 66% of a linear program's surplus.

All times are single runs on a shared 32-core machine with a load average of 18 to 58. Synthetic books come from `benchmarks/static_books.py`, and
`cargo run --release -p folkring-solver --example optimizer_benchmark` plans them without a cluster.

## Which solver for the linear programs

The smallest program needed is the relaxation, with one variable per alternative. CPU seconds on one thread:

| Book | Alternatives | Clarabel 0.11 (Rust; QDLDL; the better half of the alternatives) | HiGHS (C++; interior point) | Coordinate ascent (chosen) |
|---|---|---|---|---|
| Barter event | 4,433 | 0.09 | 0.17 | 0.07 |
| Batch auction | 5,140 | 0.4, not converged | 0.19 | 0.03 |
| `flat 20000` | 29,955 | 2.8 | 1.9 | 0.2 |
| `zipf 100000` | 95,581 | 5.9 | 5.1 | 2.6 |
| `wants 100000` | 293,122 | stopped at 47, after 9 iterations | 74 | 2.2 |
| `items 5000` | 88,595 | stopped at 70, after 2 iterations | 12 | 3.9 |

The factor of a random graph is dense, a factorization cannot be interrupted, and the planner solves its larger program hundreds of times from a warm start. HiGHS would
also need cmake and C++. Coordinate ascent on the augmented Lagrangian takes 60 lines. Its bound equalled that of HiGHS on both barter books (197 and 4,899), and
was within 0.05% on the auction and on `zipf 100000`. Neither user needs accuracy: any prices give a valid bound, and quantities are decided in integers.

A library is better at the small integer problem. microlp (pure Rust, six small crates) selects from the candidates and the loops of all earlier dives, up
to 1,000 columns. On the barter event, the dives found 158, 170, 172, 174, 172, 174 and 174, and microlp made that 160, 170, 172, 175, 175, 175 and 175. Its simplex
was not timed on the large programs.

## What surplus means

Surplus needs a value for each good, and the choice decided more than any parameter.

| Values | Auction: plan as a share of the bound | Cause |
|---|---|---|
| The live solver's estimate, from the 16 best bids and asks | 0.0% | One member has a ring of 25 goods at 28 million to one. It can never clear, but its values reached 5e10 and the bound 3e22. Dust orders also put a stable coin at 0.43. |
| Without alternatives whose only neighbor is their own member; balanced over all offers | 70% | Counting offers valued one good at 1.5 where its volume trades at 0.9. The relaxation "gained" by collecting that good, which no equal split does. |
| Then replaced by the relaxation's prices (chosen) | 98.5 to 99.7% | The same bound holds at these prices, and a plan cannot gain from a wrong value. |

At the second row we first tuned the search in vain: eight settings all gave 63 to 71%. Comparing the plan with the relaxation offer by offer showed the cause at once.

A solver that chooses its own yardstick needs a check. These are the fills of real runs, valued in other ways, as shares of the optimum that HiGHS finds for those values:

| Book | Values | `--until-idle` | `--maximize surplus` |
|---|---|---|---|
| Auction | Reported | 66.3% | 99.7% |
| Auction | Least absolute deviation from all limits | 61.3% | 93.3% |
| `zipf 100000 1` | Reported | 61.3% | 98.3% |
| `zipf 100000 1` | Least absolute deviation | 57.9% | 92.9% |
| `zipf 100000 1` | The generator's hidden values | 58.5% | 93.9% |

## Parameters, one at a time

| Change | Book | Effect |
|---|---|---|
| The relaxation's prices as values, which also order the beam | `zipf 100000` | First attempt 92.4% to 98.3% (with the next two rows) |
| Beam 16, 8, 4 | `wants 20000` | 94.5% in 8.3 s, 95.4% in 4.5 s, 95.4% in 2.5 s. Varied columns matter more than the best one. |
| Keep unused columns down to -5%, -50% of their value | `wants 20000` | 95.4%, 96.2% |
| Beam 4, 8, 16 | `items 2000` | 78.5%, 91.4%, 95.4% in the first attempt. Paths among unique items rarely meet, so `trades` starts at 12. |
| Plan a loop at its level, or as large as possible (chosen) | `wants 20000` | 98.8% with 17,830 loops, 98.3% with 4,169 |
| Ignore offers that are smaller than the seed by e^0.5, e^2, e^5 on average | Auction | 63.9%, 69.5%, 70.2%, with the second values |
| Round 5% or 2% of the program per step | `items 2000` | 95.4% in 1.6 s, 96.8% in 2.2 s |
| A last attempt that the deadline interrupts | `items 5000` | 70% after a complete one with 88%, so the effort now shrinks to fit |

## Books that were not used for tuning

Seed 7, a limit of 20 s and two threads. The machine was so busy that each run got less than one core.

| Book | Objective | Share of the bound | CPU s |
|---|---|---|---|
| `zipf 100000` | surplus | 98.1% | 15 |
| `wants 100000` | surplus | 85.4% (97.1% with seed 1 and two whole cores) | 16 |
| `flat 50000` | surplus | 99.0% | 15 |
| `skewed 20000` | surplus | 95.1% | 19 |
| `lots 30000` | surplus | 91.2% | 18 |
| `zipf 1000000` | surplus | 31.2% | 20 |
| `lots 30000` | trades | 90.2% | 17 |
| `items 1000` | trades | 99.2% | 15 |
| `items 20000` | trades | 62.4% | 18 |
| `sparse-items 1000` | trades | 40.2% | 0.4 |
| The barter event, with six other orders of its offers | trades | 174 or 175 offers | 3 to 9 |

The two large books did not finish one attempt, so the default time now grows with the book. On `sparse-items` the bound is what is poor: its cycles are long, and the
program over loops converged to the plan's own result (271 of a bound of 1,007 for 3,000 items). The same holds for the barter event, where that program gives 176 to 178. It is no
proof, because the beam search may miss a column, so it is not reported.

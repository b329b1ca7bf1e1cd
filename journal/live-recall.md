# The live solver's recall

## Problem

In 6 million offers with 25,000 changes/s, the solver cleared only 46% of the loops that a test had planted among rare goods. No benchmark could show that: `folkring bench` builds its own
loops from two popular goods. So `folkring bench-market` came first, and the example `market_simulation`, which runs the same market without a cluster in CPU time.

All figures are single runs with 6 million offers, 25,000 changes/s and four threads, on a shared 32-core machine with a load average of 45 to 105. No run had a quiet machine.

## Measuring

A planted leg with a margin of +5% forms other loops at once, which often use it up. Counting those as misses would blame the solver for clearing, and counting them as successes would hide
real misses. They are *displaced*, and recall leaves them out. In the default market that is 85 to 95% of the loops among rare goods, so half of the planted loops use goods that nobody else trades.
At first "displaced" meant that less than 1% of an offer remained. It now means that no valid quantities remain.

## Causes

1. The search from a new offer tries only rotations that start within one leg of it. If the loop's generous leg is older and further away, only the sweep finds the loop.
2. The sweep visits all 6 million offers, and after its first pass it spends minutes in the wider ones.
3. 96% of the new offers have a negative margin, and their searches filled all the time.
4. On a busy machine, the other threads woke up after a round of 0.5 ms had ended. One thread used 25 of the searches' 28 CPU seconds.

## Changes, in the simulation

Recall among rare and new goods, with the missed loops in parentheses. Each row includes the earlier ones. The measurement lasted 17 or 18 s unless stated.

| Variant | Default market | Loops | Sparse: `--margin -0.15 --max-want-count 1` | Saturated: `--margin -0.05` |
|---|---|---|---|---|
| Before | 88% (2), 93% (21) | 22,928 | 91% (16), 99% (4) | 20% (4), 88% (37) |
| Before, for 52 s | 83% (25), 93% (146) | | 85% (168), 98% (31) | |
| Scan of each good's generous offers, beam 64, a quarter of the time | 100%, 100% | 27,262 | 98% (4), 100% | 100%, 100% |
| Beam 512 in every seventh pass | 100%, 100%; p50 47 ms | 25,012 | | |
| A second search of 128 edges from generous posts | 100%, 100%; p50 35 ms | 28,121 | | |
| Search again from every leg of a cleared loop, not only from its seed | 100%, 100%; p90 of 6 s | 29,327 | 96% (6), 100% | |
| A queue of its own for generous posts; a random width for each search of the scan | 100%, 100%; p90 of 1 s | 33,967 | 96% (5), 100% | 60% (6), 100% |
| The scan divides its beam among up to as many goods as edges | 100%, 100% | 32,905 | 100%, 100%; 99% (1) with seed 2 | 46% (13), 100% |

The last row's gain is uncertain: without it, seed 2 had no miss. In the saturated market, 5,800 loops clear per second and more than nine tenths of the planted ones are displaced; 2 to 5% of all
planted loops among rare goods are missed there, and the first scan did better. A whole pass with a wide beam was a mistake, because it stopped the narrow passes for seconds.

The median time from a post to its loop rose from 13 to about 45 ms. The likely cause is that the old solver left older loops in the book, where no delay is measured for them.

The time shares were first measured with the clock. A pause of the process then counted against one source, so they now count search steps. The simulation was not repeated after that.

## On a cluster

`folkring bench-market --offer-count 6000000 --changes-per-s 25000 --solver-count 1 --thread-count 4 --duration-s 20 --planted-per-s 50 --seed 9`, with 500 loops of each kind.
The busy machine gave the solver about one core in every run.

| Solver | Rare goods | New goods | All loops | Their p50 | Wasted | CPU s in 45 s |
|---|---|---|---|---|---|---|
| Before | 7.8% (202 missed) | 32.0% | 22,269 | 39 ms | 0.1% | 36 |
| All changes above | 47.6% (65 missed) | 87.2% | 48,427 | 1.4 s | 0.0% | 49 |
| The same with `--margin -0.13` | 97.0% (4 missed) | 100% | 17,334 | 0.4 s | 0.0% | 48 |
| Rounds of up to 20 ms while new offers wait (chosen) | 100% (64 cleared, 436 displaced) | 100% | 62,759 | 2.0 s | 0.4% | 45 |

The simulation could not show the fourth cause. The long medians include the backlog of the 14 s in which the solver downloads the book and builds its graph.

Three solvers with one thread each, on 1 million offers with 5,000 changes/s and `--margin -0.12`, missed nothing. Loops cleared after 27 ms at the median and 1.8 s at the p99, and 43% of the proposals lost a race.

## Not built

Keeping the values feasible after every post, as incremental negative-cycle detection does, would give exact recall. But cycles of two legs, of one member or of tiny remainders stay in the book, and each
change of a value reorders a good's edges. Applying the feed takes 40% of one thread, and is not parallel.

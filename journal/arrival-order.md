# Arrival order against the largest disjoint set

## Problem

The certifier takes loops in arrival order. One early loop can block two later ones that do not conflict with each
other, so choosing a largest disjoint set in each batch could clear more.

## Method

`cargo run --release -p folkring-bench --example disjoint_selection WORKLOAD.toml 1 INTERVAL_MS` runs the load
generator at scale 1 against the serial reference, for 20 virtual seconds, and collects proposals into batches. Among
each batch's clearable loops it counts the winners in arrival order, the winners when the loop with the fewest
conflicts goes first, and an upper bound on any selection: a set of offers that covers every loop.

## Results

One run each.

| Workload | Batch (ms) | Clearable | Arrival order | Fewest conflicts | Upper bound | Possible gain |
|---|---|---|---|---|---|---|
| `folkring` | 4 | 177,047 | 167,741 | 167,747 | 167,747 | 0.004% |
| `folkring` | 50 | 284,966 | 163,695 | 163,827 | 163,832 | 0.08% |
| `hot-herd` | 4 | 103,141 | 56,628 | 56,638 | 56,638 | 0.02% |

A second run committed the reordered winners, so that the fleets saw their effect. Cleared loops per second in the
last 10 s:

| Workload | Batch (ms) | Arrival order | Fewest conflicts |
|---|---|---|---|
| `folkring` | 4 | 8,180 | 8,189 |
| `folkring` | 50 | 7,987 | 7,986 |
| `hot-herd` | 4 | 2,789 | 2,679 |

The runs diverge after the first different winner, and the variation between seeds was not measured, so the last
row shows no more than the absence of a gain.

## Choice

Arrival order. The bound is so tight because loops that conflict nearly always share one offer, and then exactly one
wins under any policy. Waiting 50 ms for more choice lost 2.4%, thirty times what the choice could gain. Arrival
order also lets the leader certify each batch as it arrives, and gives solvers a rule that they can predict.

# What the fixes cost together

Commits `4081e11` and `718a37c` alternated on one 32-core host. `folkring bench benchmarks/workloads/folkring.toml` ran three times each at scale 1 for 30 s, on six loopback
machines with two storage groups. The table has the median and the range, in ms. Every run met every limit.

| Figure | `4081e11` | `718a37c` |
|---|---|---|
| Cleared loop, p50 | 4.86 (4.58 to 5.12) | 4.90 (4.83 to 5.15) |
| Cleared loop, p99 | 7.84 (7.01 to 7.84) | 7.94 (7.46 to 8.03) |
| Rejection, p99 | 5.41 (5.06 to 5.73) | 5.50 (5.41 to 5.76) |
| Feed lag, p50 | 8.83 (8.38 to 9.34) | 9.28 (9.22 to 9.73) |
| Feed lag, p99 | 13.63 (12.93 to 13.95) | 14.34 (14.21 to 14.66) |

`faults.toml` ran twice each at its full length with `--machines 42`, which gives a local cluster two storage groups. **All four runs failed and were invalid**, because of
two bugs that both commits have. The [fault injector forked the generator](fault-injector-forks.md), which raised the p99 send delay to between 2.0 and 2.8 s. It also
inflated the cleared p99.9 (194 and 141 ms before the fixes, 215 and 301 ms after them), so those figures do not compare the commits.
[Feeds moved to dead gateways](dead-read-gateways.md), which raised their p99 to about 12 s. None of these ten runs had a violation or an unverified event.

The benchmark tester (a model) separated the two causes with experimental patches, in one run per column. Times are in ms.

| Figure | Limit | `af16e96`, with logging | Without forks | Also with the patch for feeds |
|---|---|---|---|---|
| Verdict | | Invalid | Failed | Passed |
| Send delay, p99 | 2 | 2,327 | 1.67 | 1.18 |
| Feed lag, p99 | 100 | 9,437 | 11,665 | 18.6 |
| Cleared loop, p99 | 50 | 23.8 | 14.4 | 9.0 |
| Cleared loop, p99.9 | 150 | 303 | 25.2 | 20.6 |

Clearing stopped for 357 to 385 ms after the leader's power loss or partition. In that layout the pause, the one-way partition and the destroyed machine hit only gateways.

Commit `1d2b9f6` has the final form of both fixes, and ran once. It had no violation, a feed lag of 28.8 ms at p99 and at most 774 ms, and a cleared p99.9 of 37.4 ms.
**That run was still invalid**, with a send delay of 3.9 ms at p99 and 371 ms at p99.9. Its virtual CPUs waited 247 s in total for their host, which may be the cause. That is unconfirmed.

A run at `2084ad6` was invalid in the same way, with a send delay of 6.2 ms at p99 while its virtual CPUs waited 545 s. It had no violation and met every other limit, but its maximum feed lag was 10.7 s.
Four partitions of 10 s on 14 machines did not reproduce that at `c9870c9`, so its cause is unknown.

## Later fixes

The first comparison was repeated between `4081e11` and `2084ad6`, on a noisier host, and with the import of `benchmarks/commands.py`. No run had a violation or an unverified event.

| Figure | `4081e11` | `2084ad6` |
|---|---|---|
| Cleared loop, p99, in ms | 12.7 (7.9 to 25.2) | 8.9 (7.3 to 12.1) |
| Feed lag, p99, in ms | 17.7 (14.0 to 28.2) | 15.4 (13.7 to 18.0) |
| Import of 6 million offers, in s | 22.6 (22.3 to 26.2) | 57.4 (56.8 to 59.7) |

The import's cost probably comes from its [second id for each row](import-across-releases.md).

## Rejections that wait for the leader

`4081e11` and `96787a9` alternated three times each with `folkring.toml` at scale 1 for 30 s and `--machines 42`. Every run met every limit, with no violation and no unverified event.
The second commit still had the [attempt to confirm the token of each rejection](rejections-for-a-revoked-token.md), which was reverted. Times are in ms.

| Figure | `4081e11` | `96787a9` |
|---|---|---|
| Cleared loop, p99 | 6.88 (6.56 to 7.07) | 7.04 (6.82 to 7.30) |
| Feed lag, p99 | 12.29 (11.58 to 12.61) | 12.42 (12.29 to 12.48) |
| Rejection, p50 | 2.16 (2.10 to 2.21) | 5.12 (5.12 to 5.15) |
| Rejection, p99 | 5.02 (4.80 to 5.12) | 8.51 (8.32 to 8.77) |

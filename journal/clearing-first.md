# Clearing comes first

## Problem

One reader of large pages, or 30 HTTP feeds that resumed 30 s back, raised the cleared p99 by up to 46 times. The code showed two causes.
Some steps were long: a gateway converted and serialized a whole page, of up to 50 MB, on the thread that also serves writes. And short
steps had no pauses, so a closed-loop reader took all of a core. Only snapshot downloads were paced, at a fixed 25 MB/s and only between machines.

## Options

| Option | Judgement |
|---|---|
| Threads with a low priority | Not sufficient. The hosts of small virtual machines suspend them for 15 to 40 ms above about 60% load, whichever thread causes it. A replica's offers can also be read only on its own thread. |
| `SCHED_IDLE` | The same, and beside a saturated core a response would practically never finish. Not built. |
| A fixed rate for each kind of work | Each needs a value for small and one for large machines, and their sum has no bound. Not built. |
| A share of `target - load` | The load includes that share and is a second old, so the loop has a gain of one and oscillates (derived). |
| A share of `used + (target - load) / 2` (chosen) | It converges to the target, and stores no surplus while there is no work. |

The target is 50% and the least share a tenth of a core. Both are derived from the 60% above, not tuned. A role reads no clock, so it
charges estimates; an error changes only the least share, because the measured load corrects the rest. Pauses apply only while log entries
have several transactions, so an export from an idle cluster has none.

A pure budget would not let everything finish. Thirty HTTP feeds at scale 0.2 need about a tenth of each gateway's core just to keep their
distance from the log (derived). So each kind of work has a bound that follows from what would expire, and `docs/architecture.md` lists
them. A bulk query also waits at most half of `read_attempt_timeout_ms`, because its sender would repeat it on another replica.

Three further changes remove work. Server-sent events are cached by last encoding instead of for the newest 16 frames, so subscribers that catch up
together share them. `TCP_NOTSENT_LOWAT` stops a client that never reads after 128 KiB of unsent data instead of megabytes. Up to 64 feed
gateways, instead of 33, share one read of each snapshot page, and they start at most 16 ranges apart, so that few pages wait at the paced shards.
The gain of these three alone was not measured.

## Measurements

Three local machines with 8 shards on 3 cores, `folkring.toml` at scale 0.2. Each cell is the median per-second cleared p99 in ms, and its
ratio to the quiet seconds of the same run. Other work kept the host at a load average near 70, so single seconds vary by a factor of three, and
the budget was probably at its least share. There is one run per column, in the order second, first, third.

| Work | Release 0.1.0 | With the budget | Also with receipts in steps |
|---|---|---|---|
| None | 34 | 19 | 26 |
| One reader of 10,000-receipt pages | 96 (2.8) | 38 (1.9) | 25 (1.0) |
| One reader of 900 offers with 1,024 wants | 383 (11) | 22 (1.1) | 37 (1.5) |
| 30 HTTP snapshots | 140 (4.1) | 28 (1.5) | 37 (1.5) |
| 600 HTTP feeds that never read | 25 (0.7) | 18 (0.9) | 22 (0.9) |
| 30 HTTP feeds resume 200,000 revisions back | 1,581 (46) | 20 (1.0) | 30 (1.2) |
| 500,000 offers expire (`mass-expiry.md`) | 3,195 (93) | 27 (1.4) | 39 (1.5) |

The price is the readers' speed. In 7 s they read 76, 144, 421 and 940 MB, instead of 542, 625, 2,715 and 2,422 MB. The feeds that never read
did not disturb the old release in this run, so it shows nothing about that change.

**Wrong guess.** We expected pacing at the shards to suffice for receipts. But all shards answer one page at once, each with twice its share, and the
gateway's event loop merged that in one turn. A page is now read in steps of 1,024, and a shard returns little more than its share.

**The load was that of the whole host.** A cluster confined to 3 of 32 cores would have taken the other 29 for headroom. We found this by reading
the code. Only the cores in the supervisor's CPU set count now.

One run at scale 0.5 on 12 cores had a median per-second p99 of 44 ms when quiet, 45 ms while 60 fleets downloaded the book, and 43 ms in the 24 s
after a machine was destroyed. The downloads took up to 22 s, which is their deadline plus the wait for a shared revision.

## With `benchmarks/heavy_work.py`

Each cell is the ratio of the median per-second p99 to that of the quiet seconds. The two local runs had 3 cores, scale 0.2 and 500,000 expiring offers,
and a quiet p99 of 46 ms. Other work shared those cores, at load averages near 60 and 100. The run on 100 one-core servers had scale 1, 2 million
expiring offers and a quiet p99 of 33 ms. No history check failed.

| Work | Local, `8d41cbc` | Local, `b7e991f` | 100 servers |
|---|---|---|---|
| Resumed feeds | 1.47 | 1.04 | Skipped, because the import of the offers ended late |
| Stalled feeds | 1.04 | 0.98 | Skipped |
| Receipts | 1.34 | 1.79 | 0.95 |
| Offers with 1,024 wants | 0.90 | 1.36 | 0.97 |
| Snapshots | 1.07 | 3.15, whose cause we did not find | 0.91 |
| Expiry | 1.23 | 9.93, which led to [a smaller window](mass-expiry.md#a-smaller-window) | 1.05, for 63 s |
| Failed attempts | 1 | 12,982, all during the expiry | 0 |

**A single reader is now too slow on one-core servers.** In 9 s it got three pages of 10,000 old receipts, while 8,300 loops cleared per second, so it
could not catch up. A page is ten consecutive steps, each of which can wait for the budget and for the shard's background thread. We did not measure
which of those dominates, or the rate for recent receipts. Three pages of wide offers were 150 MB, which is about what a tenth of a core encodes.

## Not covered

Disk bandwidth is paced only indirectly, through the steps. Flushes, the history's scrub and log catch-up between nodes keep their own rates.

## The rules in detail

This is the behaviour at commit `63c583f4`.

Clearing comes first on every core. Work that can wait proceeds in steps of about a millisecond, and pauses after each step for as long as
the [background budget](../crates/folkring-role/src/background.rs) prescribes. The budget lets such work raise the load of its thread or
machine to 50%, and gives it a tenth of a core at any load. A gateway with several threads for its connections gets both shares for each. While the log is nearly idle, there are no pauses.

| Work | Where it is paced | Why it still finishes in time |
|---|---|---|
| Rebuilds and slot moves | At both replicas, each with a budget that no other work shares | They have no deadline; see [Copies and restarts](../docs/architecture.md#copies-and-restarts). |
| Scans for snapshots, listings and backups | At the replica that is read. Small reads overtake them. | A scan whose revision is getting old gets four times the budget. |
| Encoding large responses | On separate threads of the gateway | The pages of a snapshot whose revision is getting old get four times the budget. |
| Snapshot downloads | At the gateway | The pauses end 20 s after the download began, or sooner for a [part of the book](../docs/clients.md#downloads). |
| Copies for [downloads in pages](../docs/api.md#routes) | At the gateway | The pauses end 20 s after the copy began. |
| Pages of receipts | At the gateway | A page pauses for at most half of the log time that it covers. |
| Feed catch-up | At the gateway | It is never slowed below twice the rate of the log. |
| Reads of the stable log from disk | At the sequencer that replies, and at the log server that adds the bodies | A replica's reads get four times the budget. Hints and other reads that writes wait for are not paced. |
| Merges and checkpoints | At the replica, in proportion to its write rate. After a rebuild they also use the budget. | They have a minimum rate. |
| Expiry | One replica of each shard reports due offers at a [bounded rate](../docs/concepts.md#offers), and waits for the log to close them. | Another replica takes over if the due offers stay open. |

A gateway sends each log entry to its feed subscribers at once. Above a load of 55% it combines the entries of up to 25 ms in one frame.
It wakes eight subscribers at a time, so that a write waits for only a few of their socket writes.

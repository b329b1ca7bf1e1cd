# The independent promise check

## Problem

The simulator, `folkring check` and the integration tests were written together with the product, so they can
share its misreadings. `tools/promise_check` was written from the design, the interface and `docs/`, before its
author had read any server code. It uses HTTP, the command line, signals and the data directories.

## Promises and their rules

| Promise | Rules of the verifier, or tests |
|---|---|
| 1. An acknowledged loop is permanent; any other is whole or absent | `read_matches_book`, `fills_match_book`, `receipt_matches_book` |
| 1. Acknowledged means durable on a majority; an old disk catches up before it answers | `test_durability.py` |
| 2. Quantity, price, lot and minimum hold; a version is spent once | `commit_is_within_limits`, `version_is_spent_once`, `result_matches_book` |
| 3. A snapshot is one revision; versions never go backward | `snapshot_matches_book`, `pages_share_revision`, `read_is_linearizable`, `write_is_linearizable` |
| 4. A cancel is final; cancel-all covers what was acknowledged before it | `closed_offer_is_not_consumed`, `cancel_all_is_complete` |
| 5. An id commits once; a retry returns the original result | `id_commits_once`, `retry_returns_original`, `lookup_matches_result` |
| 5. Nothing is stranded or locked | `write_is_resolved`, `cluster_recovers`; the audit cancels every offer |
| `REJECTED` is final, with a reason and leg that apply; `REFUSED` has no effect | `rejection_is_final`, `rejection_is_justified`, `write_is_linearizable`, `status_matches_outcome` |
| The feed and the receipts are gapless, resumable anywhere and never split a loop | `feed_is_gapless`, `feed_matches_book`, `subscribers_agree`, `receipts_are_gapless` |
| Revisions and feed positions last 60 s, across restarts | `valid_read_is_served`, with positions up to 55 s old |
| A dry run has no effect | `dry_run_matches_book` |
| An offer is closed from `expires_at`, and no earlier; commit times follow revisions | `expiry_is_not_early`, `rejection_is_justified`, `expired_offer_is_not_changed`, `commit_time_is_ordered` |
| Its status follows within 1 s on a healthy cluster | Reported as `longest_expiry_delays_s` |
| The listing of all fills is complete | `all_fills_match_book` |
| A forgotten UUIDv7 is never executed; loops and text ids are kept; an old revision gives 410 | `test_retention.py` |
| gRPC and HTTP share ids; revocation and token expiry end streams; a revocation and `Last-Event-ID` survive a restart; files are private and logs hold no secret; a restore keeps results and refuses old tokens and positions; a full disk accepts only cancels | `test_operations.py` |
| Routes, fields, reasons, id scopes and roles | `test_interface.py` |
| Bad input names its field, restarts nothing and changes nothing | `test_bad_input.py` |

## Method

Five traders, six solvers, two retrying clients, four readers and three subscribers contend for about 40 open
offers. Every attempt and every page goes to a random gateway. One write in ten disconnects after 0.5 ms, so
that its retry, or another body under its id, races with it. Some writes stay unknown until the end.

A final audit repeats every write, cancels what is open, and reads every offer and fill. Every write then has a
final outcome, so the verifier rebuilds the book from the *requests* in revision order, under its own rules. The
feed is checked against that book, whereas `folkring check` starts from the feed.

Local faults follow each other once all nodes are healthy: SIGKILL or SIGSTOP of up to eight nodes, the leader,
the leader with a proxy (from run 16 on), or a machine; SIGSTOP of a proxy or a shard's majority; SIGKILL of all
machines; an emptied, rolled-back or corrupted machine
directory; an outage until replacement; a drain with kills; two-way and one-way partitions; a slow disk; packet
loss; a rolling restart; added machines; and slot moves that continue through later faults. From run 11 on, the
cluster runs with `--fault-injection`, so a killed node loses its unsynced writes. The summary's `timeline` is what
`GET /v1/cluster` reported meanwhile, which shows whether a fault or a move took effect.

`test_verifier.py` seeds 17 violations into a real record, and each is reported under its rule.
`test_time_rules.py` tests each side of `expires_at`.

```sh
python3 -m tools.promise_check --binary target/release/folkring --duration-s 150 --record run.json.gz
python3 -m tools.promise_check --endpoint URL,URL --token-file admin.token --ca-file ca.pem
```

## Runs

The host had 8 cores and a load average of 35 to 100, so no run says anything about latency. *Small* sets
segments and checkpoints to 64 KiB, memtables to 32 KiB, and the conflict window and stale filter to 256 entries.

| Seed | Cluster | Faults | Exchanges | Unknown attempts | Commits (loops) | Violations |
|---|---|---|---|---|---|---|
| 1 | 3 machines, defaults; an operator ended finding 1 | 22 | 45,929 | 3,389 | 4,328 (750) | 0 |
| 2 | 3 machines, small | 41 | 75,923 | 6,727 | 10,328 (2,006) | 0 |
| 3 | 6 machines, small | 32 | 115,375 | 8,898 | 16,029 (3,081) | 0 |
| 4 | 3 machines, small, `replica_log_bytes` 64 KiB | 36 | 54,635 | 5,550 | 7,268 (1,464) | 0 |
| 5 | 20 machines, small | 26 | 75,095 | 5,730 | 10,624 (2,120) | 0 |
| 6 | 3 machines, small, debug build; disk faults, kills and moves | 38 | 60,501 | 7,602 | 7,843 (1,613) | 0 |
| 7 | 3 machines, defaults; both fixes included | 24 | 46,025 | 4,804 | 6,169 (1,190) | 0 |
| 8 | 6 machines, small; both fixes included | 18 | 53,878 | 5,184 | 7,366 (1,390) | 0 |
| 9 | 3 machines, small; debug build of `0512cf5` | 17 | 25,314 | 2,941 | 3,408 (678) | 0 |
| 10 | 3 machines, defaults; leader pauses only | 20 | 20,293 | 426 | 3,148 (694) | 0 |
| 11 | 3 machines, 11 s retention; the rules about time and the link faults from here on | 40 | 105,734 | 7,769 | 15,116 (3,226) | 0 |
| 12 | 6 machines, small, 11 s retention; `80277db` | 32 | 78,575 | 4,436 | 11,414 (2,128) | 0 |
| 13 | 3 machines, overloaded by a window and queues of one request (5,110 refusals); `80277db` | 40 | 96,967 | 5,805 | 13,426 (2,506) | 0 |
| 14 | 6 machines, small, 11 s retention; `2f79c75` | 27 | 111,855 | 6,426 | 16,248 (3,394) | **1** (finding 6) |
| 15 | 3 machines, defaults; `2f79c75` | 32 | 107,526 | 11,362 | 14,177 (2,821) | 0 |
| 16 | 3 machines, defaults; only the three proxy faults; `478b849` | 9 | 14,434 | 262 | 2,324 (434) | 0 |
| 17 | 3 machines, defaults; dev build of `8c4da47` | 41 | 52,725 | 3,999 | 7,489 (1,254) | 0 |
| 18 | 6 machines, small, 11 s retention; the same build | 36 | 54,684 | 4,563 | 7,441 (1,224) | 0 |
| 19 | 20 machines, small, 11 s retention; the same build | 27 | 96,493 | 44,164 (finding 8) | 7,452 (1,323) | 0 |
| Fixed plan | 10 machines in network namespaces, TLS, 15 s retention; `feb8a26`. Three completed slot moves, old and empty disks, SIGKILL of all, a lost machine | 7 | 102,987 | 3,810 | 15,935 (2,875) | 0 |

Run 7 had 5.7 s without a commit during a leader's pause. Not even the clients' 1 s timeouts fired in that
interval, so the harness's own process had stalled; run 10 repeated only that fault.

The harness does not reach the gateway's joining of gRPC messages. So `folkring bench` ran on `8c4da47` for 30 s at scale
0.05 with `--max-batch-size 1`, 32 KiB memtables and four faults: the leader's power loss and partition, a paused machine and
the power loss of all. Two runs of 430,431 requests each had no violation and nothing unverified; both missed the latency
limits. The first, at low priority beside run 19, took 5.25 s to recover from the pause, and the second, without it, 0.25 s.

### Ten real machines

One-core machines with TLS, beside `folkring bench` at scale 0.1, whose own check of 1.6 to 1.8 million requests also passed
each time. The harness ran with `--skip-whole-book`, so only that other check covered the feed and snapshots.

| Code | Faults | Commits (loops) | Violations |
|---|---|---|---|
| Before the cancel-all change | Leader paused; two-way and one-way partition; two disks at 15 IOPS; an emptied storage disk; power loss of all sequencers; a storage machine left off | 5,440 (921) | 0 |
| `0512cf5` | Power loss on all machines at once; both partitions; two slow disks; a storage machine destroyed | 5,179 (804) | 0 |
| `fc3ab08` | The same | 5,380 (858) | 0 |
| `5c1e63b` | Three completed slot moves; two disks at 20 IOPS; both partitions; a sequencer and a storage machine with old disks, and another two with empty ones; the leader's clock 600 s ahead; power loss on all; a storage machine destroyed | 11,121 (1,795) | 0 |
| `1eb6f5e` | The same | 11,360 (1,821) | 0 |
| `8c4da47` | The same, except that two followers' clocks were 600 s ahead in turn, the second while the leader was paused | 12,120 (1,900) | 0 |

A local run of `fc3ab08` with every local fault also passed, with 53,411 exchanges.

## Findings

1. **`cluster stop`, one emptied machine and `cluster start` never served**, and the command printed nothing
   while it waited. Two restarted sequencers are no quorum, yet the interface says that such a machine rejoins by
   itself. Fixed: the stop records each sequencer's files outside the data directories, and an unchanged
   sequencer counts fully. The first idea, to send `accept-surviving-disks` automatically, was dropped: that
   command accepts every running voter, a rolled-back one too. After SIGKILL of all machines there is no record,
   so a lost log still needs the operator, as documented. The harness then runs that command.
2. **An omitted `member_id` or good was accepted as 0**, which created an offer of member 0. Fixed for JSON.
3. **An offer is closed slightly before its expiry commits.** A proposal was rejected with `OFFER_CLOSED` and the
   message "status is EXPIRED" while reads still showed `OPEN`; a cancel in that interval gives `CANCELLED`. The
   verifier first reported this as an unjustified rejection. No promise forbids it, because the status may follow
   within 1 s. The first correction accepted it if the offer had an expiry and never traded afterwards, which
   would also have accepted a rejection long before the expiry. The rule now also requires that `expires_at` had
   passed when the response arrived, within 10 ms locally and `--max-clock-offset-ms` elsewhere.
4. Not changed: `token create` needs `--directory`; a usage error prints no JSON under `--json`; a refused
   `cluster start` leaves its new directory behind; `1000.0` is refused as an integer.
5. **A slot move does not end while faults continue.** A move waits for `revision_retention_ms`, 65 s, and a
   restart of a destination replica appears to start that wait again. On ten machines in network namespaces, with
   three restarts and a replacement, neither of two moves ended in 220 s. So the runs before 11 probably never
   tested a change of owner. With a retention of 15 s, moves took 17 s undisturbed, and 24 and 34 s across a restart.
   `--retention-s` now lets the check run with a short retention.
6. **A loop that was sent 29 ms after an offer's `expires_at` cleared**, during a restart with an empty disk. Its
   `committed_at` was 44 ms before it was sent; for the run's other 3,393 loops that lag was at most 8 ms. The leader
   estimated each other sequencer's clock from that sequencer's last message, so the cluster's time lags by the
   message's delay. Some lag is the price of never expiring on one fast clock. The rule's tolerance was not changed.
7. **One wrong clock could expire offers early.** This was found by reading the change that merged two clock estimators
   into `RemoteClock`; every test passed with it. The estimate kept its previous period however old that was, and two
   followers rarely hear each other between elections. So for 500 ms a new leader used offsets from the last contact. With
   a follower that had been 600 s ahead then, and a leader that was 600 s ahead now, the log time advanced by 599,970 ms,
   which is irreversible. Fixed in `8c4da47`: a long silence discards the estimate. The test is
   `clock_that_was_fast_at_an_earlier_contact_does_not_support_another_fast_clock`.
8. **A fixed list of endpoints becomes stale.** In run 19, after a replacement and a drain, two of the three initial
   gateways refused every connection while all nodes were healthy. The controller can take a gateway's machine for
   another role. No promise forbids that, but an HTTP client must refresh its list from `GET /v1/gateways`, which the
   harness does not do.

The longest time that a read showed an offer `OPEN` after `expires_at` was 0.3 to 0.9 s in runs 11 to 13, and 1.8 s
in a run with a 3 s outage of all machines.

## Review of changed tests

The tests that changed between `395b2c6` and `8c4da47` were compared with their predecessors. Five had become weaker, and were
made strict again:

- The many-clients model allowed a gateway load of 105% instead of 100%. The old model's four tests pass with the new
  selector (with load division and one active gateway), so this hid no regression.
- No test of the benchmark checked when an injected fault starts and ends.
- None required zero missed loops on a reused book.
- `list_files` accepted a missing root directory, so a test with a wrong path would damage or inspect nothing.
- The role driver's test required only in one step that no other role than storage validates.

## Not covered

gRPC under faults, which `folkring bench` checks; a cancel-all of several transactions under faults; `fill_retention_ms`;
key rotation; the limits on connections and streams; and, locally, wrong clocks. `PathDown` and validation through a
storage group relay need relay tiers that these cluster sizes lack, so only the simulator runs them. A read between a commit and its
acknowledgement is not distinguished from a later one.

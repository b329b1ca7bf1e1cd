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

# The second check

## Problem

After `40315b4`, the write path gained a proxy cache, machine logs, joined retries, credits and routine handovers. Log recovery,
a bounded log time, versioned revocation and an archive were added too. This is a model's check of that work: its author wrote none of
that code, but read it in search of schedules, and then wrote the fixes below. [Another model](test-review.md#the-second-review) later reviewed fixes 10 to 15 and the changed tests.

## New promises and their rules

The promises of the first check stay.

| Promise | How the clients and faults reach it | Rules or tests |
|---|---|---|
| An acknowledged write survives although only machine logs have it | All replicas are paused, and then all machines lose power. A machine log is killed, paused, emptied or rolled back alone. | All rules; `test_durability.py` destroys every other copy |
| An id commits once, whatever a proxy's cache has seen | 80% of ids are UUIDv7, some from clocks between an hour behind and three years ahead. All proxies are killed, also while a shard is paused. | `id_commits_once`, `retry_returns_original`, `rejection_is_final` |
| A retry joins only an equal write | Half of the racing retries and changed bodies go to the first attempt's gateway | The same |
| Accepting the surviving disks keeps every acknowledged write, half-applies no loop, and reuses no revision or offer id | Most or all sequencers are emptied under load while storage nodes lag, with and without a restart of the proxies and gateways | All rules, with the exceptions of `log_losses.py`; `log_generation_needs_operator` |
| A write or linearizable read fails once its token's revocation is acknowledged | About every 2 s a token is revoked, and then sends a post, a retry and a read to random gateways | `revoked_token_fails`, `revoked_write_has_no_effect` |
| One wrong clock has no effect. After a step of all clocks, the cluster's time runs at most 10% fast or stands still. | Steps of 10 minutes and of 2 days in each direction, with a change of the leader | The rules about time, widened by exactly that bound |
| Archived history gives the same answers, and an outage only refuses | `--archive` moves all history within seconds, so the audit's retries and listings read it there | All rules |
| A slow machine costs only time | Delays of 10 to 200 ms, and bandwidth limits | All rules |
| The fill stream has no gap or duplicate | Pages from random positions | `fill_stream_is_gapless` |

For a lost log, the verifier ignores the reads, feed events and rejections from 2 s before the outage until 2 s after it, because the
manual lets them show a dropped write. It never ignores a commit, a lookup or a receipt. The summary's `counters` show that the
mechanisms ran. A first version sent ids from fast clocks every 8 s, and a restarted proxy then missed on 94% of its lookups, so that run
tested little of the cache. They now come every 45 s.

## Runs

### Local

The host had 32 cores and a load average of 70 to 170. Every run had all 37 kinds of fault in random order for as long as it lasted,
unless its row names some. *Archive* also means a retention of 11 s.

| Seed | Code | Cluster | Faults | Lost logs | Exchanges | Commits (loops) | Result |
|---|---|---|---|---|---|---|---|
| 31 | `b4e957c` | 3 machines; lost logs only | 9 | 9 | 49,753 | 7,278 (1,611) | Passed, after a fix of the new exceptions |
| 32 | `b4e957c` | 6, archive; caches and machine logs | 24 | 0 | 61,224 | 9,231 (2,027) | Passed |
| 33 | `b4e957c` | 3; clocks and slow machines | 15 | 0 | 55,111 | 8,802 (1,869) | **Finding 9**; passed after the fix |
| 41 | `a0b2fae` | 3 | 46 | 1 | 161,513 | 22,767 (4,600) | Passed |
| 42 | `a0b2fae` | 20, archive | 44 | 1 | 155,935 | 23,876 (4,938) | Passed |
| 43 | `a0b2fae` | 6, archive; lost logs, moves and drains | 27 | 9 | 117,810 | 16,449 (3,501) | **Finding 10**; passed after the fix |
| 51 | `4ebeebf` | 5, small, with a cache of 64 KiB | 39 | 2 | 168,833 | 24,740 (5,183) | Passed |
| 52 | `4ebeebf` | 13 | 39 | 1 | 185,564 | 27,667 (5,827) | Passed |
| 61 | `e80f1bc` | 3, archive | 51 | 1 | 138,458 | 20,470 (4,027) | Passed |
| 62 | `e80f1bc` | 50 | 33 | 1 | 119,936 | 17,469 (3,600) | Passed |
| 63 | `e80f1bc` | 9, with one credit and queues of one request | 34 | 1 | 120,750 | 17,796 (3,508) | Passed |
| 71 | `453ab75` | 3 | 44 | 1 | 150,294 | 21,353 (4,248) | Passed |
| 72 | `453ab75` | 7, archive, no id filters | 39 | 1 | 134,042 | 20,409 (4,028) | Passed |
| 73 | `453ab75` | 30 | 43 | 1 | 161,391 | 23,615 (4,753) | Passed only with the relaxed rule below |

### Thirty real machines

Thirty one-core servers ran `a5ec1f6`, which has all the fixes below, with TLS. Ten generators applied `folkring.toml` at scale 1 with 300
feeds, and the recorder ran beside them with `--skip-whole-book`. Each power loss dropped the unsynced writes of all servers at once.

| | Run A | Run B |
|---|---|---|
| Layout | The default, with one storage group. An archive in MinIO, and 128 MiB of local history. | Two storage groups, fed by followers |
| Faults | A slot move; all proxies killed; an emptied machine log; a paused leader; delay and a bandwidth limit; both partitions; a slow disk; an archive outage; all clocks 600 s ahead; a drain; two power losses, one with two old disks; an emptied storage machine | All proxies killed; a power loss; a second one, with all five sequencers' logs deleted and `accept-surviving-disks` |
| Pause after a power loss | 37 and 40 s | 6.4 s after the first |
| The benchmark's check | No violation in 26,720,751 requests with 1,236,027 loops. 3,896,519 requests stayed unresolved, and **not every generator could download the final book.** | No violation and nothing unverified in 11,181,162 requests with 442,783 loops. The benchmark run around the lost log was not checked. |
| The recorder | **Failed `cluster_recovers`** after 2,988 commits (241 loops); see finding 16 | Passed. Only its verdict was retrieved, not its counts. |

The verifier learns from the audit's reads which offers a cancel-all closed. Run A lacks those reads, so it also reported 575 mismatches. All
of them disappear if the closures are inferred from the acknowledged cancel-alls and the results of writes. That is weaker evidence than a complete audit,
although every write was retried after the faults and returned its original result.

### Simulator

With the protocol of `453ab75`, **1 of 27,879 seeds failed** (finding 16), and none of 40 with `--machines 450`. The goal was 100,000, but the
shared host gave 5 to 30 seeds per second. Each round of two minutes began at the next multiple of 100,000, from 22,300,000 on.

## Findings

No finding lost an acknowledged write or broke one of the five promises.

| | Found by | Fault | Fix and test |
|---|---|---|---|
| 9 | `commit_time_is_ordered` | The 10% that a sequencer's clock had gained in earlier forward steps added up, and took effect at once with the next step. Offers expired up to 0.3 s earlier than documented, without a bound. | The gain ends when the clock is corrected; the unit test of `BoundedClock` |
| 10 | The audit | Sixteen readers of archived fills got no answer for 120 s. Each reply took over 400 ms, by when the gateway had repeated the query under a new tag. | A repeated query keeps its tag, and a replica runs it once; `reply_that_arrives_after_the_read_was_repeated_on_another_replica_completes_it` |
| 11 | 28 of 5,653 seeds, and a local power loss under load | A new leader with a backlog and no result divided zero by zero, and panicked | `new_leader_with_a_backlog_and_no_result_grants_the_minimum` |
| 12 | 2 seeds | After one old failure of its standby, a client sent every retry to a gateway that was cut off, for all 30 s | The failure counts for 1 s, and the fourth failure of a write draws another standby; `lone_write_finds_the_only_gateway_that_does_not_refuse_it` |
| 13 | 2 seeds | `accept-surviving-disks` refused, because it could not tell whether an entry of a machine log had committed. A replica or a restarted sequencer was ahead of it. | It also uses the replicas' recent positions and the retained slices; two scenarios in `surviving_disks.rs` |
| 14 | 1 seed | On a slow disk, repeated validations kept the probes of the id index queued beyond their timeout, and no write with a text id committed for 30 s | Behind a probe that is 50 ms late, an id is loaded and cached instead; `no_probe_starts_behind_a_late_one` |
| 15 | 1 seed | A follower panicked when it extended its uncommitted tail after a snapshot | The tail is dropped; the unit test of `Tail` |

Findings 14 and 15 have only unit tests, besides their seeds.

### Faults of the tests themselves

- **Fixed seed 67** reported an acknowledgement before a durable majority at `32f6590`. Promise 1 held: two machine logs had synced revision
  174 before 170 was acknowledged. The simulator expanded short reports with one table for all links, so a full report to a peer hid the
  next short ones to the leader. `092b628` had only changed the schedule. With one table per recipient and no other change, the seed passes
  at `32f6590`. The check then still failed 7 of 100 seeds if a machine log reports before its sync, and 85 if one replica suffices.
- Three seeds reported that a machine log had lost a revision. In the one that we traced, it had passed on a replica's report of empty
  slices, which nobody stores. The check now covers what a machine log adds to that report, and the replica's own check covers the rest.
- `rejection_is_justified` reported two proposals of run 73 that got `QUANTITY_EXCEEDED` where it expected `STALE_VERSION`. In the one that we
  traced, an edit had been acknowledged 1.2 ms before the proposal was sent, and the proxy's cache lacked it. The rejection was right and final,
  and its reason held for the named version, but its `current_version` was outdated. Avoiding that would cost every rejection a round trip
  to the leader. The manual now says so, and **the rule was relaxed**: for a stale leg, it accepts a reason that holds at `current_version`.
  A [later review](test-review.md#the-relaxed-rule-for-rejections-was-too-weak) refuted that cost, fixed the proxy and restored the rule.
- One seed polled its replicas too rarely to finish a long search of the archive.
- `test_loop_is_not_acknowledged_without_majority_of_replicas` had failed since the machine log, which counts for a paused replica. It now
  pauses both.

### Not fixed

Findings 16 and 17 came after the last change of the servers. [Finding 16](archive-reads.md) and
[seed 21,200,400](log-recovery.md#a-shard-that-has-stored-nothing-yet) were fixed later.

- **16. Concurrent reads of the archive can starve each other.** In run A, the audit's sixteen threads got almost no answer for 120 s to reads
  of 100 closed offers, of receipts and of fills. That began while eight replicas were being copied, and seven of eight attempts gave up after 1 s.
  In seed 22,901,016, retries of archived writes got no result for 30 s on a healthy cluster. The probable cause is in `shard/archive`, but was not
  confirmed: a replica runs one read at a time, queues 32 even if their clients have left, and keeps the progress of only 64 unfinished searches.
  With the fix of finding 10, sixteen local readers together still got only about 2.5 pages of fills per second.
- **17. With one storage group at scale 1, a replica took 33 s to open after a power loss.** `faults.toml` allows 30 s. That is also longer than the
  controller waits, so it began to replace all six replicas. Those copies and the emptied machine's restarted up to 38 times while snapshots saturated
  their two sources. The cluster was healthy about four minutes later, after the load had ended.
- **Seed 21,200,400 at `4ebeebf`.** All machines lost power 0.35 s after a cluster's creation, and one sequencer lost its log. One shard
  had not stored anything yet, and a machine log had entries beyond both other logs. `accept-surviving-disks` cannot tell that shard from one
  that lost all three disks, so it refuses and changes nothing. Each way around this that we considered could silently lose a write.
- `folkring bench` did not record the feed of a new log generation, so it reported later writes as unverified. That is [fixed](history-checker.md#a-new-log-generation).

# The third check

## Problem

After `8d41cbc`, the servers gained storage relays, a repaired chain, the deposition of a leader, and new ways to copy a replica, to restart it, to read the
archive and to download the book. A model that had written none of that read most of those changes in search of schedules, and repeated the check.
It also wrote the two fixes below, which nobody else has reviewed.

## New promises and their rules

| Promise | Rules or tests |
|---|---|
| A rejection's reason held at some time between the first attempt and the response | `rejection_is_justified`, which is [strict again](test-review.md#the-relaxed-rule-for-rejections-was-too-weak) |
| `current_version` and `remaining_quantity` are the state that caused the rejection | `rejection_state_matches_book` |
| Linearizable reads are right from the first acknowledgement in a new log generation on | The rules for reads, with a narrower exception in `log_losses.py` |
| A download in parts is one snapshot | Only the check of `folkring bench` and the API tests, because the recorder does not use gRPC |

The summary's counters now also show depositions, the chain and its repairs, evictions to the archive and copied runs.

## Local runs

Each run had all 37 kinds of fault unless its row says otherwise. The host had 32 cores, which other builds shared.

| Seed | Code | Cluster | Faults | Lost logs | Exchanges | Commits (loops) | Result |
|---|---|---|---|---|---|---|---|
| 81 | `9132243` | 7 machines, archive | 51 | 2 | 160,188 | 23,376 (4,380) | Passed |
| 82 | `9132243` | 6, memtables of 8 KiB; disk faults, kills, moves and lost logs | | 6 | 176,183 | 34,522 (7,161) | No verdict; see finding 20 |
| 82 | `9132243` | The same, after the fix of the harness | 70 | 7 | 167,597 | 22,263 (4,230) | Passed, with 9,748 copied runs |
| 91 | `a7cf4d8` | 3 | 53 | 1 | 144,586 | 21,004 (4,026) | Passed |
| 92 | `a7cf4d8` | 7, archive | 57 | 1 | 159,176 | 24,258 (4,615) | Passed |
| 93 | `a7cf4d8` | 30, memtables of 8 KiB | 48 | 2 | 182,222 | 26,926 (5,251) | Passed, with depositions |

The harness's clusters have no storage relays. So two clusters from `cluster init` also ran `1a4822c` on loopback addresses, with TLS, MinIO, the single chain and
`folkring bench` at scale 0.01. One had the default layout of 51 machines. The other had 60 machines, four storage groups and two levels of storage relays.
Each got slot moves, a drain, old and empty disks, an archive outage and two kills of all machines, and the second also lost all sequencers' logs.
Neither the recorder (124,613 exchanges) nor the benchmark's check (476,459 requests) found a violation.

## Findings

| | Found by | Fault | Fix and test |
|---|---|---|---|
| 18 | The restored rule | A lagging cache rejected a proposal for a reason that an acknowledged edit had removed | See the [review](test-review.md#the-relaxed-rule-for-rejections-was-too-weak) |
| 19 | Reading | **A moving slot kept writes that a recovery had dropped.** Its destinations lagged behind the log, and copied the slot from the only replica that had some unacknowledged fills. That replica then failed, and `accept-surviving-disks` dropped the fills. The jump of the revision made the copy look current. The clients' retries did not fit it, so all three replicas of the destination shard stayed in quarantine. | A replica copies no revision that it has not applied itself, and a new generation aborts the current step; `dropped_write_is_not_kept_by_the_copy_of_a_moving_slot` |
| 20 | Run 82 | The harness took a rebuild of 7 s for a lost log, and repeated `accept-surviving-disks` although a leader existed. It then omitted the audit, so the verifier reported thousands of mismatches with its incomplete book. | The harness accepts that refusal, and audits after any failed fault |

For finding 19, discarding the copied offers at the new generation is not enough, because copied history stays. Without the wait before copying runs,
the test lists six fills where three have committed. No random seed is known to have reached this schedule.

## Two clusters of real machines

Commit 821e3bb ran at scale 1 with an archive in MinIO, the benchmark and the recorder. The faults were killed and paused nodes, slow links and disks, partitions, clock steps of 600 s, old and
empty disks, an outage of the archive, slot moves, and two power losses on all servers. **The check failed.** No node panicked.

| Cluster | Result |
|---|---|
| 51 servers with the default layout | The recorder's audit of 28,579 exchanges was complete and had no violation, and neither had the benchmark's history. The longest pause in commits was 25 s. Three of nine generators could not download the final book, so their part of it is unverified. |
| 60 servers with storage relays and the single chain; the second power loss also deleted all five logs | `accept-surviving-disks` refused 23 times, because a surviving loop depended on a post that no disk had. The cluster never resumed. The audit is therefore incomplete, and the mismatches that the recorder reports are neither confirmed nor refuted. |

The refusal is the documented one, but it leaves only a backup. It needs at least two storage groups, and the loss of all logs together with a power loss under load. Preventing it would
mean spending only durable versions, or storing more in each slice.

The downloads probably waited behind the audit's reads of history. In that commit a replica started no query while four were reading its disk, although a scan of open offers reads only memory.

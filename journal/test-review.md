# Review of the changed tests

## Problem

The new write path and layout changed or removed about a hundred tests of release 0.1.0. An author who adapts a test to a
change can also weaken it without noticing. So a model that had written none of those changes compared every test function,
helper and simulator check with commit `40315b4`. Where a test had become weaker, it restored the old condition and ran it.
The verdicts are that model's. Changes that only follow a signature, or only add assertions, are omitted.

## Defects that the review found

**Clients overloaded one gateway after another.** The deleted selection tests modelled queues at the gateways, and their
replacement did not. With queues restored, the new selector failed four old limits. The model has 96 clients and 16 gateways. Each
cell is the range of three or four seeds (`cargo test -p folkring-client-core --test many_clients` runs seed 1).

| Selector | Late batches with one slow gateway, 55% load | Late batches after a disturbance, 90% load | Moves in that run | Even afterwards |
|---|---|---|---|---|
| Never moves | | 59,000 | 0 | Yes |
| As reviewed | 0.41-0.70% | 79,000-93,000 | 476-542 | No |
| A displaced client tries its assigned gateway first | 0.20-0.70% | 52,000-69,000 | 288-365 | Yes |
| Also: nobody leaves a gateway whose latency is falling | 0.39-1.18% | 33,000-42,000 | 140-182 | Yes |
| Also: no early trial after a move (chosen) | 0.19-0.35% | 32,000-43,000 | 131-196 | Yes |
| Also: leave with probability 1/2 | 0.33-0.62% | 28,000-35,000 | 90-110 | Yes |

One old limit is not restored. At 90% load, fewer than half of the clients used to depart, which is 96 moves with their returns.
The test allows 192, because the only variant near 96 broke the limit of 0.5% late batches, which users notice.

**A gateway without a write cost an extra log entry.** Its proxy waited half a tick for it, and so did the leader for that proxy,
which then often came too late. At a quarter of the planned load the leader had 4,386 messages/s. A gateway now sends one empty
batch in such a tick, and the leader has 3,855. The first guess was wrong: a barrier never again waited for a source that had once been
late. That was a defect too and is fixed, but it changed nothing in this scenario.

**A stall looked like an overload.** The burst after a stall of the leader's connections counted as a higher load, and an
overloaded leader does not hand over. The throughput is now averaged from before the stall. The first form of that fix
divided by zero on a leader without any result, which the fixed seeds detected.

**Local clusters could draw the same port** while they wrote their files. Ports are now reserved from their allocation on.

## Tests that had become weaker

| Test | What was lost | Now |
|---|---|---|
| Selection tests and `many_clients.rs` | Gateway queues, a saturated leader, added gateways | Five tests with the old limits, except as above |
| `dead_sequencer_storage_relay_and_proxy_machines_are_replaced` | Its cluster had no relay machine, so it stopped a gateway | 28 machines, selected by role |
| `traffic_is_bounded_on_a_hundred_machines` | Its 10 ms tick gave half of the real message rate | 5 ms: the leader has 3,780 of 4,000 messages/s |
| `fan_out_does_not_grow_with_the_cluster` | 9 subscribers for all sequencers became 18 for each follower | 9 in all from 50 machines on. Smaller clusters have no relays, and allow 9 each. |
| Both brief outages of a zone | Any number of maps and slot moves passed | Machines, shards and slots stay. The controller's model has exactly two new maps. |
| `shard_without_a_majority_refuses_only_its_own_writes` | The write at once after the failure | Restored, with the machine logs stopped too. The delayed write is a second test. |
| `outage_longer_than_its_deadline_fails_the_run` | The workload with retries | Both run. With retries, the last 250 ms clear afterwards, so 1,750 ms is correct too. |
| `operator_accepts_the_surviving_disks_without_a_leader` | One or two erased disks | A simulator scenario, because the command now needs shards |
| `validate_checks` | 10 attempts became 30 for each 32 checks | 10, unless the shard has an archive |
| `handover_pauses_clearing_for_a_few_round_trips` | The 40 ms counted from the slow leader's latency instead of the quiet one | 20 ms; the pause is 12 ms |
| Slow routes, query parameters, two history lookups | An earlier input, or the comparison of the value | Restored, and passing without a change |

## Tests that are as strict

| Test | Reason |
|---|---|
| Other uses of `BudgetRun` | 10 and 14 ms are the release's ticks, and a long tick is the harder case for a latency limit. The CPU model cannot replace them: it charges only received messages, and at 100 and 200 us each the tick was 10.6 and 3.9 ms after 6 s. |
| `durable_report_of_a_lost_disk`, `failed_fsync_stops`, `duplicate_and_lookup`, `block_log`, the promise check's missing majority | The machine log is now part of a replica's durable state, so the fault must include it. |
| `verify_acknowledgement`, and its change for seed 67 | A machine log's report counts only on the committed log, and is checked at each restart. One that repeats the replica's own report is checked against the replica. |
| `verify_expiries`, `verify_history` | They allow more only after a clock step or a dropped write, which are new faults, and only what the guarantees state. |
| `accept_disks_during_replacement` | It now also requires the command to succeed. |
| `command_is_refused_if_a_later_term` | Its extra entries make the write undecidable, which is the case that it tests. |
| `rebuilds_after_a_corrupt_or_lost_checkpoint`, `stalled_disk_read`, `empty_slice_is_durable` | The added steps establish the old precondition, and the assertions are unchanged. |
| `verdicts_wait_for_a_majority`, `fenced_shard_refuses` | Verdicts are held for a tick, so the tick takes the value of the removed timeout. |
| Two `retries` scenarios with text ids | They always had text ids. Only a new fourth seed has others. |
| `pacing.rs` | The gather timeout is 4 ms instead of 3, and the times are still exact. `clock.rs` tests the derived length. |
| Growth tests, relay scenarios, sizes of random clusters | The sizes and relays are those of the new layout, with the same limits. Random runs keep their seeds and required branches. They no longer include nine storage groups, which `log_distribution.rs` covers. |
| `gateways_resend_nothing_during_an_election` | Its lower bound is the election timeout. The failover limit fell from 600 to 450 ms. |
| The admission window's five tests | `overload.rs` has lasting overload, a longer path, bursts and an election on the real roles, and `flow/controller.rs` has saturated shards. Its throughput limit is about 75% of the capacity, where the window's isolated model required 90%. Repeated stalls have no throughput test. |
| Contended leaders and proxies | They have the same assertions with the new signals, delay and load. |
| `limits_reads_to_role_and_member` | A solver may read `/metrics/cluster`, and `health.rs` checks that it sees only its own fleet. |
| The id quota, the stream pacer, the transfer pause, pinned replicas | The mechanisms are gone, and their successors have tests. |

# The second review

The first review and the second promise check ended with changes to checks that only their authors had read. Another model, which had
written none of that code, compared each with the five promises and with the manual of `40315b4`. The verdicts are that model's.

## The relaxed rule for rejections was too weak

`rejection_is_justified` had been relaxed to accept a reason that held only at an outdated `current_version`. A trader could then raise an
offer's quantity, receive the acknowledgement, and still see a later proposal fail with `QUANTITY_EXCEEDED` and the old remainder. The manual
promises linearizable writes, and that reason applied at no time during the request. Release 0.1.0 has the same code, but only a lagging replica
could trigger it there. A proxy's cache usually lags by about a tick.

The relaxation had assumed that every rejection would need a round trip to the leader. That was wrong, because a stale or closed offer
stays so. Only the reasons that an edit can remove need a current state, and they are rare:

| Run on 100 servers at scale 1 | Rejections | Quantity | Price or goods |
|---|---|---|---|
| `EXACT` | 6,377,000 | 2,249 (0.04%) | 4,513 (0.07%) |
| `SAME_TERMS` | 1,371,000 | 66,360 (4.8%) | 2,351 (0.17%) |

The proxy now leaves a quantity, lot or minimum to the certifier, which sees the newest state. The certifier knows no prices or goods, so for
those the proxy reads the leader's revision and validates again, as for a dry run. Doing that for quantities too would have been simpler, but
would give one rejection in twenty a second validation under `SAME_TERMS`.

The strict rule is restored. With it, one of two 200 s runs of `8d41cbc` reported the fault again. The tests of the fix are
`lagging_cache_gives_no_reason_that_an_acknowledged_edit_has_removed`, which fails without it, and a unit test of the proxy's decision.
Every simulated run now checks the reported state too, although 120 random seeds did not reach the fault without the fix. The reviewer wrote this fix.

With `STALE_VERSION`, `current_version` can still be older than the newest version. That is as in release 0.1.0, whose manual defines it as the
state that caused the rejection. No rule had checked even that, so `rejection_state_matches_book` now does.

## Other changes up to `8d41cbc`

| Change | Verdict |
|---|---|
| 192 instead of 96 moves of clients at 90% load | **As strict.** The old model had 350 clients on 389 gateways, so its 90% was a total load of 81%. The disturbance leaves 85% of the capacity, so the new 90% is an overload that the old test never had. The test now also runs at 72 and 81%, where the old limit holds. |
| 75% instead of 90% of the capacity in an overload, and no test of repeated stalls | **Weaker, and only partly restored.** An overloaded leader must reach 90% again, and repeated stalls have their old limit. Overloaded proxies and bulk loads must reach 85%. They reach 88 to 89% in the worst cases, and a longer queue would break the limit for cancels. The old limit came from an isolated model; in this one, the old window [reached about 80%](flow-control.md). |
| The exceptions for a lost log | **Weaker than the manual**, in two ways. They ignored linearizable reads for 2 s after the recovery, which are now checked. They also ignore reads just before the loss, which is necessary, because a read can show a committed write before its acknowledgement. The manual named only the feed, and now names reads too. |
| A replica's final query is repeated eight times | As strict. Only a missing answer is repeated, and any wrong answer still fails. |
| A machine log is held only to what it adds to a replica's report | As strict. The replica's own check covers every revision up to its report. |
| The tests of disk metrics and of an archived backup wait for their precondition | As strict. The compared values are unchanged. |
| The archive outage uses a proposal that was never retried | As strict. It now also checks that proposal's result after the outage. |
| The role driver's test has a fixed tick and a 2 s election timeout | Acceptable. It tests a measuring tool, and injects no fault. |
| A slow leader does not count among slow voters | Stricter, since the test now also makes the leader slow. |
| The fixes of findings 10 to 15 of the promise check | No fault found by reading. The recovery's new evidence consists only of committed positions, which it compares by hash. |

## Three changes of archive tests

A later reviewer found the first and the last as strict as before, and the next section has the verdict on the second.

| Test | Change |
|---|---|
| `history_in_a_directory` and `history_in_minio` | The cache of blocks answered a repeated read during the outage, where the test expects a refusal. The outage now precedes the first comparison of the answers. The assertions are unchanged. |
| `validate_checks` of the shard tests | With an archive, it sends all checks at once with 10 attempts, instead of 32 at a time with 30. It lets the archive's jobs end between attempts. |
| `archive_loop` of the scenarios | It forces a checkpoint after the loop, because a restart could otherwise replay the loop from the log. The assertions are unchanged. |

## Changes from `8d41cbc` to `ffe81e9`

The reviewer read the changes that removed or altered a line of a test or of the simulator, and found no limit that is looser than at `8d41cbc`.

| Change | Verdict |
|---|---|
| The test that no archived history is copied counts entries instead of bytes | As strict. The ratio is the same, and entries are what it is about. |
| `validate_checks` waits for the archive's reads, and makes 10 attempts instead of 30 | As strict. |
| A zone's brief outage causes three new maps instead of two | Acceptable. The count is still exact, and no node moves. |
| The layouts of scale 1 have two storage groups | The counts are still exact, and follow the changed capacity model. |
| The failed follower's test plans for scale 3 | As strict. At a higher load the follower would have only one subscriber. |
| A simulated link keeps a backlog of 4 s instead of 1.5 s, for each peer | Neither weaker nor stricter. Messages can be older, but one peer's backlog delays the others less. |
| The feed's delay monitor has new tests | It is a new mechanism. The tests still require a prompt response to a lag, and none to isolated stalls. |
| The slow-machine scenarios count elections instead of handovers | Stricter, since any change of leader now counts. |
| The replicas' backlog in the credit model may reach 80,000 | Stricter than the earlier 100,000. It was 75,000 for a few commits. |
| The checker continues in a new log generation | Stricter, since it verified nothing there before. With several generators, an offer that is missing at the generation's start is unverified and not a violation. |

## Changes after release 0.2.0

Two reviewers (models) read the unreviewed fixes `6c31b81`, `6547404`, `71b2a50`, `ab9de59`, `abd4a20`, `39269de` and `705ef06`, and each test line that was altered from `adb3332` to `718a37c`. They ran nothing.

| Change | Verdict |
|---|---|
| `6547404`, a time that occurs twice | It was incomplete, because it saw a rewind only through the times of transactions. |
| `6c31b81`, epoch generations | A later restore could still get lower revisions. |
| The other five fixes | They had no defect. `39269de` and the edit path of `ab9de59` have no test. |
| The tests of a lost relay tier, an unreachable witness, an unreadable sector, a rewind and a listing with expired loops | Each had lost a case, an assertion or its timing. The rewind test had hidden a closed offer that stayed readable past its retention. That is fixed, and the tests are restored. |
| 50,000 revoked subjects | An expected failure became a test of the refusal, so this is [a retained limit](bugs/revoked-subject-limit.md) and no fix. |
| All others | They are as strict, or the old test was wrong. |

The fault scenarios that `0d25e41` had moved to 60 machines have 100 again, except one case of a leader with a saturated link, which fails there. Overloaded proxies
still miss the original 90% of the capacity and the recovery within a second. Bulk loads reach 90% at round trips of 0 and 60 ms, but 89% at 20 ms. Later changes of [the shedding](bugs/shedding-after-a-handover.md) and of
[the batches](bugs/one-batch-of-credits.md) restored all four limits.

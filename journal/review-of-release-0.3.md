# A review of the changes since the first build

A model that had written none of them read the changes from `63c583f4` to `0975f336`. It had three questions. Can a change of the server lose data, give a wrong answer, stall for good or break a rollback? Is each changed test as strict
as before? Does each known issue have a test? The verdicts are that model's.

It found no defect in the server. Three checks had become weaker than they needed to be and are repaired, and three guards had no test.

## The server

| Change | Why it holds |
|---|---|
| The leader's queue of batches | A wait in the queue is like a delay in the network, because the term, the map, the horizon and the duplicate filter are all read when a batch leaves it. A hedge gets the first copy's refusal. The first build already handles that refusal. Refusals cost no share of a poll, so the queue holds at most a quarter of `certify_timeout_ms` of input. |
| The backlog's window | It never falls below its first size, each request keeps its deadline, and a congestion's limit expires after 2 s. |
| The suspension's cancel | Its messages need `Since<2>`. It begins with a read, which the leader refuses under an older map, so a proxy cannot mistake a missing suspension for a resume. A batch carries the map under which it was opened, so a cancel cannot follow a resume. |
| The restart lease, the log with controls, the shorter outcomes | Each needs `Since<2>`. A backup takes its format from the cluster's version, and not from its own build. The golden files of version 1 are unchanged. |
| The decoders of submissions and responses | The formats are unchanged, and a length cannot exceed the remaining bytes. The sender repeats what was dropped. |
| Credits, admission, routes, clocks, status and the pacing of unary writes | Each is a decision of one node, and none changes how an entry is applied. |
| The end of a refill | Any leader's bound was already accepted as the first one, so the lowest of them is as safe. |
| The saved history at a replica's start | The new rule only discards that file in more cases, and the replay then rebuilds it. |
| The expiry of a revision | It needs two replicas of one shard, so one dead replica delays no answer further. |
| The estimated capacity | Only `cluster init` prints it. |
| The import after a refusal | A row whose search for an earlier import was refused is not written, and any refusal gives exit status 1. A sync that replaces an offer cancels the old one even if a quota then refuses the new one, and reports only the refusal. |

## Attempts to break it

The queue rarely fills in the simulator, so two scratch builds of `a18312b6` forced it. The first takes one batch per poll. The second takes one message per 3 ms, and refuses a batch after a hundredth of `certify_timeout_ms`.

| Build | Run | Result |
|---|---|---|
| One per poll | 300 seeds from 700,000 | No failure |
| One per poll | 548 scenarios | Seven missed a limit or a precondition; see below |
| One per 3 ms | 300 seeds from 710,000, with 25,987 refused batches | No failure |
| One per 3 ms | Real processes at scale 0.1, inline and wide, each with four pauses of the leader: 1.7 million requests and 47,853 refused batches | No violation and no failed request |
| One per 3 ms | `check_rolling_upgrade` from the first build, on five machines with two stripes | No violation |
| `39ecf17f` | The first build's own `check_rolling_upgrade`, whose load uses the old client | No violation and no failed request |
| `b5c5b670` | Suspensions of 1,200 offers through each gateway, also in a halt, and resumes that race them: with mixed builds, before the finalization, and after it | No gateway of the new build closed an offer that followed the resume. Each of the first build did, which is the old bug. |
| `b5c5b670` | A gateway's machine is killed during a suspension of 4,000 offers | The cluster completed it |
| `b5c5b670` | Imports and syncs of 650 rows, with one member suspended and one beyond its quota, and again without the controls | 500 rows were refused each time. Afterwards, each row had exactly one open offer. |

*Wrong guess:* that the queue caused the seven misses. It only shifts the random stream. With the unchanged server and four other seeds, six of the seven miss too. None of the misses is a violation of a promise.
These scenarios therefore show their limit for one seed, and not for most. The other scenarios were not run with other seeds.

| Scenario | Misses in four other seeds | What was missed |
|---|---|---|
| `hints_that_take_a_second_to_arrive_do_not_saturate_the_link` | 3 | Its precondition, that the new leader sends the hints |
| `large_cluster_recovers_from_the_loss_of_its_leader_and_every_twentieth_machine` | 2 | The limit of the pause or of the recovery |
| `only_the_children_of_a_slow_relay_leave_it` | 2 | A limit for one level of relays |
| `slow_proxy_is_bypassed` | 1 | With 30% of the bandwidth, the p99 was still 171 ms in the third second |
| `clients_leave_a_gateway_that_loses_a_third_of_its_time` | 1 | The limit of the p99, which went from 24 to 33 ms |
| `traffic_is_bounded_on_a_hundred_machines` | 1 | The budget of traffic |
| `no_write_needs_a_retry_while_a_slot_move_saturates_the_replicas` | 0 | With the forced queue, its precondition |

## The guards

| Removed guard | Tests that fail |
|---|---|
| The share of a poll | All three in `sequencer/intake.rs` |
| The refusal of an overdue batch | `batch_that_waits_for_a_quarter_of_its_timeout_...` |
| A queue counts as a load of 100% | `queue_of_more_than_30_ms_...`, which is new |
| The window does not grow under a limit | `window_grows_with_completed_requests_unless_...`, which is new |
| The window starts again | `window_starts_again_when_a_request_returns_unanswered_...`, which is new |

The simulator's model of a busy node queues messages *before* the node. So no overload scenario shows what the leader's own queue gains, including the expected failure at a fifth of the capacity.

## Changed tests

| Change | Verdict |
|---|---|
| A replica that starts in a log generation which the reference log has not entered was not checked | **Weaker; repaired.** It must now have what the recovery kept for its shard. Seed 200001816, the reason for the exception, fails at `63c583f4` and passes there with the narrower rule. With 20 revisions withheld from such replicas, 2 of 100 seeds fail. |
| The simulated operator lifted a suspension at once under cluster version 1, so a third of the seeds began without that check | **Weaker; repaired.** It sends the first build's cancel-all again. 199 seeds with mixed versions and 294 periods of controls pass. |
| `check_upgrade` no longer ran the `cluster start` of 0.1.0 on upgraded files | **Weaker; repaired.** It runs both commands. |
| `check_rolling_upgrade` takes its load from the new binary, and allows a step 600 s instead of 120 | Weaker for old clients, which lack `--stop-file`. The run above covers them once. The limits on gaps and failures are unchanged. |
| A replica that gave up its files for a rebuild counts as damaged | Weaker for that replica from then on, like any damaged disk. Accepted: the old check was wrong, and none of 300 seeds reaches the case. |
| The model charges the leader only for the first copy of a batch | More lenient, and true of the real leader. All 91 overload scenarios also pass with the old model. |
| A later page of a listing may expire in the promise check | The old check was wrong. The new one has the rule of every other read at a revision. |
| A client with only explicit endpoints reports an error, which had been an expected failure | The behaviour is unchanged, so this is no fix. The README now lists it as a limit. |
| The fixed seeds need each branch in 1% of the seeds | Stricter |
| The checker's `suspension_cancel` | It explains a cancel only until the resume. The quarter of suspensions that race their resume have no period to check. |
| The failure that ended a write; logged rejections in the model of keys | As strict. Both had read the wrong record. |
| A proposal's wait in the intake: 300 ms instead of 200 | It follows the new rule, and a new test keeps the old limit for an overload. |
| The slow clock's expected failure became four passing cases and a narrower one | Stricter |
| The suspension's expected failure, and that of the rebuilt replica, became passing tests | Stricter |
| The backup's format and log, the decoders, the script of the golden files, Python's errors, a longer stall in `lost_caches.rs`, and extracted helpers | As strict or stricter |

All 548 scenarios pass with the repairs. The restart lease and the clock rules were read, but not tried beyond their own tests and the random seeds.

## Known issues

The README has 11 rows, and the project has 18 tests whose names begin with `known_issue_`. Each row has a test, and each test has a row. The rewinds in old logs had only a line among the limits, and are now in the row "Old archives".

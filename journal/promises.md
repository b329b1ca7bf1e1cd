# The promises of release 0.3.0, and what checks each

A model that wrote none of the product made this list from the brief and the manual. A source is a page of `docs/`. [The release's check](check-of-release-0.3.md) has the runs.

| Kind of check | Meaning |
|---|---|
| **R** `rule` | A rule of `tools/promise_check`, applied to its own HTTP clients under faults |
| **H** `Kind` | A violation that `folkring check` finds in the benchmark's gRPC history, under the same faults |
| **B** `file` | A black-box test in `tools/promise_check/tests`, mostly without faults |
| **T** `name` | Only the product's own tests: `api/` and `cluster/` are in `crates/folkring/tests`, and `sim/` is `crates/folkring-sim/tests/scenarios`. They were matched by name, not read. |

## The brief

| | Promise | Check |
|---|---|---|
| 1 | A loop is acknowledged only when a majority of each touched shard has it on disk. | **B** `test_durability`. Under load only its consequence is visible, which is 2. |
| 2 | An acknowledged loop keeps all its legs. | **R** `read_matches_book`, `fills_match_book`, `retry_returns_original`; **H** `LostWrite` |
| 3 | Any other loop is whole or absent, also under a partition or overload. | **R** `write_is_resolved`, `read_matches_book`; **H** `Atomicity` |
| 4 | No fill exceeds the quantity or the price limit of its version. | **R** `commit_is_within_limits`; **H** `QuantityExceeded`, `PriceLimitExceeded` |
| 5 | Two loops never spend one offer version. The optional `SAME_TERMS` lets a loop follow later fills. | **R** `version_is_spent_once`; **H** `VersionSpentTwice` |
| 6 | A snapshot has all of a loop or none. | **R** `snapshot_matches_book`, `pages_share_revision`; **H** `InconsistentRead` |
| 7 | Versions never go backward. A rejection's `current_version` may be old, and a restore starts from an earlier book. | **R** `read_is_linearizable`; **H** `VersionRegression`, `RealTimeOrder` |
| 8 | No loop consumes an offer after its acknowledged cancel. | **R** `closed_offer_is_not_consumed`; **H** `CancelIgnored` |
| 9 | A proposal id commits at most once, per token subject. | **R** `id_commits_once`, `lookup_matches_result`; **H** `DuplicateCommit` |
| 10 | A crash leaves no offer stranded or locked. | **R** `cluster_recovers`; the audit resolves every write and cancels every offer |
| 11 | Hot offers cause no deadlock or abort storm, and stale proposals are rejected cheaply. | The benchmark's clear efficiency, in runs without faults (`performance`, `scaling`) |
| 12 | 85,000 requests/s and 300 feeds run on 100 to 1,000 small machines. | The benchmark and **H** (`scaling`). **R** has run on at most 60. |

## Writes, reads and streams

| | Promise | Source | Check |
|---|---|---|---|
| 13 | A retry of a committed write returns the first result. | guarantees | **R** `retry_returns_original`; **H** `WrongResult` |
| 14 | A rejection is final. Its reason, leg and state held at some time during the request. | guarantees, api | **R** `rejection_is_final`, `rejection_is_justified`, `rejection_state_matches_book`; **H** `RejectionNotFinal` |
| 15 | A refused attempt has no effect, and each outcome has its HTTP status. | guarantees, api | **R** `write_is_linearizable`, `status_matches_outcome`; **H** `RefusalHadEffect` |
| 16 | Writes and current reads are linearizable on every gateway. | guarantees | **R** `write_is_linearizable`, `read_is_linearizable`; **H** `RealTimeOrder` |
| 17 | Lots, minimum fills, goods, owners, edits and owners' fills follow the stated rules. A dry run changes nothing. | concepts | **R** `commit_is_within_limits`, `result_matches_book`, `dry_run_matches_book`; **H** `InvalidCommit`; **B** `test_interface` |
| 18 | An offer trades only before `expires_at`, and never expires early. | concepts | **R** `expired_offer_is_not_changed`, `expiry_is_not_early`; **B** `test_time_rules` |
| 19 | A key has at most one open offer, and a put has the stated result, also after a late cancel or an adoption. | concepts | **R** `put_finds_offer_of_key`, `key_lookup_matches_book`. The benchmark sends no put. |
| 20 | A committed cancel-all has closed every earlier offer, also if it took several transactions. | guarantees | **R** `cancel_all_is_complete`, `cancel_all_limits_open_offers` |
| 21 | The feed has every revision once, in order, equal for all, and resumes on any gateway. | guarantees, api | **H** `FeedGap`, `FeedFork`; **R** `feed_is_gapless`, `subscribers_agree`, only without the benchmark |
| 22 | A member's stream has exactly that member's changes. | members | **R** `member_events_are_gapless`, `feed_matches_book` |
| 23 | Receipts and the fill stream have no gap or duplicate, and name each leg's neighbours. | api, members | **R** `receipts_are_gapless`, `fill_stream_is_gapless`, `receipt_matches_book` |
| 24 | Old revisions and feed positions last 60 s, except in a new log generation. | api | **R** `valid_read_is_served`, which found [a bug](bugs/early-expiry-at-a-rebuilt-replica.md); **B** `test_retention` |
| 25 | A paged download outlasts its revision; a filtered feed has every matching change; the encodings agree. | api, compact-encoding | **T** `api/reads`, `api/goods_filter`, `api/feed` |
| 26 | An expired UUIDv7 never executes, and loops and text ids are remembered. | history | **B** `test_retention` |
| 27 | Invalid or oversized input gets an error that names it, and changes nothing. | api | **B** `test_bad_input`; **T** `api/limits` |

## Access and controls

| | Promise | Source | Check |
|---|---|---|---|
| 28 | Each role reaches only its routes and fields. An expired token ends its streams. | api | **B** `test_interface`, `test_operations` |
| 29 | After an acknowledged revocation, no request with that token succeeds. | guarantees | **R** `revoked_token_fails`, `revoked_write_has_no_effect` |
| 30 | During a halt only cancels and expiries commit. | controls | **R** `halt_allows_only_cancels`, and `halted_feed_has_only_cancels` for all clients |
| 31 | A suspended member has no open offer, and keeps those that it posts after the resume. | controls | **R** `suspension_limits_open_offers`, `resume_keeps_new_offers` |
| 32 | The quota of open offers is exact for concurrent posts. | controls | **R** `quota_limits_open_offers` |
| 33 | A quota of writes holds on average. | controls | **T** `cluster/controls` |
| 34 | Files are private, and logs hold no secret. | operations | **B** `test_operations` |
| 35 | Nodes refuse removed machines, and keys rotate without an outage. | operations | **T** `cluster/hosts` |

## Faults and operations

Rows 36 to 42 mean that all rules above hold during the named faults, and that the cluster becomes healthy again.

| | Promise | Source | Check |
|---|---|---|---|
| 36 | Pauses, partitions, slow links and crashes cost only time. | guarantees | **R** and **H** with the `kill_`, `pause_` and `partition_` faults, among others |
| 37 | After a power loss on all machines, the cluster serves again without an operator. | guarantees | `kill_all_machines`. A local run emulates the loss of unsynced writes; real machines lose them. |
| 38 | A node with an empty, old or corrupt disk catches up before it counts. | guarantees | `empty_disk`, `roll_back_disk`, `corrupt_disk`; **B** `test_durability` |
| 39 | After the loss of all sequencers' logs, `accept-surviving-disks` keeps every write that a client has seen. | guarantees | `lose_all_logs_and_power`; **R** `log_generation_needs_operator`. The README's known issues list its refusals. |
| 40 | A lost body of a stripe is recovered by the leader. | guarantees | `lose_ordered_bodies`, `empty_stripe_majority` |
| 41 | Two releases run together under the same faults, and roll back until the finalization. | upgrades | `upgrade_some_machines`, `roll_back_upgrade`, `finalize_upgrade` |
| 42 | Slot moves, drains, added machines, layout changes and wrong clocks change no answer. | operations | `move_slots`, `drain_machine`, `add_machine`, `change_layout`, `step_one_clock`, `step_all_clocks` |
| 43 | A planned stop fails no request, and a failover takes about 100 ms. | restarts, scaling | Only benchmarks: `rolling-restart.toml`, `fault-matrix.toml`, `tools/check_rolling_upgrade.py` |
| 44 | In overload cancels go first, and subjects take turns. | architecture | **T** `sim/overload`; `overload.toml` |
| 45 | A full disk refuses everything but cancels. | history | **B** `test_operations` |
| 46 | Archived history gives the same answers, and an outage of the archive loses nothing. | history | **R** with `--archive` and `interrupt_archive` |
| 47 | A restore has every result up to its revision, reuses no revision, and keeps revocations and controls. | backup | **R** with `--backup`, which repeats the audit on the restored cluster; **B** `test_operations`; **T** `cluster/restore` for revocations and controls |
| 48 | Data of every earlier release opens whole. | upgrades, formats | `tools/check_upgrade.py`; **T** `cluster/stored_cluster` |
| 49 | A first start happens once, and both load balancers carry every protocol. | deployment | **T** `cluster/hosts`; `tools/kubernetes_check`. **None** uses a container engine, a kubelet or systemd. |
| 50 | Backups and the archive work on S3. | backup | **T** with MinIO. **None** uses Amazon S3. |
| 51 | The status, the metrics and the console name each problem. | monitoring | **T** `cluster/health`, `api/console` |

## Clients and tools

| | Promise | Source | Check |
|---|---|---|---|
| 52 | The clients retry and hedge under one id, and report `REFUSED` only if every attempt was refused. | clients | **H** for the Rust client. **None** records the Python binding under these faults. |
| 53 | A client's book equals the cluster's, or reports that it is stale. | clients | **T** `api/books` |
| 54 | An import posts each offer once, also if it is repeated or concurrent, and refuses ambiguous files. | cli | **T** `cluster/import` |
| 55 | The solver's quantities are valid, and `is_complete` means that no loop remains. | solver | `tools/recount.py`; **T** `cluster/solve` |

## Where the manual promises less than the brief

- Durability (2) needs a majority of each shard's disks. A restore gives up the writes after its backup, cancels included.
- "Never locked indefinitely" (10) can need an operator: after the loss of most sequencers' logs, and with three sequencers if one is down and another restarts.
- With a history archive, old receipts are on the archive alone, and no longer on a majority of replicas (1).

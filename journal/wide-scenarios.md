# The inline scenarios on a wide layout

`FOLKRING_WIDTH=2,2 cargo test -p folkring-sim --test scenarios` gives every scenario two stripes and two cache partitions. At `e0fbd5f0`, 28 of 474 failed so. This page says why, because a failure
that nobody has read can hide a fault of the product. [`overload/wide.rs`](../crates/folkring-sim/tests/scenarios/overload/wide.rs) repeats the overload scenarios that hold on both layouts.

## Faults that it found

| Scenario | Cause |
|---|---|
| All that overload the leader | They *passed* for no reason: the simulator charged the leader for inline candidates, but not for keys. |
| `machines_can_be_changed_while_no_shard_has_a_majority` | Each later map restarted the timeout after which a command's reply stops waiting for the shards. A drain on a wide layout makes four maps. |
| `loss_of_the_leaders_zone_among_machines_that_stall_causes_no_refusal` | [The credits took a stall for a queue](faults-under-load.md#the-credits-took-a-stall-for-a-queue). |
| `overloaded_proxies_serve_cancels_and_recover_within_a_second` | It committed 5,798 writes/s of the required 5,850, and 6,214 with the same changes. |
| `overloaded_leader_serves_cancels_and_recovers_within_a_second`, later | An overload could lengthen the tick to 18 ms, although a cancel takes six ticks on stripes. |

## Overload scenarios that stay inline

Each row marked as open has a `known_issue_` scenario on the wide layout.

| Scenario | On the wide layout |
|---|---|
| `credits_delay_no_write_of_a_burst_or_after_a_rise_of_the_round_trip` | No write waits for a credit. The p99 is five round trips, and the scenario allows four. |
| `large_cluster_recovers_from_the_loss_of_its_leader_and_every_twentieth_machine` | The longer path makes a pause of 101 ms, against 100. |
| `bulk_load_uses_most_of_the_capacity_at_any_round_trip` | **Open.** With a round trip of 60 ms between all machines, the leader uses 70 to 87% of its capacity. Credits that leave together return together. Smaller batches on long paths took one seed from 4,895 to 5,527 writes/s. |
| `backlog_of_a_burst_beyond_the_leaders_capacity_is_gone_within_a_second` | **Open.** With a reserve of 30% it takes 1.4 s, in which the leader hands over once. |
| `no_other_role_keeps_depending_on_a_saturated_link` | The p99 is normal after 0.25 s. One later 100 ms has twice the usual p99, which the scenario counts as the recovery time. We did not find out why. |
| `new_leader_activates_no_proxy_that_its_predecessor_found_slow` | **Open.** A proxy measures its stalls by the log's clock samples, and a wide proxy follows no log. So the controller sees only its stolen time, which the simulator does not report. Gateways still leave it. |
| `replaced_follower_supplies_its_subscribers_until_it_leaves_the_map` | It allows no second subscription, and a consumer of stripes makes one for any late part. It passes with some random streams. |

## Scenarios whose setup is inline

We read each failure, but did not rewrite these scenarios for stripes, so they show nothing about that path.

| The scenario | Scenarios |
|---|---|
| Needs zone relays or storage relays, which stripes replace | `dead_sequencer_storage_relay_and_proxy_machines_are_replaced`, `storage_relays_forward_entries_before_their_commit`, both `writes_continue_…` of `recovery::outages`, `reference_log_has_a_dropped_entry_that_only_zone_relays_received` |
| Needs the proxy's own cache | Five of `validation::cache` |
| Corrupts a transaction in a sequencer's log, which has only orders | Two of `corruption` |
| Edits a `Certify` message, or blocks only the link that it takes | `new_leader_does_not_trust_a_validation_older_than_its_window`, `busy_proxies_search_for_a_leader_that_they_cannot_reach` |
| Delivers a candidate after 10 s, which the horizon refuses for a body | `refusal_does_not_resolve_an_earlier_unknown_attempt` |
| Blocks the followers, from which the machine logs then get no entry to sync | `synced_entry_that_never_commits_is_neither_acknowledged_nor_applied` |
| Expects a recovery to keep a loop that was never acknowledged. A recovery reads no body, so the retry commits it anew. | `committed_loop_that_only_the_sequencers_have_is_kept` |
| Waits for a moment that the longer path does not have: hints that are still missing, or three successors beside their three predecessors | Two of `recovery::lost_logs::witnesses` |
| Sets another count of stripes itself | Two of `stripes` |

`delayed_cancel_does_not_commit_after_the_retention` dropped only inline candidates, so its retry committed in time. It now drops keys too, and passes on both layouts.

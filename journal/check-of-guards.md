# Tests that nobody had seen failing

Several fixes had a test that was never run without the fix, and six guards had none. Two builds had the following changes behind switches, and each test ran with its switch on. Every one failed.

| Change | Test |
|---|---|
| A checkpoint's replay starts at the end of the log | New: `truncation_after_a_checkpoint_keeps_the_slices_that_it_had_not_applied` |
| A replica that repeats its slices takes the stable revision | New: `replica_that_repeats_its_slices_applies_none_because_of_a_later_stable_revision` |
| It subscribes again without a delay, 100 times in 10 heartbeats | New: `replica_that_receives_abandoned_slices_subscribes_at_most_once_per_heartbeat` |
| A log server dates its part by its own clock | New: `servers_of_a_stripe_build_the_same_parts_whatever_their_clocks_and_maps` |
| A follower does not prefault; the prefault does nothing | New: `follower_prefaults_its_spare_window_...`; `spare_window_grows_with_the_log_in_bounded_steps` |
| The generator's workers preempt at any load | New: `workers_preempt_on_32_cores_only_if_they_are_many_and_the_load_is_high` |
| A batch continues after an outage | New: Python's `test_outage.py` |
| A recovery ignores undeclared absent machines | Six scenarios in `replaced_replicas.rs` |
| An offer inside a jump expires at once | Eight scenarios in `log_time/jumps.rs` |
| A stale book answers | `test_book_reports_its_lag_and_raises_beyond_the_request_timeout` |
| A shard does not name the restored revision | `error_for_a_position_from_before_a_restore_names_the_restored_revision` |
| Only a name's first address is tried | `connects_to_an_address_after_one_that_is_silent_and_one_that_refuses` |
| A gateway without a proxy stays ready | `idle_gateway_that_reaches_no_proxy_is_not_ready` |
| Events lack the header for nginx | `event_stream_disables_the_buffering_of_nginx` |
| Only the root control group counts | `memory_limits_are_those_of_the_own_control_group_and_its_ancestors` |
| A backup never switches to another mount; it always does | `follower_moves_to_an_archive_...`; `follower_does_not_switch_to_the_archive_...` |

The first version of the log servers' test compared the parts that the proxies received. In some seeds it compared no part of the late server, so the test now subscribes to all three itself.
The generator's test covers the threshold, but not that the thread's priority follows it.

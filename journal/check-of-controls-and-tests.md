# A check of the changed tests and of the controls

A model that wrote none of the code did this check, on the changes from `640ee5d` to `41945e42`.

## Changed tests

A fault test may be replaced only by one as strict. The check read the diffs of the existing tests, of the simulator's verification, of the checker and of
the tools, and compared all Rust test functions by name and body, which finds the deleted ones. No latency limit of a fault test was raised.

| Change | Verdict |
|---|---|
| The certifier's `unchanged_put_waits_until_the_writes_before_a_slot_move_are_stable` was deleted with its rule. | **Coverage was lost, and is restored** by the scenario `unchanged_put_after_the_start_of_a_slot_move_...`. With an unchanged put's dependency set to 0 in `cut.rs`, it fails, and the other two scenarios of that move pass. |
| `verify_cached_offer` searches only 100 versions for the last change of terms, because the search took minutes. | **Weaker**: after 100 fills it accepted any earlier edit. One sample in 101 now searches all versions. An index of the edits would make every sample exact. |
| `workload_is_kept_if_a_shard_missed_...` now always ends with a write to several shards. | **An easier workload**, with a reason: the old one could reach the documented refusal by chance, which has its own `known_issue_` test. The old workload passes at `d69c5d98`. It was not restored, because it depends on the random stream. |
| Half of the 100 fixed seeds are wide. | **Less coverage of the inline layout** in CI. All 100 pass with `--layout inline` at `d69c5d98`. |
| The seeds 91,000,084 and 91,000,141 are unchanged, but the fault `LostLog` draws other random values. | **Unknown** whether they still reach the bug of the reference log. They assert only that a recovery happened. |
| The cache's random test no longer limits how early a closed offer is dropped. `lagging_copy_is_left_within_two_heartbeats` waits 130 ms. | Weaker, but only about hits, and not about answers. |
| The controller returns write gateways to a zone within 30 s instead of 5 s, and takes 20 s of high load without growth for a surge. A client's move follows its hedge, and its test waits for that. | Changed rules. The first test also has a lower limit now, and the last keeps its limit for the writes. |
| `check_upgrade.py` gives the old command line an endpoint for a restored directory. The pacer's test for gateways of 0.1.0 was deleted. | Two real losses of compatibility, which need upgrade steps. |
| The two recovery tests that expected dependent writes to survive now expect them to be dropped. | As strict. The replacement asserts that the dependent write is not acknowledged, and another test keeps a chain of acknowledged ones. |
| Recovered replicas are compared by their logged end instead of their applied revision. | As strict, together with `unstable_slices.rs`, which applies them afterwards. |
| A revoked subject's write may stay refused. A returning replica may replace its slices. A single read waits for healthy gateways. | Justified. The first passed only through a bug. |
| Slow relays and proxies, the former `known_issue_` tests, the certifier, the gateway, the route selector, the checker and the promise check | As strict, or stricter. |

The stage `FirstVerdicts` of `folkring-sim failover` now counts only a batch with an exception, so it can be late. No test asserts it.

No promise of `docs/guarantees.md` became weaker. Two things are new for an operator. With stripes, the leader can recover the log, and so drop unseen `UNKNOWN` writes,
without a command. The new promise about rejections for a revoked token assumes that monotonic clocks differ by at most 2%.

## The controls on a real cluster

A debug build of `d69c5d98` ran three machines with `--stripes 2 --cache-partitions 2`. An HTTP client was written from the manual alone. Ten threads posted, put, proposed and
cancelled for three members. The leader was killed within 30 ms of the start of each halt, suspension, pause and quota of open offers. The figures are from the second of two runs. In the
first, which had 20 kills and no violation, the client sent its puts and proposals wrongly.

| Check | Result |
|---|---|
| 24 controls with 24 kills, against a feed of 6,634 events | Nothing forbidden committed. The suspended member never had an open offer. None of 516 posts exceeded the quota. |
| A member's stream, resumed on a random gateway every 0.5 to 4 s | Its 1,981 events equal the feed's. |
| A quota of 40 writes per second | 39.7 per second over 6 s. Every 429 had `Retry-After`. |
| The neighbours of 408 fills | Right, also after a restore. |
| Restarts, a backup and a restore | The halt, the suspension and both quotas survived. |
| Under each control: the retry of a committed post, a cancel, and a refused id after the control's end | As documented, with both kinds of id. |
| A delayed halt or suspension after its resume | No effect. The member's new offer stayed open. |
| Five bad bodies, a wrong role and another member's stream | Clear errors. |

The manual said that no control changes the result of a retry, and also that a rate can refuse one. The first sentence is corrected.
The status line `Suspended: 2` names member 2, but reads like a count.

## `cluster start` and "refusing writes"

That report after a clean stop was **not reproduced** in 43 restarts: 13 of an inline cluster, and 30 of wide ones, of which 8 were on two cores, 8 under load and 8 with 24 machines.
The code allows it in three ways. The start returns 10 s after the cluster first serves, and `is_serving` ignores fenced shards. The command prints a second status, and not the one that ended its wait.
A disk below its reserve gives the same headline. The problems below the headline would tell these apart.

# Stripes in the product

## Problem

The leader and each follower handled every byte of the log, so 300 one-core servers saturated between scales 6 and 10. [The experiment](striped-log.md) showed that stripes move
that limit, and [the skeleton](wide-skeleton.md) that one slow log server ruins them. [The design](wide-path-design.md#3-stripes) specified the path. This page records where the product
differs from it, and what we measured. [Architecture](../docs/architecture.md#stripes) describes the result.

## Where the product is simpler than the design

| Design | Product | Why |
|---|---|---|
| The leader chooses the carrier, and a peer takes over after two entries. | **The proxy names the carrier of each body.** | The proxy needs a way around a whole stripe anyway. One [route selector](standing-alternatives.md) now covers a slow carrier, a lost verdict, a stripe without a majority and the inline path. A server confirms to one peer instead of two. |
| The carrier reads the verdicts from the committed order, and `FetchVerdicts` covers a lost one. | The leader sends them to the carrier, which forwards them. It answers each copy of a batch. | The verdicts do not wait for a follower, and the leader's queue is unchanged. The outcomes, 2 bytes per candidate, leave the leader twice. |
| Each order states the horizon, and the leader pushes `LogStart`. | A log server asks for *bounds*: no entry after `last_index` names a body from before `horizon`. | It works while the cluster is idle or inline. The statement needs no commit, because a body is valid in one term only and a new leader starts with a horizon above every committed index. [A model](check-of-the-wide-path.md#the-rule-for-deleting-bodies) checks this rule. |
| Every entry is an order with an `inline_stripe`. | An entry without bodies stays plain, and every stripe publishes it. | No stripe must be chosen as healthy, and widening needs no other format. While *all* batches are inline, a consumer receives the log once per open stripe. |
| A consumer fetches each stripe's part of old entries. | **The sequencer forwards a read that meets an order to one log server**, which fetches all bodies. | Replicas, gateways, witnesses and backups read as before. The same read rebuilds an entry whose stripe is lost, from the proxy's copy. |
| `FetchPart` for a late part | The consumer's second subscription, which starts early when another stripe has shown that the entry exists | It is the mechanism that every subscriber has. |
| A failed disk is reopened. | The node stops, and its supervisor restarts it. | Its consumers and proxies fail over anyway. |

A part states its stripes in `Control::Part`, so the stored `CommittedBatch` is unchanged. In return, the leader puts no control on an entry with bodies.

A cache's slices are projected, which by [the earlier measurement](leader-roofline.md) leaves little more than half of their bytes. We have not measured that on a cache.

A proxy's `base_index` comes from its last verdict. If that is older than a health interval, the batch goes inline. So an idle cluster has the inline latency, and no body is refused for its age.

## Slow and lost machines

`cargo test -p folkring-sim overload::stripes -- --nocapture` runs 4,000 writes/s on 60 simulated machines with two stripes and a tick of 5 ms. The p99 is 22 ms before each fault,
and 22 to 24 ms from the second second on. Cells have the p99 in ms of the writes that start in the first second. Each column includes the changes to its left. It is one seed, without CPU costs.

| Fault | First version | With the [shared rule](standing-alternatives.md)'s switch and early subscription | With the late sync in the probe, and reads only on live servers |
|---|---|---|---|
| The carrier pauses | Never recovers | 23 | 23 |
| The carrier's packets are 60 ms late | 143 | 142 | 142 |
| Two servers of different stripes and zones pause | 99 | 23 | 23 |
| Their packets are 60 ms late | 82 | 26 | 26 |
| Both peers of the carrier pause | Never recovers | 294 | 90 |
| The carrier and one peer pause | | 25 | 25 |
| A whole stripe pauses | Never recovers | 1,255 | 267 |
| The leader pauses | 64 | 62 | 62 |

A steady delay is the weakest case. The verdicts keep arriving, so nothing is late, and only the periodic probes move the proxy, after about half a second.
A whole stripe costs one `stream_timeout`, because a consumer asks another stripe to build an entry only when the entry's own is silent. Under overload every stripe is late, and those reads would multiply it.

On real processes, `wide-faults.toml` at scale 0.3 on six local machines with two stripes and two partitions paused, cut off and powered off the leader, a log server and a cache in turn. The host's load average was 55 on 32 cores,
so the run missed its latency limits. It had no violation and no refusal, and a clear efficiency of 0.9999. The leader's pause left a gap of 87 ms, and the log server's one of 30 ms. The servers refilled 2,852 bodies and deleted 17,226.

## Cost

On 100 one-core servers at scale 7, at `a3b1833c` or shortly before it, in single runs of 30 s with a burst:

| | Inline | Two stripes |
|---|---|---|
| Cleared p50; p99 of the whole run, in ms | 230; 1,570 | 84; 786 |
| p99 per second outside the burst | | 140 to 215 |
| The leader's busy share | 65% | 39% |
| A log server, median of 6 | | 47%: 13 compute, 5 system calls, 29 network; 2,290 packets/s and 34 MB/s |

The six proxies were the limit in both. They hedged 1.1% of their bodies and changed a carrier once, and 5 of about 22,000 stored copies had to be fetched.

On a shared 32-core host at scale 1, three machines had two stripes, with 26,700 and 12,800 candidates/s. Those are shares of one core, from `/proc` over 10 s:

| | Bodies in | Two proxies' stripe | One proxy's stripe |
|---|---|---|---|
| Carrier | 65 bytes per candidate | 11.1% | 5.4% |
| Each other server | The same | 7.0% | 4.5% |

In the busier carrier's profile, `extract_keys` and `append_transactions` had 5% each, which is about 200 ns per candidate each. Wake-ups, packets and syncs took most of the rest. So a log server's
cost follows its bytes and peers rather than its candidates, and more stripes lower it only slowly: with four instead of two, the log servers of the real cluster were 39% busy.

## Guards

We removed each guard in turn. The scenarios are in [`stripes.rs`](../crates/folkring-sim/tests/scenarios/stripes.rs) and [`overload/stripes.rs`](../crates/folkring-sim/tests/scenarios/overload/stripes.rs).

| Without | This fails |
|---|---|
| The sync before a confirmation; the second confirmation | `body_that_only_one_server_has_synced_is_not_ordered` |
| Proceeding without the third | `no_write_waits_for_one_stalled_disk` |
| The term in a body | `keys_of_an_earlier_term_are_not_certified` |
| The refusal before the horizon | `delayed_keys_are_refused_once_their_body_may_be_deleted` |
| Deleting only before a horizon | `unordered_body_stays_until_the_horizon_has_passed_it` |
| Deleting only after the truncation | `replica_catches_up_from_the_bodies_after_every_node_has_lost_power` |
| The refill before health | `log_server_with_an_old_disk_is_healthy_only_after_its_refill` |
| The horizon before health | `body_is_not_ordered_after_its_servers_have_lost_their_disks_in_turn` |
| The proxy's copy | `proxy_supplies_an_ordered_body_whose_stripe_is_lost` |
| Waiting for every named part | `machine_logs_report_no_entry_that_lacks_a_part` |
| Skipping the stripes that an entry does not name | `paused_stripe_costs_at_most_400_ms` |
| Counting bodies in the log's limits | `bodies_count_toward_the_log_that_is_retained_for_a_dead_replica` |
| A part depends only on its entry and bodies | `servers_of_a_stripe_build_the_same_parts_whatever_their_clocks_and_maps`, which fails if a server uses its own clock |

Only a unit test covers the hash in a body's name.

## Faults that the first version had

- **A proxy hedged, but never left a paused carrier.** Each answered hedge made the next body the oldest, which restarted the wait. The scenarios with one write at a time passed; only an open-loop load showed it.
- **A leader's failure cost 344 ms instead of 66.** With up to three storage groups, machine logs report straight to the leader. The new one announced itself only to its own subscribers, so they kept reporting to the old one.
- **A read for the feed adds the fill horizon to each entry,** which broke the assertion that an order has no control.
- **The sequencers' limits counted only orders,** which are about a twentieth of their bodies. One dead replica would have kept some 20 GiB on the log servers.

We found the first three by running the inline scenarios with `FOLKRING_WIDTH=2,0`.

## Not done

A log server builds whole entries for a catch-up read, although a replica needs one slice. That work [is now paced](faults-under-load.md#a-return-deposed-the-leader), and
[another page](wide-scenarios.md) has the overload scenarios that fail with stripes.

The number of collectors and the choice of a proxy's stripe [have since changed](scale-twenty.md).

## The rules in detail

This is the behaviour at commit `63c583f4`.

1. The proxy sends its batch, now called a **body**, to the three servers of its stripe, and names one of them as the **carrier**.
2. When any two have synced the body, the carrier sends the leader its **keys**: [only what the certifier reads](thin-leader.md#the-rules-in-detail). All bodies of a tick share one message.
3. The leader certifies the keys by the same rules as inline candidates. Its entry is an **order**, which names each body by its hash and states the outcomes.
4. Each log server builds its stripe's **part** of the entry from the order and the bodies. A **consumer**, such as a machine log, subscribes to one server of
   each stripe and merges the parts. It waits only for the stripes that have transactions in that entry. The nodes below it see an ordinary log.
5. The verdicts return through the carrier, and the write is acknowledged by the same rule as on the inline path.

The proxies divide themselves among the stripes by their numbers of write gateways. In each zone, two log servers merge the machine logs' reports for the leader.

The path costs one more sync and three more hops, so it pays only under high load. Reads, and a proxy's first batch after a pause, stay inline.

| Slow or lost | What happens |
|---|---|
| One log server's disk | Nothing waits for it. |
| The carrier | The proxy names another server of the stripe for the late bodies, and then for all. The leader certifies a batch once, and answers each copy. |
| Two or three servers of a stripe | The proxy stores its bodies on another stripe, or without one sends them inline. |
| The source of a part | The consumer subscribes to that stripe's server in another zone. |
| Both servers that synced an ordered body | The proxy keeps each body until its entry is [stable](../docs/sequencer.md#stable-revisions), and any log server can fetch it from there. |

A sequencer's disk has only orders, so it passes each catch-up read to a log server, which adds the bodies of all stripes. A log server deletes a body when the leader has
truncated every entry that can name it. To bound those entries, the leader refuses a body that is older than about three health intervals, its **horizon**.

A log server cannot tell whether its disk is old. After each start it compares the retained orders with its disk, and copies the missing bodies from its peers. It is healthy once it has done that
and the horizon has passed its start, and serves meanwhile.

# Bodies on striped log servers

## Problem

Every byte of the log enters the leader as a candidate and leaves it as an entry, and each follower receives, stores and forwards it.
A MB costs a one-core machine about 6 ms, and scale 10 has 24 MB/s of candidates and 20 MB/s of log. In a skeleton without the
product's logic, inline bodies held scale 10 but not 15, and stripes held 15. We therefore built stripes in the product, to compare
the two with the same client and checker. The code is in [`experiments/striped-log`](../experiments/striped-log/README.md).

## Design

A **stripe** is three log servers, one in each zone. A **body** is one proxy's batch of candidates.

```text
proxy <-> three log servers                          the body, synced on all three
proxy  -> leader -> followers                        the name and stripped candidates, then the order
follower -> log servers -> machine logs, zone relays     each stripe's part of the entry
```

1. A proxy sends a body of at least 1 KiB to its stripe. After three acknowledgements, it sends the leader the body's name, which
   includes a 128-bit hash, and the candidates without request keys, body hashes, posts' terms and loops' bodies.
2. The entry holds an **order**: the names, and an exception for each candidate that did not commit against its validated state.
   Batches that no stripe stored are in the order as ordinary transactions.
3. A log server repeats each usual candidate's operation, and so builds the same bytes as an inline leader. It publishes its part of every
   entry, also before the commit, and cuts the slices and projections. No storage relays are needed.
4. A node that would subscribe to a sequencer holds one subscription per stripe, and merges the parts by revision. The nodes below it,
   and the shards, are unchanged.

| Need | Source of the bodies |
|---|---|
| Catch-up (`FetchLog`) | Any log server reads the orders from a sequencer and the bodies from all stripes. |
| The slices of a fenced shard, and a recovery from the shards | The sequencer fetches the bodies by name. An order lists the shards that a body does not touch. |
| `merge_terms` | None: an edit keeps its terms in the stripped candidate. |

**Deleting.** A name includes a log index that had committed before the body was stored. Each order has a **horizon**, about three health
intervals behind, and the leader refuses any older body. A log server deletes the bodies before the horizon of an entry that the
sequencers have truncated. That one rule covers ordered and unordered bodies.

**Old disks.** After each start, a log server reads the retained orders and copies what it lacks from its peers. It is healthy only after
that, and after the horizon has passed its start. The controller replaces a dead one like any other node.

## Options

| Option | Result |
|---|---|
| Keep each transaction's changes in the entry, and move only the opaque fields | Not built: about 24 of the log's 58 bytes per transaction would stay on every sequencer. |
| Revalidate a write whose offer was edited concurrently, instead of sending edits' terms | Not built: it would save about 3 bytes per candidate, and a cancel could lose on a busy offer. |
| Join the stripes in one relay per zone | Not built: that core would carry the whole log and all slices, as a follower did. |
| Wait for two of three syncs | The model loses a body after two disk losses, which five voters survive. |
| Time a stripe out at twice its mean latency | The mean never learns a latency above the timeout. Only 94 of 168 random seeds ever striped a batch. |
| **Time a log server out by its peers' acknowledgements** | **Chosen:** 115 of 116 seeds did. |
| Avoid a stripe for 4 s after three timeouts | One stall times out every batch in flight. On real machines at scale 6, 58% of the bytes went inline. |
| **Count a stall once, back off from 250 ms, and prefer a stripe that works at times to none** | **Chosen** |
| Confirm each commit to the machine logs at once | 2,950 messages/s on the busiest log server. **With the next entry:** 2,230. |
| Project only parts of at least 32 KiB, as for entries | The top zone relay moved 17.2 MB/s. **Projecting all parts:** 9.7. |

## Cost

`folkring-sim budget --machines 300 --scale 3 --stripes N` has the layout of scale 10 and a tick of 14 ms. Each cell has the messages/s and MB/s of
the busiest machine, in both directions. The simulator charges no CPU time, so its latencies show only the hops and syncs.

| | Inline | 2 stripes | 3 | 4 |
|---|---|---|---|---|
| Sequencer | 2,840, 18.3 | 2,600, 3.4 | 2,630, 3.4 | 2,660, 3.4 |
| Storage relay or log server | 1,520, 12.4 | 2,660, 8.8 | 2,380, 6.2 | 2,240, 5.0 |
| Their number | 9 | 6 | 9 | 12 |
| Proxy | 1,980, 4.4 | 2,400, 5.5 | 2,400, 5.5 | 2,400, 5.6 |
| Storage machine | 830, 1.2 | 830, 1.2 | 920, 1.2 | 1,020, 1.2 |
| Zone relay | 380, 9.4 | 450, 9.5 | 540, 9.7 | 630, 9.7 |
| p50, p99 in ms | 23, 36 | 24, 35 | 24, 35 | 24, 35 |
| p99 in the second after the leader and 5% of the machines fail | 385 | 401 | 399 | 403 |

The first stripe's log servers also merge their zone's durable reports. The others have about 770 messages/s fewer.

In three alternating runs of `certifier_benchmark` on a heavily loaded host, a candidate had 33 bytes instead of 66, and took 473 to 519 ns
instead of 613 to 749, because the leader encodes no transaction. So stripes take four fifths of the leader's bytes and about a quarter of its
certification, but almost none of its messages. They add to the proxies' load, and leave the feed tree as it is.

| Lines | Added | Removed |
|---|---|---|
| 13 new product files | 1,860 | |
| 37 existing product files | 326 | 63 |
| Model, tests, simulator and benchmark | 641 | 8 |

## Failure tolerance

| Failure | Inline, five voters | Striped |
|---|---|---|
| Any two machines or disks of the log | Clearing continues. | Clearing continues. That stripe takes no bodies until it is whole. |
| Three machines | All writes stop if the three are sequencers. | Also if they are one stripe: each entry needs every stripe's part, even an empty one. |
| Those three lose their disks | `accept-surviving-disks` recovers from the shards. | **No command exists for a stripe.** If a shard still needs one of its bodies, only a backup helps. |
| One slow machine | A majority hides a follower. | Its stripe's proxies wait for a timeout in a few batches, and then use another stripe. |
| Every stripe has a failed server | | All batches go inline, and a follower sends each to all log servers of its zone, which is worse than no stripes. |

The number of stripes is fixed when the cluster is created. An existing or restored cluster has none, and nothing selects the design by load.

## Checks

The model has one body, three log servers and any number of disk losses. Its 3,454 states have no counterexample. Without each of its eight guards
there is one. We also removed guards from the code, one at a time:

| Guard | Scenario that then fails |
|---|---|
| Sync before the acknowledgement; wait for all three | `no_entry_names_a_body_that_one_log_server_has_not_synced` |
| Refuse a body from before the horizon | `delayed_batch_is_refused_once_its_body_may_be_deleted` |
| Delete only before a horizon | `one_log_server_suffices_for_an_ordered_body` and five others |
| Delete only after the truncation | `ordered_body_stays_while_the_sequencers_retain_its_entry` and four others |
| Compare the disk with the log | `log_server_with_an_old_disk_is_healthy_only_after_its_refill` |
| Become healthy only after the horizon | `body_is_not_ordered_after_its_log_servers_have_lost_their_disks_in_turn` |

**Wrong guess:** that comparing the disk with the committed log is enough. Three log servers can lose their disks in turn, each healthy in between,
while a body that they acknowledged is not ordered yet. Hence the last guard. Its start index comes from a follower, which can be two heartbeats behind;
the model does not have that gap.

The simulator found two liveness faults, and each now has a scenario:

- A sequencer whose checkpoint lacked bodies fetched them, then chose a later index, lacked others, and never truncated its log.
- A catch-up read of 1 MiB named hundreds of small bodies, and missed its deadline every time on slow disks. A reply now has about 48.

Of about 2,200 random seeds with one to three stripes, one other failed: a replica lacked two closed offers after it had copied a slot, with an archive.
The cause was unrelated to stripes, and is fixed: in the simulator, a rebuild inherited the copy progress of its source.

We ran 184 of the inline scenarios with two stripes forced, and 171 passed. Seven of the others assume the inline path or its timing. In one, a recovery
succeeds that the scenario expects to be refused; we did not trace why. Five miss limits of flow control: for example, an overloaded leader commits 5,600
writes/s instead of at least 5,850. The credits were not tuned for the longer path.

## On real machines

Each cell is one run, with the cleared p50/p99 in ms. The two designs of a row ran on the same one-core servers, one after the other. The runs took 22 or 25 s, except that
the inline run at scale 10 took 120 s; its first 25 s had a p99 of 172 to 799 ms per second, and the stripes' 108 to 549.

| Servers | Scale | Inline | Striped | Loops/s, inline; striped |
|---|---|---|---|---|
| 100, one stripe, on commit 9d96ed1 | 1 | **17/31** | 20/35 | 8,400; 8,300 |
| | 3 | **24/52** | 31/53 | 24,500; 24,300 |
| 300, three stripes and 15 proxies instead of 12, on commit 821e3bb | 6 | **52**/196 | 69/**140** | 47,800; 47,300 |
| | 8 | **65**/971 | 71/**129** | 61,600; 62,800 |
| | 10 | 130/618 | **76/285** | 75,600; 77,700 |
| | 12 | 228/1,004 | **141/606** | 76,500; **89,800** |

On 300 servers only the inline run at scale 6 was valid; the others had send delays of 3.8 to 15 ms. At scale 10 the stripes had a feed lag p99 of 395 ms and a clear efficiency of 0.998,
against 938 ms and 0.974. Their leader was 56% busy at scale 8, with 18 MB/s. At scale 12 the proxies were the busiest, at 73%, and standby proxies were as busy, so following the log is their cost.

Two earlier comparisons decided nothing. In one, 58% of the bytes went inline after spurious timeouts. In the other, the proxies' caches lagged in both designs.

**Stripes lose up to scale 3 and win from scale 8 on**, because their leader absorbs a burst. Neither design meets 90 ms at scale 10. They should therefore become the default for high planned loads, and
are still an experiment only because three things are missing: a recovery for a lost stripe, a way for an existing cluster to gain stripes, and credits that pass the overload scenarios.

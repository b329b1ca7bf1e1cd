# The thin leader

## Problem

The leader received 66 to 80 bytes per candidate and sent each transaction to four followers, so one core limited the cluster to scale 6 to 10. With
[stripes](wide-path-design.md#3-stripes) it receives only keys. The [prototype](wide-path-model.md#the-thin-certifier) showed that this works, but it lacked puts, the rules
about times, the horizons and full disks. It would also have been a second certifier beside the inline one. These are steps B1 to B3 of the design.

## Decision

**One set of rules decides a decoded candidate, and two small loops feed it: one from whole candidates, and one from keys.**

```text
whole candidates --decode--+                       +--> outcomes --> proxy: verdicts
                           +--> rules + window ----+        \------> log server: transactions
keys --------------decode--+                       +--> inline leader: transactions, by the log server's function
```

Only a short candidate has a rule of its own, of 15 lines: any newer write rejects it. Outcomes replaced the encoded verdicts for both kinds of batch, so a hedged copy gets the
same reply on any route.

| Option for the inline leader | ns per candidate | |
|---|---|---|
| The previous certifier | 345 to 377 | It would be a second implementation. |
| Extract the keys, certify them, and build the transactions from the outcomes | 421 to 431, the sum of the three measured stages | It decodes each candidate twice. |
| **Share the rules and the building, and skip the keys** | **320 to 347** | |

These are three alternating runs of `certifier_benchmark` at `7b8e951f` and `8870bdbc` on a separate 32-core EPYC machine, at scale 10 without conflicts. Callgrind counts
3,294 instructions per candidate before and 3,167 after, at scale 20 with 24% losers. Keys take 990.

## What each step gains alone

| Step | Before | After |
|---|---|---|
| B1, the 8-way table with chains: validations of 50 ms that are repeated at scale 20 | 0.131% with 24 MiB of tables | 0.005% with 6 MiB |
| B1, the tables at scale 20 | 84 MiB | 18 MiB, for an equally long window |
| B2, outcomes: bytes per candidate to the proxy, with `EXACT`; with `SAME_TERMS` | 6; 9 | 2.0; 7.3 |
| B2 costs the proxy, which decodes its own candidates again | Not measured | 73 ns per candidate, or 105 with losers |
| B3, keys: bytes per candidate to the leader, with `EXACT`; with `SAME_TERMS` | 80.7 | 25.0; 33.8 |
| B3: bytes per candidate to each follower | 49; 84 | 2.0; 7.3, and about 55 per body |
| B3: ns per candidate, at scale 10 without conflicts | 320 to 347 | 119 to 126 |
| Huge pages for the window: ns per candidate for keys at scale 20, on a busy machine | 248, 213, 227 | 172, 172, 170 |
| The same for whole candidates | 477, 439, 458 | 428, 428, 450 |

B1 and B2 landed together, so their times were not measured apart. A log server needs 118 ns per candidate for the keys, and 185 for the transactions.

## The whole process

`folkring-role-driver` loaded one sequencer of the 500-server layout for scale 20, over loopback with TLS. The figures are the CPU time of its process, from single runs of 8 s on a
32-core machine with a load average of 40 to 110.

| Target | Transactions/s of 680,000 | Candidates/s | Bytes each | Log, MB/s | Validated again | Share of one core |
|---|---|---|---|---|---|---|
| Leader with 14 stripes, before huge pages | 583,000 | 658,000 | 21.8 | 0.7 | 0.2% | 32% |
| Leader with 14 stripes | 640,000 | 719,000 | 21.7 | 0.9 | 0.5% | **29%** |
| Follower with 14 stripes | 656,000 | | | 0.8 | | **4%** |
| Inline leader | 368,000 | 417,000 | 69.1 | 23.7 | 0.5% | 27% |

**The driver was saturated in every run.** About half of its timed requests failed, so these runs say nothing about latency, and the leader had fewer and larger messages than in a healthy
cluster. A small server also pays more per packet: on 100 real ones at scale 7, with two stripes, the leader's machine was 39% busy against 65% inline.

On a quiet 32-core machine, at `6de5f880`, the driver kept up. These are three runs of 6 s each at scale 20, which every run reached.

| Leader | Share of one core | Log, MB/s | Bodies/s | Validated again | Failures/s | p50 of timed requests, ms |
|---|---|---|---|---|---|---|
| 14 stripes | **76, 76, 77%** | 1.4 to 1.5 | 13,100 to 15,000 | 1.5 to 2.0% | 69 to 151 | 17 to 20 |
| Inline | 100 to 103% | 41 | | 0.8 to 0.9% | 13,400 to 20,200 | 13 to 104 |

**So the leader does not stay below half of its core when the tick is short.** It took 29% at 3,000 bodies/s and 76% at 14,000, for a similar number of candidates. The tick follows the load, and hosted nodes
have no network delay. Half of these bodies are the driver's second ones. We did not profile this case or repeat it with a fixed tick of 20 ms, which is the next step.

The p99 of the timed requests was 1.5 to 2.3 s in all six runs, and we have not found the cause, nor that of the repeated validations. One suspect is the driver: its shards do not wait for a `min_revision`,
and that is now the last revision before the candidate rather than that of the conflicting write.

[Later runs](scale-twenty.md#the-leader-is-the-limit) confirmed that suspect, and fixed the tick.

In a profile at scale 15, the certifier had 35% of the samples, which is about 180 ns per candidate, and the kernel 26%. **The aim of 100 ns is missed:** keys take 120 ns with a small window and no
conflicts, and 170 at scale 20 with 24% losers. A candidate reads about 4 random cache lines on average, and loading them is about half of that time. `SAME_TERMS` took 409 ns before huge pages, against 619 for the previous
inline certifier and 692 for the new one, in single runs on the busy machine.

### Scale 1

`single_machine.py scale-1` alternated between `7b8e951f` and `8870bdbc`. The host stole up to 5.6 cores, so the latencies are inconclusive, and the last run is worse than its steal explains.

| | Before | After |
|---|---|---|
| Cores stolen | 0.34, 1.17, 3.52 | 0.05, 5.61, 1.17 |
| p50, ms | 3.3, 3.3, 8.6 | 2.9, 13.2, 4.9 |
| p99 of cleared loops, ms | 8.1, 11.6, 22.1 | 5.2, 30.3 (invalid: the generator was late), 37.4 |
| CPU seconds per million requests | 113, 110, 101 | 114, 93, 107 |

A second comparison had no steal. It is between `7b8e951f` and `6de5f880`, so it also includes the stable prefix, the hedges and everything else in between.

| | Before | After |
|---|---|---|
| p50, ms | 2.81, 2.75, 2.67 | 2.90, 2.94, 3.04 |
| p99 of cleared loops, ms | 5.18, 4.70, 4.38 | 5.21, 5.18, 5.34 |
| CPU seconds per million requests | 112, 111, 109 | 113, 114, 114 |
| `same-terms`: loops/s | 12,272, 12,342, 12,300 | 12,204, 12,358, 12,297 |
| `same-terms`: p99, ms | 5.05, 5.28, 5.38 | 6.59, 4.93, 5.31 |

Scale 1 is thus about 0.2 ms slower at the median and 0.5 ms at the p99. We do not know which of those changes costs it. `SAME_TERMS` keeps its throughput; `hot-herd.toml` was not run.

## Where it differs from the design

| Design | Built | Reason |
|---|---|---|
| One `validated_at` per body | One per candidate: a bit of its tag, and an index where it changes | One old lookup would send the whole body back, and proxies would need separate bodies for shards' answers. Keys and whole batches now reach equal decisions. |
| `valid_until` is the carrier's time plus 10 s | It is the earliest expiry of a short candidate, and usually absent | A body without expiring offers can be arbitrarily late. The leader compares it with the clocks' time, so a short leg never meets an unconfirmed jump or a disputed time. |
| One `min_close_time` per body | One per cancel, of about one byte | After a rewind of the time, the fill horizon depends on each cancel's revision. A minimum would send back every cancel. |
| The leader selects the carrier, and `StripeProgress` has fields of its own | The proxy selects it, and `StripeProgress` wraps the replies to proxies | The queue of verdicts is then the same for both paths. |
| A duplicate is dropped | It gets the first copy's reply, once per route | A hedge is useless without an answer. |
| Each order has the horizon | A new leader starts it at its first entry, and log servers ask for it | That entry follows every index that an earlier leader knew as committed, so the horizon cannot decrease. It also works while no order is written. |
| A refusal leaves at once | It waits until the map that causes it has committed | The proxy would otherwise retry in a loop with the old map. |
| A write of another offer ends a chain | It does not if both offers have the same set and tag | One pair in 65,536 of a set shares a way, and a cancel would lose for as long as the other offer is busy. |
| An edit links to the previous edit | Each field links to the edit that last replaced it | 3,000 edits of one offer in a batch would walk 4.5 million links. |

## Checks

`tests/serial_decisions` of the certifier compares about 370,000 random candidates with a serial book that forgets nothing. It mixes whole batches and keys in one window, with
evictions, elections, retries, full disks and late keys. The unit tests certify each batch both ways and compare the bytes.

We removed 37 conditions in turn: the guards of section 4 of the design, those of the leader in section 3, and the rules that the prototype lacked. The tests failed for 33 at once.

- Two were the evictions from a set and from the ring. In the random test's small windows, another eviction always came first. Each now has a test of its own.
- The test of a stripe that is not open passed without the check. It began with a draining stripe, which the controller can remove before the body arrives. It now uses a joining one, and asserts that the stripe exists.
- The test that an order has no control never had a body waiting when the control was proposed.

Adoptions have only unit tests, and so has the guard against a sequence number that has wrapped.

## Wrong guesses

- **That huge pages gain nothing.** The prototype found no gain with tables of 6 MiB. With 18 MiB they save a quarter, because more than half of the time for keys is spent loading the sets.
- **That the positions of a batch make a check of its revisions unnecessary.** They do for a proxy. But the role driver's candidates name uncommitted revisions, and after an election they stopped the new
  leader at an assertion. The window now also returns a validation that is beyond the log.
- **That a batch can be forgotten after the proxy's timeout.** A scenario holds a batch for ten seconds, and then expects it to commit. Dropping it is safe, but the leader now keeps the last 32 of each proxy regardless of age.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A batch reaches the leader either whole or, if its candidates are stored on a stripe as a *body*, as [keys](../crates/folkring-keys/src/keys.rs).
The same [rules](../crates/folkring-certifier/src/rules.rs) decide both. The keys hold a fingerprint of each request id and the whole id of each offer.

| Candidate | What else its keys hold |
|---|---|
| A post, or a put that creates an offer | Nothing |
| An `EXACT` loop | The filled quantity after each leg, because any newer write rejects it |
| A `SAME_TERMS` loop, a fill, a cancel or an expiry; a post or a loop with an offer that expires within 10 s | The validated states and the operations |
| An edit, or a put on an existing offer | Also the wants and the client reference that it sets, which a concurrent write inherits |

The leader states its decisions as **outcomes**. A candidate that commits against its validated states takes no byte. For any other, they hold
the decision and the newer states. The proxy derives the verdicts from its candidates and the outcomes, and a log server derives the transactions.
An entry with bodies is an *order*, which holds their names and outcomes. It only marks a candidate that takes no revision, in about one byte,
because the cause matters to the proxy alone.

The leader certifies a batch once, and only in the term that the batch names. A copy that arrives through another log server, or directly, gets the same reply.
In these cases it refuses the whole batch, and the proxy starts its requests again:

- The batch's map lacks a halt, a suspension, a quota or a revocation that the leader has proposed.
- The body's stripe is not open, or one of the two log servers that have synced it has left the map.
- The body is older than the leader's term or than three health intervals. This *horizon* lets log servers delete the bodies that were never ordered.

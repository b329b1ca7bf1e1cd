# A model of the wide path, and the rule that replaces the dependency copies

## Problem

The leader, each follower and each proxy handle every transaction, so 300 one-core servers saturate between scales 6 and 10. [The skeleton](wide-skeleton.md) showed that a path with striped
bodies, a leader that sees only keys and partitioned caches carries scale 30. But it had no book and no faults, and two mechanisms need bytes that such a leader lacks:
the [copies of dependencies](bugs/stable-revision.md) and the [hints](bugs/hinted-handoff.md). We modelled the path before building it. [The design](wide-path-design.md) is the result.

## Decision

**An acknowledgement waits for its dependencies, not for one watermark, and the inline log uses the same rule.**

| Rule | An acknowledgement waits for its own shards and until | A recovery keeps |
|---|---|---|
| Watermark | Its own revision is stable | The gapless revisions, up to the *cut* |
| Dependencies | The highest version that it replaces is stable | Also each later transaction whose dependency is at most the cut |

In both, replicas apply only stable entries, every other reply waits for the stable revision, and hints stay. Because the stable revision is a prefix, one number covers the transitive dependencies.
The watermark is then the special case in which every transaction depends on itself.

| | Watermark | Dependencies |
|---|---|---|
| Counterexamples with all guards | None | None |
| Guards for safety; for progress | 10; 2 | 14; 2 |
| Lines deleted | About 425 | About 400 |
| Lines added, estimated | About 210 | About 255 |
| New stored fields of a transaction | None | None |
| A loop's wait for the shards with 22 storage groups, p99 | 22 to 161 ms | 17 to 95 ms |
| The same for a trader's write | 22 to 162 ms | 11 to 53 ms |
| A loop's wait with 2 storage groups, p99 | 6 to 60 ms | 6 to 59 ms |
| When a shard loses its majority | Every write pauses for about 300 ms, until hints. | Only writes that touch it or depend on an unstable version pause, as long as caches validate them. |

So 70 lines and four guards save 5 to 66 ms of a loop's p99, against a target of 250 ms. A small cluster loses nothing against today, so a second rule for the inline log would have no use.

The deleted lines were counted at `9889e6b`: `dependencies.rs` 87, the certifier 44, the leader 25, the proxy's deferred requests 51, wire types 33, and the recovery's coverage and dependency checks 158. The watermark also
deletes the renumbering of later slices. An earlier review counted 1,674 lines for it, but only by giving up the hints, and with them a promise. Both rules add the same mechanism: an unstable suffix for replicas without a machine log, and the cut.

### Who depends on an unstable write

`acknowledgement_estimate` in [`experiments/wide-path`](../experiments/wide-path/README.md) read histories of `af3ef0f` at scale 1, of 15 to 20 s. Cells have the percentage of loops, then of traders' writes, that
replace a version younger than the stated time.

| Workload | 10 ms | 30 ms | 100 ms | 600 ms | Transactions that today's rule copies, at 30 ms |
|---|---|---|---|---|---|
| `folkring.toml` | 0.0; 0.8 | 0.0; 1.8 | 3.4; 4.8 | 30; 15 | 0.0% |
| With `--same-terms` | 18; 0.9 | 32; 1.9 | 44; 4.3 | 61; 14 | 12% |
| `hot-herd.toml` with `--same-terms` | 45; 3.1 | 50; 5.4 | 57; 12 | 71; 27 | 10% |

An `EXACT` loop names versions from the feed, which shows only stable ones. So it never waits for a dependency, and its later columns overstate. Scale 20 has hotter offers: its shares at 30 ms lie between these and
those at 600 ms. We have no history of that scale.

### The wait for the shards

The same program replays those transactions on simulated storage machines. Each draws its stolen share from the skeleton's measured distribution, and loses it in stalls of random length. The tick is 20 ms. **The
length of a stall and the work per entry are guesses**, so four combinations are shown. Cells are p50/p99 in ms of this one stage, over 3,000 clusters of 22 groups.

| Work; mean stall | Loops: own shards only | Dependencies | With `--same-terms` | Watermark | Traders: own shard only | Dependencies | Watermark |
|---|---|---|---|---|---|---|---|
| 4; 5 | 5/17 | 5/17 | 5/18 | 7/22 | 5/11 | 5/11 | 7/22 |
| 4; 20 | 5/31 | 5/31 | 5/37 | 5/50 | 5/10 | 5/13 | 5/50 |
| 8; 5 | 10/42 | 10/43 | 11/62 | 17/102 | 9/24 | 9/25 | 17/102 |
| 8; 20 | 9/93 | 9/95 | 9/122 | 23/161 | 9/46 | 9/53 | 23/162 |

With 11 groups, a loop's p99 is 16 to 97 ms against 19 to 140. As a check, the program also waits for a third of the groups. Waiting for all then costs 4 to 58 ms at the p99, where the skeleton
measured 12 to 640 ms on real machines. So the estimate probably understates the watermark's cost.

### Other options

| Option | Why not |
|---|---|
| The leader names the unstable transactions, and log servers publish the copies | It changes least. But with `SAME_TERMS`, 12% of the whole log would go to every storage machine, whose own slice is about 15% with 22 groups. That cost grows with the square of the scale. |
| Spend only stable versions | [Built earlier](bugs/stable-revision.md#what-failed): it allows one loop per offer and sync. |
| Count the log servers' disks as stable | An acknowledged write would then not survive the loss of a stripe. |
| Dependencies, and a shard syncs each stripe's parts without waiting for the others | The model finds it safe with the same recovery. But every durable report would become a vector, so we first try fetching a late part from another zone. |

## The models

| Model | Bounds | States | Guards |
|---|---|---|---|
| `stable_prefix`, dependencies; watermark | 2 shards, 3 transactions (the tests) | 118,531; 117,425 | 16; 12 |
| | 3 shards, 3 transactions | 3,630,528; 3,612,427 | |
| | 2 shards, 5 transactions | 9,087,278; 9,022,115 | |
| | 3 shards, 4 transactions | 60,996,491; 60,684,158 | |
| Without the barrier across stripes | 2 shards and 4 transactions; 3 and 3 | 6,678,501; 22,096,929 | |
| Progress with a shard down | 3 shards, 3 transactions | 46,100 | |
| `thin_leader` | 9 requests with any number of attempts on 2 offers; 3 transactions (the tests) | 39,198 | 17 |
| | The same without a limit on the log | 228,006 | |
| `stripe` | One body; one server failed at a time; up to all three, with progress | 6,250; 43,440 | 13 |
| `map_change` | A slot move within 4 entries, with progress | 95,743 | 3 |
| `hedged_write` | Two proxies, one election | 1,440 | 4 |

None has a counterexample with all guards. Without any one of the 53 guards, a test finds a violation of a named property. `cargo test -p folkring-model --test wide_path -- --nocapture` prints them, and takes 11 s on two cores.
The example `wide_path` ran the larger bounds, in at most 214 s on four threads.

| Risk | Guards |
|---|---|
| Ordering a body that is not durable, or deleting one early | `SyncBeforeConfirmation`, `TwoConfirmations`, `NameByHash`, `RefuseBeforeHorizon`, `CommittedHorizon`, `RetainUntilStable`, `RefillBeforeHealthy`, `HorizonBeforeHealthy` |
| A lost stripe | `ProxyRetainsBody`, `CatchUpFromHints`, `SkipEmptyParts`, `RecoverLostBody`, `PauseSurveyedShards`, `EmptyWindowInNewGeneration`, `CacheOfOwnGeneration` |
| Servers that build different bytes | `InputsFromEntry` |
| Rejecting a retry | `IdNoOlderThanCause`, `IdBeforeOffers` |
| A cache's answer that is no validation | `UnknownBeforeCopy`, `OldestLookup`, `ShortLegPrecedesBatch`, `DryRunAfterReadRevision` |
| Truncated keys | `FingerprintOnlyRevalidates`, `WholeOfferIds` |
| A halt out of log order, or lost | `HaltFromProposal`, `ReplyAwaitsShard` |
| A shard or a hint that lacks a stripe's part | `AwaitEveryPart`, `AwaitEveryHintPart` |
| Refusing a hedged write | The four of `hedged_write` |

**Not modelled:** credits, which affect only speed; the hash of a cache's position; hints during a slot move; keyed puts and a cancel-all of several offers; uncommitted
entries in a recovery; a second loss during a recovery; and the three replicas of a shard, which `lost_log` has. The five models assume each other's results, and nothing checks that composition mechanically.

### Counterexamples that shaped the design

We suspected each of these while writing the models, and the search confirmed it. The complete designs passed their first search.

1. **Dropping a write whose dependency is missing is not enough.** Revision 1 fills offer 1, and is lost. Revision 2 is a loop over offers 0 and 1. Revision 3 is a logged rejection, or a cancel that finds offer 0 closed. It has no change, so it
   names no version, and the recovery keeps it while it drops the loop. A retry then returns "cancelled" for an open offer. Such a transaction must depend on all earlier ones.
2. **Today's rule for rejections becomes wrong under both rules.** It waits until the cause is durable on its own shard. That loop can now be dropped, and the rejected request commits.
3. **One validation revision per batch rejects valid loops.** A partition at revision 1 confirms version 1, and another lookup makes the batch's revision 0. The leader sees a write after 0, which is the named version itself.
4. **A window without states misses an edit.** An edit is evicted, and an `EXACT` leg then puts the offer back into the window. A write that was validated before both would apply the leg's fill to the old terms.
5. **A cache can be a generation behind its proxy.** They used to be one process. The new stable revision exceeds every old version, so the proxy would release a rejection whose cause was dropped.
6. **Bodies must not outlive their term.** One leader refuses a batch, a log server carries it to the next, and it commits after `REFUSED`.
7. **Two syncs of three lose a body with two disks**, which is why the first experiment waited for three. If the proxy keeps the body until it is stable, it takes three failures, as with five voters. A lagging shard must then be able to read its hints.
8. **A slot's new owner can lack a stable write.** The old owner has applied and truncated it, and the recovery takes the map that completes the move. So a write to a moving slot is stable only on both shards.
9. **A map can stop every replica for good.** A replica syncs a map when it applies it, and applies it when the transactions in the same entry are stable. So such an entry must have none.

## The thin certifier

The experiment's certifier, which [the server's](thin-leader.md) has replaced since commit `640ee5d`, applies the book's real rules to the design's columns. Its benchmark replays 20 copies of a history in batches of about 360, and compares every decision with a serial book. The mix is
that of the product: 893,000 candidates/s with 2.4 offers each, of which 24% lose. The aim was 25 bytes and 100 ns per candidate.

| Scale 20, validations 50 ms old | Bytes in | Bytes out | Validated again | ns on the leader |
|---|---|---|---|---|
| `folkring.toml` | **23.6** | 2.1 | 0.006% | **124 to 187** |
| With validations 150 ms old | 26.5 | 3.8 | 1.3% | 181 to 188 |
| With `--want-count 16`, from 80 copies of scale 0.25 | 40.3 | 2.2 | 0.008% | 245 to 259 |
| With `--same-terms` | 35.4 | 5.9 | 0.025% | 317 to 333 |
| `hot-herd.toml` with `--same-terms` | 30.0 | 5.7 | 0.003% | 274 to 287 |
| Today's `certifier_benchmark`, at scale 10 without conflicts | 66 | 65 | 0.007% | 290 to 338 |

**The bytes meet the aim for the main workload, and the time does not.** Times are thread CPU time on 32 shared EPYC cores with a load average of 18 to 54, and equal runs differed by half. The first and last rows
alternated three times, and the others are five passes of one run. The last row took [about 220 ns](certifier.md) at best, so a quiet core may reach the aim; we did not have one. At the median of 150 ns, scale 20 takes 13% of a core, and with `SAME_TERMS` 33%.
A log server needs 160 to 260 ns per candidate of its stripe for the keys and 180 to 330 for the outcomes, in code that is not tuned. Nothing ran over a network.

Because of that noise, the steps were compared by Callgrind's instruction count. Each row includes those above it. Cells have `folkring.toml`, then `--same-terms`, and times are the median of three alternating runs.

| Version | Instructions per candidate | ns | Bytes |
|---|---|---|---|
| Sets of 8 ways with 32-bit tags; varints | 1,211; 2,743 | 161; 466 | 22.9; 33.1 |
| 16-bit tags, compared and shifted with vector instructions | 1,027; 2,528 | 178; 424 | |
| Integers with separate lengths, unpacked in one loop; no check of fences while none exists | 795; 1,880 | 148; 333 | 23.6; 35.4 |
| The states of overwritten offers are loaded ahead too | 825; 1,921 | 151; 296 | |

Before those, the window had today's sets of 4 ways with whole keys. With 24 MiB of tables it sent back 0.029% of the candidates, and 8 ways in 6 MiB sent back 0.003%.

The tests compare 800,000 random candidates with the serial book. We broke 16 conditions of the certifier in turn. The tests failed for 13, and hung for one. One is only an optimization. The last showed that the
serial book did not check which terms a leg's price was validated against; it does now.

## Wrong guesses

- **That the leader can do with 32-bit offer keys.** That takes 14 bytes per candidate, but a match can then only cause another validation. It would send back the 24% that lose, and a cancel could lose on a busy offer for ever.
- **That the certifier waits for memory.** Huge pages and a second round of prefetching gained nothing that we could measure. It executed 1,200 instructions per candidate.
- **That the dependency rule needs a closure, or a new field in each transaction.** The stable prefix makes the highest replaced version enough, and the log already has it.
- **That an edit can leave its wants in the body.** A concurrent edit that does not replace them must log them, and its stripe does not have them. Fetching them would stall an entry. A flag that asks for them on the second attempt would work, and is
  the next step if wide offers make the leader's bytes the limit.
- **That the sequencers must fetch bodies for a recovery**, as in the first experiment. Everything that was acknowledged or shown is on the shards or in hints.

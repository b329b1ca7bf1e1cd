# Journal

Each entry records one decision: the problem, the options with their measurements, the choice, and the wrong guesses. An entry describes the
code of its time, and the [manual](../README.md#manual) describes the present. The first working version is commit `44807c0`, and release 0.1.0
is commit `40315b4`. Begin with [commit-design](commit-design.md). A section named "The rules in detail" has the timers, thresholds and rare branches that the manual omits.

## The write path

| Entry | Decision or finding |
|---|---|
| [commit-design](commit-design.md) | Validate in parallel and order the valid requests in one log, instead of using two-phase commit. |
| [rival-designs](rival-designs.md) | A serial executor is faster on one large machine, but the book and the rejections do not fit a small one. |
| [arrival-order](arrival-order.md) | Certify in arrival order, because the best reordering would clear under 0.1% more loops. |
| [certifier](certifier.md) | Reduce the cost of a candidate until certification needs only a small share of one core. |
| [proxy-cache](proxy-cache.md) | Validate from a cache in each proxy that follows the log, and ask the shards only on a miss. |
| [machine-log](machine-log.md) | Sync each entry once per storage machine, while Raft commits it. |
| [narrow-write-path](narrow-write-path.md) | Keep the write path on few machines and without a collector. Its remaining distance from a skeleton is the wait for the tick. |
| [reads-through-the-log](reads-through-the-log.md) | Confirm leadership for reads and rejections with a log entry instead of ReadIndex. |
| [gateway-write-path](gateway-write-path.md) | Decode and pass on whole batches, because the cost of a stale rejection sets a gateway's capacity. |
| [batch-ticks](batch-ticks.md) | Let a request wait once, for a tick that all gateways share, instead of for a timer at every stage. |
| [derived-tick](derived-tick.md) | Let the leader derive the tick's length from entry latency and CPU load. |
| [wire-encoding](wire-encoding.md) | Shorten the log, candidates and verdicts, because bytes limited the leader. |
| [leader-roofline](leader-roofline.md) | At scale 10, send the log once along a chain that repairs itself, and let storage relays cut the slices. |
| [log-distribution](log-distribution.md) | Let followers publish the log, and send each subscriber only its part. |
| [striped-log](striped-log.md) | Striped log servers take four fifths of the leader's bytes but none of its messages, for one more sync and a second durable store. They win from scale 8 on. |
| [three-hundred-machines](three-hundred-machines.md) | Seven attempts at scale 10 moved the bottleneck from the followers to the proxies' caches, and then to the leader's core. |
| [node-event-loop](node-event-loop.md) | Run each node as one task that reads all sockets, polls its role and writes one frame per link. |
| [wide-path-model](wide-path-model.md) | Models of stripes, the thin leader and cache partitions. An acknowledgement will wait for its dependencies, not for one watermark. |
| [wide-path-design](wide-path-design.md) | The messages, columns, formats and ordered steps from which the wide path was built. |
| [stable-prefix](stable-prefix.md) | Replicas apply only stable entries. The cut of a recovery, hints without the leader, and the recovery from a lost body. |
| [thin-leader](thin-leader.md) | One certifier for whole batches and for keys, with outcomes and orders. |
| [stripes](stripes.md) | The log servers as built, their guards, and what each slow machine costs. |
| [cache-partitions](cache-partitions.md) | Ask one copy of a partition and hedge, and keep the gateways' stale filter. |
| [cache-rows](cache-rows.md) | The cache's rows in size classes, and why 90 ns per change was missed. |
| [proxy-cpu](proxy-cpu.md) | Keep waiting requests encoded, because cache misses cost a proxy more than instructions. |
| [write-path-cpu](write-path-cpu.md) | Where 32 cores go at scale 8, a cheaper generator, client and gateway, and what still limits one machine |

## Overload and slow machines

| Entry | Decision or finding |
|---|---|
| [flow-control](flow-control.md) | Admit writes with leased credits from the leader. |
| [admission-window](admission-window.md) | Each gateway once adjusted its own window by latency. Credits have replaced that. |
| [overload](overload.md) | Let cancels overtake other writes before a saturated gateway decodes them. |
| [slow-machines](slow-machines.md) | Judge every role by one rule, which compares a node's delay with that of an alternative. |
| [saturated-links](saturated-links.md) | Let a quorum of followers depose a leader that cannot deliver its own handover. |
| [election-backlog](election-backlog.md) | Give a new leader only a window of the requests that waited for its election. |
| [cancels-in-a-large-overload](cancels-in-a-large-overload.md) | Throttle by the second-fastest replica, resend nothing while shards sync, and limit the tick and the queue beyond the planned load. |
| [saturated-leader](saturated-leader.md) | While the leader is saturated, lengthen the tick quickly, bound the queue, and neither depose it nor move processes. |
| [faults-on-real-machines](faults-on-real-machines.md) | A saturated link delays the leader's own handover, and one storage group has too little reserve. After the fixes, a second slow sequencer can still stall the cluster. |
| [slow-nodes](slow-nodes.md) | Clients that all chose the same gateways caused a p99 of a second, so their choice must spread. |
| [clearing-first](clearing-first.md) | Run reads and catch-up in short steps, under a budget that follows the CPU load. |
| [background-work](background-work.md) | Pace flushes and checkpoints, and sync the log with direct I/O, because they share one disk. |
| [mass-expiry](mass-expiry.md) | Close expired offers at a bounded rate, from both ends of the backlog. |
| [follower-catch-up](follower-catch-up.md) | Pace a returning follower unless commits depend on it. |
| [core-affinity](core-affinity.md) | Pin the nodes of a local cluster to cores on a large host. |
| [standing-alternatives](standing-alternatives.md) | One rule by which clients, gateways and subscribers hedge and leave a slow neighbour. |
| [refusals-after-a-takeover](refusals-after-a-takeover.md) | The leases' floor was below the peak load, so stalls cut the throughput. |
| [faults-under-load](faults-under-load.md) | Why a returning failure domain caused gaps and refusals, and how catch-up is paced |
| [wide-scenarios](wide-scenarios.md) | The simulator's scenarios that failed on wide layouts, and why |
| [waits-instead-of-refusals](waits-instead-of-refusals.md) | Why a lost cache, a dead carrier and the start of a load caused refusals, and how long a proposal waits |

## Failures and recovery

| Entry | Decision or finding |
|---|---|
| [old-disk-model](old-disk-model.md) | A model showed that one extra voter is not enough for a rolled-back disk: a restarted candidate also needs a new term. |
| [old-disk-rule](old-disk-rule.md) | Enforce that rule by inspecting raft-rs after each step. |
| [restart-evidence](restart-evidence.md) | Keep a sequencer's last synced state in its supervisor's memory, so that a restarted process votes at once. |
| [log-recovery](log-recovery.md) | Recover a lost log by rolling the slower shards forward into a new log generation. |
| [leader-failover](leader-failover.md) | Measure and shorten each stage of the pause after the leader's loss. |
| [stalled-recovery](stalled-recovery.md) | Nineteen stalled simulator seeds were five defects, not effects of extreme settings. |
| [shard-recovery](shard-recovery.md) | Use one scan of a pinned revision for checkpoints, rebuilds, slot moves and backups. |
| [replica-copies](replica-copies.md) | Copy history as stored blocks without a pinned revision, and the rest a few slots at a time. |
| [replica-restart](replica-restart.md) | Keep the runs written since the checkpoint, and replace no replica that is still opening. |
| [clock-steps](clock-steps.md) | Bound the cluster's time by monotonic time, and undo a jump, because all clocks can step together. |
| [cheap-takeover](cheap-takeover.md) | Replace a leader whose newest message is overdue at a quorum, which covers death, stalls, delay and a saturated link. |
| [domain-return](domain-return.md) | Why the return of a failure domain cost more than its loss. |
| [lost-leader-domain](lost-leader-domain.md) | Two bugs that made the loss of the leader's failure domain expensive, and their fixes. |
| [silent-voters](silent-voters.md) | Make two silent voters of five learners, so that the rest survives a restart. |
| [recovery-from-replaced-replicas](recovery-from-replaced-replicas.md) | A recovery needs every machine, or the operator's word that it is lost. |
| [unconfirmed-time-jumps](unconfirmed-time-jumps.md) | Offers that expire inside a jump of the clocks wait for an hour or for the operator. |

## Storage and backups

| Entry | Decision or finding |
|---|---|
| [offer-store](offer-store.md) | Hold an offer with its old versions in under 128 bytes. The CPU goal was missed, but does not limit a cluster. |
| [storage](storage.md) | Flag each synced group in the write-ahead log to tell a torn tail from corruption, and keep history in sorted runs. |
| [archive-reads](archive-reads.md) | Keep each read of the archive queued with its own progress, and serve the oldest and the shortest first. |
| [history-archive](history-archive.md) | Store history in bit-packed columns, scrub it, and move the old part to an archive. |
| [write-volume](write-volume.md) | Keep small history runs in memory until they are merged, and checkpoint small shards less often. |
| [text-id-index](text-id-index.md) | Hold the ids without filters in at most two runs, and confirm a new id within one validation. |
| [closed-offer-retention](closed-offer-retention.md) | Delete closed offers behind a horizon that the leader logs, unless a stored result refers to them. |
| [long-backups](long-backups.md) | Continue a snapshot at a newer revision when its first one expires. |
| [restore-epochs](restore-epochs.md) | Give each restore its own epoch and a random start, so that two restores share no revision. |
| [upgrade](upgrade.md) | Restart all machines together for the upgrade from 0.1.0, and keep its client commands working. |
| [packed-wants](packed-wants.md) | Why wide offers took twice their size, and their encoding in three bit-packed columns |
| [replica-cpu](replica-cpu.md) | A replica's CPU time by change, what keeps it from halving, and a workload in which 95% of the proposals clear |
| [format-history](format-history.md) | The fields of each file, and the storage format that added them |

## Operating a cluster

| Entry | Decision or finding |
|---|---|
| [capacity-model](capacity-model.md) | Size every job from the planned load with a cost model, instead of from the number of machines. |
| [controller](controller.md) | Remove a node only after its successor has caught up. |
| [status-and-capacity](status-and-capacity.md) | Derive the problems for status, console and metrics in one function. |
| [fleet-statistics](fleet-statistics.md) | Let one gateway collect and save the fleets' statistics for the whole cluster. |
| [revocation](revocation.md) | Order tokens and revocations by versions instead of clocks, and refuse requests at a gateway that is behind. |
| [status-without-sequencers](status-without-sequencers.md) | Why the status through a gateway took 29 s in an outage. |
| [wide-layouts](wide-layouts.md) | Which cluster gets stripes and partitions, how a running one widens, and how it follows surges and full disks. |
| [controls](controls.md) | Keep the halt and suspensions in the map, and make them exact without a leader that reads members. |
| [quotas](quotas.md) | A rate over all gateways, and an exact count of open offers. |
| [cluster-version](cluster-version.md) | One replicated version gates all formats and rules, and golden files catch an ungated change. |
| [rolling-restarts](rolling-restarts.md) | The graceful stop, readiness and waves, with runs on 100 servers |
| [load-balancers](load-balancers.md) | One public endpoint counts as four gateways, and what nginx did to write streams |
| [declared-first-start](declared-first-start.md) | A first start that may stay in a manifest, and Kubernetes without an engine |
| [restored-credentials](restored-credentials.md) | Keep the tokens and the authority in a restore, without trusting the old machines. |
| [suspension-cancel](suspension-cancel.md) | The cluster completes a suspension, and a resume ends its cancel. |

## API and clients

| Entry | Decision or finding |
|---|---|
| [one-client](one-client.md) | Use one client, with one paced write stream, for users and for the benchmark. |
| [request-id-generation](request-id-generation.md) | Build ids from system randomness and the cluster's time, so that forks and wrong clocks are safe. |
| [credential-files](credential-files.md) | Read token and CA files at each use. |
| [python-binding](python-binding.md) | Bind the Rust client instead of writing a second one in Python. |
| [divided-downloads](divided-downloads.md) | Let every client request the same slot range from the same gateway, and move a slow part. |
| [late-feeds](late-feeds.md) | Leave a late feed within a second, and keep the feed's encoding. |
| [feed-and-snapshot-fan-out](feed-and-snapshot-fan-out.md) | Encode each frame and page once, and send the same bytes to every fleet. |
| [goods-filter](goods-filter.md) | Filter by good in the gateways, without changing the log. |
| [member-queries](member-queries.md) | Index only owners' fills by revision, and merge them with the receipts into one stream. |
| [csv-import](csv-import.md) | Validate the whole file first, and derive request ids from references and terms, so that an import can be repeated. |
| [solver-search](solver-search.md) | Rank edges by estimated prices, with a beam search on a live book and an exhaustive one on a quiet book. |
| [compact-feed](compact-feed.md) | Bit-packing beats Zstandard on small frames, and subscribers are woken in rounds. |
| [keyed-offers](keyed-offers.md) | Give offers keys that the leader certifies. |
| [late-cancels](late-cancels.md) | How a cancel of a closed offer keeps its key closed without carrying the key. |
| [import-on-keys](import-on-keys.md) | The import on keyed offers, which replaces that of csv-import: adoption, sync, changed references and speed. |
| [neighbours-of-fills](neighbours-of-fills.md) | Store the neighbours in new fills, and join them for old ones. |
| [member-events](member-events.md) | One dispatcher for 10,000 members' streams. |
| [book-optimizer](book-optimizer.md) | How `solve --maximize` plans a book, why no library solves its linear programs, and what surplus means. |
| [live-recall](live-recall.md) | A realistic market, and the scan that finds loops among rare goods. |
| [replica-arrays](replica-arrays.md) | Shared numpy columns, a faster download and the refresh in place. |
| [recordings](recordings.md) | The file and the replay of `watch --record`. |
| [fleet-conduct](fleet-conduct.md) | Why a client computes a fleet's conduct, and which figures expose a leg that takes the surplus. |
| [frame-relays](frame-relays.md) | Log servers encode the feed once, and relays forward it. |
| [paged-downloads](paged-downloads.md) | A gateway copies a snapshot, so that a slow download does not expire. |

## Measurements

| Entry | Decision or finding |
|---|---|
| [load-generator](load-generator.md) | Put one of two common goods in every offer, so that a valid loop is built in constant time. |
| [hundreds-of-generators](hundreds-of-generators.md) | Let each generator download some slots, and exchange offers in a logarithmic number of rounds. |
| [role-limits](role-limits.md) | Find each role's limit on a few machines, with the rest of the cluster in one process. |
| [one-large-machine](one-large-machine.md) | The runs on 32 cores since commit `44807c0`, and what each change gained. |
| [large-machine-first-release](large-machine-first-release.md) | The figures and the roofline on 32 cores before the machine log and the proxy cache. |
| [large-machine-write-path](large-machine-write-path.md) | On 32 cores, the gateways' event loops limited the short write path. |
| [manual-figures](manual-figures.md) | The manual's figures come from one commit; this entry keeps the replaced figures and the spoiled runs. |
| [scale-five](scale-five.md) | Why an early version missed scale 5 on 32 cores, and where its disk space went. |
| [hundred-machines](hundred-machines.md) | The first runs on up to 100 one-core servers, with the figures that the manual once had. |
| [thousand-machines](thousand-machines.md) | On 1,000 machines the leader's traffic was the limit, not certification. |
| [release-one-at-scale](release-one-at-scale.md) | With release 0.1.0, 650 servers cleared hardly more than 100. |
| [full-size-af3ef0f](full-size-af3ef0f.md) | On 100 one-core servers the machines mostly wait, and the slowest loops wait for stalled gateways and storage. |
| [wide-skeleton](wide-skeleton.md) | A path on which no machine handles the whole log carries scale 30, but one slow machine decides its tail. |
| [peers](peers.md) | Compare with PostgreSQL, Redis and etcd under one generator and one checker. |
| [feature-timings](feature-timings.md) | Time every feature through every interface, because the workloads cover only writes and the feed. |
| [generator-stalls](generator-stalls.md) | Omit the requests near a generator's stall, by a rule that cannot hide a server's. |
| [failover-on-real-machines](failover-on-real-machines.md) | Faults and tails on 100 one-core servers, before and after the cheap takeover. |
| [wide-path-on-real-machines](wide-path-on-real-machines.md) | Where the time goes at scale 7 on 100 one-core servers, inline and wide, and scale 1 with standing alternatives. |
| [scale-ten](scale-ten.md) | Where the time goes at scale 10 on 200 servers. A shorter tick pays only with fewer packets. |
| [scale-twenty](scale-twenty.md) | Each job's packets at scale 20, two collectors per zone, and why the leader will be the limit |
| [http-load](http-load.md) | The load over HTTP measured its generator, and feeds no longer delay writes. |
| [one-machine-capacity](one-machine-capacity.md) | What limits 32 cores, where their time goes, and each target of capacity with what stands in its way |
| [fault-targets](fault-targets.md) | Each target for the cost of a dead or slow machine, with its measurement and what stands in the way |
| [scale-twenty-on-real-machines](scale-twenty-on-real-machines.md) | A saturated leader queues its batches instead of being replaced, and scale 20 needs sequencers with two cores. |
| [release-on-real-machines](release-on-real-machines.md) | The release on 100 to 410 servers: the base load, scale 10, faults, and where the time goes |

## Checks and reviews

| Entry | Decision or finding |
|---|---|
| [simulator](simulator.md) | Choose tiny limits by seed, so that a few hundred requests reach truncation, compaction and rebuilds. |
| [local-faults](local-faults.md) | Emulate faults on one host so that they are as hard to survive as real ones, without root. |
| [history-checker](history-checker.md) | Test the order that the feed claims, instead of searching for a linearization. |
| [promise-check](promise-check.md) | Check the promises from outside, with a verifier that was written without the server's code. |
| [wrong-answer-audit](wrong-answer-audit.md) | A model's audit of the fixes for recovery, restores, clocks, revocation, forks, imports and status. |
| [build-time](build-time.md) | Shorten the first build by compiling dependencies as one unit, instead of optimizing the servers less. |
| [library-assumptions](library-assumptions.md) | Check each assumption about a library or the kernel against its source, because the simulator cannot. |
| [test-review](test-review.md) | Compare every changed test with its released form, and restore what became weaker. |
| [unstable-tests](unstable-tests.md) | Find tests that depend on timing by running them alone and under stalls, instead of retrying them. |
| [crate-split](crate-split.md) | Give each role a crate that imports no other role, at a cost of 2% of the CPU time without link-time optimization. |
| [structure-review](structure-review.md) | The duplicated logic was too short for a duplicate search, and only reading found it. |
| [manual-review](manual-review.md) | Define each term at its first use, teach the rule before its cases, and keep the timers and rare branches in the journal. |
| [check-of-keys-and-import](check-of-keys-and-import.md) | A model's check of keys, the import and the compact feed on real processes, with six finds. |
| [check-of-takeover-and-recovery](check-of-takeover-and-recovery.md) | A model's check of takeovers, lost machines and jumps of the clocks on real processes, and of the changed fault tests. |
| [check-of-the-wide-path](check-of-the-wide-path.md) | A model's check of the wide path on real processes, the proof of the rule for deleting bodies, and one outage. |
| [check-of-controls-and-tests](check-of-controls-and-tests.md) | A model's check of the replaced tests, and of the controls under kills, restarts and a restore. |
| [check-of-the-solver-tools](check-of-the-solver-tools.md) | A model's check of the optimizer, arrays, recordings and conduct, with a solver written from the manual. |
| [check-of-frames-and-wants](check-of-frames-and-wants.md) | A model's check of frame relays, packed wants, paged downloads and the changed tests |
| [check-of-upgrades-and-deployment](check-of-upgrades-and-deployment.md) | A model as an operator with only the manual found no lost write, two misleading statuses and a slow key exchange. |
| [promises](promises.md) | Each promise of release 0.3.0, with its source and the check that covers it |
| [check-of-release-0.3](check-of-release-0.3.md) | The promise check at 25,000 requests/s, with upgrades and lost logs, locally and on real machines |
| [seeds-of-release-0.3](seeds-of-release-0.3.md) | The random seeds before the release, their failures, upgrades during faults, and a review of the fixed-seeds test |
| [compatibility-of-0.3](compatibility-of-0.3.md) | Each release opens its own copy of an old cluster's files, and the old release's tests run against the new binary. |
| [user-manual](user-manual.md) | The pages for users start with an example and teach rules; the details that left them are here. |
| [back-end-trial](back-end-trial.md) | A back end from the manual alone: an import continues after a control refuses one member. |
| [check-of-guards](check-of-guards.md) | Fixes and guards whose tests nobody had seen failing |
| [review-of-release-0.3](review-of-release-0.3.md) | A review of the server changes since the first build, of each changed test, and of the known issues |

## Bugs

[bugs/](bugs/README.md) has one entry for each bug of a release.

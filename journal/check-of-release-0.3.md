# The promise check of release 0.3.0

A model that wrote none of the product [listed the promises](promises.md) and ran this check. No run lost a write or showed a wrong book. One run broke a promise, with an
[early `REVISION_EXPIRED`](bugs/early-expiry-at-a-rebuilt-replica.md), which `95fc300f` fixes.

## Problem

The [earlier checks](promise-check.md) sent a few hundred requests per second, or had the benchmark beside them without a halt. None spanned an upgrade, and the last one on real machines had failed.

## Method

Two sets of clients share a cluster and trade different members' offers. The Python recorder cannot send 20,000 requests/s, and the benchmark sends no put, expiry or control.

| | The recorder, `tools/promise_check` | `folkring bench` at scale 0.3 |
|---|---|---|
| Sends | About 300 HTTP requests/s of every kind, with keyed puts, racing retries, halts, suspensions, quotas and revocations | 25,500 gRPC writes/s on 1.8 million offers, with 30 feeds |
| Share of all requests | 0.7 to 1.8% | The rest |
| Is checked by | Its own verifier, which rebuilds the book from the requests | `folkring check`, which replays the feed and compares whole snapshots |
| That checker sees | Every write and read of its members. The probes of controls and revocations have only their own rules. | Every attempt of the benchmark |
| It does not judge | Latency, and the whole feed, which it reads only during halts | Whether a rejection was justified |

The offered rate stays constant through the faults. A halt comes about every 20 s, and the recorder reads the feed of that period, so `halted_feed_has_only_cancels` covers the benchmark's writes too.

Sharing a cluster weakened `folkring check`, which then accepts a transaction without a request, such as a retry that commits twice. It also leaves a write *unverified* if the feed of a lost log ended before it, and those are the writes
most at risk. The checker's example `recheck` closes both gaps. It removes the recorder's offers, requires a request for every other transaction, and looks for each such write in the new generation's first snapshot.
Of those writes it proves only that they survived, not that they were valid. The few other unverified requests that we saw named an offer which closed in that gap.

### Seeded violations

| Checker | Record | Result |
|---|---|---|
| The verifier | A short real record, in `test_verifier.py` | It reports all 30 falsifications, each under its rule, and two more after a lost log. |
| `recheck --seed-violations` | Runs 401 and 404 | It reports all ten: a lost loop, a lost leg, a gap in the feed, a rejected commit, a second commit, a post without a request, an overfill, a wrong order, an ignored cancel and a wrong snapshot. |
| The same, for the writes beyond a feed | Run 404 | Without their offers in the snapshot, it reports 37 of 96 and 11 of 19 writes as lost, and none of run 401's 12. It cannot miss a post, unless another request may have closed that offer. |

## Local runs

One host with 32 cores ran them beside other work, at load averages of 50 to 120, so they say nothing about latency. A killed node loses its unsynced writes. The benchmark's requests include the 1.8 million posts that load the book.
*Beyond the feed* counts the acknowledgements that only `recheck` covers. All of those writes survived.

| Seed | Code | Machines | Faults | New log generations | Recorder's exchanges | Benchmark's requests | Beyond the feed | Violations |
|---|---|---|---|---|---|---|---|---|
| 401 | `63c583f4` | 3 inline | 8 | 1 | 56,726 | 5,605,097 | 12 | 0 |
| 402 | `63c583f4` | 6 wide | 31 | 3 | 74,020 | 9,223,916 | 0 | 0 |
| 403 | `63c583f4`, with an archive and a restore | 5 inline | 11 | 1 | 48,261 | 6,857,851 | 0 | 0 |
| 404 | `63c583f4` to `b08eca48`, with a rollback | 5 inline | 27 | 2 | 71,823 | 8,172,682 | 115 | 0 |
| 405 | `63c583f4` to `e5231187` | 6 wide | 26 | 4 | 65,279 | 7,993,354 | 256,700 | 0 |
| 406 | `a92928eb`, with a restore | 6 wide | 37 | 1 | 120,481 | 8,230,591 | 1,706 | **1** |
| 407 | `a92928eb`, with an archive; the recorder checks the whole feed | 5 wide | 64 | 1 | 156,391 | None | | 0 |
| 408 | `a92928eb` | 3 inline | 46 | 1 | 95,783 | 8,916,520 | 2,036 | 0 |
| **411** | `63c583f4` to `b5c5b670`, with a restore | 5 inline | 23 | 3 | 133,200 | 7,329,328 | 131,590 | 0 |
| **412** | `63c583f4` to `b5c5b670` | 6 wide | 29 | 3 | 106,529 | 7,896,645 | 378 | 0 |

The last two follow the fix. They averaged 25,084 and 25,903 requests/s, and had 2,960 and 3,247 committed puts and 13 and 12 halts. To repeat them with release builds, which takes about six minutes each:

```sh
check() {
  python3 -m tools.promise_check --binary "$BUILD_OF_63c583f4" --new-binary target/release/folkring \
    --scale 0.3 --duration-s 210 --history run.history "$@" &&
  cargo run --release -p folkring-checker --example recheck -- run.history
}
steps="upgrade_some_machines kill_all_machines lose_all_logs_and_power upgrade_other_machines finalize_upgrade
  empty_disk kill_all_machines_with_lagging_replicas"
check --seed 411 --machines 5 --backup --first-faults $steps lose_all_logs_and_power
check --seed 412 --machines 6 --wide --first-faults $steps kill_log_servers_with_lagging_storage lose_all_logs_and_power
```

In runs 405 and 411 the benchmark's feed missed a whole log generation, which explains their large counts. The next loss came 15 to 25 s after the recovery, with other faults in between, before it had downloaded its new snapshot.

## The question for real machines

The check [failed on real machines](promise-check.md#two-clusters-of-real-machines) at `821e3bb`: with several storage groups, `accept-surviving-disks` refused after a power loss that also took all sequencers'
logs. A local run only emulates the loss of unsynced writes, inside the product's own storage layer. So does the cluster keep every promise, and resume, if the kernel really drops them, on both paths and during an upgrade?
The smallest cluster that gives each role of the wide path its own machines, with two storage groups, has 36 one-core servers.

The servers were in three failure domains, with TLS. An eight-core machine ran both sets of clients, the recorder with `--endpoint --skip-whole-book --halt --stop-file`. The cluster came from `cluster init` of `63c583f4`
with `--requests-per-s 30000 --offers 2000000 --feeds 30 --storage-groups 2`, and the wide one also had `--stripes 2 --cache-partitions 2`. Each run had these steps under load:

1. One domain loses power, returns, and is upgraded.
2. All machines lose power while they run two releases. The others are upgraded, and the upgrade is finalized.
3. All machines lose power, all five sequencers' directories are deleted, and `accept-surviving-disks --confirm` runs.
4. One domain is cut off for 6 s, and another is paused for 3 s.
5. The disks of two domains are limited to 60 and 100 operations per second for 6 s, and then step 3 is repeated.
6. One domain loses power, and returns with empty disks.

| Layout | Upgraded to | Requests/s | Recorder's exchanges | Benchmark's requests | Beyond the feed | Longest pause | Violations |
|---|---|---|---|---|---|---|---|
| Inline | `b08eca48` | 25,880 | 81,860 | 7,865,624 | 8,134 | 16 s | 0 |
| Wide | `b08eca48` | 25,790 | 64,388 | 7,405,099 | 437 | 16 s | 0 |
| Inline, degraded | `b5c5b670`, not finalized | 25,812 | 13,012 | 6,999,964 | 22,365 | 13 s | 0 |
| Wide | `b5c5b670` | 25,857 | 40,737 | 7,705,383 | 866 | 17 s | 0 |

**The failure of `821e3bb` did not recur.** Every recovery succeeded at its first attempt, in 2 to 9 s, and no node's log shows a panic. The pauses include the time until the machines were started again.

The last two rows ran on other machines, after the last fix. **Their inline run was degraded, and we did not find out why.** Nothing cleared in its first 11 s, before any fault and while all servers still ran `63c583f4`.
The benchmark then had 5.8 million timeouts and left 500,305 requests unresolved, and the recorder made a sixth of its usual exchanges. The clients' machine lost 7% of its time to the hypervisor, so we suspect that machine
or its network, but did not rule out the product. The wide run had 1.5 million timeouts, against 0.4 million before.

The inline run's stages support that suspicion. The median cleared loop spent 139 ms in `client_network` and at most 3 ms in each stage of the servers, and no server logged anything in those first 11 s. That stage
includes a gateway's intake, so this is no proof.

In that inline run, the second `cluster restart`, which ran on the clients' machine, exited with status 1 after 19 s and upgraded no machine. Its message was not kept. `finalize-upgrade` then refused, as it must.
The next power loss started all machines with the new binary, so steps 3 to 6 ran at cluster version 1. The same command succeeded in the other three runs.

## Observations

- After a new log generation, the benchmark cleared about a quarter fewer loops for 15 s on real machines. That fits the time of a paced download, during which its replica is stale, but we did not confirm it.
  In run 405 it cleared half of its usual rate for the last 50 s, with hardly a refusal and on an overloaded host. That is undiagnosed.
- A lost body of a stripe stopped all commits for 30 and 38 s in runs 402 and 405. Of that, 25 s are the documented `replacement_delay_ms`.
- One rule of the verifier changed. It took any 410 for a later page of a listing as a violation, but a download of this book can span a lost log. Such a page now follows the rule for a read at the first page's revision.

## Not checked

- Keyed puts, expiries and controls at more than the recorder's rate, and any load above scale 0.3 under these faults.
- Storage relays, which the failed cluster of `821e3bb` had, an archive on real machines, and more than 36 servers.
- Faults that overlap at random. Each local fault waits until the cluster is healthy.
- The Python client, and the clients' own books, under these faults.

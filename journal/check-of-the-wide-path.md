# A check of the wide path

A language model that wrote none of the code did this check, on real processes of one host. It found no lost write and no wrong answer. It found one outage without an end, which had
two causes, and one busy loop. All three are fixed.

## Promises at risk

| Promise of [the guarantees](../docs/guarantees.md) | What could break it |
|---|---|
| An acknowledged write is durable, and a loop is atomic | A body is deleted or lost too early; a recovery cuts too much or splits a loop |
| Limits hold, and cancels are final | The leader trusts a validation by a stale or restarted cache |
| An id commits at most once; `REFUSED` and `REJECTED` have no effect | A body takes two routes, or is ordered after a new term or layout |
| Reads are linearizable, and the feed is the same for all | A part is missing or shown before it is stable |
| A key names at most one open offer | Concurrent puts are validated by different caches |
| Revocations and controls take effect | The leader sees only keys |
| A backup restores every result | Its log is joined from orders and bodies |
| Progress after a power loss, an empty disk or a lost body | The refill, the catch-up reads and the leader's recovery |

## The rule for deleting bodies

The design deletes a body after a *committed* horizon. The product uses [a leader's statement](stripes.md): no entry after `last_index` names a body from before `horizon`.
A log server acts on it once any leader has truncated `last_index`. The statement holds in every later log:

1. Its leader refuses such bodies from then on, and `last_index` includes the entry that it has not proposed yet.
2. The entries of earlier terms precede that leader's first entry.
3. `horizon` is a committed index, so every later leader's first entry follows it, and that leader's horizon starts there. This also holds if the stating leader was already deposed.
4. A new generation's indexes exceed all earlier ones, and its snapshot needs no body.

Only committed, stable entries are truncated, so it does not matter whether the entry at `last_index` was replaced. [`body_bounds.rs`](../crates/folkring-model/src/wide_path/body_bounds.rs) checks this in
452,796 states, with six indexes in each of two generations. Removing any of its seven guards gives a counterexample.

Two cases are outside the model, and we only read them. A sequencer with a corrupt entry can truncate unstable entries, but no order that a shard lacks unless its checkpoint has that slice. And Raft may lose a
committed entry if a voter's disk is old while another's is empty, which the fault assumptions exclude.

## Method and results

```sh
python3 -m tools.promise_check --binary target/release/folkring --wide --retention-s 9 \
  --set sequencer_segment_bytes=65536 --set revision_retention_ms=15000 --set replacement_delay_ms=10000 --faults ...
```

Each cluster started with two stripes and two cache partitions. The settings make log servers delete bodies within a run; the backup's run kept the default retention. A killed node loses its unsynced writes.
[`wide_faults.py`](../tools/promise_check/wide_faults.py) has the new faults. The first seven runs used `f617e7d9`. The host's load average was up to 105 on 32 cores, so no time below is a measurement of speed.

| Faults | Machines | Fault count | Exchanges | New generations | Bodies deleted |
|---|---|---|---|---|---|
| Log servers (one to three), caches, proxies and the leader; empty and old disks; stream buffers of 256 KiB | 3 | 26 | 54,660 | 0 | 22,894 |
| `change_layout` with a crash, slot moves, partitions | 6 | 34 | 42,104 | 0 | 23,908 |
| All sequencers' logs; power loss of all with lagging replicas | 3 | 23 | 47,101 | 8 | 24,053 |
| Two or three disks of a stripe, with and without the proxies | 3 | 8 | 20,918 | 3 | 7,111 |
| `backup --follow` during lost logs, layout changes and power losses | 3 | 18 | 43,880 | 3 | 16,635 |
| Full disks of two or three servers of a stripe | 3 | 9 | 46,023 | 0 | 30,122 |
| Every default fault | 5 to 7 | 74 | 176,691 | 1 | 17,314 |
| After the fixes: log servers, old and corrupt machine disks, with an archive | 3 | 29 | 56,806 | 0 | 21,904 |
| After the fixes: lost logs, lost stripes, layout changes and slot moves | 7 | 29 | 49,441 | 6 | 11,172 |
| After the fixes: as the fourth run | 3 | 15 | 33,634 | 6 | 9,469 |

None of the 571,258 exchanges violated a promise. Every run includes keyed puts, racing retries, revocations and controls.

- The backup was restored with three shards, one stripe and three partitions. All 6,099 repeated writes and reads gave the original cluster's answers.
- `folkring bench` ran `wide-faults.toml` at scale 0.1 on four machines. Its history of 1,541,445 requests had no violation and nothing unverified. It missed five latency limits, and the generator's delay made its times invalid.
- `backup --list` once printed a range whose last time was 8 ms before its first. We did not look into it.

## What it found

**Shards stayed fenced for good.** The fourth run passed, but twice took 10 to 16 s instead of 3 s to recover from a lost stripe. All three replicas of a shard waited to copy each other.
A write is stable when the *machine logs* have synced it, and its proxy then drops the body. The replicas write their own logs up to 200 ms later. If they lose power in that time and the stripe loses the body, only the
machine logs have the entry, and only a recovery read those. The leader's dry run happened to end the wait. With the load stopped at the fault, it did not start in two of two attempts of 38 s, and `accept-surviving-disks` refused.

| Cause | Fix | Scenario in `stripes.rs` |
|---|---|---|
| A replica never read its machine log. | It does when its log is truncated, and takes the entries whose commit is proven. | `replicas_read_their_machine_logs_if_a_stable_body_is_lost` |
| Any shard that advanced restarted the leader's timer, although the stable revision stood still. | Only shards behind the stable revision count. | `leader_recovers_a_shard_that_lacks_a_body_while_other_shards_advance` |

Afterwards three of three attempts were healthy at the first look, after 6 s, and 13 of 13 lost stripes under load took 3.3 to 3.8 s with no new generation. The second fix is still needed where a storage group
has not synced a stable entry that touches none of its shards. Its scenario emulates that by dropping the replica's read.

**A busy loop during a recovery.** A replica that received an abandoned slice subscribed again at once, and its machine log sent the same slices. With 2,500 of them, the second scenario did not end in ten minutes.
The replica now waits one `stream_heartbeat_ms`. No assertion covers that, only this scenario's duration.

## Not checked

- Real machines, more than seven local ones, storage relays, and loads above scale 0.1.
- The Python client's hedging. The black-box check uses plain HTTP with its own retries, and only the benchmark used the Rust client.
- Two independent faults that overlap at random; the check waits for health between its faults.
- How much of the feed's retention a lost stripe costs.

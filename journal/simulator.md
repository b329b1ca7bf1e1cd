# What the simulator found

## Design

Each seed enables one to six kinds of fault and selects tiny limits, such as 500-byte log segments and a
32-entry conflict window. About 300 requests then reach truncation, compaction and rebuilds: in 213 early seeds,
173 wrote a checkpoint, 37 rebuilt a replica from a peer and 29 installed a Raft snapshot.

The checker needs one complete feed, but a subscriber can legitimately fall behind a 500 ms retention. The
reference feed is therefore reconstructed from the batches that nodes send to each other.

The goal was tens of milliseconds per seed. A seed took about 0.14 s on a one-core machine, for about 60,000
events. No function had more than 7% of the profile, so it was not tuned.

## Runs

| Code | Seeds | Failures |
|---|---|---|
| First run | 60 | 20 |
| `0c3583c`, after the first fixes | 11,384 | 104 |
| `11a7d28` | 51,582 | 3 |
| `931b55d` | 71,708 | 25 |

Broken single connections and the phase in which one machine stays broken were added after `11a7d28`.

## Bugs in the system

| Symptom | Cause | Fix |
|---|---|---|
| The result of a fill or cancel had old `wants` | An edit committed between validation and certification, and only an edit's verdict carried the new terms | Every trader write returns them |
| A write that was only ever `REFUSED` had committed; 2 of 11,384 seeds, both with message duplication and a proxy restart | A restarted proxy cannot recognize a duplicate `Submit` | A `Submit` names the proxy's process, which costs one round trip at first contact |
| A shard added to a cluster whose log was truncated never started | Its three empty replicas asked only each other for a copy | A new shard can start after the truncation |
| A shard's durable revision stood still for 40 s | A replica that fetched old log had no route for reports | The source that replied `TooOld` carries them |
| A lagging replica stalled for 250 ms per window | It acknowledged on receipt, before it had consumed the batches | Acknowledge on consumption |
| 1,300 empty log entries per second while a shard lagged | Proxies polled for durability at a fixed rate, and each poll was an entry that the shard had to apply | Back off. The first attempt reset its timer on every poll; the new scenario caught that. |
| Writes still failed 60 s after the last fault | Retries needed disk reads, hedging multiplied them, and replies were 12 s late | Disk reads no longer delay validation rounds. That change was already under way for another reason. |
| A scan of sparse slots failed on every retry | The gateway discarded its partial page at the deadline | Return the page with a cursor |
| Writes failed indefinitely under a partial partition; 5 of 2,008 seeds, found only when the fault was not healed | The leader kept its Raft quorum but could not reach the relays | A follower requests leadership when nodes on two machines keep searching for the leader |
| A fourth sequencer waited indefinitely to become a voter; 1 of 1,141 seeds | Most likely, one of two concurrent replacements was abandoned after Raft had paired them the other way | The controller removes a surplus learner |
| Accepting the surviving disks never succeeded | The gateway always asked the former leader, which had lost its log | Only a sequencer that can execute the command handles it |

Only the last transaction of a large cancel-all carried its request id, so it could close offers and then return
`ID_CONFLICT`. The case was at first removed from the workload; the review below fixed and restored it.

## Failures that were not bugs

- Three sequencers, of which one lost its log and another restarted, wait for an operator by design.
- A slot move lasts for one retention period, 65 s by default, which exceeded the simulator's 60 s timeout.
- With a replacement delay of 0, the controller replaced new nodes before their first report. The simulator
  was changed to use at least 1.5 s, and log fetches of 2,000 bytes instead of 500. The review below reversed both.
- A wiped machine whose bundle names only nodes that have since been replaced cannot find the cluster. It needs a
  bundle with a current map, which the simulator now supplies.
- Two checks were too strict: a request that guesses a future offer id or version can be rejected correctly.
- The simulator consumed a sequencer's first-start marker even if the start failed; the server does not.

## Independent review of the relaxed tests

| Change | Verdict |
|---|---|
| A rejection is judged at its id's first attempt | Right, because a rejection is final, but too lax: another body under the same id inherited that time. It is now the first attempt of the same request. |
| `STALE_VERSION` may name a version that did not exist yet | As strict as the promises. The exception needs the version to appear in the log after the request was sent. |
| Replacement delay of at least 1.5 s, fetches of at least 2,000 bytes | Not acceptable: it hid a livelock that an operator could configure. The same commit raised the smallest `shard_step_count` from 2 to 4. With the three original ranges, 7 of 365 seeds never recovered, and node ids reached the hundreds. The controller now waits at least `health_timeout_ms`, and the ranges are restored: 1 of 852 seeds failed, for the reason below. |
| Retention of at most 6 s | Harsher for truncation, but no slot move ran with the default. A scenario now does. |
| No second body under a cancel-all's id | Not acceptable: it hid a wrong answer. Fixed and restored. |

For the cancel-all, returning `UNKNOWN` instead would only postpone `ID_CONFLICT` to the retry. Storing the result
with the first transaction would report a revision at which offers are still open. One transaction would be
unbounded. So the first transaction reserves the id, and the last stores the result under a second key. That costs
every cancel-all a second id check, and needs no new record type.

Two sequencer changes were reviewed by reading, and both are safe:

- `reachability.rs` only requests a Raft leadership transfer. A recovering node does not ask, the leader accepts only
  a voter, and the successor must win an ordinary election. Two machines that can send but not receive cause repeated
  useless transfers; the backoff limits each follower to one per 64 health timeouts.
- `remove_surplus_sequencer` changes only the map, while quorums come from Raft's membership, whose voter count never
  falls. If it removed a learner that had just been promoted, the group would have one dead voter to exchange.

In that seed, 466, a lasting partial partition cut the leader off from all three proxies, yet none searched for a
leader. With `certify_timeout_ms` below `stream_timeout_ms`, a busy proxy abandoned each batch before the search was
due. A proxy now also searches after half a health timeout of silence, and the seed passes.

The new cancel scenarios fail when the id reservation, the reference scan or the cancel deadline is disabled.

## Do the scenarios detect a missing guard?

Fifteen guards were disabled one at a time by temporary edits, and the matching scenario was run: the stale
filter's id check and its floor; the revision of the id check; verdicts waiting for their entry; the
acknowledgement rule; the lagging-replica check; logging of non-permanent rejections; `UNKNOWN` after a resend; the
extra voter after a restart; the new leader's window floor; cancel-all's read revision; majority time; slot
ownership; report incarnations; and the shard's fsync.

Thirteen scenarios failed at once. Without the offer window's floor, the id window's floor still forced a new
validation; the scenario fails without both. The slot ownership check was a real gap in the tests: the conflict
window masked it. A new scenario gives the proxy an old map, and fails without the check.

## Liveness failures at `931b55d`

Of 71,708 seeds, 25 failed. Four reported diverged replicas (2490670, 2640685, 2900754, 2960332); this section
covers the other 21. Replay them at `931b55d`: any change of timing gives a seed another run, so a seed that passes
on a later commit is weak evidence of a fix.

**Partly fixed: a write is `UNKNOWN` or `REFUSED` after recovery.** Seeds 2300603, 2330629, 2360057, 2520799, 2560134,
2570113, 2580640, 2640122, 2680822, 2680950, 2870730, 2910874, 2951023 and 3010966. All 14 combine
`stream_buffer_bytes` of 500 (the default is 32 MiB) with disk latency of up to 20 ms. In the three traces that were
read (2640122, 2680950, 2951023), replicas lag and refuse validations. They alternate between `TooOld` and a fetch
from a sequencer's disk, which takes longer than the few batches in the relay's buffer last. The other eleven are
attributed by their settings only.

The proxy's leader search did not fix this: three of the four seeds rerun at `0512cf5` failed. A publisher could evict
a batch before it had sent it to a current subscriber, so one large commit made all subscribers fetch. It now keeps
unsent batches for up to `stream_window_bytes` more. Then 12 of the 14 passed; 2680950 and 2870730 still failed.
Nothing guaranteed that a subscriber that was already fetching reached a buffer this small.

**Fixed: a leader with a stalled disk kept its leadership.** Seed 2760405. One follower needed entries that only the
leader's disk could supply, so nothing committed, and the handover waited for a commit beyond the leader's persisted
index. The leader now also hands over when that index stays constant and below a voter's for one election timeout.

**Not fixed then** (see [stalled recovery](stalled-recovery.md)):

| Seeds | Cause | Possible fix |
|---|---|---|
| 2470471, 2730493, 2980687, 3030407 | A sequencer detects earlier corruption of its log only after the lasting fault has disabled another sequencer's machine. Two of three voters are then faulty. | Verify the log in the background, so that corruption is detected earlier |
| 2330956 | A new replica applies one large fetch for longer than four `stream_timeout_ms`. Its route for reports expires, and the controller replaces it as silent, every 7 s. | Keep the route while fetched batches are queued |
| 3000237 | A wiped machine's gateway keeps map version 1, whose other two sequencers were removed. Why it never receives a newer map is undiagnosed. | |

## 122,936 seeds at `fc3ab08`

No seed violated a promise or showed diverged replicas. 19 did not make progress in time.
[Stalled recovery](stalled-recovery.md) gives their five causes.

## After those fixes

| Code | Seeds | Failures |
|---|---|---|
| `318d2e0` | 17,913; 1,053 on 100 machines; 164 on 320 | 0 |
| `43ec3b4` | 6,405 | 0 |
| `3a70cff` | 4,429 | 1, a [loss of commits](old-disk-rule.md#accepting-the-surviving-disks-lost-data) |
| `77edeff` | 76,152; 761 on 100 machines | 0 |
| `1b59923` | 28,000 | 0 |

Of the last 104,152 seeds, 413 repaired a running log and 5,203 accepted the surviving disks. None needed the permitted
wait for a broken machine, so no run has executed that branch of the oracle.

An independent review of the changed oracle found two weaknesses. A node that discarded an intact log and rejoined by
itself would have passed; `verify_discarded_files` now checks every start. And the permitted wait also excused the
rejection of a valid write; it now excuses only `REFUSED` and `UNKNOWN`.

Mutation fuzzing, with 30 times the inputs of the test suite, found no defect.

## Seeds that the new copies affected

Seed 7100061 timed out at `8d41cbc`, because a rebuild copied two entries per round trip and began again after each complete copy. With
[copies of blocks](replica-copies.md) it passed at `23671ec`, but **it fails again at `7e339e9`**. Offers and the id index are still copied in pages of
`shard_step_count`, which is 2 here. One replica sent 1,135 copy requests and ended 45 s after the last fault. The controller's next replacement was then
under way at the 60 s limit. We saw nothing stall, and did not change the limit.

Seed 75400212 at `f1ad783` rejected cancels that had committed, and committed a post twice. It passes on that commit with `a980e18` and `a7cf4d8` added.
Both traces are equal until 14.62 s, when a replica whose disk had been damaged asks for another part of a copy. The seed does not encode its messages, so that fits the
progress that a rebuild inherited in such seeds.

## Message budget

The budget is 4,000 messages and 100 MB per second for a one-core machine. The current figures are in
`docs/simulator.md`.
This table predates [batch ticks](batch-ticks.md). It gives writes in both
directions for the busiest machine of each role, from `folkring-sim budget` at scale 1.

| Cluster | Proxy | Leader | Storage group relay | Any other role |
|---|---|---|---|---|
| 100 machines, 4 ms interval | 8,781 | 6,521 | | 3,448 |
| 100 machines, 8 ms interval | 5,040 | 3,277 | | 1,894 |
| 1,000 machines, 8 children per storage group relay | 3,812 | 4,216 | 10,627 | 2,478 |
| 1,000 machines, 3 children | 5,185 | 4,301 | 4,822 | 2,503 |
| The same, in the second second after 5% of machines fail | 5,307 | 4,038 | 8,554 | 3,455 |

A fan-out of 8 was wrong for the one tier that also exchanges every proxy's rounds with each child. Three
children nearly balance that tier against the proxies. All three roles still exceed the budget at 1,000
machines. After a failure, one relay served six children instead of three.

No machine exceeded 28 MB/s. The log is about 2.1 MB/s per unit of scale, and a feed relay has nine links. By
extrapolation it reaches 100 MB/s near scale 5.4, so scale 10 needs a smaller fan-out or a smaller encoding.

## One hundred thousand seeds

Commit 821e3bb ran the seeds from 90,000,000 to 90,099,999, in an hour on 28 threads. Fourteen failed.

| Failure | Seeds | Diagnosis |
|---|---|---|
| `VersionRegression` | 90007232, 90017778, 90027948, 90044815 | The simulator's reference log missed an entry that reached only feed relays before the sequencers lost their logs. The servers were not at fault. |
| The same | 90080579 | Not examined |
| A write times out | 90032918, 90051230, 90051515, 90060834, 90072494, 90091619, 90093865 | Not found |
| `accept-surviving-disks` refuses | 90026363, 90070671 | The first is a documented refusal. The second was not examined. |

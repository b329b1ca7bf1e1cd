# A leader with a saturated link

On 100 servers, a leader that was limited to 30 Mbit/s decided to hand over after 0.6 s, but its successor led only after 2.5 s. Clearing collapsed
again after 8 s, and retried writes trailed for 20 s ([the run](faults-on-real-machines.md)).

## The causes

The leader sends 11 MB/s and could send 3.75, so each second added two seconds of backlog. A handover needs that backlog to arrive. The followers
did not time out either, because it kept arriving.

**A wrong guess** was that the old leader, still limited, then supplied other nodes. The per-second samples show its traffic falling to one or two copies of the log. The three
storage machines, however, went from about 50% to 100% of their core when the successor started, and stayed there for 16 s. The outage had outlasted the clients'
timeout of 1 s and the gateways' of 1.5 s, which caused 113,000 and 102,000 repetitions in the run. Only a shard can answer the retry of a committed write, and the run had 101,000
disk reads for such answers. If those explain the whole rise, each cost about 0.2 ms. We did not profile it. So an outage must end before the first timeout.

## Reproducing it

The simulator had passed, with a p99 of 703, 607 and 24 ms in the first three seconds. Its limited link was one queue that dropped messages after 1.5 s, its
cluster had 40 machines, and its clients never retried. Now each peer has its own backlog behind a shared queue of 50 ms, and `overload::faults` runs the
layout of scale 1 with the workloads' retries. The old code then needed 2.9 s. Shards still take no CPU time, so the tests count repetitions instead of showing the second collapse.

## Options

| Option | Verdict |
|---|---|
| Bound the uncommitted bytes | Not built. A bound that keeps the backlog short also limits a cluster with a long round trip. |
| Send the handover on another connection | Not built. The successor would still lack the newest entries, and it needs a message from the slow machine. |
| A late append does not reset the election timer | Not built. Followers at the end of a chain get prompt heartbeats and would refuse their votes, and one follower's slow link would look the same. |
| A quorum of followers objects, and each then ignores the leader | Chosen |

We had [rejected](slow-machines.md#a-cheap-handover) a campaign without the leader's consent, because the candidate usually lacks the newest entry. Ignoring
the leader first removes that problem: the followers' logs stop growing, so the longest one wins. A follower objects only if appends are 110 ms late *and*
its own round trip to the leader is slow. The first condition leaves small delays to the cheaper handover, and the second keeps a slow forwarder from being blamed on the leader.

## Results

These are simulated, one seed each (`cargo test -p folkring-sim --test scenarios saturated_link -- --nocapture`). Recovery is the time until every later 100 ms
have a p99 within twice the quiet one.

| Limit, clients | Recovery before | After | Refusals before | After |
|---|---|---|---|---|
| 30 Mbit/s, five attempts | 2.9 s | 0.5 s | 38,465 | 0 |
| 30 Mbit/s, ten attempts 100 ms apart | 2.9 s | 0.6 s | 80,494 | 0 |
| 60 Mbit/s, five attempts | 1.1 s | 1.1 s | 901 | 421 |
| 60 Mbit/s, ten attempts | 0.9 s | 0.9 s | 257 | 144 |
| 10 Mbit/s, five attempts | 2.6 s | 0.4 s | 34,946 | 0 |

A limit of 10 Mbit/s on a follower, a zone relay or a storage machine needed no recovery, and one on a proxy 0.9 s, before and after.

After a change of leader, one zone's subscribers used to move to the previous leader, until their probes found it slow. They now avoid it for 20 s. Alone,
that shortened one of the five recoveries, by 0.1 s, and reduced the validations by shards, which a lagging cache causes, from 8,089 to 6,090.

On 100 real servers, commit da48ee8 ran once with ten attempts 100 ms apart. The effect of a limit of 30 Mbit/s on the leader was gone within 2 s.

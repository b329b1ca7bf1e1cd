# Distributing a fast log among one-core machines

The first run on 650 servers stopped at scale 4.4, with the leader moving 93 MB/s (`thousand-machines.md`). We had planned to move
bodies to striped log servers. Counting bytes first showed cheaper steps: the log was larger than it had to be
(`wire-encoding.md`), the leader sent it three times, and every relay received all of it.

The role driver (`role-limits.md`) gave the budget. One of these machines saturates at 90 to 120 MB/s in both directions together,
whatever its role. Our earlier fit of 0.2% of a core per MB/s was too low by a factor of about three.

## Each change

Simulated figures come from `folkring-sim budget --machines 1000`, for the busiest machine of a role. The others are single runs on
one-core machines at scale 10.

| Change | Measure | Before | After |
|---|---|---|---|
| Zones subscribe to followers | Copies of the log that the leader sends | 3 | 2 |
| Zone relays feed the storage groups directly | Network hops from commit to durable report at the leader | 10 | 8 |
| Storage relays receive slices; measured with the smaller encoding, which alone gives a factor of 0.6 | Simulated MB/s of a group relay; a storage machine | 87; 22 | 12; 2 |
| Feed relays receive a projection | Driven feed relay: MB/s, busy and stolen, median lag | 103, 54+22%, 272 ms | 55, 37%, 20 ms |
| The top feed relays subscribe to followers | Driven zone relay: the same | 91, 66+34%, 1.2 s | 79, 56+6%, 28 ms |
| Followers are judged against the commit index | Driven leader: transactions/s of 340,000 | 291,000-337,000 | 272,000-335,000: no gain shown |
| One chain of followers above 13 MiB/s | 300 servers: the leader's process; p99 of a second before the burst | 0.37 core; 163-606 ms | 0.27 core; 156-238 ms |
| A zone's proxies use different second replicas; measured with the next row | Simulated messages/s of a group relay after failures, scale 1 | 5,370 | 3,458 |
| A short wait for irregular sources | Simulated messages/s of a proxy; p99, scale 1 | 4,358; 47 ms | 3,534; 36 ms |

The chain's run also had a longer `verdict_hold_timeout_ms`, the certifier's prefetch and another leading machine, and its last two
seconds before the burst had 650 and 720 ms. TLS writes of 1 MiB instead of 64 KiB were not measured alone.

## Followers as publishers

A follower already holds each entry and lacks only the news of its commit, which Raft would deliver a tick later. We considered three
ways to send it at once.

- **An empty append** is rejected when it overtakes the forwarded entry, which puts the follower into probing.
- **A heartbeat** carries no commit index above the follower's last acknowledgement, and draws a response.
- **A notice with index and term.** The follower keeps it until its log matches. Chosen.

Reports return through the same follower. Sending them straight to the leader would save a hop, but a zone relay that hears its follower
and cannot reach the leader would then silence its whole zone. Up to eight storage groups, zones still subscribe to the leader, because there
two hops cost more than the bytes.

## Slices need aligned alternates

A relay that holds a slice can stand in only for a relay with the same slots. So a storage node's alternates are the parents of its
counterparts in the other zones, and a relay subscribes to the slots of every node that lists it. After replacements that union merely
grows. Each buffered batch remembers its slots, and a subscriber that needs others reads a sequencer's disk.

A loop touches about six slots, so an eighth of the slots is a third of the bytes. A zone relay therefore still moves 3.7 times the
log, and is the next limit after the leader.

## Wrong guesses

- **Never waiting for an irregular source.** A gateway that sends in some ticks made its relay wait for the whole timeout. Without any wait
  such sources were late instead, and each got a release of its own. A quarter of the timeout was better than none.
- **The leader's fallback.** A saturated leader moved about twice the expected bytes, and we blamed its rule of serving lagging followers
  directly. Correcting the rule did not raise the driven rate. On 300 servers it then sent exactly two copies.
- **Fewer storage groups.** 15 instead of 24 gave a p99 of 518 against 578 ms at scale 10, with the leader saturated in both.
- **A tick of 18 ms** instead of 28 at scale 3, with shorter timeouts, lowered the median from 63 to 52 ms and the p99 from 93 to 85. The leader
  went from 29% to 52% busy and the p99.9 from 111 to 123 ms, so we kept 28.
- **Huge pages for the sequencers** are untested. We initialized that run's machines from the bundle of a cluster that was still running,
  and its sequencers rightly waited as if they had lost their logs.

## Which follower serves which relay

The ranks were chosen for two chains. In one chain, follower 2 forwarded the log and also served a zone and a feed root. Exchanging
ranks 2 and 3 is symmetric with two chains. With one, the busiest sequencer's simulated traffic at scale 10 fell from 47.6 to 42.7 MB/s, in
runs whose rates differed by 3%. The third zone now receives each entry one hop later, no later than its commit notice.

## Validation after failures

At scale 1 on 1,000 simulated machines, two roles could exceed 4,000 messages/s. The counterparts of a failed storage group relay
receive the rounds of six proxies instead of four. And each failed storage machine gave its zone's proxies one more relay to contact.

| Attempt, with one failed group relay | Busiest group relay, messages/s | p99 |
|---|---|---|
| None | 4,262 | 32 ms |
| Above five rounds per tick, forward at most every 3.5 ms | 3,885, but it also began in a healthy cluster and added 9% of log entries | 38 ms |
| The same, triggered only by other zones' rounds | 3,845 | 41 ms |
| At most every 1.75 ms; every 1 ms | 3,919; 3,921 | 34; 33 ms |
| The first round waits 0.9 ms for the others (chosen) | 3,387; another seed 3,619 | 35; 37 ms |

The proxies send on the same tick, so a short wait merges more than a rate limit, which lets the first round pass alone. Real machines
have more jitter and will merge less.

| Attempt, with the leader and 5% of the machines lost | Busiest proxy of six seeds, messages/s |
|---|---|
| None | 4,300 |
| The proxy's own group relay forwards to the other zone's machine | 3,622, but a failed relay made the healthy replicas suspect too, and recovery took 331 instead of 127 ms |
| The same only if that relay has just replied (chosen) | 3,640; 129 ms |

## The rules in detail

This is the behaviour at commit `63c583f4`.

The leader cannot send the log to hundreds of nodes, so the other sequencers, its **followers**, feed a tree:

```text
leader -> follower -> machine logs -> shard replicas
                   -> zone relays -> proxies
                                  -> feed relays -> gateways
```

Each kind of relay forms as many levels as its number of subscribers requires. A small cluster has no relays, and its gateways and
proxies subscribe to the sequencers. A machine log receives only its own slices.

With one storage group or three sequencers, the leader sends entries to the machine logs itself. Otherwise it sends each entry to
three of its four followers. Each of them supplies the machine logs of one zone, and one also forwards the entry to the fourth follower.
Machine logs report straight to the leader, or through their follower if there are more than three storage groups. A follower learns
of a commit with the next entry, or from a separate message if the entry is large or the cluster is idle.

When the log exceeds 9 MiB/s, the leader sends each entry only once, and the followers pass it along a
[chain](../crates/folkring-consensus/src/forwarding/chain.rs). A follower that stalls moves to the end of the chain.

The slices of many storage groups add up to three times the log. If the planned load makes that too much for a follower, each zone gets
storage relays. The follower then supplies only the top one, and the storage relays send the machine logs' reports to the leader.

```text
follower -> top storage relay -> lower storage relays -> machine logs
                              -> zone relays
```

Heartbeats start at the leader, and relays only forward them, so a relay that is cut off is as silent as a dead one. A node whose
source is [late](../docs/architecture.md#slow-machines), or silent for about 100 ms, also subscribes to an alternate source, until the first has caught up. A keepalive every 10 s holds
those alternate connections open. If all of its relays are silent for 1 s per level above it, the node also tries a follower.

A gateway that receives the log, but [reaches no proxy](../crates/folkring-gateway/src/reachability.rs) for
`health_timeout_ms`, is not ready: it refuses requests at once, and the controller gives its writes to a spare.

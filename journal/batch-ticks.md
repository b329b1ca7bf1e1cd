# Latency between small machines: ticks, packets and slow hosts

`hundred-machines.md` ended its first series at a p99 of about 100 ms and a list of guesses. This time we measured
first. A temporary patch stamped every message with its send time, and each node logged the delay of each kind of
hop above that link's minimum. A real-time thread on each machine recorded how long the whole machine stood still.

Unless stated, a figure is one run of 40 s at the rates of scale 1 with 300,000 offers, given as cleared p50/p99 in ms.
Runs with equal settings differ by up to 10 ms at p99. The hosts were quieter than in the first series: the unchanged
code gave 39/65 on 40 machines, where it had given 44/94.

## What a hop and a packet cost

- A hop takes 0.5 to 1 ms above its minimum at the median and 3 to 5 ms at p99. A cleared loop has 16 hops, the
  client's two included, and they make up about 22 ms of its 34.
- A fit over all roles gives 10% of a core per 1,000 packets/s, 0.2% per MB/s, and about 1 ms per synced log entry.
- Above about 60% load, a machine stops for 15 to 40 ms at a time. Our reading is that the host's own work for the
  machine counts toward its one core. So the usable budget is 0.6 core, and the leader was at it.

## Each change

| Change | Machines | Before | After | Kept |
|---|---|---|---|---|
| Reno instead of the hosts' default BBR, on all sockets | 40 | 39/65 | 37/57 | Yes |
| Common ticks of 8 ms instead of three timers | 40 | 37/57 | 35/74 | See below |
| The same at 6 ms; at 10 ms | 40 | | 39/76; 36/66 | |
| Fewer messages per entry, with `O_DIRECT` from `storage.md`, at 8 ms; at 10 ms | 40 | 35/74; 36/66 | 36/64; 38/57 | 10 ms |
| No purging of freed memory | 40 | 38/57 | 37/57 | No |
| Leaving contended machines, full book | 100 | 41/201, then 40/74 | 38/73 | Yes |
| Twice the tick above 55,000 transactions/s, at the rates of scale 2 | 100 | 111/594 in the first series | 51/101 | Yes |
| Hedge after 8 ms, with tick/gather timeout of 8/3; 10/2.5; 8/5 | 100 | 35/56 | 32/59; 38/87; 35/63 | No |

The last row is without the tracing patch, which itself cost about 2 ms at the median.

## Ticks gained less than we predicted

Three independent timers of 8 ms add 12 ms on average and nearly 24 at worst, so we expected 5 ms at the median
and 9 at p99 from pacing once. We considered two ways:

- **Feedback.** Each stage tells its sources how long their batch waited, and they shift their phase. A batch that
  misses its slot then waits a whole interval, so the p99 would not improve. Not built.
- **A common clock and barriers.** The log stream carries the leader's clock, gateways send on its ticks, and later
  stages wait for the sources that sent in the previous tick. Built.

The first result was worse than the timers. A late proxy got a log entry of its own, which raised the leader from 49%
to 66% load, where its machine began to stall. Synchronized senders also queue behind each other, and a barrier waits
for the slowest proxy, about 3 ms. What remains is that a tick of 10 ms gives the latency that three timers of 8 ms
gave, with a fifth fewer entries, and that a longer interval now costs its length once instead of three times. That
made it affordable to double the interval under load.

A unit test found a flaw that the cluster had only hinted at: a late batch that was denied its own release started
the next tick's timeout early, which made that tick's slowest source late in turn.

## Fewer messages

- Followers forward appends in pairs, so the leader sends 13 instead of 18 MB/s. The forwarded followers acknowledge
  directly. Acknowledging through the chain would save two more packets, but a commit would then need a hedge.
- Stream heartbeats were sent under load too: 12% of the log messages.
- Rejections left the proxy in messages of their own: 190 instead of 125 response messages/s per gateway.

## Slow hosts

About one machine in twenty loses more than a quarter of its time to the hypervisor, and not always the same one.
Ranking machines by a 5 s CPU test did not find them: one that ranked 25th of 100 lost 40% a few minutes later. As
a zone's relay it delayed the whole zone, so every majority needed all 12 storage machines of the other two.

Nodes now report the stolen share of their runnable time. The controller moves a relay or proxy from a machine above
12% to one with a third of that, and a leader hands over by the same rule. The runs in the table show no gain in a quiet
minute; the rule is for episodes like the one that gave 201 ms. Its price is a closed gateway per move, and we saw
up to 11 moves in the first 80 s of a cluster. Shard replicas stay, because majorities and hedging cover one slow replica.

## A disturbance every two seconds

The p99 of single seconds alternated between about 48 and 68 ms. The slow moments fell on the same 100 ms of every
second second on many machines at once. We searched our code for a period of 2 s and found none on the write path. A
profile of a machine without load showed the test network's tunnel process doing about three times its usual work in
that same 100 ms. It is a property of these machines, and all our figures include it.

## Not built

- Sending entries to the shards before the Raft commit would save its 3.5 ms. Shards would need to store, and after a
  crash to verify, a suffix that may never commit.
- Durable reports from the zone relays straight to the proxies would save one hop, and cost each relay five more packets
  per entry.

## The rules in detail

This is the behaviour at commit `63c583f4`.

On a small machine, a packet costs far more than a request, so requests travel in batches. Time is divided into **ticks**, on a clock
that the leader distributes with the log. All gateways send their batches at the start of a tick. A proxy forwards a batch as soon as
all gateways that have recently used it have sent theirs, or after half a tick, and the leader waits for its proxies in the same way.
A request thus waits for a timer only at its gateway. Each link carries about one message per tick, and the log gains one entry.
On [stripes](../docs/architecture.md#stripes), a body that misses its tick joins the next one.

The leader [derives the tick's length](../crates/folkring-role/src/pacing/clock.rs), between 0.2 and 25 ms, from the time that an
entry takes to become durable and from the CPU load of the busiest role. `batch_interval_us` can fix it instead. An idle cluster
sends each request at once.

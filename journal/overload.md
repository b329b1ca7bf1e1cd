# Cancels in overload

At five times the sustainable load, cancel p99 must stay below 250 ms with 80% of the cleared rate. All runs here are the
last step of `benchmarks/single_machine.py overload` at a fixed scale of 0.5: servers on 2 cores, the generator on 30, and
five times the load for 10 s. The window that then bounded admitted work is in `admission-window.md`.
`flow-control.md` describes its replacement, and the removal of the socket pacing.

## The cause

The first measurement was 1,028 ms. A repetition on the same code was a congestion collapse: 6.9 million timeouts,
more than a tenth of the cancels never answered, and almost no loop cleared in the two seconds after the burst. The mean time
inside the cluster was only 152 ms, so the rest was spent before admission. A gateway without spare CPU stopped reading its streams.
It then served requests that their clients had already resent, and each refusal cost a full decoding.

## Options

We planned a separate cancel stream in each client, and did not build it: it would protect only our own clients, add
packets, and leave the collapse. Instead each stream reads ahead, sorts its writes by their outer protobuf field, and
refuses old ones undecoded. Cancels have their own channel to the event loop.

Each row is one run. "Per turn" is the number of other writes that the event loop takes between two reads of its peers. The last column is the
time for which the virtual CPUs waited for their host; where it is large, the cleared p99 was mostly above 50 ms before the burst.

| Code | Per turn | Cancel p50 | p99 (ms) | Cleared rate | Timeouts | Clearing gaps | Host wait (s) |
|---|---|---|---|---|---|---|---|
| Before | 4,096 | 1,008 | no answer | 1.13x | 6,903,000 | 7 | 19 |
| Read ahead | 1,024 | 102 | 233 | 1.81x | 701,000 | 0 | 0.2 |
| And shorter queue timeouts | 512 | 96 | 268 | 1.08x | 922,000 | 0 | 5 |
| | 512 | 106 | 338 | 1.13x | 793,000 | 0 | 33 |
| | 512 | 114 | 344 | 1.25x | 652,000 | 0 | 90 |
| And one bound on decoded writes | 256 | 110 | 309 | 1.20x | 198,000 | 1 | 205 |
| | 512 | 173 | 737 | 1.12x | 250,000 | 0 | 218 |
| | 1,024 | 158 | 358 | 1.88x | 29,000 | 0 | 16 |
| | 256 | 60 | 1,106 | 1.96x | 17,000 | 4 | 0.4 |
| | 512 | 78 | 330 | 1.91x | 0 | 1 | 0.1 |
| | 1,024 | 93 | 231 | 2.85x | 2,500 | 0 | 0.2 |

Storage, batching and the generator also changed between the four versions.

**A wrong guess.** We blamed the remaining timeouts on the two queue timeouts, which added up to 1.5 s. Shortening them
removed none. The writes waited in a third queue without a timeout: each of some 50 streams could put 1,024 decoded writes
before the event loop.

We kept 512 per turn: it had the lowest p90 of the quiet runs (116 ms, against 172 and 161) and no timeout.

The cleared rate then met its target, but the cancel p99 did not meet it reliably. In the quiet runs it followed the
clearing gaps, during which nothing commits. Their cause is unconfirmed; replicas refused validations in the same runs, so
background work that starves on a saturated core is a candidate. At twice the scale, which the servers could not sustain
even before the burst, retries kept the cluster overloaded to the end of the run (third version, host wait 137 s).

## Where cancels wait

At five times scale 0.84 the p99 was later 268 ms. We read the gateways' histograms, the stage counters and each thread's
`schedstat` before and after the burst. In one run with a p50 of 94 ms and a p99 of 199:

| Part | Mean (ms) |
|---|---|
| Before a stream reads the cancel, and after the core has its result | About 45 (the client's median less the gateway's mean) |
| From the stream to admission | 9 |
| Validation, then commit | 3 and 17 |
| The rest from admission to result: the gateway's turns, and the hops to and from the proxy | 22 |

The three gateways were runnable all the time and used 1.15 of the 2 cores. Each request is tried five times, so they refused
1.25 million attempts/s, in messages of about seven writes (computed). Our reading is that a cancel passes about seven times
through the runtime's task queue, and each pass takes as long as 512 other writes and all refusals that arrived meanwhile.

Each value is one run of 18 s, on 32 cores. The hosts' speed and stolen time varied, and the last three rows had the least stolen time.

| Change, in addition to those above it | Cancel p50 | p99 (ms) | Cleared rate |
|---|---|---|---|
| Before | 94, 111, 118 | 199, 205, 229 | 1.06, 1.00, 0.91 |
| A refusal has no message text and is encoded once per group; a stream reads all that has arrived before it answers | 107, 109 | 272, 307 | 1.00, 0.98 |
| Arrived messages are joined, up to 64 KiB | 142, 105, 115 | 391, 202, 276 | 1.15, 1.09, 0.98 |
| Up to 4 KiB instead | 85 | 297 | 1.31 |
| 384 writes per turn in overload | 75, 77 | 151, 317 | 1.18, 1.17 |
| 256 instead (chosen) | 72, 56 | 134, 111 | 1.03, 1.30 |

**A wrong guess:** that cheaper refusals would help cancels by themselves. A saturated gateway spends the saved time on more writes,
and the p99 became worse. They pay for the shorter turn: without joined messages, 256 per turn cleared only 0.87. The runs above 250 ms all had
client timeouts, which we did not explain; the chosen variant had none, but two runs do not prove it reliable. With `perf` running and 15 s
stolen, the old code had 489 ms.

*Rejected,* after one run each: `min_in_flight_requests` of 256 on the old code (281 ms), and the merged, paced socket writes of TLS
connections for local ones (346 ms against 272).

## On small machines

At scale 3 on 100 one-core machines, retries brought a gateway 7,100 packets/s, and it fell 38 s behind the log. So between
machines an overloaded gateway polls each client socket only every 4 ms, and refuses all proposals while it lags. At any load, stale
rejections leave with the next commit or every 5 ms, and the streams of a connection share one write. None of these four
changes was measured alone.

## Repeated on a slow host

`single_machine.py overload` on 32 cores, in this order. Each run searches for its own scale, and falls back to 0.25 if none passes.

| Commit | Scale | Stolen cores: mean, worst second | Cancel p99 (ms) | Cleared rate |
|---|---|---|---|---|
| 8c4da47, on another host | 0.3 | 2.9, 7.1 | 182 | 2.15x |
| 8c4da47 | 0.42 | 0.4, 5.0 | **311** | 2.29x |
| 395b2c6, before the joining of messages | 0.25 | 0.0, 0.1 | 200 | 2.78x |
| 8c4da47 | 0.25 | 0.0, 0.1 | 113 | 3.74x |
| 395b2c6 | 0.42 | 0.0, 0.0 | 202 | 2.47x |
| 8c4da47 | 0.35 | 1.0, 4.7 | 223 | 1.59x |

Only the third and fourth runs are comparable. The first and last were invalid, with send delays of 2.4 and 2.2 ms. No host sustained
the scale of 0.84 at which 568673d had 268 ms.
